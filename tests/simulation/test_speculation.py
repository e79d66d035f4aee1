"""The first pass before the cutoff, in scripted and in random schedules. Every result is compared with plain Lloyd."""

import contextlib
from collections import Counter
from dataclasses import replace
from unittest import mock

import pytest

from coded_kmeans.api.tasks import AssignTask
from coded_kmeans.cli.output import job_status
from coded_kmeans.coordinator.maintenance.totals import UNRECORDED_SECONDS
from coded_kmeans.coordinator.scheduling.batch_divider import BatchDivider
from coded_kmeans.coordinator.scheduling.group_driver import GroupDriver
from coded_kmeans.coordinator.state import lifecycle, speculation
from tests.simulation.recovery import ROWS, start_recovery_cluster
from tests.simulation.runner import run_scenario
from tests.simulation.scenario import FIRST_CHECKED_SEED, draw_scenario
from tests.simulation.slicing import use_batch_block_limit

ROW_COUNTS = {holder: len(rows) for holder, rows in ROWS.items()}


@pytest.fixture(autouse=True)
def small_batches(monkeypatch):
    monkeypatch.setattr(speculation, "MINIMUM_SCORE_COUNT", 1)


@contextlib.contextmanager
def start_cluster(**options):
    """Each upload has 8 blocks. Three of them form two batches, so the second upload is in both."""
    with use_batch_block_limit(14), start_recovery_cluster(**options) as cluster:
        yield cluster


@pytest.fixture
def cluster():
    with start_cluster() as cluster:
        yield cluster


def create_job(cluster, holders, cutoff_seconds=3600, iteration_count=2, **options):
    return cluster.create_job(holders, iteration_count, cutoff=cluster.get_datetime(cutoff_seconds), **options)


def wait_for_rows(cluster, job_id, holders):
    """Wait until the open job has passed over exactly the rows of `holders`."""
    for _ in range(200):
        if cluster.get_status(job_id).completed_row_passes == sum(map(ROW_COUNTS.get, holders)):
            return
        cluster.advance_time(0.25)
    pytest.fail(f"the first pass does not cover the holders {holders}")


def count_first_pass_rows(cluster, job_id):
    """Return them by the kind of their task."""
    counts = Counter()
    for task in cluster.call("admin", "list_tasks", job_id):
        counts[task.kind] += task.row_count * (task.pass_index == 0)
    return +counts


def list_totals(cluster):
    return {name for disk in cluster.disks for name in disk.objects if "/totals-" in name}


def delete_objects(cluster, names):
    with cluster.stop_machines(cluster.workers):
        for disk in cluster.disks:
            disk.lose_power()
            for name in names:
                disk.objects.pop(name, None)


def choose_half(_, ready):
    return ready.select_part(0.5) if ready.select_part else ready


def suspend_speculation():
    can_start = GroupDriver._can_start
    return mock.patch.object(
        GroupDriver, "_can_start", lambda driver, ready: ready.key.kind != "speculate" and can_start(driver, ready)
    )


def test_cutoff_finds_the_first_pass_finished_and_all_masks_unused(cluster):
    job_id = create_job(cluster, "ab", 20, expected_row_count=ROW_COUNTS["a"] + ROW_COUNTS["b"])
    wait_for_rows(cluster, job_id, "ab")
    assert job_status._format_first_pass(cluster.get_status(job_id)) == "100.0% of the uploaded rows"
    status = cluster.assert_result(job_id, "ab")
    tasks = cluster.call("admin", "list_tasks", job_id)
    assert count_first_pass_rows(cluster, job_id) == {"speculate": status.row_count}
    assert all((each.finished_at < status.sealed_at) == (each.kind == "speculate") for each in tasks)
    assert all(each.used_masks == (each.kind == "assign") for each in tasks)
    cluster.run_until(lambda: not list_totals(cluster))


@pytest.mark.parametrize(("group_count", "has_parts"), [(1, True), (2, False)])
def test_remaining_rows_run_after_the_seal(monkeypatch, group_count, has_parts):
    with start_cluster(group_count=group_count) as cluster:
        wait_for_rows(cluster, job_id := create_job(cluster, "a"), "a")
        if has_parts:
            monkeypatch.setattr(BatchDivider, "choose_part", choose_half)
        with suspend_speculation():
            for holder in "bc":
                cluster.upload_rows(job_id, holder)
            cluster.finish_job(job_id, "abc")
        expected = {"speculate": ROW_COUNTS["a"], "assign": ROW_COUNTS["b"] + ROW_COUNTS["c"]}
        assert count_first_pass_rows(cluster, job_id) == expected


def test_withdrawn_and_replaced_uploads_leave_no_trace(cluster):
    wait_for_rows(cluster, job_id := create_job(cluster, "b"), "b")
    kept_names = list_totals(cluster)
    cluster.call("a", "upload", job_id, ROWS["c"][: ROW_COUNTS["a"]], name="rows")
    cluster.upload_rows(job_id, "c")
    wait_for_rows(cluster, job_id, "abc")
    for holder in "ac":
        cluster.call(holder, "withdraw_upload", job_id, "rows")
    assert cluster.get_status(job_id).completed_row_passes == ROW_COUNTS["b"]
    cluster.advance_time(3)
    assert list_totals(cluster) == kept_names
    assert count_first_pass_rows(cluster, job_id) == {"speculate": ROW_COUNTS["b"]}
    cluster.upload_rows(job_id, "a")
    wait_for_rows(cluster, job_id, "ab")
    assert count_first_pass_rows(cluster, cluster.finish_job(job_id, "ab").job_id).keys() == {"speculate"}


def test_totals_without_a_result_are_deleted_after_a_failover_and_a_withdrawal(monkeypatch):
    with start_cluster(coordinator_count=2) as cluster:
        wait_for_rows(cluster, job_id := create_job(cluster, "a"), "a")
        kept_names, record_result, drivers = list_totals(cluster), GroupDriver._record_result, []

        async def omit_speculative_result(driver, result, keys):
            if result.key.kind == "speculate":
                return drivers.append(driver)
            return await record_result(driver, result, keys)

        with mock.patch.object(GroupDriver, "_record_result", omit_speculative_result):
            cluster.upload_rows(job_id, "b")
            cluster.run_until(lambda: drivers)
            cluster.coordinators[drivers[0]._context.index].kill()
        with suspend_speculation():
            cluster.call("b", "withdraw_upload", job_id, "rows")
        assert list_totals(cluster) > kept_names
        cluster.advance_time(UNRECORDED_SECONDS + 5)
        assert list_totals(cluster) == kept_names
        assert count_first_pass_rows(cluster, cluster.finish_job(job_id, "a").job_id) == {"speculate": ROW_COUNTS["a"]}


@pytest.mark.parametrize("is_sealed", [False, True])
def test_rollback_to_the_result_of_a_withdrawn_upload_costs_only_time(cluster, is_sealed):
    wait_for_rows(cluster, job_id := create_job(cluster, "ab"), "ab")
    saved = cluster.save_store()
    cluster.call("b", "withdraw_upload", job_id, "rows")
    cluster.upload_rows(job_id, "c")
    wait_for_rows(cluster, job_id, "ac")
    if is_sealed:
        cluster.call("admin", "seal_job", job_id)
        assert len(cluster.read_job(job_id).speculative_ranges) == 2
    cluster.restart_coordinators(saved)
    cluster.advance_time(3)
    assert cluster.finish_job(job_id, "ac").row_count == count_first_pass_rows(cluster, job_id).total()


@pytest.mark.parametrize("is_sealed", [False, True])
def test_lost_totals_are_computed_again(cluster, is_sealed):
    wait_for_rows(cluster, job_id := create_job(cluster, "a"), "a")
    names = list_totals(cluster)
    cluster.upload_rows(job_id, "b")
    wait_for_rows(cluster, job_id, "ab")
    if is_sealed:
        with mock.patch.object(GroupDriver, "_can_start", lambda *_: False):
            cluster.call("admin", "seal_job", job_id)
    delete_objects(cluster, names)
    cluster.run_until(lambda: len(list_totals(cluster) - names) == 2)
    cluster.advance_time(1)
    cluster.finish_job(job_id, "ab")
    expected = Counter(speculate=ROW_COUNTS["b"])
    expected["assign" if is_sealed else "speculate"] += ROW_COUNTS["a"]
    assert count_first_pass_rows(cluster, job_id) == expected


def test_speculation_waits_for_a_running_job(cluster):
    running_id = cluster.create_job("b", 4)
    with suspend_speculation():
        job_id = create_job(cluster, "a")
        cluster.call("admin", "seal_job", running_id)
    ended_at = cluster.assert_result(running_id, "b").ended_at
    wait_for_rows(cluster, job_id, "a")
    assert all(task.started_at >= ended_at for task in cluster.call("admin", "list_tasks", job_id))


def test_only_large_uploads_of_a_job_with_known_centers_and_a_cutoff_run_early(cluster, monkeypatch):
    job_id = create_job(cluster, "")
    cluster_count = cluster.get_status(job_id).parameters.cluster_count
    monkeypatch.setattr(speculation, "MINIMUM_SCORE_COUNT", ROW_COUNTS["b"] * cluster_count)
    other_ids = [
        cluster.create_job("b", 2),
        create_job(cluster, "b", iteration_count=1),
        create_job(cluster, "b", initial_centers="k-means++", cluster_count=cluster_count, feature_count=2),
    ]
    for holder in "ab":
        cluster.upload_rows(job_id, holder)
    cluster.advance_time(5)
    assert cluster.get_status(job_id).completed_row_passes == ROW_COUNTS["b"]
    assert not any(cluster.get_status(each).completed_row_passes for each in other_ids)


def run_speculative_seed(seed):
    """Return the violations of a schedule with faults and withdrawals, and the job's adopted and started batches."""
    scenario, counts = draw_scenario(FIRST_CHECKED_SEED + seed), Counter()
    delay_seconds = 2.0 + 4 * (seed % 7)
    uploads = [
        replace(each, withdrawal_seconds=each.withdrawal_seconds and each.withdrawal_seconds + delay_seconds - seed % 2)
        for each in scenario.uploads
    ]
    if scenario.mode == "outage":  # The workload expects the state `paused`, which an open job does not have.
        scenario = replace(
            scenario, faults=tuple(replace(each, phase="commit", event_number=1) for each in scenario.faults)
        )
    scenario = replace(
        scenario,
        uploads=tuple(uploads),
        has_cutoff=True,
        iteration_count=2,
        seal_seconds=scenario.seal_seconds + delay_seconds,
    )
    list_ranges, create_attempt = lifecycle._list_finished_ranges, GroupDriver._create_attempt

    async def count_ranges(*arguments):
        counts["adopted"] = len(ranges := await list_ranges(*arguments))
        return ranges

    def count_attempt(driver, ready, task, *arguments):
        counts[ready.key.kind] += isinstance(task, AssignTask)
        return create_attempt(driver, ready, task, *arguments)

    with (
        mock.patch.object(lifecycle, "_list_finished_ranges", count_ranges),
        mock.patch.object(GroupDriver, "_create_attempt", count_attempt),
    ):
        return run_scenario(scenario, seed).violations, counts["adopted"], counts["speculate"]


def test_schedules_with_faults_and_withdrawals_keep_promises():
    outcomes = {seed: run_speculative_seed(seed) for seed in (1, 3)}
    assert not {seed: violations[0] for seed, (violations, *_) in outcomes.items() if violations}
    assert any(0 < adopted_count < started_count for _, adopted_count, started_count in outcomes.values())
