"""Uploads that wait at a coordinator for longer than their clients' timeout."""

import asyncio

import pytest

from coded_kmeans.coordinator.handlers.uploads import UploadService
from coded_kmeans.errors import UnavailableError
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
