"""Uploads that wait at a coordinator for longer than their clients' timeout."""

import asyncio

import numpy as np
import pytest

from coded_kmeans.api.control import RESERVED_DISK_BYTES
from coded_kmeans.coordinator.handlers.uploads import UploadService
from coded_kmeans.errors import UnavailableError
from tests.simulation.disk import SimulatedDisk
from tests.simulation.metadata import SimulatedStore
from tests.simulation.recovery import CLIENT_TIMEOUT_SECONDS, ROWS, start_recovery_cluster

UPLOAD_COUNT, TURN_SECONDS = 6, 0.3 * CLIENT_TIMEOUT_SECONDS


def run_uploads(monkeypatch, method_name, has_error):
    """Each turn of `method_name` takes TURN_SECONDS. Return the finished tasks, and the job's row count."""

    async def run_slowly(*arguments):
        await asyncio.sleep(TURN_SECONDS)
        if has_error:
            raise UnavailableError("the store does not respond")
        return await method(*arguments)

    method = getattr(UploadService, method_name)
    monkeypatch.setattr(UploadService, method_name, run_slowly)
    with start_recovery_cluster() as cluster:
        job_id = cluster.create_job(holders="")
        sources = [("abc"[index % 3], ROWS["a"][index:], f"part-{index}") for index in range(UPLOAD_COUNT)]
        tasks = [cluster.start_call(holder, "upload", job_id, rows, name=name) for holder, rows, name in sources]
        cluster.run_until(lambda: all(task.done() for task in tasks))
        return tasks, cluster.get_status(job_id).row_count


@pytest.mark.parametrize("method_name", ["_create_staging", "_submit_segments"])
def test_upload_outlasts_a_queue_that_advances(monkeypatch, method_name):
    tasks, row_count = run_uploads(monkeypatch, method_name, has_error=False)
    assert [task.exception() for task in tasks] == [None] * UPLOAD_COUNT
    assert row_count == sum(len(ROWS["a"]) - index for index in range(UPLOAD_COUNT))


def test_upload_times_out_in_a_queue_whose_turns_fail(monkeypatch):
    tasks, row_count = run_uploads(monkeypatch, "_submit_segments", has_error=True)
    assert all("did not complete within" in str(task.exception()) for task in tasks) and not row_count


@pytest.fixture
def slow_store(monkeypatch):
    """A read takes one round trip of 30 ms, and a transaction three."""

    async def execute_slowly(store, operation, *arguments, execute=SimulatedStore._execute):
        await asyncio.sleep(0.09 if operation == store._database.transact else 0.03)
        return await execute(store, operation, *arguments)

    monkeypatch.setattr(SimulatedStore, "_execute", execute_slowly)


def upload_concurrently(cluster, job_id, sources):
    """Return the tasks of the (holder, rows) pairs once all have ended, and the seconds that they took."""
    start_time = cluster.scheduler.now
    tasks = [
        cluster.start_call(holder, "upload", job_id, rows, name=f"{start_time}-{index}")
        for index, (holder, rows) in enumerate(sources)
    ]
    cluster.run_until(lambda: all(task.done() for task in tasks))
    return tasks, cluster.scheduler.now - start_time


def test_40_concurrent_uploads_take_at_most_three_times_as_long_as_one(slow_store):
    with start_recovery_cluster(coordinator_count=3) as cluster:
        job_id = cluster.create_job("abc")
        sources = [("abc"[seed % 3], np.random.default_rng(seed).integers(256, size=(50, 2))) for seed in range(41)]
        _, single_seconds = upload_concurrently(cluster, job_id, sources[:1])
        tasks, seconds = upload_concurrently(cluster, job_id, sources[1:])
        assert [task.result().row_count for task in tasks] == [50] * 40 and seconds <= 3 * single_seconds
        cluster.restart_coordinators(cluster.empty_store)
        cluster.advance_time(10)
        assert len(cluster.get_status(job_id).uploads) == 44
        actions = [each.action for each in cluster.call("admin", "list_audit_entries", job_id=job_id)]
        assert actions.count("upload") == 44


def test_two_coordinators_admit_only_one_of_two_uploads_that_the_disks_do_not_fit_together(slow_store, monkeypatch):
    rows = np.random.default_rng(0).integers(256, size=(20_000, 2))
    with start_recovery_cluster(coordinator_count=2) as cluster:
        job_ids = [cluster.create_job("") for _ in range(2)]
        share_bytes = cluster.read_job(job_ids[0]).get_layout(cluster.config).count_segment_bytes(len(rows))
        monkeypatch.setattr(SimulatedDisk, "get_free_bytes", lambda _: RESERVED_DISK_BYTES + 3 * share_bytes)
        cluster.advance_time(6)
        cluster.clients["b"]._coordinators._coordinators.reverse()
        for holder in "ab":  # Each connects to its own coordinator.
            cluster.call(holder, "get_status", job_ids[0])
        tasks = [cluster.start_call(holder, "upload", each, rows) for holder, each in zip("ab", job_ids, strict=True)]
        cluster.run_until(lambda: all(task.done() for task in tasks))
        assert sum("of free disk" in str(task.exception()) for task in tasks) == 1


def test_only_one_of_several_concurrent_uploads_of_the_same_rows_is_saved(slow_store):
    with start_recovery_cluster() as cluster:
        job_id = cluster.create_job("a")
        tasks, _ = upload_concurrently(cluster, job_id, [("c", ROWS["c"])] + [("b", ROWS["b"])] * 8)
        assert sum("has the same rows" in str(task.exception()) for task in tasks) == 7
        cluster.finish_job(job_id, "abc")
