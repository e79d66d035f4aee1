"""Copied batches in the simulation, whose workload compares every center and label with the reference."""

import pytest

from coded_kmeans.api.tasks import TransferTask
from coded_kmeans.coordinator.scheduling import mover
from coded_kmeans.coordinator.scheduling.attempt import Attempt
from coded_kmeans.coordinator.scheduling.attempt_state import Failure
from coded_kmeans.coordinator.state.view import MetadataView
from coded_kmeans.worker.shares import ShareStore
from tests.balance.support import GROUP_SIZE, run_job
from tests.simulation.disk import SimulatedDisk

BATCH_COUNT = 6


def call_after_write(cluster, key_part, callback):
    """Call `callback` once, after the first transaction that writes a key with `key_part`."""
    observe_transaction, callbacks = cluster.on_transaction, [callback]

    def observe_and_call(writes):
        observe_transaction(writes)
        if callbacks and any(key_part in key for key in writes):
            cluster.scheduler.call_later(0, callbacks.pop())

    cluster.on_transaction = observe_and_call


def delete_objects(cluster, suffixes):
    for disk in cluster.disks:
        disk.objects = {name: data for name, data in disk.objects.items() if not name.endswith(suffixes)}


@pytest.mark.parametrize("slowdowns", [(1, 4), (4, 1)])
def test_faster_group_takes_batches_and_shortens_each_pass(monkeypatch, slowdowns):
    history = run_job(0, slowdowns, BATCH_COUNT, iteration_count=1)
    monkeypatch.setattr(mover, "list_useful_moves", lambda *_: ())
    baseline = run_job(0, slowdowns, BATCH_COUNT, iteration_count=1)
    for index in range(2):
        assert history.count_batches(index)[slowdowns.index(1)] > BATCH_COUNT
        assert max(history.measure_finish_seconds(index)) < max(baseline.measure_finish_seconds(index))


def test_result_is_exact_if_both_groups_run_the_same_batches(monkeypatch):
    monkeypatch.setattr(MetadataView, "is_claimed", lambda *_: False)
    assert run_job(1, (1, 3), BATCH_COUNT, iteration_count=1).copies


def test_batches_move_only_through_the_home_group():
    history = run_job(2, (1, 1, 4), BATCH_COUNT, iteration_count=1)
    assert {copy.group_index for copy in history.copies if copy.batch_index >= 2 * BATCH_COUNT} == {0}


def test_lost_copy_is_forgotten():
    def prepare_cluster(cluster, injector, history):
        call_after_write(cluster, "/copy/", lambda: delete_objects(cluster, history.copies[0].object_name))

    history = run_job(3, (1, 4), BATCH_COUNT, prepare_cluster=prepare_cluster)
    assert any("/copy/" in key for key in history.deleted_keys)


def test_copy_in_several_parts_is_used_and_is_forgotten_after_the_loss_of_one(monkeypatch):
    def prepare_cluster(cluster, injector, history):
        call_after_write(cluster, "/update/", lambda: delete_objects(cluster, history.copies[0].object_names[1]))

    monkeypatch.setattr(mover, "choose_copy_block_limit", lambda *_: 1)
    history = run_job(3, (1, 4), BATCH_COUNT, iteration_count=1, prepare_cluster=prepare_cluster, block_count=3)
    assert history.count_batches(0)[0] > BATCH_COUNT
    assert any("/copy/" in key for key in history.deleted_keys)


def test_repair_restores_a_copy_and_its_labels():
    """The workload ends by requiring each committed object on every worker of the group that computed it."""
    repaired_copies = []

    def prepare_cluster(cluster, injector, history):
        def record_repair():
            repaired_copies.append(history.copies[0].object_name in cluster.disks[0].objects)
            cluster.disks[1].wipe()

        call_after_write(cluster, "/result/000001/", cluster.disks[0].wipe)
        call_after_write(cluster, "/commit/000002", record_repair)

    run_job(4, (1, 4), BATCH_COUNT, iteration_count=3, prepare_cluster=prepare_cluster)
    assert repaired_copies == [True]


def test_group_without_disk_space_receives_no_copy(monkeypatch):
    def prepare_cluster(cluster, injector, history):
        call_after_write(
            cluster, "/manifest/", lambda: monkeypatch.setattr(SimulatedDisk, "get_free_bytes", lambda _: 2**20)
        )

    assert not run_job(5, (1, 4), BATCH_COUNT, iteration_count=1, prepare_cluster=prepare_cluster).copies


def test_job_finishes_if_every_transfer_of_rows_fails(monkeypatch):
    write, refused_names = ShareStore.write, set()

    async def refuse_copies(store, name, data):
        if "/rows-" in name and name.count("-") == 1:
            refused_names.add(name)
            raise OSError(5, "Input/output error")
        await write(store, name, data)

    monkeypatch.setattr(ShareStore, "write", refuse_copies)
    assert not run_job(6, (1, 4), BATCH_COUNT, iteration_count=1).copies
    assert refused_names


@pytest.mark.parametrize("kind", ["kill_coordinator", "cut_all_power", "cancel_and_retry_job"])
def test_fault_during_the_first_copy(kind):
    def prepare_cluster(cluster, injector, history):
        def start_fault():
            next(steps := getattr(injector, kind)())
            cluster.scheduler.call_later(6.0, next, steps, None)

        call_after_write(cluster, "/copy/", start_fault)

    assert run_job(7, (1, 4), BATCH_COUNT, iteration_count=1, prepare_cluster=prepare_cluster).copies


def test_copies_follow_a_slowdown_that_moves_from_the_home_group_to_the_other():
    slowdowns = [2, 1]

    def prepare_cluster(cluster, injector, history):
        call_after_write(cluster, "/update/", slowdowns.reverse)

    history = run_job(0, slowdowns, 10, iteration_count=1, prepare_cluster=prepare_cluster)
    for pass_index, fast_group_index in enumerate((1, 0)):
        assert history.count_batches(pass_index)[fast_group_index] >= 12


def test_batches_are_copied_while_the_pauses_move_from_the_home_group_to_the_other():
    def prepare_cluster(cluster, injector, history):
        def pause_next_worker(count, previous_loops):
            for loop in previous_loops:
                loop.resume()
            if len(history.list_batch_results(1)) < 20:
                group_index = any(result.key.kind == "update" for result in history.results)
                (loop := cluster.workers[GROUP_SIZE * group_index + count % GROUP_SIZE].loop).pause()
                cluster.scheduler.call_later(5.0, pause_next_worker, count + 1, [loop])

        cluster.scheduler.call_at(2.0, pause_next_worker, 0, [])

    history = run_job(0, (1, 1), 10, iteration_count=1, prepare_cluster=prepare_cluster)
    assert any(copy.group_index == 1 for copy in history.copies)
    for seconds in map(history.measure_finish_seconds, range(2)):
        assert max(seconds) < 1.25 * min(seconds)


def test_earlier_parts_of_an_abandoned_copy_are_deleted(monkeypatch):
    async def fail_second_part(attempt, **options):
        outcome, task = await run_attempt(attempt, **options), attempt.plan.task
        if isinstance(task, TransferTask) and task.parts[0].kind == "rows":
            names.append(f"{attempt.plan.job_id}/rows-{attempt.plan.attempt_id.hex()}")
            return Failure("lost", "injected") if len(names) == 2 else outcome
        return outcome

    def prepare_cluster(cluster, injector, history):
        call_after_write(cluster, "/update/", lambda: stored_names.update(*(disk.objects for disk in cluster.disks)))

    names, stored_names, run_attempt = [], set(), Attempt.run
    monkeypatch.setattr(Attempt, "run", fail_second_part)
    monkeypatch.setattr(mover, "choose_copy_block_limit", lambda *_: 1)
    history = run_job(3, (1, 4), BATCH_COUNT, iteration_count=1, prepare_cluster=prepare_cluster, block_count=3)
    assert stored_names.isdisjoint(names[:2]) and stored_names.issuperset(history.copies[0].object_names)
