"""Uploads whose shares or commits arrive around the cutoff."""

import asyncio
from contextlib import contextmanager, nullcontext
from unittest import mock

import pytest

from coded_kmeans.client.transfer.share_writer import ShareWriter
from coded_kmeans.coordinator.handlers.uploads import UploadService
from coded_kmeans.errors import RefusedError
from tests.simulation.recovery import ROWS, start_recovery_cluster

CUTOFF_SECONDS = 10


@contextmanager
def delay_method(owner, method_name):
    """Calls of the coroutine method continue when the context ends."""
    method, is_delayed = getattr(owner, method_name), True

    async def run_after_delay(*arguments, **options):
        while is_delayed:
            await asyncio.sleep(0.1)
        return await method(*arguments, **options)

    with mock.patch.object(owner, method_name, run_after_delay):
        yield
    is_delayed = False


def delay_commits():
    return delay_method(ShareWriter, "wait_for_background_writes")


def create_job(cluster, **options):
    """Return the id of a job with the upload of holder a, and the scheduler's time of its cutoff."""
    cutoff_time = cluster.scheduler.now + CUTOFF_SECONDS
    return cluster.create_job(cutoff=cluster.get_datetime(CUTOFF_SECONDS), **options), cutoff_time


def start_upload(cluster, job_id, holder="b"):
    return cluster.start_call(holder, "upload", job_id, ROWS[holder], name="rows")


def advance_to(cluster, time):
    cluster.advance_time(time - cluster.scheduler.now)


def get_result(cluster, task):
    cluster.run_until(task.done)
    return task.result()


@pytest.mark.parametrize("coordinator_count", [1, 3])
@pytest.mark.parametrize(
    "method",
    [(ShareWriter, "wait_for_background_writes"), (UploadService, "_submit_segments")],
    ids=["client", "queue"],
)
def test_complete_upload_is_included_although_its_commit_follows_the_cutoff(method, coordinator_count):
    with start_recovery_cluster(coordinator_count=coordinator_count) as cluster:
        job_id, cutoff_time = create_job(cluster, required_holders=["b", "c"])
        advance_to(cluster, cutoff_time - 2)
        with delay_method(*method):
            with delay_commits():  # No commit blocks the other upload's beginning.
                uploads = [start_upload(cluster, job_id, holder) for holder in "bc"]
                cluster.advance_time(1)
            advance_to(cluster, cutoff_time + 5)
        assert [get_result(cluster, each).holder for each in uploads] == ["b", "c"]
        cluster.assert_result(job_id, "abc")


def create_outage(cluster, kind):
    if kind == "store":
        return cluster.stop_store()
    return cluster.stop_machines(cluster.coordinators) if kind == "coordinators" else nullcontext()


@pytest.mark.parametrize("outage", ["none", "store", "coordinators"])
@pytest.mark.parametrize(("last_share_seconds", "holders"), [(-1.5, "ab"), (0.2, "a")], ids=["timely", "late"])
def test_time_of_the_last_needed_share_decides_across_an_outage(outage, last_share_seconds, holders):
    """Q - 1 workers store their shares early, and one never does."""
    with start_recovery_cluster() as cluster:
        job_id, cutoff_time = create_job(cluster)
        advance_to(cluster, cutoff_time - 4)
        with cluster.block_links([cluster.client_machines["b"]], cluster.workers[:1]), delay_commits():
            cluster.workers[1].loop.pause()
            upload = start_upload(cluster, job_id)
            advance_to(cluster, cutoff_time - 2)
            with create_outage(cluster, outage):
                advance_to(cluster, cutoff_time + last_share_seconds)
                cluster.workers[1].loop.resume()
                advance_to(cluster, cutoff_time + 3)
            cluster.advance_time(3)
        with nullcontext() if "b" in holders else pytest.raises(RefusedError, match="is sealed"):
            get_result(cluster, upload)
        cluster.assert_result(job_id, holders)


def test_share_of_a_worker_that_stops_before_the_cutoff_counts():
    with start_recovery_cluster() as cluster:
        job_id, cutoff_time = create_job(cluster)
        with cluster.block_links([cluster.client_machines["b"]], cluster.workers[:1]), delay_commits():
            upload = start_upload(cluster, job_id)
            advance_to(cluster, cutoff_time - 2)
            cluster.workers[1].kill()
            advance_to(cluster, cutoff_time + 2)
        get_result(cluster, upload)
        cluster.assert_result(job_id, "ab")


@pytest.mark.parametrize(("is_repeated", "holders"), [(True, "ab"), (False, "a")])
def test_interrupted_complete_upload_is_included_only_if_it_is_repeated(is_repeated, holders):
    with start_recovery_cluster() as cluster:
        job_id, cutoff_time = create_job(cluster)
        with delay_commits():
            upload = start_upload(cluster, job_id)
            advance_to(cluster, cutoff_time + 30)
            upload.cancel()
        with pytest.raises(RefusedError, match="is sealed"):
            cluster.call("b", "upload", job_id, ROWS["b"] // 2, name="rows")
        if is_repeated:
            cluster.upload_rows(job_id, "b")
        assert cluster.assert_result(job_id, holders).sealed_at < cluster.read_job(job_id).cutoff + 65


def test_cancellation_after_the_cutoff_keeps_a_complete_upload_for_the_retry():
    with start_recovery_cluster() as cluster:
        job_id, cutoff_time = create_job(cluster)
        with delay_commits():
            start_upload(cluster, job_id)
            advance_to(cluster, cutoff_time + 2)
            cluster.call("admin", "cancel_job", job_id)
        cluster.advance_time(5)
        cluster.call("admin", "retry_job", job_id)
        cluster.assert_result(job_id, "ab")
