"""Uploads whose shares or commits arrive around the cutoff."""

import asyncio
from contextlib import contextmanager, nullcontext
from unittest import mock

import pytest

from coded_kmeans.client.transfer.share_writer import ShareWriter
from coded_kmeans.coordinator.handlers.uploads import UploadService
from coded_kmeans.coordinator.scheduling.group_driver import GroupDriver
from coded_kmeans.coordinator.state.catalog import GENERATION_KEY, Generation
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
        advance_to(cluster, cutoff_time - 1)
        with delay_method(*method):
            with delay_commits():  # No commit blocks the other upload's beginning.
                uploads = [start_upload(cluster, job_id, holder) for holder in "bc"]
                cluster.advance_time(0.5)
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


@pytest.mark.parametrize("delay_seconds", [2, 20], ids=["responsive", "silent"])
def test_closing_waits_for_the_delayed_report_that_completes_an_upload(delay_seconds):
    """Worker 0 never gets its share, and worker 1 reports its own after the cutoff."""
    with start_recovery_cluster() as cluster:
        job_id, cutoff_time = create_job(cluster)
        advance_to(cluster, cutoff_time - 1)
        with cluster.block_links([cluster.client_machines["b"]], cluster.workers[:1]), delay_commits():
            with cluster.block_links(cluster.workers[1:2], cluster.coordinators):
                start_upload(cluster, job_id)
                cluster.advance_time(delay_seconds)
            cluster.advance_time(2)
        cluster.assert_result(job_id, "ab")


@pytest.mark.parametrize(("blocked_count", "limit_seconds"), [(1, 63), (2, 3)], ids=["decisive", "irrelevant"])
def test_paused_worker_delays_the_closing_only_if_its_share_decides(blocked_count, limit_seconds):
    with start_recovery_cluster() as cluster:
        job_id, cutoff_time = create_job(cluster)
        cluster.workers[-1].loop.pause()
        with cluster.block_links([cluster.client_machines["b"]], cluster.workers[:blocked_count]):
            start_upload(cluster, job_id)
            advance_to(cluster, cutoff_time + limit_seconds)
        assert cluster.read_job(job_id).sealed_at
        cluster.assert_result(job_id, "a")


@pytest.mark.parametrize("is_restarted", [False, True], ids=["running", "restarted"])
@pytest.mark.parametrize(("last_share_seconds", "holders"), [(-1.5, "ab"), (0.2, "a")], ids=["timely", "late"])
def test_commit_does_not_time_out_while_the_closing_waits_for_another_upload(last_share_seconds, holders, is_restarted):
    """Worker 3 is down, and only its report could complete the upload of c. The clients' timeout is 10 s."""
    with start_recovery_cluster() as cluster:
        job_id, cutoff_time = create_job(cluster)
        cluster.workers[3].kill()
        with cluster.block_links([cluster.client_machines["c"]], cluster.workers[:1]), delay_commits():
            abandoned_upload = start_upload(cluster, job_id, "c")
            advance_to(cluster, cutoff_time - 3)
            abandoned_upload.cancel()
            cluster.workers[1].loop.pause()
            upload = start_upload(cluster, job_id)
            advance_to(cluster, cutoff_time + last_share_seconds)
            cluster.workers[1].loop.resume()
            advance_to(cluster, cutoff_time + 1)
        advance_to(cluster, cutoff_time + 6)
        with create_outage(cluster, "coordinators" if is_restarted else "none"):
            cluster.advance_time(1)
        advance_to(cluster, cutoff_time + 30)
        assert cluster.read_job(job_id).accepts_uploads
        with nullcontext() if "b" in holders else pytest.raises(RefusedError, match="is sealed"):
            get_result(cluster, upload)
        cluster.assert_result(job_id, holders)


def test_repeated_upload_does_not_time_out_while_the_closing_waits_for_another_upload():
    """Worker 3 is down, and only its report could complete the upload of c. The clients' timeout is 10 s."""
    with start_recovery_cluster() as cluster:
        job_id, cutoff_time = create_job(cluster)
        cluster.workers[3].kill()
        with cluster.block_links([cluster.client_machines["c"]], cluster.workers[:1]), delay_commits():
            uploads = [start_upload(cluster, job_id, holder) for holder in "bc"]
            advance_to(cluster, cutoff_time - 3)
            for upload in uploads:
                upload.cancel()
            advance_to(cluster, cutoff_time + 1)
        get_result(cluster, start_upload(cluster, job_id))
        cluster.assert_result(job_id, "ab")


@pytest.mark.parametrize("store", ["empty", "before the commit"])
def test_committed_upload_needs_no_second_commit_after_a_loss_of_the_store(store):
    """The workers have copies of both of its states."""
    with start_recovery_cluster() as cluster, mock.patch.object(GroupDriver, "_can_start") as can_start:
        job_id, cutoff_time = create_job(cluster)
        can_start.return_value = False
        with delay_commits():
            upload = start_upload(cluster, job_id)
            advance_to(cluster, cutoff_time + 2)
            saved = cluster.empty_store if store == "empty" else cluster.save_store()
        cluster.advance_time(2)
        assert [each.state for each in cluster.get_status(job_id).unfinished_uploads] == ["validating"]
        upload.cancel()
        cluster.restart_coordinators(saved)
        can_start.return_value = True
        cluster.assert_result(job_id, "ab")


def test_interrupted_complete_uploads_expire_together():
    with start_recovery_cluster() as cluster:
        job_id, cutoff_time = create_job(cluster)
        with delay_commits():
            uploads = [start_upload(cluster, job_id, holder) for holder in "bc"]
            advance_to(cluster, cutoff_time + 2)
            for upload in uploads:
                upload.cancel()
        assert cluster.get_status(job_id).reason.endswith("holders await their commits, and otherwise expire: b, c")
        advance_to(cluster, cutoff_time + 65)
        assert cluster.read_job(job_id).sealed_at
        cluster.assert_result(job_id, "a")


def test_expired_upload_does_not_return_from_its_copies():
    with start_recovery_cluster() as cluster:
        job_id, cutoff_time = create_job(cluster, required_holders=["b"])
        with delay_commits():
            upload = start_upload(cluster, job_id)
            advance_to(cluster, cutoff_time + 2)
            upload.cancel()
        generation = cluster.read_record(GENERATION_KEY, Generation)
        assert cluster.count_copies("/staging-")
        advance_to(cluster, cutoff_time + 70)
        assert (cluster.get_status(job_id).state, cluster.count_copies("/staging-")) == ("failed", 0)
        assert cluster.read_record(GENERATION_KEY, Generation).generation_id == generation.generation_id
        cluster.finish_job(job_id, "a", without=["b"])


@pytest.mark.parametrize("store", ["empty", "before the closing"])
@pytest.mark.parametrize(("is_committed", "holders"), [(True, "ab"), (False, "a")])
def test_upload_that_was_complete_at_the_cutoff_survives_a_loss_of_the_store(store, is_committed, holders):
    with start_recovery_cluster() as cluster:
        job_id, cutoff_time = create_job(cluster)
        with delay_commits():
            upload = start_upload(cluster, job_id)
            advance_to(cluster, cutoff_time - 1)
            saved = cluster.empty_store if store == "empty" else cluster.save_store()
            advance_to(cluster, cutoff_time + 2)
            with cluster.stop_machines(cluster.workers):  # The times of their shares are then lost too.
                cluster.restart_coordinators(saved)
            if not is_committed:
                upload.cancel()
            cluster.advance_time(5)
        cluster.assert_result(job_id, holders)


def test_idle_time_before_the_closing_does_not_shorten_the_wait_for_a_commit():
    with start_recovery_cluster() as cluster:
        job_id, cutoff_time = create_job(cluster)
        with delay_commits():
            start_upload(cluster, job_id)
            advance_to(cluster, cutoff_time + 57)
        cluster.assert_result(job_id, "ab")
