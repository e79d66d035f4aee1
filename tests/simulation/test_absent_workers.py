"""Losses of the metadata while replaced workers, or the only holder of an unconfirmed record, are absent."""

import asyncio
import errno
import re
from contextlib import nullcontext
from unittest import mock

import pytest

from coded_kmeans.api.objects import is_staged_name
from coded_kmeans.coordinator.recovery.reconciliation import Recovery
from coded_kmeans.coordinator.recovery.record_merge import JobMerge
from coded_kmeans.coordinator.state.catalog import GENERATION_KEY, JOB_PREFIX, Generation
from coded_kmeans.errors import UnavailableError
from coded_kmeans.net.interface import Identity
from coded_kmeans.net.peer_certificates import compute_identity_revocation_id
from coded_kmeans.worker.shares import ShareStore
from tests.simulation.placements import (
    convert_generations_to_release_0_4,
    convert_store_to_release_0_4,
    write_unfenced_replacements,
)
from tests.simulation.recovery import ROWS, start_recovery_cluster
from tests.simulation.test_validating_uploads import delay_validation


@pytest.mark.parametrize("is_wiped", [False, True])
@pytest.mark.parametrize("replacement_count", [1, 6])
def test_recovery_needs_only_a_quorum_of_the_latest_placement(replacement_count, is_wiped):
    with start_recovery_cluster(spare_count=replacement_count) as cluster:
        job_id = cluster.create_job()
        saved = cluster.empty_store if is_wiped else cluster.save_store()
        for index in range(replacement_count):
            cluster.workers[index].kill()
            [members] = cluster.call("admin", "replace_worker", index).groups
            cluster.advance_time(5)
        cluster.workers[members[-1]].kill()
        cluster.restart_coordinators(saved)
        cluster.finish_job(job_id, "a")


@pytest.mark.parametrize("wipe_index", [None, 0, 1])
@pytest.mark.parametrize("method", ["withdraw_upload", "cancel_job", "delete_job"])
def test_unconfirmed_change_on_an_absent_worker_undoes_no_later_receipt(method, wipe_index):
    with start_recovery_cluster(spare_count=1) as cluster:
        job_id, saved = cluster.create_job(), cluster.save_store()
        request = ("a", method, job_id, "rows") if method == "withdraw_upload" else ("admin", method, job_id)
        absent_workers = cluster.workers[::6]  # A member and the spare.
        with cluster.stop_machines(cluster.workers[1:6]):
            with pytest.raises(UnavailableError):
                cluster.call(*request)
            for machine in absent_workers:
                machine.kill()
            cluster.restart_coordinators(cluster.empty_store if wipe_index == 0 else saved)
        cluster.upload_rows(job_id, "a")
        cluster.workers[5].kill()
        if wipe_index == 1:
            cluster.restart_coordinators(cluster.empty_store)
        for machine in absent_workers:
            machine.start()
        cluster.advance_time(5)
        cluster.finish_job(job_id, "a")


@pytest.mark.parametrize("hung_count", [1, 6])
def test_unconfirmed_change_that_waits_in_a_hung_disk_undoes_no_later_receipt(monkeypatch, hung_count):
    async def write_after_delay(store, name, data):
        while store in hung_stores:
            await asyncio.sleep(0.1)
        await write(store, name, data)

    hung_stores, write = [], ShareStore.write
    monkeypatch.setattr(ShareStore, "write", write_after_delay)
    with start_recovery_cluster() as cluster:
        job_id, saved = cluster.create_job("ab"), cluster.save_store()
        hung_stores += [each.service._store for each in cluster.workers[:hung_count]]
        with cluster.stop_machines(cluster.workers[hung_count:]):
            with pytest.raises(UnavailableError):
                cluster.call("a", "withdraw_upload", job_id, "rows")
            cluster.restart_coordinators(saved)
        upload = cluster.start_call("a", "upload", job_id, ROWS["a"], name="rows")
        cluster.run_until(upload.done)
        has_receipt = upload.exception() is None
        assert has_receipt == (hung_count == 1)
        cluster.advance_time(2)
        hung_stores.clear()
        cluster.advance_time(5)
        cluster.finish_job(job_id, "ab" if has_receipt else "b")


@pytest.mark.parametrize("method", ["withdraw_upload", "cancel_job", "delete_job"])
def test_unconfirmed_change_in_a_store_of_an_earlier_generation_undoes_no_later_receipt(method):
    with start_recovery_cluster() as cluster:
        job_id = cluster.create_job()
        request = ("a", method, job_id, "rows") if method == "withdraw_upload" else ("admin", method, job_id)
        with cluster.stop_machines(cluster.workers):
            with pytest.raises(UnavailableError):
                cluster.call(*request)
            saved = cluster.save_store()
            cluster.restart_coordinators(cluster.empty_store)
        cluster.upload_rows(job_id, "a")
        cluster.restart_coordinators(saved)
        cluster.finish_job(job_id, "a")


@pytest.mark.parametrize("is_wiped", [False, True])
def test_unconfirmed_creation_does_not_return_beside_its_repetition(is_wiped):
    options = {"name": "nightly", "initial_centers": "k-means++", "cluster_count": 2, "feature_count": 2}
    with start_recovery_cluster() as cluster:
        saved = cluster.empty_store if is_wiped else cluster.save_store()
        with cluster.stop_machines(cluster.workers[1:]):
            with pytest.raises(UnavailableError):
                cluster.create_job("", **options)
            cluster.workers[0].kill()
            cluster.restart_coordinators(saved)
        job_id = cluster.create_job("", **options)
        cluster.workers[0].start()
        cluster.advance_time(5)
        assert [each.job_id for each in cluster.call("admin", "list_jobs")] == [job_id]


def test_unverified_worker_gets_revocations_and_is_verified_without_a_deletion():
    with start_recovery_cluster() as cluster:
        cluster.disks[0].delete = mock.Mock(side_effect=OSError(errno.EROFS, "Read-only file system"))
        with mock.patch.object(Recovery, "_verify_workers", mock.AsyncMock()):
            with cluster.stop_machines(cluster.workers[:1]):
                cluster.restart_coordinators(cluster.empty_store)
                cluster.call("admin", "add_revocations", [compute_identity_revocation_id(Identity("holder", "c"))])
            cluster.advance_time(3)
            assert cluster.count_copies("revocation-") == 6
        cluster.advance_time(2)
        assert cluster.read_record(GENERATION_KEY, Generation).unverified_workers == ()


@pytest.mark.parametrize("change", ["cancellation", "revocation", "readmission", "upload"])
def test_records_of_only_one_returning_worker_cause_no_endless_reconciliation(change):
    revocation_id = compute_identity_revocation_id(Identity("holder", "c"))
    with start_recovery_cluster(group_size=4) as cluster:
        job_id, saved = cluster.create_job(), cluster.save_store()
        other_id = cluster.create_job() if change == "upload" else "none"
        with cluster.stop_machines(cluster.workers[1:]):
            for disk in cluster.disks[1:]:
                disk.delete([name for name in disk.objects if name.startswith(other_id)])
            if change == "cancellation":
                with pytest.raises(UnavailableError):
                    cluster.create_job("", initial_centers="k-means++", cluster_count=2, feature_count=2)
                [key] = [each.key for each in cluster.database.get_range(JOB_PREFIX) if job_id not in each.key]
                with pytest.raises(UnavailableError):
                    cluster.call("admin", "cancel_job", key.removeprefix(JOB_PREFIX))
            elif change == "revocation":
                with pytest.raises(UnavailableError):
                    cluster.call("admin", "add_revocations", [revocation_id])
            elif change == "readmission":
                cluster.disks[0].write(f"cluster/readmission-1-{'0' * 16}", b"true")
            cluster.workers[0].kill()
            cluster.restart_coordinators(saved)
        cluster.upload_rows(job_id, "b")
        cluster.workers[0].start()
        cluster.advance_time(10)
        generation = cluster.read_record(GENERATION_KEY, Generation)
        cluster.advance_time(10)
        assert cluster.read_record(GENERATION_KEY, Generation) == generation
        assert generation.unverified_workers == ((0,) if change == "upload" else ())
        assert cluster.count_copies(revocation_id) == (4 if change == "revocation" else 0)
        cluster.finish_job(job_id, "ab")
        if change == "upload":
            assert cluster.count_copies(f"{other_id}/manifest-") == 1
            cluster.call("admin", "delete_job", other_id)
            cluster.advance_time(5)
            assert cluster.read_record(GENERATION_KEY, Generation).unverified_workers == ()


@pytest.mark.parametrize("empty_index", [None, 2, 5])
def test_workers_that_release_0_4_replaced_do_not_recover_the_store(empty_index):
    with start_recovery_cluster(group_size=4, spare_count=2) as cluster:
        former_quorum, new_quorum = ([cluster.workers[index] for index in each] for each in ((0, 1, 3), (2, 4, 5)))
        with cluster.stop_machines(former_quorum):
            write_unfenced_replacements(cluster, [0, 1])
            cluster.finish_job(job_id := cluster.create_job(), "a")
            convert_generations_to_release_0_4(cluster)
            for machine in new_quorum:
                machine.kill()
            if empty_index is not None:
                cluster.disks[empty_index].wipe()
                cluster.workers[empty_index].start()
            cluster.restart_coordinators(cluster.empty_store)
        cluster.advance_time(10)
        absent_indexes = [index for index in (2, 4, 5) if index != empty_index]
        with pytest.raises(UnavailableError, match=re.escape(f"absent workers {absent_indexes}")):
            cluster.get_status(job_id)
        new_quorum[1].start()
        cluster.advance_time(10)
        assert cluster.read_groups() == ((4, 5, 2, 3),)
        for machine in [each for each in new_quorum if not each.is_up]:
            machine.start()
        cluster.assert_result(job_id, "a")


@pytest.mark.parametrize("has_connected", [True, False])
def test_workers_that_release_0_4_replaced_confirm_nothing_beside_an_earlier_store(has_connected):
    """Unless one has connected since, they have the bytes of a cluster that never made the replacements."""
    with start_recovery_cluster(group_size=4, spare_count=2) as cluster:
        job_id, other_id = cluster.create_job(), cluster.create_job("")
        cluster.advance_time(5)
        convert_generations_to_release_0_4(cluster)
        convert_store_to_release_0_4(saved := cluster.save_store())
        former_quorum, new_quorum = ([cluster.workers[index] for index in each] for each in ((0, 1, 3), (2, 4, 5)))
        with cluster.stop_machines(former_quorum):
            saved_disks = [dict(cluster.disks[index].objects) for index in (0, 1, 3)]
            write_unfenced_replacements(cluster, [0, 1])
            cluster.call("admin", "cancel_job", job_id)
            if has_connected:
                cluster.workers[0].start()
                cluster.advance_time(5)
                cluster.workers[0].kill()
            for machine in new_quorum:
                machine.kill()
            cluster.restart_coordinators(saved)
            assert has_connected != ([cluster.disks[index].objects for index in (0, 1, 3)] == saved_disks)
        cluster.advance_time(10)
        for request in (("b", "upload", job_id, ROWS["b"]), ("admin", "delete_job", other_id)):
            with pytest.raises(UnavailableError, match=None if has_connected else r"absent workers \[2, 4, 5\]"):
                cluster.call(*request)
        for machine in new_quorum:
            machine.start()
        cluster.advance_time(10)
        assert cluster.get_status(job_id).state == "cancelled"


def test_upgraded_cluster_changes_jobs_once_fewer_than_a_quorum_of_members_and_spares_are_absent():
    with start_recovery_cluster(group_size=4, spare_count=3) as cluster:
        job_id = cluster.create_job()
        convert_generations_to_release_0_4(cluster)
        convert_store_to_release_0_4(saved := cluster.save_store())
        for machine in cluster.workers[4:]:
            machine.kill()
        cluster.restart_coordinators(saved)
        assert cluster.get_status(job_id).state == "open"
        with pytest.raises(UnavailableError, match="absent workers"):
            cluster.call("admin", "seal_job", job_id)
        cluster.workers[4].start()
        cluster.advance_time(5)
        cluster.workers[4].kill()
        cluster.upload_rows(job_id, "b")
        cluster.restart_coordinators(cluster.save_store())
        cluster.finish_job(job_id, "ab")


@pytest.mark.parametrize("revoked_spares", [(), (4, 5, 6)])
def test_recovery_from_generations_of_release_0_4_waits_for_the_spares_that_they_do_not_list(revoked_spares):
    with start_recovery_cluster(group_size=4, spare_count=3) as cluster:
        job_id = cluster.create_job()
        with cluster.stop_machines(cluster.workers[4:]):
            convert_generations_to_release_0_4(cluster, revoked_spares)
            cluster.restart_coordinators(cluster.empty_store)
            with nullcontext() if revoked_spares else pytest.raises(UnavailableError, match="absent workers"):
                cluster.get_status(job_id)
        cluster.finish_job(job_id, "a")


def test_complete_upload_survives_the_disconnection_of_its_group_during_a_reconciliation(monkeypatch):
    async def merge_after_delay(merge, *arguments):
        merges.append(merge)
        await asyncio.sleep(0.5)
        return await merge_stagings(merge, *arguments)

    merges, merge_stagings = [], JobMerge._merge_stagings
    monkeypatch.setattr(JobMerge, "_merge_stagings", merge_after_delay)
    with start_recovery_cluster(group_size=4, group_count=2) as cluster:
        job_id = cluster.create_job()
        cluster.advance_time(3)  # The staged objects of that upload are deleted.
        with delay_validation(cluster, job_id):
            indexes = [index for index, disk in enumerate(cluster.disks) if any(map(is_staged_name, disk.objects))]
            cluster.restart_coordinators(cluster.empty_store)
            cluster.run_until(lambda: merges)
            with cluster.stop_machines([cluster.workers[index] for index in indexes]):
                cluster.advance_time(3)
        cluster.finish_job(job_id, "ab")
