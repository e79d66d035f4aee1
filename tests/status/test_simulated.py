"""The status and the metrics of simulated clusters, in which each worker is a site."""

import contextlib
import itertools
import logging
import re
from unittest import mock

import msgspec
import pytest

from coded_kmeans.api.control import HUNG_MESSAGE, DeleteRecords
from coded_kmeans.evaluation.reports import summarize_tasks
from tests.simulation.recovery import start_recovery_cluster

START_OPTIONS = {"initial_centers": None, "cluster_count": 3, "feature_count": 2}


def read_samples(cluster, name):
    """Return the first coordinator's values of the metric, by their label values."""

    async def collect_samples():
        return list(cluster.coordinators[0].service.collect_samples())

    cluster.run_until((task := cluster.coordinators[0].loop.create_task(collect_samples())).done)
    return {tuple((each.labels or {}).values()): each.value for each in task.result() if each.name == name}


@contextlib.contextmanager
def partition_workers(cluster, first_indexes, second_indexes):
    first, second = ([cluster.workers[index] for index in indexes] for indexes in (first_indexes, second_indexes))
    with cluster.block_links(first, second), cluster.block_links(second, first):
        yield


def watch_job(cluster, job_id, interval_seconds):
    """Seal the job. Return the cluster's time and the job's status at each interval, until it has succeeded."""
    cluster.start_call("admin", "seal_job", job_id)
    history = []
    while not history or history[-1][1].state != "succeeded":
        cluster.advance_time(interval_seconds * min(len(history) / 20, 1))
        status = cluster.get_status(job_id)
        history.append((cluster.coordinators[0].get_wall_time(), status))
        assert len(history) < 2000
    return history


def test_partition_counts_in_the_margin_while_its_connections_are_open():
    with start_recovery_cluster(group_size=9, threshold=2) as cluster:
        assert cluster.call("admin", "get_cluster_status").quorum_margins == (2,)
        with partition_workers(cluster, [0, 1], [2, 3, 4]):
            cluster.advance_time(15)
            status = cluster.call("admin", "get_cluster_status")
            assert (status.quorum_margins, status.unlinked_workers) == ((0,), (0, 1))
            assert (status.responsive_workers, status.ready_workers) == (tuple(range(9)), (5, 6, 7, 8))
            assert status.sites[2].failing_link_counts == {"worker-0": 1, "worker-1": 1}
            assert len(read_samples(cluster, "site_failing_links")) == 6
            assert cluster.call("a", "get_cluster_status").sites == ()
            with cluster.stop_machines([cluster.workers[8]]):
                cluster.advance_time(1)
                assert read_samples(cluster, "quorum_margin") == {("0",): -1}
        cluster.advance_time(10)
        status = cluster.call("admin", "get_cluster_status")
        assert (status.quorum_margins, status.unlinked_workers, len(status.ready_workers)) == ((2,), (), 9)


def test_stopped_worker_counts_once_and_pauses_the_job_beyond_the_threshold():
    with start_recovery_cluster() as cluster:
        job_id = cluster.create_job(iteration_count=20)
        cluster.call("admin", "seal_job", job_id)
        assert read_samples(cluster, "job_paused") == {(job_id,): 0}
        with cluster.stop_machines(cluster.workers[:2]):
            cluster.advance_time(15)
            assert read_samples(cluster, "job_paused") == {(job_id,): 1}
            assert read_samples(cluster, "quorum_margin") == {("0",): -1}
            assert read_samples(cluster, "site_failing_links") == {}
            assert list(read_samples(cluster, "site_responsive_workers").values()) == [0, 0, 1, 1, 1, 1]


def test_run_of_a_lost_leader_is_counted_for_its_site():
    with start_recovery_cluster() as cluster:
        job_id = cluster.create_job(iteration_count=2)
        registry = cluster.coordinators[0].service._context.registry
        earlier_counts = registry.run_counts.copy()
        cluster.call("admin", "seal_job", job_id)
        cluster.run_until(lambda: registry.run_counts != earlier_counts)
        leader = min(registry.run_counts - earlier_counts)
        assert not any(read_samples(cluster, "repeated_runs_total").values())
        with cluster.stop_machines([cluster.workers[leader]]):
            cluster.assert_result(job_id, "a")
        repeated_counts = read_samples(cluster, "repeated_runs_total")
        assert {labels: count for labels, count in repeated_counts.items() if count} == {(f"worker-{leader}",): 1}
        assert summarize_tasks(cluster.call("admin", "list_tasks", job_id))["repeated_run_count"] == 1
        assert sum(read_samples(cluster, "runs_total").values()) > 3


@pytest.mark.parametrize("group_count", [1, 2])
def test_estimate_is_within_15_percent_after_the_start_and_the_first_pass(group_count):
    with start_recovery_cluster(group_count=group_count) as cluster:
        job_id = cluster.create_job("ab", iteration_count=5, **START_OPTIONS)
        cluster.fabric.latency_seconds = 0.05
        history = watch_job(cluster, job_id, 2)
        ended_at, row_count = history[-1][1].ended_at, history[-1][1].row_count
        steps = [status.start_progress for _, status in history if status.start_progress]
        assert list(dict.fromkeys(each.step for each in steps)) == ["sampling", "choosing", "perturbing"]
        assert all(each.completed_count < each.total_count for each in steps)
        assert not any(status.estimated_finish for _, status in history if status.start_progress)
        errors = [
            (status.estimated_finish - ended_at) / (ended_at - now)
            for now, status in history
            if row_count < status.completed_row_passes < 5 * row_count
        ]
        assert len(errors) > 10 and max(map(abs, errors)) < 0.15
        assert history[-1][1].estimated_finish is None


def test_warm_start_reports_its_steps():
    with start_recovery_cluster() as cluster:
        cluster.finish_job(source_job_id := cluster.create_job("ab"), "ab")
        job_id = cluster.create_job("ab", initial_centers_from_job=source_job_id, **START_OPTIONS)
        steps = [status.start_progress for _, status in watch_job(cluster, job_id, 0.2) if status.start_progress]
        assert list(dict.fromkeys(each.step for each in steps)) == ["sampling", "reseeding", "perturbing"]


def test_stale_generation_is_not_logged_as_a_disk_fault(caplog):
    with start_recovery_cluster() as cluster, caplog.at_level(logging.INFO, "coded_kmeans.worker"):
        cluster.create_job()
        cluster.coordinators[0].service._context.registry.links[0].send(DeleteRecords({}, generation_number=0))
        cluster.advance_time(1)
    (record,) = [each for each in caplog.records if "uses generation 0" in each.getMessage()]
    assert record.levelno == logging.INFO and "disk" not in record.getMessage()


def test_disks_that_fail_in_an_idle_cluster_are_named_and_count_in_the_margin():
    with start_recovery_cluster() as cluster:
        with cluster.disks[1].enter_state("read-only"), cluster.disks[2].enter_state("hung writes"):
            cluster.disks[3].full_count += 1
            with mock.patch.object(cluster.disks[4], "get_free_bytes", return_value=2**20):
                cluster.advance_time(30)
                status = cluster.call("admin", "get_cluster_status")
            causes = {1: "Read-only", 2: HUNG_MESSAGE, 3: "No space", 4: "1 MiB are free"}
            assert status.write_errors.keys() == causes.keys() and status.quorum_margins == (-2,)
            assert all(cause in status.write_errors[index] for index, cause in causes.items())
            cluster.disks[3].full_count -= 1
        cluster.advance_time(10)
        status = cluster.call("admin", "get_cluster_status")
        assert (status.write_errors, status.quorum_margins) == ({}, (1,))


@pytest.mark.parametrize(("skew_seconds", "step_seconds"), [(-3600, 0), (3600, 0), (0, -3600)])
def test_estimate_does_not_depend_on_the_clock_of_the_coordinator(skew_seconds, step_seconds):
    with start_recovery_cluster() as cluster:
        cluster.coordinators[0].clock_skew_seconds = skew_seconds
        job_id, estimates = cluster.create_job(iteration_count=8), []
        cluster.fabric.latency_seconds = 0.05
        cluster.call("admin", "seal_job", job_id)
        while not (status := cluster.get_status(job_id)).ended_at:
            if status.committed_iteration >= 2:
                cluster.coordinators[0].clock_skew_seconds = skew_seconds + step_seconds
                estimates += [status.estimated_finish] * (status.committed_iteration < 8)
            cluster.advance_time(1)
        assert len(estimates) > 10 and None not in estimates
        assert max(abs(each - status.ended_at) for each in estimates) < 0.15 * (status.ended_at - status.sealed_at)


def test_delayed_heartbeats_are_no_clock_skew():
    with start_recovery_cluster() as cluster:
        cluster.workers[1].clock_skew_seconds, clock = -30, cluster.coordinators[0].service._context.clock
        handle_message = (registry := clock._registry)._handle_message
        link, loop = registry.links[0], cluster.coordinators[0].loop
        cluster.advance_time(2)
        header = msgspec.msgpack.encode(link.heartbeat)
        with cluster.block_links(cluster.workers[:1], cluster.coordinators):
            cluster.advance_time(20)
            loop.call_soon(handle_message, link, header, b"")  # It has waited behind other data.
            cluster.advance_time(0.5)
            assert read_samples(cluster, "clock_skew_seconds") == {("worker 1",): -30}


@pytest.mark.slow
def test_pause_reason_names_only_the_links_of_a_partition():
    """Worker 1 lacks its inputs, so messages are missing on healthy links too. About half of the schedules stall."""
    reasons = set()
    for seed in range(8):
        with start_recovery_cluster(seed, group_size=9, threshold=2) as cluster:
            job_id = cluster.create_job()
            cluster.disks[1].state_counts.update(["unreadable", "read-only"])
            with partition_workers(cluster, [5, 6], [7, 8]):
                cluster.advance_time(12)
                cluster.call("admin", "seal_job", job_id)
                for _ in range(30):
                    cluster.advance_time(0.5)
                    reasons.add(cluster.get_status(job_id).reason or "")
    assert not any("made no progress" in each for each in reasons), reasons
    links = {tuple(sorted(map(int, each))) for each in re.findall(r"(\d+) -> (\d+)", " ".join(reasons))}
    assert links and links <= set(itertools.product([5, 6], [7, 8])), reasons
