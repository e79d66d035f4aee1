"""Requests about an upload that is complete, but has no verdict yet."""

import asyncio
import errno
from contextlib import ExitStack, contextmanager
from dataclasses import replace
from unittest import mock

import pytest

from coded_kmeans.coordinator.handlers import redundancy
from coded_kmeans.coordinator.scheduling.attempt import Attempt
from coded_kmeans.coordinator.scheduling.group_driver import GroupDriver
from coded_kmeans.coordinator.scheduling.repairer import GroupRepairer
from coded_kmeans.errors import InvalidInputError, RefusedError
from coded_kmeans.worker.shares import get_reserve_fraction
from tests.simulation.disk import SimulatedDisk
from tests.simulation.recovery import ROWS, start_recovery_cluster


@contextmanager
def delay_validation(cluster, job_id):
    """Holder b's client ends during the validation."""
    with mock.patch.object(GroupDriver, "_can_start", return_value=False):
        upload = cluster.start_call("b", "upload", job_id, ROWS["b"], name="rows")
        cluster.advance_time(3)
        upload.cancel()
        yield


def test_other_rows_do_not_replace_a_complete_upload():
    with start_recovery_cluster() as cluster:
        with delay_validation(cluster, job_id := cluster.create_job()):
            correction = cluster.start_call("b", "upload", job_id, ROWS["c"], name="rows")
            cluster.advance_time(3)
        cluster.run_until(correction.done)
        with pytest.raises(InvalidInputError, match="withdraw it"):
            correction.result()
        cluster.finish_job(job_id, "ab")


def test_cancelled_job_lists_the_upload_that_its_retry_includes():
    with start_recovery_cluster() as cluster:
        with delay_validation(cluster, job_id := cluster.create_job()):
            cluster.call("admin", "seal_job", job_id)
            cluster.call("admin", "cancel_job", job_id)
        assert [each.name for each in cluster.call("b", "list_unfinished_uploads", job_id)] == ["rows"]
        with pytest.raises(RefusedError, match="cannot be withdrawn"):
            cluster.call("b", "withdraw_upload", job_id, "rows")
        cluster.call("admin", "retry_job", job_id)
        cluster.assert_result(job_id, "ab")


def test_complete_upload_of_a_cancelled_job_survives_replacements():
    with start_recovery_cluster(spare_count=4) as cluster:
        with delay_validation(cluster, job_id := cluster.create_job()):
            cluster.call("admin", "seal_job", job_id)
            cluster.call("admin", "cancel_job", job_id)
        for index in range(4):
            cluster.call("admin", "replace_worker", index)
            cluster.advance_time(8)
        assert cluster.call("admin", "get_status", job_id).state == "cancelled"
        cluster.call("admin", "retry_job", job_id)
        cluster.assert_result(job_id, "ab")


def test_complete_upload_of_a_cancelled_job_survives_successive_disk_losses():
    with start_recovery_cluster() as cluster:
        with delay_validation(cluster, job_id := cluster.create_job()):
            cluster.call("admin", "seal_job", job_id)
            cluster.call("admin", "cancel_job", job_id)
        for index in range(4):
            with cluster.stop_machines([cluster.workers[index]]):
                cluster.disks[index].wipe()
            cluster.advance_time(8)
        cluster.call("admin", "retry_job", job_id)
        cluster.assert_result(job_id, "ab")


def test_complete_upload_of_a_cancelled_job_survives_disk_losses_and_then_a_loss_of_the_store():
    with start_recovery_cluster(group_size=4) as cluster:
        job_id = cluster.create_job()
        with cluster.stop_machines(cluster.workers[3:]):
            with delay_validation(cluster, job_id):
                cluster.call("admin", "seal_job", job_id)
                cluster.call("admin", "cancel_job", job_id)
            cluster.advance_time(5)
        for index in range(2):
            cluster.advance_time(8)
            with cluster.stop_machines([cluster.workers[index]]):
                cluster.disks[index].wipe()
        cluster.restart_coordinators(cluster.empty_store)
        cluster.advance_time(8)
        cluster.call("admin", "retry_job", job_id)
        cluster.assert_result(job_id, "ab")


def test_healthy_worker_is_not_replaced_while_an_earlier_spare_lacks_a_complete_upload():
    with start_recovery_cluster(spare_count=2) as cluster:
        with delay_validation(cluster, job_id := cluster.create_job()):
            cluster.call("admin", "seal_job", job_id)
            cluster.call("admin", "replace_worker", 0)
            cluster.advance_time(8)
            with pytest.raises(RefusedError, match=r"workers \[6\] are repaired"):
                cluster.call("admin", "replace_worker", 1)
        cluster.advance_time(8)
        cluster.call("admin", "replace_worker", 1)
        cluster.assert_result(job_id, "ab")


@pytest.mark.parametrize("stopped_count", [0, 1])
def test_healthy_worker_with_a_last_share_of_a_complete_upload_is_not_replaced(monkeypatch, stopped_count):
    monkeypatch.setattr(redundancy, "_find_awaited_spares", lambda *_: 0)  # Permits the first three replacements.
    with start_recovery_cluster(spare_count=4) as cluster:
        with delay_validation(cluster, job_id := cluster.create_job()):
            cluster.call("admin", "seal_job", job_id)
            with mock.patch.object(GroupRepairer, "_is_blocked", return_value=False):
                for index in range(3):
                    cluster.call("admin", "replace_worker", index)
                    cluster.advance_time(8)
                with cluster.stop_machines(cluster.workers[5:][:stopped_count]):
                    cluster.advance_time(5)
                    with pytest.raises(RefusedError, match="could lose uploads"):
                        cluster.call("admin", "replace_worker", 3)
        cluster.advance_time(8)
        cluster.call("admin", "replace_worker", 3)
        cluster.assert_result(job_id, "ab")


@pytest.mark.parametrize("is_saved", [False, True])
def test_upload_is_not_repeated_under_another_key(is_saved):
    with start_recovery_cluster() as cluster, ExitStack() as stack:
        stack.enter_context(delay_validation(cluster, job_id := cluster.create_job()))
        if is_saved:
            stack.close()
            cluster.advance_time(5)
        client = cluster.clients["b"]
        client._uploader = replace(client._uploader, fingerprint_key=b"new key")
        with pytest.raises(InvalidInputError, match="may repeat upload 'rows'"):
            cluster.call("b", "upload", job_id, ROWS["b"])
        stack.close()
        cluster.call("b", "upload", job_id, ROWS["c"])
        cluster.call("b", "upload", job_id, ROWS["b"] // 2, allow_duplicate=True)
        assert cluster.get_status(job_id).row_count == sum(len(ROWS[name]) for name in "abbc")


def close_job_on_full_disks(cluster, monkeypatch, wait_seconds=15):
    """Holder b's upload is complete, and every disk stores only records."""

    def write_only_to_reserve(disk, name, data, write=SimulatedDisk.write):
        if not get_reserve_fraction(name):
            raise OSError(errno.ENOSPC, "No space left on device")
        write(disk, name, data)

    with delay_validation(cluster, job_id := cluster.create_job()):
        cluster.call("admin", "seal_job", job_id)
        monkeypatch.setattr(SimulatedDisk, "write", write_only_to_reserve)
    cluster.advance_time(wait_seconds)
    return job_id


def test_seal_without_its_holder_discards_an_upload_that_full_disks_cannot_validate(monkeypatch):
    with start_recovery_cluster() as cluster:
        reason = cluster.get_status(job_id := close_job_on_full_disks(cluster, monkeypatch)).reason
        cluster.call("admin", "seal_job", job_id, without=["b"])
        monkeypatch.undo()
        cluster.assert_result(job_id, "a")
        assert "of holder b waits for writable disks" in reason


def test_seal_without_its_holder_discards_an_upload_that_is_blocked_only_later(monkeypatch):
    with start_recovery_cluster() as cluster:
        job_id = close_job_on_full_disks(cluster, monkeypatch, wait_seconds=0)
        cluster.call("admin", "seal_job", job_id, without=["b"])
        cluster.advance_time(15)
        assert not cluster.get_status(job_id).unfinished_uploads
        monkeypatch.undo()
        cluster.assert_result(job_id, "a")


def test_seal_without_its_holder_keeps_an_upload_that_is_not_blocked():
    with start_recovery_cluster() as cluster:
        with delay_validation(cluster, job_id := cluster.create_job()):
            cluster.call("admin", "seal_job", job_id, without=["b"])
            cluster.advance_time(15)
        cluster.assert_result(job_id, "ab")


def test_upload_that_full_disks_cannot_validate_stays_blocked_during_a_long_attempt(monkeypatch):
    async def run_slowly(attempt, run=Attempt.run, **options):
        outcome = await run(attempt, **options)
        await asyncio.sleep(5)
        return outcome

    with start_recovery_cluster() as cluster:
        job_id = close_job_on_full_disks(cluster, monkeypatch)
        monkeypatch.setattr(Attempt, "run", run_slowly)
        for _ in range(10):
            cluster.advance_time(2)
            assert "waits for writable disks" in cluster.get_status(job_id).reason


def test_replacements_keep_an_upload_that_full_disks_cannot_validate(monkeypatch):
    monkeypatch.setattr(redundancy, "_find_awaited_spares", lambda *_: 0)  # Only the upload can cause a refusal.
    monkeypatch.setattr(redundancy, "_iterate_confirmed_objects", lambda *_: iter(()))
    with start_recovery_cluster(spare_count=4) as cluster:
        close_job_on_full_disks(cluster, monkeypatch)
        with pytest.raises(RefusedError, match="could lose uploads"):
            for index in range(4):
                cluster.call("admin", "replace_worker", index)
