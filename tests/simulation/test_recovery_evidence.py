"""Histories in which a record, or the proof that it is unconfirmed, is on only one of the reporting workers."""

import asyncio
from contextlib import ExitStack
from contextvars import copy_context
from unittest import mock

import pytest

from coded_kmeans.api.objects import is_staged_name
from coded_kmeans.client.transfer import upload
from coded_kmeans.coordinator.audit.outbox import Outbox
from coded_kmeans.coordinator.recovery.confirmation import Confirmation
from coded_kmeans.coordinator.recovery.record_copies import RecordPublisher
from coded_kmeans.coordinator.scheduling.group_driver import GroupDriver
from coded_kmeans.coordinator.state import lifecycle
from coded_kmeans.coordinator.state.catalog import GENERATION_KEY, PENDING_AUDIT_PREFIX, Generation
from coded_kmeans.errors import NotFoundError, UnavailableError
from coded_kmeans.net.interface import Identity
from coded_kmeans.net.peer_certificates import compute_identity_revocation_id
from coded_kmeans.worker.shares import ShareStore
from tests.simulation import defects
from tests.simulation.reconfiguration import start_reconfigurable_cluster
from tests.simulation.recovery import ROWS, start_recovery_cluster
from tests.simulation.test_audit_log import list_actions, lose_store, store_only_on_first_worker
from tests.simulation.test_reconfiguration import mock_members
from tests.simulation.test_unconfirmed_changes import back_up_metadata, create_request, restore_metadata
from tests.simulation.test_validating_uploads import delay_validation


def withhold_records(is_withheld):
    """The coordinators send no record whose name satisfies `is_withheld`, as if they crashed before that message."""

    def send_other_records(publisher, workers, records, versions):
        send_records(publisher, workers, records, [each for each in versions if not is_withheld(each.name)])
        return True

    send_records = RecordPublisher._send_records
    return mock.patch.object(RecordPublisher, "_send_records", send_other_records)


def recover_without_workers(cluster, lost_index, down_index):
    """Lose the store and one disk, and return the uploads of the only job while another worker is down."""
    cluster.workers[down_index].kill()
    with cluster.stop_machines([cluster.workers[lost_index]]):
        cluster.disks[lost_index].wipe()
        cluster.restart_coordinators(cluster.empty_store)
    [status] = cluster.call("admin", "list_jobs")
    return sorted(each.holder for each in status.uploads)


@pytest.mark.parametrize("cause", ["reconciliation", "fence"])
def test_upload_whose_only_reported_copy_is_on_an_unverified_worker_is_recovered(cause):
    with start_recovery_cluster(group_size=4, spare_count=1) as cluster:
        job_id = cluster.create_job()
        with cluster.stop_machines(cluster.workers[:1]):
            cluster.upload_rows(job_id, "b")
            cluster.advance_time(2)
            cluster.coordinators[0].kill()
        with withhold_records(lambda name: name.startswith(job_id)), cluster.stop_machines(cluster.workers[1:2]):
            if cause == "reconciliation":
                cluster.load_store(cluster.empty_store)
            cluster.coordinators[0].start()
            cluster.advance_time(3)
            if cause == "fence":
                with pytest.raises(UnavailableError):
                    cluster.upload_rows(job_id, "a")
            assert 1 in cluster.read_record(GENERATION_KEY, Generation).unverified_workers
            cluster.coordinators[0].kill()
        cluster.load_store(cluster.empty_store)
        cluster.coordinators[0].start()
        assert recover_without_workers(cluster, 2, 3) == ["a", "b"]


@pytest.mark.parametrize("method", ["seal_job", "cancel_job"])
def test_verification_keeps_a_confirmed_record_whose_successor_has_no_copy(method):
    """Worker 1 has the only reported copies of an upload and of a withdrawal."""
    with start_recovery_cluster(group_size=4) as cluster:
        job_id = cluster.create_job("ac")
        cluster.workers[0].kill()
        cluster.upload_rows(job_id, "b")
        cluster.call("c", "withdraw_upload", job_id, "rows")
        with withhold_records(lambda name: name.startswith(job_id)):
            with cluster.stop_machines(cluster.workers[1:2]):
                cluster.restart_coordinators(cluster.save_store())
                cluster.workers[0].start()
                with pytest.raises(UnavailableError):
                    cluster.call("admin", method, job_id)
            cluster.advance_time(3)
            assert cluster.read_record(GENERATION_KEY, Generation).unverified_workers == ()
            cluster.coordinators[0].kill()
        cluster.load_store(cluster.empty_store)
        cluster.coordinators[0].start()
        assert recover_without_workers(cluster, 2, 3) == ["a", "b"]


def test_unconfirmed_job_record_is_replaced_on_a_worker_that_the_quorum_needs():
    with start_recovery_cluster(group_size=4) as cluster:
        job_id = cluster.create_job(cutoff=cluster.get_datetime(500))
        store_only_on_first_worker(cluster, "a", "withdraw_upload", job_id, "rows")
        cluster.coordinators[0].start()
        for delay_seconds in (1000, 2000):
            cluster.call("admin", "extend_job", job_id, cluster.get_datetime(delay_seconds))
        cluster.workers[3].kill()
        cluster.restart_coordinators(cluster.save_store())
        cluster.workers[0].start()
        cluster.finish_job(job_id, "a")


def test_store_with_a_lost_activation_undoes_no_deletion_on_its_unverified_worker():
    with start_recovery_cluster(group_size=4) as cluster:
        job_id = cluster.create_job()
        cluster.advance_time(3)
        earlier = cluster.save_store()
        with cluster.stop_machines(cluster.workers[1:2]), withhold_records(lambda name: True):
            cluster.restart_coordinators(cluster.empty_store)
            cluster.advance_time(3)
            later = cluster.save_store()
            cluster.workers[0].kill()
            cluster.restart_coordinators(earlier)
        cluster.call("admin", "delete_job", job_id)
        cluster.workers[3].kill()
        with cluster.stop_machines(cluster.workers[2:3]):
            cluster.disks[2].wipe()
            cluster.restart_coordinators(later)
            cluster.workers[0].start()
        assert cluster.call("admin", "list_jobs") == []


def test_lost_fence_undoes_no_deletion_whose_only_reported_copy_is_on_its_unverified_worker():
    with start_recovery_cluster(group_size=4) as cluster:
        job_id = cluster.create_job()
        with cluster.stop_machines(cluster.workers[1:2]):
            cluster.restart_coordinators(cluster.save_store())
            cluster.get_status(job_id)
            saved = cluster.save_store()
            with cluster.stop_machines(cluster.workers[2:]):
                with pytest.raises(UnavailableError):
                    cluster.call("admin", "cancel_job", job_id)
                cluster.workers[0].kill()
                cluster.restart_coordinators(saved)
        cluster.call("admin", "delete_job", job_id)
        cluster.workers[3].kill()
        with cluster.stop_machines(cluster.workers[2:3]):
            cluster.disks[2].wipe()
            cluster.workers[0].start()
            cluster.advance_time(3)
        cluster.advance_time(3)
        assert cluster.call("admin", "list_jobs") == []


def test_deletion_without_copies_releases_no_record():
    with start_recovery_cluster(group_size=4) as cluster:
        job_id = cluster.create_job()
        with cluster.stop_machines(cluster.workers[:1]):
            cluster.upload_rows(job_id, "b")
            with withhold_records(lambda name: "tombstone" in name):
                with pytest.raises(UnavailableError):
                    cluster.call("admin", "delete_job", job_id)
                cluster.restart_coordinators(cluster.empty_store)
        assert sorted(each.holder for each in cluster.get_status(job_id).uploads) == ["a", "b"]


def test_deletion_that_only_one_group_holds_is_not_shown():
    with start_recovery_cluster(group_size=4, group_count=2) as cluster:
        job_id = cluster.create_job()
        with cluster.stop_machines(cluster.workers[4:]):
            with pytest.raises(UnavailableError):
                cluster.call("admin", "delete_job", job_id)
            with pytest.raises(UnavailableError, match="is unconfirmed"):
                cluster.get_status(job_id)
        cluster.advance_time(5)
        with cluster.stop_machines(cluster.workers[4:]):
            cluster.restart_coordinators(cluster.save_store())
            with pytest.raises(NotFoundError):
                cluster.get_status(job_id)


def test_reconciliation_names_the_workers_that_it_waits_for():
    with start_recovery_cluster(group_size=4) as cluster:
        job_id = cluster.create_job()
        with cluster.stop_machines(cluster.workers[1::2]):
            cluster.restart_coordinators(cluster.empty_store)
            with pytest.raises(UnavailableError, match=r"it waits for workers \[1, 3\]"):
                cluster.get_status(job_id)


@pytest.mark.parametrize("method", ["delete_job", "add_revocations"])
def test_groups_that_missed_the_end_of_a_reconfiguration_confirm_no_removal(method):
    with start_reconfigurable_cluster(0, group_size=4, coordinator_count=2) as cluster:
        cluster.finish_job(job_id := cluster.create_job(), "a")
        stale_machines, admin = [cluster.coordinators[1], *cluster.workers[:4]], cluster.client_machines["admin"]
        with mock_members(range(4, 10)):
            cluster.start_command(worker_count=10, group_size=6)
            cluster.run_until(lambda: cluster.signed.shape_number)
        with cluster.stop_machines(stale_machines):
            cluster.advance_time(5)
            for machine in cluster.machines:
                if machine not in (*stale_machines, admin):
                    machine.kill()
            cluster.load_store(cluster.empty_store)
        cluster.advance_time(10)
        assert cluster.get_status(job_id).state == "succeeded"
        revocation_ids = [compute_identity_revocation_id(Identity("holder", "c"))]
        with pytest.raises(UnavailableError, match="moves the cluster to new groups"):
            cluster.call("admin", method, job_id if method == "delete_job" else revocation_ids)


def test_snapshot_with_a_rejected_upload_refuses_no_correction(monkeypatch):
    monkeypatch.setattr(upload, "encode_rows", defects.encode_with_defect)
    with start_recovery_cluster(group_size=4) as cluster:
        job_id, variables = cluster.create_job(), copy_context()
        variables.run(defects.current_defect.set, "range")
        with mock.patch.object(GroupDriver, "_can_start", return_value=False):
            task = variables.run(cluster.start_call, "b", "upload", job_id, ROWS["c"], name="rows")
            cluster.advance_time(3)
            snapshot = back_up_metadata(cluster)
        cluster.run_until(task.done)
        assert "failed its validation" in str(task.exception())
        cluster.advance_time(5)
        restore_metadata(cluster, snapshot)
        cluster.upload_rows(job_id, "b")
        cluster.finish_job(job_id, "ab")


def test_earlier_state_of_a_closed_job_reports_no_loss_of_released_staged_objects(monkeypatch):
    monkeypatch.setattr(Confirmation, "report_durable_jobs", mock.AsyncMock())  # It may lag behind the seal.
    with start_recovery_cluster(group_size=4, group_count=2) as cluster:
        with mock.patch.object(lifecycle, "seal_closed_job", mock.AsyncMock()):
            with delay_validation(cluster, job_id := cluster.create_job()):
                cluster.call("admin", "seal_job", job_id)
                group_index = int(not any(map(is_staged_name, cluster.disks[0].objects)))
            cluster.advance_time(5)
            for machine in cluster.workers[4:] if group_index == 0 else cluster.workers[:4]:
                machine.kill()
        cluster.advance_time(1)
        status = cluster.get_status(job_id)
        assert [each.holder for each in status.unfinished_uploads] == ["b"]
        assert "lost shares" not in status.reason and "--without" not in status.reason


@pytest.mark.parametrize("request_method", ["withdraw_upload", "cancel_job"])
def test_deletion_keeps_the_entry_of_a_dropped_change_undone(request_method):
    with start_recovery_cluster() as cluster:
        job_id = cluster.create_job()
        store_only_on_first_worker(cluster, *create_request(request_method, job_id))
        cluster.coordinators[0].start()
        cluster.get_status(job_id)
        cluster.workers[0].start()
        cluster.advance_time(2)
        assert (action := list_actions(cluster, job_id)[-1]).startswith("undone")
        cluster.call("admin", "delete_job", job_id)
        cluster.advance_time(10)
        assert list_actions(cluster, job_id) == ["create", "upload", action, "delete"]


def test_entry_of_a_download_survives_although_every_disk_is_slow():
    async def write_after_delay(store, name, data):
        await asyncio.sleep(3)
        await write(store, name, data)

    write = ShareStore.write
    with start_recovery_cluster(group_size=4) as cluster:
        cluster.finish_job(job_id := cluster.create_job(), "a")
        count = list_actions(cluster).count("request_download")
        with mock.patch.object(ShareStore, "write", write_after_delay):
            cluster.call("a", "download", job_id)
            with cluster.stop_machines(cluster.workers):
                lose_store(cluster)
        assert list_actions(cluster).count("request_download") > count


def test_entry_of_a_reconfiguration_is_unconfirmed_until_workers_hold_it():
    with start_reconfigurable_cluster(0, group_size=4) as cluster:
        with ExitStack() as stack:
            for disk in cluster.disks:
                stack.enter_context(disk.enter_state("read-only"))
            cluster.start_command(worker_count=5)
            cluster.advance_time(15)
            assert list_actions(cluster) == ["unconfirmed reconfigure"]
        cluster.advance_time(15)
        assert list_actions(cluster) == ["reconfigure"]
        lose_store(cluster)
        assert list_actions(cluster)[:1] == ["reconfigure"]


def test_connected_worker_that_sends_no_report_causes_no_endless_reconciliation():
    with start_recovery_cluster(group_size=4) as cluster:
        job_id = cluster.create_job()
        store_only_on_first_worker(cluster, "admin", "cancel_job", job_id)
        cluster.workers[0].start()
        cluster.advance_time(1)
        cluster.workers[0].service._records.wait_for_writes = asyncio.Event().wait
        with cluster.stop_machines(cluster.workers[1:]):
            cluster.coordinators[0].start()
            cluster.advance_time(5)
        cluster.advance_time(10)
        cluster.finish_job(job_id, "a")


def test_pending_entries_are_recovered_in_few_transactions():
    """Each transaction makes every coordinator read all pending entries again."""
    revocation_ids = [compute_identity_revocation_id(Identity("holder", f"h{index}")) for index in range(120)]
    with start_recovery_cluster(group_size=4) as cluster:
        with mock.patch.object(Outbox, "settle_entries"):
            cluster.call("admin", "add_revocations", revocation_ids)
            transactions = []
            cluster.on_transaction = transactions.append
            lose_store(cluster)
            assert list_actions(cluster) == ["revoke"] * 120
        assert sum(any(key.startswith(PENDING_AUDIT_PREFIX) for key in each) for each in transactions) < 10


def test_confirmed_deletion_blocks_no_list_while_no_disk_can_store_the_generation():
    with start_recovery_cluster(group_size=4) as cluster:
        job_id, deleted_id = cluster.create_job(), cluster.create_job("")
        cluster.call("admin", "delete_job", deleted_id)
        cluster.advance_time(1)
        for disk in cluster.disks:
            disk.full_count += 1
        cluster.restart_coordinators(cluster.save_store())
        with pytest.raises(UnavailableError):
            cluster.call("admin", "cancel_job", job_id)
        cluster.restart_coordinators(cluster.save_store())
        assert [each.job_id for each in cluster.call("admin", "list_jobs")] == [job_id]


def test_coordinator_that_reaches_only_an_unverified_worker_ends_no_activation():
    with start_recovery_cluster(group_size=4, coordinator_count=2) as cluster:
        job_id, (first, second) = cluster.create_job("ab"), cluster.coordinators
        store_only_on_first_worker(cluster, "b", "withdraw_upload", job_id, "rows")
        cluster.fabric.latency_seconds = 0.05
        with cluster.block_links([first], cluster.workers[:1]), cluster.block_links([second], cluster.workers[1:]):
            for machine in (cluster.workers[0], second):
                machine.start()
            cluster.advance_time(8)
            first.start()
            cluster.advance_time(10)
            cluster.call("admin", "seal_job", job_id)
        cluster.assert_result(job_id, "ab")


def test_coordinator_that_reaches_only_a_spare_with_an_unconfirmed_revocation_blocks_no_job():
    with start_recovery_cluster(group_size=4, spare_count=1, coordinator_count=2) as cluster:
        job_id, (first, second) = cluster.create_job(), cluster.coordinators
        with cluster.stop_machines(cluster.workers[:4]):
            with pytest.raises(UnavailableError):
                cluster.call("admin", "add_revocations", [compute_identity_revocation_id(Identity("holder", "c"))])
            assert cluster.count_copies("revocation-") == 1
            for machine in cluster.coordinators:
                machine.kill()
            cluster.advance_time(6)
            cluster.load_store(cluster.empty_store)
        with cluster.block_links([first], cluster.workers[4:]), cluster.block_links([second], cluster.workers[:4]):
            for machine in cluster.coordinators:
                machine.start()
            cluster.advance_time(10)
            cluster.call("admin", "seal_job", job_id)
            assert cluster.count_copies("revocation-") == 5
