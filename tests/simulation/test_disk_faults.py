"""Commits, repairs and validations while disks are lost, full or hung. The group has 9 workers, and S = 2."""

import asyncio
import contextlib
import itertools
from unittest import mock

import pytest
from msgspec import structs

from coded_kmeans.api.objects import is_mask_name, is_staged_name
from coded_kmeans.api.records import Commit, JobRecord, decode_record
from coded_kmeans.api.tasks import AssignTask, RepairTask
from coded_kmeans.client.async_client import AsyncClient
from coded_kmeans.client.job_file import JobSpec
from coded_kmeans.coordinator.scheduling.attempt import Attempt
from coded_kmeans.coordinator.scheduling.attempt_state import STALL_SECONDS, Failure
from coded_kmeans.coordinator.scheduling.group_driver import GroupDriver
from coded_kmeans.coordinator.scheduling.retry_policy import FULL_SWEEP_COUNT
from coded_kmeans.coordinator.state import lifecycle
from coded_kmeans.coordinator.state.catalog import JOB_PREFIX
from coded_kmeans.coordinator.state.cluster.leases import LeaseKeeper
from coded_kmeans.net.interface import Identity
from coded_kmeans.planning import masks as mask_planning
from coded_kmeans.worker.attempt import WorkerAttempt
from coded_kmeans.worker.shares import ShareStore
from tests.masks.test_simulation import BATCH_COUNT, create_scenario
from tests.simulation import metadata, runner
from tests.simulation.network import format_host
from tests.simulation.workload import call_until_answered, wait_until


class ScriptedJob:
    """Replaces the simulation's workload by `script(self)`."""

    def __init__(self, cluster, scenario, script):
        self.cluster, self.scenario, self.is_finished, self.withdrawal_counts = cluster, scenario, False, None

        async def run_holder(machine, network):
            async with AsyncClient(cluster.config, network, b"a", 60.0) as client:
                await wait_until(lambda: self.job_id)
                await call_until_answered(client.upload, self.job_id, scenario.uploads[0].rows)

        async def run_admin(machine, network):
            async with AsyncClient(cluster.config, network, b"admin", 60.0) as self.admin:
                await asyncio.sleep(3)
                await script(self)
            self.is_finished = True

        self.job_id = None
        self.holder = cluster.add_machine("holder", "a", run_holder)
        cluster.add_machine("admin", "admin", run_admin)

    def describe_steps(self):
        return "script"

    def read_job(self):
        return self.cluster.read_record(JOB_PREFIX + self.job_id, JobRecord)

    def list_names(self, worker_index, kind):
        return [name for name in self.cluster.disks[worker_index].objects if f"/{kind}-" in name]

    def count_copies(self, name):
        return sum(name in disk.objects for disk in self.cluster.disks)

    def lose_objects(self, worker_indexes, names):
        """The workers notice the loss at once."""
        for index in worker_indexes:
            self.cluster.disks[index].delete(names)
            worker = self.cluster.workers[index]
            worker.loop.call_soon(worker.service._store._record_missing, list(names))

    async def create_job(self, **options):
        scenario = self.scenario
        job = JobSpec.create(
            initial_centers=scenario.initial_centers,
            lower_bounds=0,
            upper_bounds=1,
            iteration_count=scenario.iteration_count,
            precision_bits=scenario.precision_bits,
            **options,
        )
        self.job_id = await call_until_answered(self.admin.create_job, job)

    async def upload_rows(self, **options):
        await self.create_job(**options)
        await wait_until(lambda: self.read_job().row_count)

    async def finish_job(self):
        await self.admin.seal_job(self.job_id)
        await wait_until(lambda: self.read_job().state == "succeeded")


def run_script(script, iteration_count=1, **changes):
    with mock.patch.object(runner, "Workload", lambda *arguments: ScriptedJob(*arguments, script)):
        assert not runner.run_scenario(create_scenario(iteration_count=iteration_count, **changes), 0).violations


@pytest.mark.parametrize(("lost_count", "stopped_count"), [(3, 0), (4, 2)], ids=["repaired", "recomputed"])
def test_labels_that_are_lost_before_their_commit_return_to_a_quorum_first(monkeypatch, lost_count, stopped_count):
    async def record_repair(attempt, **options):
        if isinstance(attempt.plan.task, RepairTask):
            repair_plans.append(attempt.plan)
        return await run_attempt(attempt, **options)

    async def lose_labels(job):
        def record_copies(writes):
            for value in (value for key, value in writes.items() if "/commit/" in key):
                copy_counts.extend(map(job.count_copies, decode_record(value, Commit).labels))

        copy_counts, job.cluster.on_transaction = [], record_copies
        await job.upload_rows()
        with mock.patch.object(lifecycle, "commit_iteration", mock.AsyncMock()):
            await job.admin.seal_job(job.job_id)
            await wait_until(lambda: all(len(job.list_names(index, "labels")) == BATCH_COUNT for index in range(9)))
            await asyncio.sleep(1)
            job.lose_objects(range(lost_count), job.list_names(0, "labels")[:1])
            for worker in job.cluster.workers[9 - stopped_count :]:
                worker.kill()
            await asyncio.sleep(0.05)
        await wait_until(lambda: job.read_job().state == "succeeded")
        assert len(copy_counts) == BATCH_COUNT and min(copy_counts) >= 7

    repair_plans, run_attempt = [], Attempt.run
    monkeypatch.setattr(Attempt, "run", record_repair)
    run_script(lose_labels)
    assert stopped_count or repair_plans[0].is_urgent


def test_no_result_is_recorded_after_a_cancellation(monkeypatch):
    record_result = GroupDriver._record_result

    async def cancel_and_record(driver, result, keys):
        if result.key.kind == "update":
            write = driver._context.catalog.write

            async def cancel_and_write(conditions, records, *arguments):
                """The transaction is in flight, so it survives the cancellation of its task."""
                if result.key.format_key() in records:
                    await lifecycle.change_job(
                        driver._context, Identity("admin", "admin"), keys[0].job_id, "cancel", ()
                    )
                    await asyncio.sleep(0.5)
                return await write(conditions, records, *arguments)

            driver._context.catalog.write = lambda *arguments: asyncio.shield(cancel_and_write(*arguments))
        await record_result(driver, result, keys)

    async def cancel_job(job):
        await job.upload_rows()
        await job.admin.seal_job(job.job_id)
        await wait_until(lambda: job.read_job().state == "cancelled")
        await asyncio.sleep(3)
        assert [task.kind for task in await job.admin.list_tasks(job.job_id)] == ["assign"] * BATCH_COUNT

    monkeypatch.setattr(GroupDriver, "_record_result", cancel_and_record)
    run_script(cancel_job)


def test_totals_of_earlier_passes_are_deleted_while_the_job_runs(monkeypatch):
    async def run_passes(job):
        await job.upload_rows()
        await job.admin.seal_job(job.job_id)
        await wait_until(lambda: job.read_job().committed_iteration == 2)
        await asyncio.sleep(5)
        assert [len(job.list_names(index, "totals")) for index in range(9)] == [BATCH_COUNT] * 9
        monkeypatch.undo()
        await wait_until(lambda: job.read_job().state == "succeeded")

    can_start = GroupDriver._can_start
    monkeypatch.setattr(
        GroupDriver, "_can_start", lambda driver, ready: ready.key[1:3] != (2, "update") and can_start(driver, ready)
    )
    run_script(run_passes, iteration_count=3)


def test_outputs_of_abandoned_attempts_are_deleted_while_the_job_is_paused(monkeypatch):
    async def record_failure(attempt, **options):
        if isinstance(outcome := await run_attempt(attempt, **options), Failure):
            abandoned_names.add(f"{attempt.plan.job_id}/totals-{attempt.plan.attempt_id.hex()}")
        return outcome

    async def fill_disks(job):
        def list_abandoned_names():
            return {name for disk in job.cluster.disks for name in abandoned_names.intersection(disk.objects)}

        await job.upload_rows()
        with mock.patch.object(GroupDriver, "_can_start", return_value=False):
            await job.admin.seal_job(job.job_id)
        for disk in job.cluster.disks[:3]:
            disk.full_count = 1
        while not (names := list_abandoned_names()):
            await asyncio.sleep(0.05)
        await asyncio.sleep(2)
        assert names.isdisjoint(list_abandoned_names())
        for disk in job.cluster.disks[:3]:
            disk.full_count = 0
        await wait_until(lambda: job.read_job().state == "succeeded")

    abandoned_names, run_attempt = set(), Attempt.run
    monkeypatch.setattr(Attempt, "run", record_failure)
    run_script(fill_disks)


def hang_writes(monkeypatch, worker_index):
    """Block the worker's writes without a report in its heartbeats, as a lost mesh or a slow link would."""
    write = ShareStore.write

    async def write_or_hang(*arguments):
        if asyncio.get_running_loop().name == f"worker-{worker_index}":
            await asyncio.Event().wait()
        await write(*arguments)

    monkeypatch.setattr(ShareStore, "write", write_or_hang)


@pytest.mark.parametrize("is_reported", [True, False])
def test_validation_finishes_if_one_of_its_only_quorum_cannot_store(monkeypatch, is_reported):
    async def upload_rows(job):
        disks = job.cluster.disks
        disks[0].full_count = disks[1].full_count = 1
        with mock.patch.object(GroupDriver, "_can_start", return_value=False):
            await job.create_job()
            await asyncio.sleep(5)
            assert [any(map(is_staged_name, disk.objects)) for disk in disks] == [False] * 2 + [True] * 7
        job.holder.kill()  # It would store the missing shares again.
        disks[0].full_count = disks[1].full_count = 0
        if is_reported:
            disks[2].full_count = 1
        else:
            hang_writes(monkeypatch, 2)
        await wait_until(lambda: job.read_job().row_count)

    run_script(upload_rows)


def test_full_disk_gets_no_repairs_until_it_has_space(monkeypatch):
    async def fill_and_free_disk(job):
        job.cluster.disks[0].full_count = 1
        await job.upload_rows()
        await asyncio.sleep(30)
        assert not any(isinstance(task, RepairTask) for task in tasks)
        job.cluster.disks[0].full_count = 0
        await asyncio.sleep(12)
        assert sorted(job.list_names(0, "rows")) == sorted(job.list_names(1, "rows"))

    tasks, run_attempt = [], Attempt.run
    monkeypatch.setattr(
        Attempt, "run", lambda each, **options: tasks.append(each.plan.task) or run_attempt(each, **options)
    )
    run_script(fill_and_free_disk)


def test_slow_target_delays_no_repair_of_another(monkeypatch):
    store_output = WorkerAttempt._store_output

    async def store_slowly(attempt, *arguments):
        while attempt.session.position == 0:
            attempt._record_local_progress()
            await asyncio.sleep(1)
        await store_output(attempt, *arguments)

    async def lose_rows(job):
        await job.upload_rows()
        await asyncio.sleep(10)
        job.lose_objects([1], names := job.list_names(1, "rows"))
        await asyncio.sleep(8)
        assert sorted(job.list_names(1, "rows")) == sorted(names) and not job.list_names(0, "rows")

    monkeypatch.setattr(WorkerAttempt, "_store_output", store_slowly)
    run_script(lose_rows)


def test_coordinator_without_the_metadata_deletes_no_masks_of_a_newer_job(monkeypatch):
    async def isolate_coordinator(job):
        cluster = job.cluster
        owner_index = cluster.read_record("lease/group/0", int)
        cluster.fabric.block_links([(cluster.coordinators[owner_index].host, metadata.HOST)])
        await wait_until(lambda: cluster.read_record("lease/group/0", int) not in (None, owner_index))
        await job.upload_rows(expected_row_count=len(job.scenario.uploads[0].rows))
        await wait_until(lambda: job.list_names(0, "mask"))
        names = job.list_names(0, "mask")
        await asyncio.sleep(10)
        assert set(names) <= set(filter(is_mask_name, cluster.disks[0].objects))

    monkeypatch.setattr(mask_planning, "MINIMUM_OBJECT_UNITS", 1)
    with contextlib.ExitStack() as stack:
        stack.callback(mask_planning.plan_masks.cache_clear)
        run_script(
            isolate_coordinator, cluster_changes={"coordinator_addresses": ("coordinator-0:1", "coordinator-1:1")}
        )


def test_one_broken_link_of_a_target_does_not_block_its_repair():
    async def break_link(job):
        await job.upload_rows()
        await asyncio.sleep(3)
        job.cluster.fabric.block_links([("worker-0", "worker-3"), ("worker-3", "worker-0")])
        names = job.list_names(3, "rows")
        for _ in range(3):
            job.lose_objects([3], names)
            await asyncio.sleep(6)
            assert sorted(job.list_names(3, "rows")) == sorted(names)

    run_script(break_link)


def test_job_stays_paused_while_its_groups_are_cut_off_from_each_other():
    async def separate_groups(job):
        await job.upload_rows()
        hosts = [worker.host for worker in job.cluster.workers]
        job.cluster.fabric.block_links(list(itertools.product(hosts[6:], hosts[:6])))
        await job.admin.seal_job(job.job_id)
        await asyncio.sleep(20)
        for _ in range(10):
            status = await job.admin.get_status(job.job_id)
            assert status.state == "paused" and "links from group 1" in status.reason, status.reason
            await asyncio.sleep(2)

    addresses = tuple(f"worker-{index}:1" for index in range(12))
    changes = {"privacy_threshold": 1, "fault_threshold": 1, "group_size": 6, "group_count": 2}
    run_script(
        separate_groups, cluster=structs.replace(create_scenario().cluster, worker_addresses=addresses, **changes)
    )


def test_s_broken_links_stall_only_the_first_attempts(monkeypatch):
    async def break_links(job):
        await job.upload_rows()
        await asyncio.sleep(3)
        links = [(f"worker-{index}", f"worker-{index ^ 1}") for index in range(6)]
        job.cluster.fabric.block_links(links)
        for connection in list(job.cluster.fabric.connections):
            if (format_host(connection.identity), format_host(connection.peer)) in links:
                connection.reset()
        await job.finish_job()
        assert max(failure_times, default=0) - min(failure_times, default=0) < STALL_SECONDS

    async def record_failure(attempt, **options):
        if isinstance(outcome := await run_attempt(attempt, **options), Failure):
            failure_times.append(asyncio.get_running_loop().time())
        return outcome

    failure_times, run_attempt = [], Attempt.run
    monkeypatch.setattr(Attempt, "run", record_failure)
    addresses = tuple(f"worker-{index}:1" for index in range(12))
    cluster = structs.replace(create_scenario().cluster, worker_addresses=addresses, fault_threshold=3, group_size=12)
    run_script(break_links, iteration_count=3, cluster=cluster)


def test_worker_that_cannot_connect_to_the_lease_owner_is_repaired():
    async def wipe_worker(job):
        cluster = job.cluster
        await job.upload_rows()
        await asyncio.sleep(3)
        cluster.workers[3].kill()
        cluster.disks[3].wipe()
        await asyncio.sleep(1)
        cluster.fabric.block_links([("worker-3", cluster.coordinators[cluster.read_record("lease/group/0", int)].host)])
        cluster.workers[3].start()
        await asyncio.sleep(15)
        assert sorted(job.list_names(3, "rows")) == sorted(job.list_names(0, "rows"))

    run_script(wipe_worker)


def test_job_commits_if_each_coordinator_lacks_another_worker(monkeypatch):
    def choose_different_owners(keeper):
        owners = choose_owners(keeper)
        return {name: int(name.startswith("job/")) for name in owners}

    async def break_links(job):
        cluster = job.cluster
        await job.upload_rows()
        for worker in cluster.workers[:3]:
            worker.kill()
        await asyncio.sleep(1)
        cluster.fabric.block_links([(f"worker-{index}", f"coordinator-{index}") for index in range(2)])
        for worker in cluster.workers[:2]:
            worker.start()
        await asyncio.sleep(5)
        await job.finish_job()

    choose_owners = LeaseKeeper._choose_owners
    monkeypatch.setattr(LeaseKeeper, "_choose_owners", choose_different_owners)
    run_script(break_links)


def test_retry_after_failed_checks_omits_no_worker_that_full_disks_make_necessary(monkeypatch):
    async def fail_first_checks(attempt, **options):
        outcome = await run_attempt(attempt, **options)
        is_first_batch = isinstance(task := attempt.plan.task, AssignTask) and failed_tasks[:1] in ([], [task])
        if is_first_batch and len(failed_tasks) < FULL_SWEEP_COUNT:
            failed_tasks.append(task)
            return Failure("inconsistent", "injected")
        return outcome

    async def fill_disks(job):
        await job.upload_rows()
        await asyncio.sleep(1)
        for disk in job.cluster.disks[-2:]:
            disk.full_count += 1
        await job.finish_job()

    failed_tasks, run_attempt = [], Attempt.run
    monkeypatch.setattr(Attempt, "run", fail_first_checks)
    run_script(fill_disks)
    assert len(failed_tasks) == FULL_SWEEP_COUNT
