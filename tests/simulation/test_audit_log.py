"""The audit log survives whatever its actions survive, and shows no action that a recovery has dropped."""

import errno
from contextlib import ExitStack
from contextvars import copy_context
from unittest import mock

import pytest
from msgspec.structs import replace

from coded_kmeans.api.audit import AuditEntry
from coded_kmeans.api.audit_copies import decode_segment, is_segment_name, parse_pending_key, parse_segment_prefix
from coded_kmeans.api.records import encode_record
from coded_kmeans.client.transfer import upload
from coded_kmeans.coordinator.audit import log, segment_merge, segment_repair
from coded_kmeans.coordinator.audit.stored_entries import RETENTION_SECONDS
from coded_kmeans.coordinator.state.audit import format_time_key
from coded_kmeans.coordinator.state.catalog import AUDIT_IMPORT_PREFIX, AUDIT_PREFIX, PENDING_AUDIT_PREFIX, Catalog
from coded_kmeans.coordinator.state.cluster.suspects import SuspectRecord, format_suspect_key
from coded_kmeans.errors import UnavailableError
from tests.simulation import defects
from tests.simulation.cluster import EPOCH_SECONDS
from tests.simulation.disk import SimulatedDisk
from tests.simulation.metadata import MemoryStore
from tests.simulation.recovery import ROWS, start_recovery_cluster
from tests.simulation.test_unconfirmed_changes import back_up_metadata, restore_metadata, run_coroutine

OLD_JOB_ID = "0" * 16


def list_entries(cluster, job_id=None, caller="admin"):
    entries = cluster.call(caller, "list_audit_entries", job_id=job_id)
    return [each for each in entries if each.action != "reconcile"]


def list_actions(cluster, job_id=None, caller="admin"):
    """An undone entry gives `undone <action>`, and an unconfirmed one `unconfirmed <action>`."""
    return [
        " ".join(filter(None, [each.details.get("outcome"), each.action, each.details.get("action")]))
        for each in list_entries(cluster, job_id, caller)
    ]


def list_audit_names(disk):
    return sorted(name for name, data in disk.objects.items() if name.startswith("audit/") and data is not None)


def read_disk_keys(disk):
    return {
        key
        for name in list_audit_names(disk)
        for key in (decode_segment(name, disk.objects[name]) if is_segment_name(name) else [parse_pending_key(name)])
    }


def read_store_keys(cluster):
    return {each.key.removeprefix(AUDIT_PREFIX) for each in cluster.database.get_range(AUDIT_PREFIX)}


def wait_for_equal_copies(cluster, disks=None):
    """Wait until the outbox is empty, and the disks have the store's entries in the same segments and nothing else."""
    disks = disks or cluster.disks
    for _ in range(120):
        cluster.advance_time(0.5)
        names = list_audit_names(disks[0])
        are_equal = all(map(is_segment_name, names)) and all(list_audit_names(disk) == names for disk in disks)
        if are_equal and read_disk_keys(disks[0]) == read_store_keys(cluster):
            return names
    raise AssertionError([list_audit_names(disk) for disk in disks])


def lose_store(cluster, saved=None, emptied_indexes=()):
    """Kill every process at once, so that no message in transit and no background task adds a copy."""
    for machine in (*cluster.coordinators, *cluster.workers):
        machine.kill(is_power_loss=True)
    cluster.advance_time(6)
    cluster.load_store(saved or cluster.empty_store)
    for index in emptied_indexes:
        cluster.disks[index].wipe()
    for machine in (*cluster.coordinators, *cluster.workers):
        machine.start()


def write_old_entries(cluster, timestamps):
    """Write entries as release 0.4.0 did."""
    values = {}
    for index, timestamp in enumerate(timestamps):
        details = {"name": "rows", "row_count": index}
        entry = AuditEntry(
            time=timestamp, role="holder", identity="a", action="upload", job_id=OLD_JOB_ID, details=details
        )
        values[f"{AUDIT_PREFIX}{format_time_key(timestamp)}-{index * 0x9E3779B97F4A7C15 % 2**64:016x}"] = (
            b"\4" + encode_record(entry)[1:]
        )
    with cluster.stop_machines(cluster.coordinators):
        run_coroutine(cluster, Catalog(MemoryStore(cluster.database)).write_in_chunks({}, values))


def readmit_worker(cluster, _):
    catalog = Catalog(MemoryStore(cluster.database))
    run_coroutine(cluster, catalog.write({}, {format_suspect_key(2): SuspectRecord("excluded")}))
    cluster.call("admin", "readmit_worker", 2)


def wait_for_state(cluster, job_id, state):
    while cluster.get_status(job_id).state != state:
        cluster.advance_time(0.02)


def pass_cutoff(cluster, job_id, state):
    cluster.advance_time(cluster.read_job(job_id).cutoff - EPOCH_SECONDS - cluster.scheduler.now)
    wait_for_state(cluster, job_id, state)


def fail_at_cutoff(cluster, job_id):
    cluster.call("a", "withdraw_upload", job_id, "rows")
    pass_cutoff(cluster, job_id, "failed")


def download_result(cluster, job_id):
    cluster.finish_job(job_id, "a")


def cancel_and_retry(cluster, job_id):
    for method in ("seal_job", "cancel_job", "retry_job"):
        cluster.call("admin", method, job_id)


HISTORIES = {
    "upload": (lambda cluster, job_id: None, []),
    "withdraw": (lambda cluster, job_id: cluster.call("a", "withdraw_upload", job_id, "rows"), ["withdraw"]),
    "extend": (
        lambda cluster, job_id: cluster.call("admin", "extend_job", job_id, cluster.get_datetime(900)),
        ["extend"],
    ),
    "cancel": (lambda cluster, job_id: cluster.call("admin", "cancel_job", job_id), ["cancel"]),
    "retry": (cancel_and_retry, ["seal", "cancel", "retry"]),
    "delete": (lambda cluster, job_id: cluster.call("admin", "delete_job", job_id), ["delete"]),
    "cutoff": (lambda cluster, job_id: pass_cutoff(cluster, job_id, "succeeded"), ["seal", "succeed"]),
    "fail": (fail_at_cutoff, ["withdraw", "fail"]),
    "download": (download_result, ["seal", "succeed", "request_download"]),
    "revoke": (lambda cluster, _: cluster.call("admin", "add_revocations", ["1" * 32, "2" * 32]), ["revoke"] * 2),
    "replace": (lambda cluster, _: cluster.call("admin", "replace_worker", 1), ["replace_worker"]),
    "readmit": (readmit_worker, ["readmit_worker"]),
}


@pytest.mark.parametrize("history", HISTORIES)
def test_entry_survives_the_loss_of_the_store_and_a_disk_directly_after_its_confirmation(history):
    perform_actions, actions = HISTORIES[history]
    with start_recovery_cluster(spare_count=1) as cluster:
        iteration_count = 50 if history == "retry" else 1
        job_id = cluster.create_job(iteration_count=iteration_count, cutoff=cluster.get_datetime(20))
        perform_actions(cluster, job_id)
        lose_store(cluster, emptied_indexes=[0])
        assert list_actions(cluster) == ["create", "upload", *actions]
        cluster.advance_time(0 if history == "retry" else 7)
        assert list_actions(cluster) == ["create", "upload", *actions]


@pytest.mark.parametrize("seed", range(2))
def test_entry_of_a_rejection_has_its_copies_before_the_refusal(seed, monkeypatch):
    monkeypatch.setattr(upload, "encode_rows", defects.encode_with_defect)
    with start_recovery_cluster(seed, coordinator_count=2) as cluster:
        job_id, variables = cluster.create_job(), copy_context()
        variables.run(defects.current_defect.set, "range")
        task = variables.run(cluster.start_call, "b", "upload", job_id, ROWS["b"], name="rows")
        cluster.run_until(task.done)
        assert "failed its validation" in str(task.exception())
        lose_store(cluster, emptied_indexes=[0])
        assert list_actions(cluster)[:3] == ["create", "upload", "reject_upload"]


@pytest.mark.parametrize("copy_count", [1, 2])
def test_entry_of_a_deletion_after_the_retention_period_survives(copy_count):
    """A recovery may drop a tombstone that only S = 1 worker holds. The log then says so, and the job expires again."""
    with start_recovery_cluster() as cluster:
        job_id = cluster.create_job()
        cluster.call("admin", "cancel_job", job_id)
        for machine in cluster.machines:
            machine.clock_skew_seconds = 101 * 86400
        cluster.run_until(lambda: cluster.count_copies("tombstone-") >= copy_count)
        loss_time = cluster.get_datetime(101 * 86400).timestamp()
        lose_store(cluster)
        deletions = [["delete"], ["undone delete", "delete"]] if copy_count == 1 else [["delete"]]
        assert list_actions(cluster) in [["create", "upload", "cancel", *each] for each in deletions]
        entry = list_entries(cluster)[3]
        assert entry.role == "coordinator" and entry.time <= loss_time


@pytest.mark.parametrize("loss", ["rollback", "unnoticed rollback", "snapshot", "snapshot after a wipe"])
@pytest.mark.parametrize("settle_seconds", [0, 5])
def test_entries_survive_an_earlier_store(loss, settle_seconds):
    """In an unnoticed rollback, the store loses no record of a job, so no reconciliation follows."""
    with start_recovery_cluster(coordinator_count=2, group_count=2) as cluster:
        job_id = cluster.create_job()
        cluster.finish_job(job_id, "a")
        saved, snapshot = cluster.save_store(), back_up_metadata(cluster)
        cluster.call("a", "download", job_id)
        if loss != "unnoticed rollback":
            cluster.call("admin", "delete_job", job_id)
        expected = list_entries(cluster)
        cluster.advance_time(settle_seconds)
        if loss == "unnoticed rollback":
            cluster.load_store(saved)
        elif loss == "rollback":
            lose_store(cluster, saved)
        else:
            with cluster.stop_machines(cluster.coordinators):
                cluster.load_store(cluster.save_store() if loss == "snapshot" else cluster.empty_store)
                restore_metadata(cluster, snapshot)
        assert list_entries(cluster) == expected
        wait_for_equal_copies(cluster)
        assert list_entries(cluster) == expected


def store_only_on_first_worker(cluster, *call):
    """Leave the change unconfirmed, and worker 0 with its record and its entry."""
    with ExitStack() as stack:
        for disk in cluster.disks[1:]:
            stack.enter_context(disk.enter_state("read-only"))
        with pytest.raises(UnavailableError):
            cluster.call(*call)
        assert list_actions(cluster)[-1].startswith("unconfirmed ")
        for machine in cluster.coordinators:
            machine.kill()
        cluster.advance_time(6)
    cluster.load_store(cluster.empty_store)
    cluster.workers[0].kill()


def test_unconfirmed_change_that_a_recovery_keeps_has_its_entry():
    with start_recovery_cluster() as cluster:
        job_id = cluster.create_job()
        store_only_on_first_worker(cluster, "admin", "cancel_job", job_id)
        cluster.workers[0].start()
        cluster.workers[1].kill()  # The reconciliation now needs the report of worker 0.
        cluster.coordinators[0].start()
        assert cluster.get_status(job_id).state == "cancelled"
        assert list_actions(cluster) == ["create", "upload", "cancel"]


@pytest.mark.parametrize(
    ("method", "later_methods"),
    [
        ("cancel_job", []),
        ("cancel_job", ["cancel_job"]),
        ("cancel_job", ["seal_job", "wait_for_job"]),
        ("seal_job", ["seal_job"]),
        ("delete_job", []),
        ("delete_job", ["delete_job"]),
    ],
)
def test_change_that_a_recovery_has_dropped_is_shown_as_undone(method, later_methods):
    with start_recovery_cluster() as cluster:
        job_id = cluster.create_job()
        store_only_on_first_worker(cluster, "admin", method, job_id)
        cluster.coordinators[0].start()
        assert cluster.get_status(job_id).state == "open"
        for later_method in later_methods:
            cluster.call("admin", later_method, job_id)
        cluster.advance_time(5)
        expected = list_actions(cluster)
        expected.insert(2, f"undone {method.removesuffix('_job')}")
        cluster.workers[0].start()
        cluster.advance_time(2)
        assert list_actions(cluster) == expected
        wait_for_equal_copies(cluster)
        lose_store(cluster)
        assert list_actions(cluster, caller="a") == expected


def test_unconfirmed_change_of_a_job_that_was_deleted_since_stays_unconfirmed():
    with start_recovery_cluster() as cluster:
        job_id = cluster.create_job()
        store_only_on_first_worker(cluster, "admin", "cancel_job", job_id)
        cluster.coordinators[0].start()
        cluster.get_status(job_id)
        cluster.call("admin", "delete_job", job_id)
        cluster.workers[0].start()
        wait_for_equal_copies(cluster)
        assert list_actions(cluster) == ["create", "upload", "unconfirmed cancel", "delete"]


def test_unconfirmed_change_that_a_snapshot_contains_is_shown_as_undone():
    with start_recovery_cluster() as cluster:
        job_id = cluster.create_job()
        with cluster.stop_machines(cluster.workers):
            with pytest.raises(UnavailableError):
                cluster.call("admin", "delete_job", job_id)
            assert list_actions(cluster) == ["create", "upload", "unconfirmed delete"]
            snapshot = back_up_metadata(cluster)
            cluster.restart_coordinators(cluster.empty_store)
        cluster.upload_rows(job_id, "b")
        restore_metadata(cluster, snapshot)
        assert cluster.get_status(job_id).state == "open"
        wait_for_equal_copies(cluster)
        assert list_actions(cluster) == ["create", "upload", "undone delete", "upload"]


@pytest.mark.parametrize("seed", range(3))
def test_unconfirmed_change_does_not_make_the_preceding_one_unconfirmed(seed):
    with start_recovery_cluster(seed, coordinator_count=2) as cluster:
        job_id = cluster.create_job("", cutoff=cluster.get_datetime(50))
        cluster.call("admin", "extend_job", job_id, cluster.get_datetime(90))
        with cluster.stop_machines(cluster.workers):
            with pytest.raises(UnavailableError):
                cluster.call("admin", "cancel_job", job_id)
            assert list_actions(cluster, job_id) == ["create", "extend", "unconfirmed cancel"]


def test_worker_stores_no_record_without_its_entry():
    with start_recovery_cluster() as cluster:
        job_id, disk = cluster.create_job(), cluster.disks[0]
        write_object = disk.write

        def refuse_entries(name, data):
            if name.startswith("audit/"):
                raise OSError(errno.EIO, "Input/output error")
            write_object(name, data)

        disk.write = refuse_entries
        cluster.call("admin", "cancel_job", job_id)
        assert f"{job_id}/job-1" not in disk.objects and cluster.count_copies("job-1") == 5


def _omit_outcome(details):
    return {name: value for name, value in details.items() if name != "outcome"}


@pytest.mark.parametrize("fault", ["full", "down"])
def test_download_needs_no_copy_of_its_entry_and_gets_them_later(fault):
    with start_recovery_cluster() as cluster:
        job_id = cluster.create_job()
        cluster.finish_job(job_id, "a")
        with cluster.stop_machines(cluster.workers[4:] if fault == "down" else []):
            for disk in cluster.disks:
                disk.full_count = int(fault == "full")
            started_at = cluster.scheduler.now
            cluster.call("a", "download", job_id)
            assert cluster.scheduler.now - started_at < 1
            cluster.advance_time(10)
            assert list_actions(cluster)[-1] == f"{'unconfirmed ' * (fault == 'full')}request_download"
            expected = [replace(each, details=_omit_outcome(each.details)) for each in list_entries(cluster)]
            for disk in cluster.disks:
                disk.full_count = 0
        wait_for_equal_copies(cluster)
        lose_store(cluster)
        assert list_entries(cluster) == expected
        assert list_actions(cluster)[-2:] == ["request_download"] * 2


def test_listing_is_refused_while_too_few_workers_can_return_their_segments():
    with start_recovery_cluster() as cluster:
        cluster.create_job()
        wait_for_equal_copies(cluster)
        lose_store(cluster)
        read_object = SimulatedDisk.read

        def refuse_segments(disk, name):
            if is_segment_name(name):
                raise OSError(errno.EMFILE, "Too many open files")
            return read_object(disk, name)

        with mock.patch.object(SimulatedDisk, "read", refuse_segments), pytest.raises(UnavailableError):
            list_entries(cluster)
        cluster.advance_time(35)
        assert list_actions(cluster) == ["create", "upload"]


def test_listing_that_leaves_no_segment_unmerged_completes_the_comparison(monkeypatch):
    with start_recovery_cluster() as cluster:
        job_id = cluster.create_job("")
        wait_for_equal_copies(cluster)
        with cluster.stop_machines(cluster.coordinators):
            monkeypatch.setattr(log.AuditLog, "_run_round", mock.AsyncMock())
        assert list_actions(cluster, job_id) == ["create"]
        with cluster.stop_machines(cluster.workers[2:]):
            assert list_actions(cluster, job_id) == ["create"]


def test_ten_years_of_an_earlier_release_get_bounded_copies_and_complete_pages(monkeypatch):
    monkeypatch.setattr(segment_repair, "SEGMENT_ENTRY_COUNT", 40)
    monkeypatch.setattr(log, "PAGE_ENTRY_COUNT", 100)
    monkeypatch.setattr(segment_merge, "MERGE_SECONDS", 0.05)
    timestamps = [EPOCH_SECONDS - day * 86400 for day in range(3650, 0, -5)] + [EPOCH_SECONDS - 1] * 100
    with start_recovery_cluster(group_size=4) as cluster:
        write_old_entries(cluster, timestamps)
        names = wait_for_equal_copies(cluster)
        assert len(names) < 316 + 20
        assert max(len(decode_segment(name, cluster.disks[0].objects[name])) for name in names) <= 40
        lose_store(cluster, emptied_indexes=[0])
        assert sorted(each.details["row_count"] for each in list_entries(cluster)) == list(range(len(timestamps)))


@pytest.mark.parametrize("seed", range(2))
def test_concurrent_coordinators_never_remove_a_copy(seed, monkeypatch):
    monkeypatch.setattr(segment_repair, "SEGMENT_ENTRY_COUNT", 8)
    monkeypatch.setattr(segment_repair, "format_group_resource", lambda index: "")  # Each serves every worker.
    with start_recovery_cluster(seed, coordinator_count=3) as cluster:
        removed_keys = set()
        for disk in cluster.disks:

            def delete_objects(names, disk=disk, delete=disk.delete):
                keys = read_disk_keys(disk)
                delete(names)
                removed_keys.update(keys - read_disk_keys(disk))

            disk.delete = delete_objects
        for index in range(6):
            with cluster.stop_machines([cluster.workers[index]]):
                cluster.call("admin", "add_revocations", [f"{index:016x}{each:016x}" for each in range(5)])
                cluster.advance_time(0.4 * index)
                cluster.disks[index].lose_power()
            cluster.advance_time(1.5)
        names = wait_for_equal_copies(cluster)
        assert len({parse_segment_prefix(name) for name in names}) == len(names) > 1
        assert not removed_keys
        assert list_actions(cluster) == ["revoke"] * 30


def test_emptied_workers_damaged_segments_spares_and_the_store_are_repaired():
    with start_recovery_cluster(spare_count=1) as cluster:
        cluster.create_job()
        [name], expected = wait_for_equal_copies(cluster), list_entries(cluster)
        cluster.disks[0].wipe()
        cluster.disks[6].wipe()
        cluster.disks[1].objects[name] = None
        assert wait_for_equal_copies(cluster) == [name]
        for disk in cluster.disks:
            del disk.objects[name]
        assert wait_for_equal_copies(cluster) == [name]
        stored = cluster.database.get_range(AUDIT_PREFIX)[-1]
        cluster.database.entries[stored.key] = stored._replace(value=stored.value[:-9])
        assert list_entries(cluster) == expected


def test_replaced_worker_receives_no_further_entry():
    with start_recovery_cluster(spare_count=1) as cluster:
        cluster.call("admin", "replace_worker", 0)
        keys = read_disk_keys(cluster.disks[0])
        cluster.call("admin", "add_revocations", ["1" * 32])
        cluster.create_job()
        wait_for_equal_copies(cluster, cluster.disks[1:])
        assert read_disk_keys(cluster.disks[0]) == keys


def test_entries_that_cluster_up_imports_beside_a_running_coordinator_get_their_copies():
    with start_recovery_cluster() as cluster:
        cluster.create_job()
        wait_for_equal_copies(cluster)
        with mock.patch.object(cluster, "coordinators", []):
            write_old_entries(cluster, [EPOCH_SECONDS - 100 * 86400])
        run_coroutine(cluster, Catalog(MemoryStore(cluster.database)).write({}, {f"{AUDIT_IMPORT_PREFIX}0": True}))
        cluster.advance_time(segment_repair.BOUNDARY_SCAN_SECONDS / 2)
        wait_for_equal_copies(cluster)


def test_union_does_not_restore_expired_entries():
    with start_recovery_cluster() as cluster:
        write_old_entries(cluster, [EPOCH_SECONDS - RETENTION_SECONDS + day * 86400 for day in (1, 30, 30.5)])
        wait_for_equal_copies(cluster)
        with cluster.stop_machines(cluster.workers[:1]):
            for machine in cluster.machines:
                machine.clock_skew_seconds = 30.25 * 86400
            cluster.advance_time(15)
        written_keys = []
        cluster.on_transaction = lambda writes: written_keys.extend(key for key in writes if writes[key])
        wait_for_equal_copies(cluster)
        assert not [key for key in written_keys if key.startswith(AUDIT_PREFIX)]
        assert [each.details["row_count"] for each in list_entries(cluster)] == [2]
        assert not cluster.database.get_range(PENDING_AUDIT_PREFIX)
