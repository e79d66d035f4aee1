"""A job that cannot advance states why, and blocks no other job."""

import asyncio
import resource
import shutil
from collections import Counter
from unittest import mock

import psutil
import pytest

from coded_kmeans.coordinator.scheduling.admission import BatchLoad
from coded_kmeans.coordinator.scheduling.attempt_state import Failure
from coded_kmeans.coordinator.scheduling.group_driver import INPUT_STALL_SECONDS, GroupDriver
from coded_kmeans.mpc.runtime.messages import encode_bitmap
from tests.cli.support import wait_until
from tests.coordinator.support import ROWS, start_cluster
from tests.coordinator.test_losses import wait_for_reason
from tests.masks.test_processes import list_mask_uses
from tests.scheduling.admission import count_admitted_batches
from tests.scheduling.test_validation_slots import GROUP, create_job
from tests.simulation.scheduler import run_in_virtual_time

ALL_WORKERS = 2**GROUP.size - 1
KINDS = ("assign", "update")
SLOT_COUNT = count_admitted_batches(BatchLoad(1.0, is_blocked=False))


class DrivenGroup:
    """A GroupDriver with the jobs `paused` and `healthy`. An attempt never ends unless its job is `failing_job_id`."""

    def __init__(self, kind, failing_job_id=None):
        jobs = {name: create_job(kind, name) for name in ("paused", "healthy")}
        self.context = mock.Mock(stalls={}, **{"view.jobs": jobs, "suspects.excluded_workers": set()})
        self.context.list_usable_workers.return_value = range(GROUP.size)
        self.context.cluster.batch_budget_bytes = self.context.cluster.worker_memory_budget_bytes = 2**30
        self.context.cluster.group, self.context.describe_suspects.return_value = GROUP, ""
        self.context.registry.location_bitmaps = dict.fromkeys(jobs, ALL_WORKERS)
        link = mock.Mock(
            heartbeat=mock.Mock(connected_peers=encode_bitmap(ALL_WORKERS), missing_lane_peers=b"", silent_peers=b"")
        )
        self.context.registry.links = dict.fromkeys(range(GROUP.size), link)
        self.context.count_lanes.return_value, self.context.view.coordinators = 0, {}
        self.context.get_budgeted_cluster.return_value = self.context.cluster
        self._driver, self._failing_job_id = GroupDriver(self.context, 0, {"lease": 1}), failing_job_id
        self._driver._tasks, self._driver._create_attempt = asyncio.get_running_loop(), self._create_attempt
        self._driver._faults.handle_failure = mock.AsyncMock(return_value=None)

    def _create_attempt(self, ready, *_):
        async def run_attempt(on_agreement):
            await asyncio.sleep(1 if ready.key.job_id == self._failing_job_id else 3600)
            return Failure("stalled", "no progress")

        return mock.Mock(run=run_attempt, get_load=lambda: BatchLoad(1.0, False))

    async def count_attempts_after(self, seconds):
        for _ in range(int(4 * seconds)):
            await self._driver._schedule_tasks()
            await asyncio.sleep(0.25)
        return Counter(key.job_id for key in self._driver._attempts)


@pytest.mark.parametrize("kind", KINDS)
def test_tasks_without_inputs_release_their_slots_and_do_not_exceed_the_limit_when_they_resume(kind):
    async def run_jobs():
        group = DrivenGroup(kind)
        group.context.registry.location_bitmaps["paused"] = 1
        assert await group.count_attempts_after(INPUT_STALL_SECONDS + 1) == {"healthy": SLOT_COUNT}
        assert {key.job_id for key in group.context.stalls} == {"paused"}
        group.context.registry.location_bitmaps["paused"] = ALL_WORKERS
        assert await group.count_attempts_after(1) == {"healthy": SLOT_COUNT}
        assert not group.context.stalls
        del group.context.view.jobs["healthy"]
        assert await group.count_attempts_after(1) == {"paused": SLOT_COUNT}

    run_in_virtual_time(run_jobs())


@pytest.mark.parametrize("kind", KINDS)
def test_tasks_that_keep_failing_release_their_slots(kind):
    async def run_jobs():
        group = DrivenGroup(kind, failing_job_id="paused")
        assert await group.count_attempts_after(3) == {"healthy": SLOT_COUNT}
        del group.context.view.jobs["healthy"]
        assert await group.count_attempts_after(0.75) == {"paused": SLOT_COUNT}

    run_in_virtual_time(run_jobs())


def test_stall_without_missing_messages_names_the_failing_links():
    async def run_jobs():
        group = DrivenGroup("assign", failing_job_id="paused")
        peers = encode_bitmap(ALL_WORKERS & ~0b100)
        heartbeat = mock.Mock(connected_peers=peers, missing_lane_peers=b"", silent_peers=b"")
        group.context.registry.links[1] = mock.Mock(heartbeat=heartbeat)
        group._driver._has_avoidable_link = lambda *_: False
        await group.count_attempts_after(3)
        return {each.reason for each in group.context.stalls.values()}

    assert run_in_virtual_time(run_jobs()) == {"group 0 cannot agree: 1 links between workers fail, such as 1 -> 2"}


def limit_file_size(cluster, worker_index, byte_count):
    """With a limit of 0 each write fails, as on a full disk."""
    process = psutil.Process(cluster.launcher.get_processes()["workers"][worker_index].pid)
    process.rlimit(resource.RLIMIT_FSIZE, (byte_count, resource.getrlimit(resource.RLIMIT_FSIZE)[1]))


def test_job_is_paused_while_too_many_disks_are_full_and_names_their_workers():
    with start_cluster() as cluster:
        limit_file_size(cluster, 1, 0)
        job_id = cluster.create_job()
        with cluster.exclude_workers(1, 3):
            cluster.admin.seal_job(job_id)
            limit_file_size(cluster, 3, 0)
        assert wait_for_reason(cluster.admin, job_id, "disks") == (
            "workers [1, 3] cannot write to their disks (File too large), "
            "so group 0 has 2 workers that can store shares and needs 3"
        )
        assert cluster.admin.get_status(job_id).state == "paused"
        limit_file_size(cluster, 1, resource.getrlimit(resource.RLIMIT_FSIZE)[0])
        cluster.finish_job(job_id)


def test_masks_are_prepared_while_another_job_waits_for_its_inputs():
    with start_cluster() as cluster:
        paused_job_id = cluster.create_job()
        wait_until(lambda: all(len(cluster.list_objects(index, paused_job_id, "rows")) == 2 for index in range(4)))
        cluster.kill_processes("coordinators")  # Otherwise a preparation waits for worker 0.
        cluster.kill_processes("workers")
        for index in range(cluster.config.group.degree + 1, 4):  # A repair then needs worker 0.
            shutil.rmtree(cluster.get_data_directory(index) / paused_job_id)
        cluster.start_processes(except_workers=[0])
        cluster.admin.seal_job(paused_job_id)
        wait_for_reason(cluster.admin, paused_job_id, "waiting for workers or repairs")
        job_id = cluster.create_job(expected_row_count=sum(map(len, ROWS.values())))
        wait_until(lambda: cluster.admin.get_status(job_id).masks.coverage == 1)
        assert cluster.admin.get_status(paused_job_id).state == "paused"
        assert all(list_mask_uses(cluster, cluster.finish_job(job_id)))
