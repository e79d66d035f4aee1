"""The traffic of repairs after a site has lost its disks."""

import dataclasses
from contextlib import ExitStack, contextmanager
from unittest import mock

import numpy as np
import pytest
from msgspec.structs import replace

from coded_kmeans.api.sites import Site, SiteHost
from coded_kmeans.api.tasks import RepairTask
from coded_kmeans.coordinator.scheduling.group_driver import GroupDriver
from coded_kmeans.coordinator.scheduling.repair_pacing import BURST_SECONDS
from coded_kmeans.worker.attempt import WorkerAttempt
from tests.simulation.recovery import start_recovery_cluster
from tests.simulation.scenario import draw_scenario
from tests.status.test_simulated import partition_workers

SITE_SIZE, GROUP_SIZE, UPLOAD_COUNT = 2, 8, 9
WIPED_INDEXES = range(GROUP_SIZE - SITE_SIZE, GROUP_SIZE)
UPLINK_BYTES_PER_SECOND = 125_000


@contextmanager
def start_cluster():
    """Yield a cluster of four sites, the id of its open job, and the time and size of each repair frame to the last."""

    def send_and_record(attempt, tag, messages, stage, send=WorkerAttempt.send):
        messages = list(messages)
        if isinstance(attempt.plan.task, RepairTask) and attempt.session.position not in WIPED_INDEXES:
            sizes = [memoryview(payload).nbytes for receiver, payload in messages if receiver in WIPED_INDEXES]
            frames.append((cluster.scheduler.now, sum(sizes)))
        send(attempt, tag, messages, stage)

    hosts, scenario, frames = [SiteHost(f"worker-{index}") for index in range(GROUP_SIZE)], draw_scenario(0), []
    sites = tuple(
        Site(name=str(index), uplink_megabits_per_second=1, hosts=tuple(hosts[index : index + SITE_SIZE]))
        for index in range(0, GROUP_SIZE, SITE_SIZE)
    )
    scenario = dataclasses.replace(scenario, cluster=replace(scenario.cluster, sites=sites))
    with (
        mock.patch("tests.simulation.recovery.draw_scenario", return_value=scenario),
        mock.patch.object(WorkerAttempt, "send", send_and_record),
        start_recovery_cluster(group_size=GROUP_SIZE, threshold=SITE_SIZE) as cluster,
    ):
        job_id = cluster.create_job("")
        for index in range(UPLOAD_COUNT):
            cluster.call(
                "a", "upload", job_id, np.random.default_rng(index).integers(256, size=(100, 2)), name=str(index)
            )
        cluster.advance_time(3)
        yield cluster, job_id, frames


def wipe_site(cluster):
    for index in WIPED_INDEXES:
        cluster.workers[index].kill()
        cluster.disks[index].objects.clear()


def wait_for_rows(cluster, indexes=WIPED_INDEXES):
    """Return the seconds until the workers `indexes` hold all rows."""
    start_time, names = cluster.scheduler.now, {name for name in cluster.disks[0].objects if "/rows-" in name}
    assert len(names) == UPLOAD_COUNT
    cluster.run_until(lambda: all(names <= cluster.disks[index].objects.keys() for index in indexes))
    return cluster.scheduler.now - start_time


def test_workers_that_return_one_after_another_share_their_repairs():
    byte_counts = []
    with start_cluster() as (cluster, _, frames):
        for interval_seconds in (0, 10):
            wipe_site(cluster)
            frames.clear()
            for index in WIPED_INDEXES:
                cluster.advance_time(interval_seconds)
                cluster.workers[index].start()
            assert wait_for_rows(cluster) < 6  # The cluster is idle, so the rate has no limit.
            cluster.advance_time(3)
            byte_counts.append(sum(size for _, size in frames))
    assert byte_counts[1] <= 1.1 * byte_counts[0]


@pytest.mark.parametrize("has_quorum", [True, False])
def test_worker_is_repaired_although_its_site_does_not_return(has_quorum):
    with start_cluster() as (cluster, _, _):
        wipe_site(cluster)
        if not has_quorum:
            cluster.workers[0].kill()
        cluster.workers[WIPED_INDEXES[0]].start()
        seconds = wait_for_rows(cluster, WIPED_INDEXES[:1])
    assert 10 < seconds < 90 if has_quorum else seconds < 6


def test_repair_beside_a_running_job_uses_at_most_a_tenth_of_the_uplink():
    with start_cluster() as (cluster, job_id, frames):
        wipe_site(cluster)
        with mock.patch("coded_kmeans.coordinator.scheduling.group_driver.GroupDriver._can_start", return_value=False):
            cluster.call("admin", "seal_job", job_id)
            for index in WIPED_INDEXES:
                cluster.workers[index].start()
            seconds = wait_for_rows(cluster)
    byte_count = sum(size for _, size in frames)
    assert seconds > 3 * BURST_SECONDS
    assert 0.03 < byte_count / (seconds + BURST_SECONDS) / UPLINK_BYTES_PER_SECOND < 0.1


@pytest.mark.parametrize("fault", ["partition", "pause"])
def test_repair_has_no_rate_limit_once_a_running_attempt_needs_it_for_its_quorum(fault):
    with start_cluster() as (cluster, job_id, _), ExitStack() as faults:
        wipe_site(cluster)
        with mock.patch("coded_kmeans.coordinator.scheduling.repair_pacing.BURST_SECONDS", 0.0):
            registry = cluster.coordinators[0].service._context.registry
            if fault == "partition":
                faults.enter_context(partition_workers(cluster, [0], [2]))
            with mock.patch.object(GroupDriver, "_can_start", return_value=False):
                cluster.call("admin", "seal_job", job_id)
                for index in WIPED_INDEXES:
                    cluster.workers[index].start()
                cluster.advance_time(5)
            if fault == "pause":
                cluster.workers[0].loop.pause()
            cluster.run_until(lambda: registry.attempt_handlers)
            assert wait_for_rows(cluster) < 15
