"""Responses show no state of an unfinished upload or of a job that a loss of the store could undo."""

import asyncio
import contextlib
from unittest import mock

import pytest

from coded_kmeans import JobSpec
from coded_kmeans.coordinator.handlers import creation
from coded_kmeans.coordinator.recovery.record_copies import RecordPublisher
from coded_kmeans.coordinator.scheduling.worker_synchronizer import WorkerSynchronizer
from coded_kmeans.errors import RefusedError, UnavailableError
from coded_kmeans.worker.records import RecordStore
from tests.cli.support import INITIAL_CENTERS
from tests.simulation.recovery import start_recovery_cluster
from tests.simulation.test_validating_uploads import delay_validation


def test_unconfirmed_withdrawal_hides_no_unfinished_upload():
    with start_recovery_cluster() as cluster:
        with delay_validation(cluster, job_id := cluster.create_job()):
            expected = cluster.get_status(job_id).unfinished_uploads
            with cluster.stop_machines(cluster.workers):
                for request in [("withdraw_upload", job_id, "rows")] * 2 + [("list_unfinished_uploads", job_id)]:
                    with pytest.raises(UnavailableError):
                        cluster.call("b", *request)
                assert cluster.call("admin", "list_jobs")[0].unfinished_uploads == expected
                cluster.restart_coordinators(cluster.empty_store)
        cluster.finish_job(job_id, "ab")


def test_upload_is_shown_as_validating_only_once_it_survives_a_loss_of_the_store():
    with start_recovery_cluster() as cluster, contextlib.ExitStack() as stack:
        job_id = cluster.create_job(cutoff=cluster.get_datetime(30))
        stack.enter_context(mock.patch.object(RecordStore, "store_record"))
        with delay_validation(cluster, job_id):
            assert [each.state for each in cluster.get_status(job_id).unfinished_uploads] == ["storing"]
            stack.close()
            cluster.advance_time(6)
            assert [each.state for each in cluster.get_status(job_id).unfinished_uploads] == ["validating"]
            with cluster.stop_machines(cluster.coordinators):
                cluster.advance_time(30)
                cluster.load_store(cluster.empty_store)
        cluster.assert_result(job_id, "ab")


def test_coordinator_that_accepts_a_complete_upload_copies_its_record(monkeypatch):
    async def synchronize_until_disabled(synchronizer):
        if not is_disabled:
            await synchronize_workers(synchronizer)

    is_disabled, synchronize_workers = False, WorkerSynchronizer.synchronize_workers
    monkeypatch.setattr(WorkerSynchronizer, "synchronize_workers", synchronize_until_disabled)
    with start_recovery_cluster() as cluster:
        job_id, is_disabled = cluster.create_job(cutoff=cluster.get_datetime(8)), True
        with delay_validation(cluster, job_id):
            cluster.restart_coordinators(cluster.empty_store)
        is_disabled = False
        cluster.assert_result(job_id, "ab")


def test_error_of_an_upload_shows_no_unconfirmed_cancellation():
    with start_recovery_cluster() as cluster, delay_validation(cluster, job_id := cluster.create_job()):
        cluster.call("admin", "seal_job", job_id)
        with cluster.stop_machines(cluster.workers):
            with pytest.raises(UnavailableError):
                cluster.call("admin", "cancel_job", job_id)
            with pytest.raises(UnavailableError, match="too few workers have stored"):
                cluster.upload_rows(job_id, "b")


def test_job_past_its_cutoff_stays_paused_when_most_clocks_become_silent():
    with start_recovery_cluster() as cluster:
        job_id = cluster.create_job(cutoff=cluster.get_datetime(5))
        with cluster.stop_machines(cluster.workers[:2]):
            cluster.restart_coordinators(cluster.save_store())
            assert cluster.get_status(job_id).state == "paused"
            with cluster.stop_machines(cluster.workers[2:]):
                cluster.advance_time(4)
                assert cluster.get_status(job_id).state == "paused"
        cluster.assert_result(job_id, "a")


@pytest.mark.parametrize("has_cutoff", [False, True])
def test_unconfirmed_cancellation_does_not_reopen_a_paused_job(has_cutoff):
    with start_recovery_cluster() as cluster:
        job_id = cluster.create_job(cutoff=cluster.get_datetime(5) if has_cutoff else None)
        with cluster.stop_machines(cluster.workers[:4]):
            cluster.advance_time(6)
            for method in ["cancel_job"] if has_cutoff else ["seal_job", "cancel_job"]:
                with pytest.raises(UnavailableError):
                    cluster.call("admin", method, job_id)
                assert cluster.get_status(job_id).state == "paused"


def test_closed_job_is_paused_while_an_acknowledgement_lacks_its_copies():
    with start_recovery_cluster(group_size=4) as cluster, contextlib.ExitStack() as stack:
        with delay_validation(cluster, job_id := cluster.create_job(name="nightly")):
            cluster.call("admin", "seal_job", job_id)
            expected = cluster.get_status(job_id)
            stack.enter_context(mock.patch.object(RecordStore, "store_record"))
        cluster.run_until(lambda: cluster.read_job(job_id).upload_count == 2)
        with cluster.stop_machines(cluster.workers[:2]):
            stack.close()
            for reference in (job_id, "nightly"):
                assert (status := cluster.get_status(reference)).state == "paused"
                assert (status.uploads, status.row_count) == (expected.uploads, expected.row_count)
                assert [each.holder for each in status.unfinished_uploads] == ["b"]
            with pytest.raises(RefusedError, match="has not committed"):
                cluster.call("a", "download", job_id)
        cluster.assert_result(job_id, "ab")


@pytest.mark.parametrize("fault", ["stopped", "full"])
@pytest.mark.parametrize(("intact_count", "expected_holders"), [(2, "a"), (3, "ab")])
def test_closed_job_omits_an_upload_only_below_2_s_plus_1_intact_workers(fault, intact_count, expected_holders):
    """No response has shown the upload of holder b, and both counts are below Q = 5."""
    with start_recovery_cluster() as cluster, contextlib.ExitStack() as stack:
        with delay_validation(cluster, job_id := cluster.create_job()):
            cluster.call("admin", "seal_job", job_id)
            stack.enter_context(mock.patch.object(RecordStore, "store_record"))
        cluster.run_until(lambda: cluster.read_job(job_id).upload_count == 2)
        for index in range(intact_count, cluster.config.group_size):
            if fault == "stopped":
                cluster.workers[index].kill()
            else:
                cluster.disks[index].full_count = 1
        stack.close()
        cluster.advance_time(3)
        assert "".join(each.holder for each in cluster.get_status(job_id).uploads) == expected_holders


@pytest.mark.parametrize("stopped_index", [0, 1])
def test_each_coordinator_lists_the_uploads_before_an_unconfirmed_withdrawal(stopped_index):
    with start_recovery_cluster(coordinator_count=2) as cluster, contextlib.ExitStack() as stack:
        job_id = cluster.create_job("ab", cutoff=cluster.get_datetime(15))
        cluster.advance_time(1)
        stack.enter_context(mock.patch.object(RecordStore, "store_record"))
        with pytest.raises(UnavailableError):
            cluster.call("b", "withdraw_upload", job_id, "rows")
        with cluster.stop_machines([*cluster.workers[:4], cluster.coordinators[stopped_index]]):
            stack.close()
            cluster.advance_time(10)
            (status,) = cluster.call("admin", "list_jobs")
            assert (status.state, [each.holder for each in status.uploads]) == ("paused", ["a", "b"])
        cluster.assert_result(job_id, "a")


def test_unconfirmed_seal_pauses_a_job_that_nobody_has_read_since_a_recovery():
    with start_recovery_cluster() as cluster:
        job_id = cluster.create_job()
        cluster.restart_coordinators(cluster.empty_store)
        cluster.create_job()  # Without the fences of its epoch, the coordinator would not write the seal.
        with cluster.stop_machines(cluster.workers[:4]):
            with pytest.raises(UnavailableError):
                cluster.call("admin", "seal_job", job_id)
            assert cluster.get_status(job_id).state == "paused"
        cluster.assert_result(job_id, "a")


def test_unconfirmed_seal_of_a_failed_job_that_nobody_has_read_since_a_recovery_blocks_no_list():
    with start_recovery_cluster() as cluster:
        job_id = cluster.create_job(cutoff=cluster.get_datetime(5), required_holders=["a", "b"])
        cluster.advance_time(8)
        cluster.restart_coordinators(cluster.empty_store)
        cluster.create_job()
        with cluster.stop_machines(cluster.workers[:4]):
            with pytest.raises(UnavailableError):
                cluster.call("admin", "seal_job", job_id, without=["b"])
            assert [each.state for each in cluster.call("admin", "list_jobs")] == ["failed", "open"]
        cluster.finish_job(job_id, "a", without=["b"])


@pytest.mark.parametrize("method", ["cancel_job", "seal_job", "delete_job", None])
def test_creation_depends_on_no_unconfirmed_change_of_another_job_with_its_name(method):
    def create_named_job():
        return cluster.create_job("", name="nightly", initial_centers="k-means++", cluster_count=2, feature_count=2)

    def send_other_records(publisher, workers, records, versions):
        versions = [each for each in versions if get_blocked_job_id() not in each.name]
        send_records(publisher, workers, records, versions)
        return True

    def get_blocked_job_id():
        job_ids.extend(each.key.removeprefix("job/") for each in cluster.database.get_range("job/") if not job_ids)
        return job_ids[0] if job_ids else "none"

    job_ids, send_records = [], RecordPublisher._send_records
    with start_recovery_cluster() as cluster:
        if method:
            job_ids.append(cluster.create_job(name="nightly"))
        with mock.patch.object(RecordPublisher, "_send_records", send_other_records):
            with pytest.raises(UnavailableError):
                cluster.call("admin", method, job_ids[0]) if method else create_named_job()
            with pytest.raises(UnavailableError, match=f"latest change of job {job_ids[0]}"):
                create_named_job()
            cluster.restart_coordinators(cluster.empty_store)
        expected = ["open"] if method else []
        assert [each.state for each in cluster.call("admin", "list_jobs")] == expected


def test_job_is_not_inserted_after_an_unconfirmed_cancellation_during_its_planning(monkeypatch):
    async def build_record_slowly(*arguments):
        record = await build_record(*arguments)
        planned_records.append(record)
        await asyncio.sleep(2)
        return record

    planned_records, build_record = [], creation._build_record
    job = JobSpec.create(
        name="nightly", initial_centers=INITIAL_CENTERS, lower_bounds=0, upper_bounds=255, iteration_count=1
    )
    with start_recovery_cluster() as cluster:
        job_id = cluster.create_job(name="nightly")
        monkeypatch.setattr(creation, "_build_record", build_record_slowly)
        request = cluster.start_call("admin", "create_job", job)
        cluster.run_until(lambda: planned_records)
        with cluster.stop_machines(cluster.workers):
            with pytest.raises(UnavailableError):
                cluster.call("admin", "cancel_job", job_id)
            cluster.run_until(request.done)
            assert isinstance(request.exception(), UnavailableError)
            assert cluster.read_job(job_id).state == "cancelled"
            assert len(cluster.database.get_range("job/")) == 1
