"""Recoveries that undo a change, lose an audit entry or show an earlier state."""

import contextlib
from unittest import mock

import pytest
from msgspec.structs import replace

from coded_kmeans.api.audit import AuditEntry
from coded_kmeans.api.records import encode_record
from coded_kmeans.coordinator.context import Context
from coded_kmeans.coordinator.state.audit import format_time_key
from coded_kmeans.coordinator.state.catalog import AUDIT_PREFIX
from coded_kmeans.errors import UnavailableError
from tests.simulation.cluster import EPOCH_SECONDS
from tests.simulation.recovery import start_recovery_cluster
from tests.simulation.test_audit_log import (
    OLD_JOB_ID,
    list_actions,
    lose_store,
    store_only_on_first_worker,
)
from tests.simulation.test_fences import list_upload_holders, upgrade_and_restore
from tests.simulation.test_unconfirmed_changes import back_up_metadata, create_request


def expect_failure(bug):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=f"journal/bugs/{bug}.md")


@expect_failure("early-snapshot-drops-removal")
@pytest.mark.parametrize("method", ["withdraw_upload", "delete_job"])
def test_removal_that_release_0_3_confirmed_without_a_copy_survives_a_restore(method):
    with start_recovery_cluster(group_size=4) as cluster:
        job_id = cluster.create_job()
        cluster.scheduler.call_later(60, lambda: None)  # The scheduler needs an event while every machine is stopped.
        with cluster.stop_machines(cluster.workers):
            with pytest.raises(UnavailableError):  # Release 0.3.0 wrote the same transaction, and confirmed it.
                cluster.call(*create_request(method, job_id))
            snapshot = replace(back_up_metadata(cluster), generation_number=0, fence_id="")
            cluster.restart_coordinators(cluster.empty_store)
        cluster.advance_time(3)
        upgrade_and_restore(cluster, snapshot)
        assert list_upload_holders(cluster) == []


@expect_failure("audit-entry-without-copies")
def test_entry_of_a_download_survives_a_loss_of_the_store_while_no_disk_is_writable():
    with start_recovery_cluster(group_size=4) as cluster:
        cluster.finish_job(job_id := cluster.create_job(), "a")
        earlier_count = list_actions(cluster).count("request_download")
        for disk in cluster.disks:
            disk.state_counts["read-only"] = 1
        cluster.call("a", "download", job_id)
        with cluster.stop_machines(cluster.workers):
            lose_store(cluster)
            for disk in cluster.disks:
                disk.state_counts.clear()
        assert list_actions(cluster).count("request_download") > earlier_count


@expect_failure("audit-entry-without-copies")
def test_entry_of_an_earlier_release_survives_a_loss_of_the_store_directly_after_the_upgrade():
    with start_recovery_cluster(group_size=4) as cluster:
        time = EPOCH_SECONDS - 86400
        entry = AuditEntry(time=time, role="admin", identity="admin", action="create", job_id=OLD_JOB_ID, details={})
        cluster.database.transact({}, {f"{AUDIT_PREFIX}{format_time_key(time)}-{'0' * 16}": encode_record(entry)}, None)
        lose_store(cluster)
        assert list_actions(cluster) == ["create"]


@expect_failure("dropped-change-is-listed-as-confirmed")
def test_dropped_change_is_undone_although_the_time_was_set_back_by_over_30_days():
    get_time = Context.get_time
    with start_recovery_cluster() as cluster:
        job_id = cluster.create_job()
        with mock.patch.object(Context, "get_time", lambda context: get_time(context) + 31 * 86400):
            store_only_on_first_worker(cluster, "admin", "cancel_job", job_id)
        cluster.coordinators[0].start()
        cluster.call("admin", "cancel_job", job_id)
        cluster.advance_time(5)
        cluster.workers[0].start()
        cluster.advance_time(10)
        assert list_actions(cluster, job_id).count("cancel") == 1


@expect_failure("read-quorum-shows-earlier-state")
def test_2_s_plus_1_workers_that_missed_a_replacement_show_no_earlier_state_after_a_rollback():
    with start_recovery_cluster(group_size=6, spare_count=2) as cluster:
        job_id = cluster.create_job()
        cluster.advance_time(3)
        saved, saved_disk = cluster.save_store(), dict(cluster.disks[2].objects)
        for machine in cluster.workers[:2]:
            machine.kill()
        for index in range(2):
            cluster.call("admin", "replace_worker", index)
            cluster.advance_time(5)
        cluster.call("admin", "cancel_job", job_id)
        for machine in cluster.workers[2:]:
            machine.kill()
        cluster.disks[2].objects = saved_disk
        cluster.scheduler.call_later(20, lambda: None)  # The scheduler needs an event while every machine is stopped.
        cluster.restart_coordinators(saved)
        for machine in cluster.workers[:3]:
            machine.start()
        with contextlib.suppress(UnavailableError):
            assert cluster.get_status(job_id).state == "cancelled"
