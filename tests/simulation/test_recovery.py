"""Nothing that was confirmed is lost or undone when the metadata store loses writes."""

import asyncio
from unittest import mock

import pytest
from msgspec.structs import replace

from coded_kmeans.api.control import DeleteObjects
from coded_kmeans.api.records import Commit, Manifest, encode_record
from coded_kmeans.coordinator.scheduling.group_driver import GroupDriver
from coded_kmeans.coordinator.state.catalog import LEASE_PREFIX, VERSION_KEY, Generation, format_commit_key
from coded_kmeans.coordinator.state.cluster.suspects import SuspectRecord, format_suspect_key
from coded_kmeans.errors import CodedKMeansError, NotFoundError, UnavailableError
from coded_kmeans.net.interface import Identity
from coded_kmeans.net.peer_certificates import compute_identity_revocation_id
from tests.simulation.placements import replace_without_quorum, start_empty_workers
from tests.simulation.recovery import ROWS, start_recovery_cluster


@pytest.fixture
def cluster():
    with start_recovery_cluster() as running_cluster:
        yield running_cluster


def test_lease_expiry_of_a_standby_keeps_the_version_key():
    """Without the key, the other coordinator assumes a wipe and cancels its attempts."""
    with start_recovery_cluster(coordinator_count=2) as cluster:
        standby = cluster.coordinators[1 - cluster.read_records(LEASE_PREFIX, int)[0]]
        for _ in range(3):
            standby.loop.pause()
            cluster.run_until(lambda: f"coordinator/{standby.identity.name}" not in cluster.database.entries)
            assert VERSION_KEY in cluster.database.entries
            standby.loop.resume()
            cluster.advance_time(4)


@pytest.mark.parametrize("seed", range(4))
def test_rollback_across_the_cutoff_keeps_every_acknowledged_upload(seed):
    with start_recovery_cluster(seed, coordinator_count=2) as cluster:
        job_id, saved = cluster.create_job(cutoff=cluster.get_datetime(10)), cluster.save_store()
        cluster.upload_rows(job_id, "b")
        for machine in cluster.coordinators:
            machine.loop.pause()
        cluster.advance_time(11)
        cluster.load_store(saved)
        for machine in cluster.coordinators:
            machine.loop.resume()
        cluster.assert_result(job_id, "ab")


def test_workers_refuse_the_seal_of_a_coordinator_that_has_not_seen_their_latest_reports():
    with start_recovery_cluster(coordinator_count=2) as cluster:
        job_id, (current, stale) = cluster.create_job(), cluster.coordinators
        for other in cluster.coordinators:  # Each writes the fences of its epoch.
            with cluster.block_links([cluster.client_machines["admin"]], [other]):
                cluster.create_job("")
        cluster.advance_time(1)
        saved = cluster.save_store()
        with cluster.block_links([*cluster.workers, cluster.client_machines["b"]], [stale]):
            stale.loop.pause()
            cluster.upload_rows(job_id, "b")
            current.kill()
            cluster.load_store(saved)
            stale.loop.resume()
            seal = cluster.start_call("admin", "seal_job", job_id)
            cluster.run_until(lambda: cluster.read_job(job_id).sealed_at)
            cluster.advance_time(1)
            assert (seal.done(), cluster.count_copies("/commit-0")) == (False, 0)
            seal.cancel()
        cluster.finish_job(job_id, "ab")


def test_seal_on_the_workers_replaces_another_one_in_the_store(cluster):
    job_id, saved = cluster.create_job(), cluster.save_store()
    resealed = replace(cluster.read_job(job_id), state="running", sealed_at=1.0, batch_sizes=((1,),))
    cluster.upload_rows(job_id, "b")
    status = cluster.finish_job(job_id, "ab")
    cluster.restart_coordinators(saved)
    cluster.database.transact({}, {f"job/{job_id}": encode_record(resealed)}, None)
    assert cluster.assert_result(job_id, "ab") == status


def test_rolled_back_store_is_not_used_on_the_reports_of_two_workers(cluster):
    job_id, saved = cluster.create_job(cutoff=cluster.get_datetime(20)), cluster.save_store()
    with cluster.stop_machines(cluster.workers[:1]):
        cluster.upload_rows(job_id, "b")
        cluster.coordinators[0].kill()
    with cluster.stop_machines(cluster.workers[1:2]):
        cluster.disks[1].wipe()
    with cluster.stop_machines(cluster.workers[2:]):
        cluster.restart_coordinators(saved)
        cluster.coordinators[0].start()
        with pytest.raises(UnavailableError, match="2 workers of group 0 have reported, and 3 are needed"):
            cluster.get_status(job_id)
        cluster.advance_time(10)
    cluster.assert_result(job_id, "ab")


@pytest.mark.parametrize("stopped_count", [2, 6])
@pytest.mark.parametrize("method", ["withdraw_upload", "seal_job", "cancel_job", "delete_job"])
def test_change_is_not_confirmed_without_a_quorum_of_copies(cluster, method, stopped_count):
    job_id = cluster.create_job("ab")
    request = ("b", method, job_id, "rows") if method == "withdraw_upload" else ("admin", method, job_id)
    with cluster.stop_machines(cluster.workers[:stopped_count]), pytest.raises(UnavailableError, match="is unknown"):
        cluster.call(*request)
    if method == "delete_job":
        with pytest.raises(NotFoundError):
            cluster.get_status(job_id)


def test_upload_is_not_acknowledged_without_copies_of_its_manifest(cluster):
    job_id = cluster.create_job("")
    upload = cluster.start_call("a", "upload", job_id, ROWS["a"])
    cluster.run_until(lambda: cluster.read_job(job_id).row_count)
    with cluster.stop_machines(cluster.workers):
        cluster.run_until(upload.done)
    assert isinstance(upload.exception(), UnavailableError)


def test_status_omits_a_commit_that_no_worker_holds(cluster):
    job_id = cluster.create_job()
    cluster.call("admin", "seal_job", job_id)
    cluster.run_until(lambda: cluster.read_job(job_id).committed_iteration)
    with cluster.stop_machines(cluster.workers):
        cluster.advance_time(1)
        status = cluster.get_status(job_id)
        assert (status.state, status.committed_iteration) == ("paused", 0)
        assert cluster.call("admin", "list_jobs") == [status]
    cluster.assert_result(job_id, "a")


def test_restarted_coordinator_serves_durable_results_without_a_quorum(cluster):
    job_id = cluster.create_job()
    cluster.call("admin", "seal_job", job_id)
    cluster.run_until(lambda: cluster.count_copies("/commit-1") == 6)
    with cluster.stop_machines(cluster.workers[:2]):
        cluster.restart_coordinators(cluster.save_store())
        cluster.assert_result(job_id, "a")


def test_commit_on_the_workers_replaces_an_unconfirmed_one_in_the_store(cluster):
    job_id = cluster.create_job(iteration_count=2)
    cluster.call("admin", "seal_job", job_id)
    cluster.run_until(lambda: cluster.read_job(job_id).committed_iteration)
    saved = cluster.save_store()
    for store in (cluster.empty_store, saved):
        cluster.restart_coordinators(store)
        cluster.advance_time(10)
        cluster.assert_result(job_id, "a")


@pytest.mark.parametrize("damaged_part", [b"labels-", b"releases", b"job_id", b"rows-"])
def test_damaged_record_in_the_store_is_replaced_and_releases_no_result(cluster, damaged_part):
    job_id = cluster.create_job()
    status, saved = cluster.finish_job(job_id, "a"), cluster.save_store()
    for key, entry in saved["entries"].items():
        if key.startswith(("job/", "data/")) and damaged_part in entry.value:
            value = bytearray(entry.value)
            value[value.index(damaged_part) + len(damaged_part) - 1] ^= 1
            saved["entries"][key] = entry._replace(value=bytes(value))
    cluster.restart_coordinators(saved)
    cluster.advance_time(10)
    assert cluster.assert_result(job_id, "a") == status


def test_worker_deletes_committed_results_only_for_a_tombstone(cluster):
    job_id = cluster.create_job()
    cluster.finish_job(job_id, "a")
    for link in cluster.coordinators[0].service._context.registry.links.values():
        link.send(DeleteObjects(sorted(name for name in link.objects if job_id in name and "/commit-" not in name)))
    cluster.advance_time(5)
    cluster.assert_result(job_id, "a")
    cluster.call("admin", "delete_job", job_id)
    cluster.run_until(lambda: not cluster.count_copies(f"{job_id}/"))


@pytest.mark.parametrize("is_wiped", [False, True])
def test_recovery_restores_every_field_of_a_succeeded_job(cluster, is_wiped):
    job_id = cluster.create_job(cutoff=cluster.get_datetime(100), required_holders=["a", "b"], name="nightly")
    saved = cluster.empty_store if is_wiped else cluster.save_store()
    cluster.call("admin", "extend_job", job_id, cutoff=cluster.get_datetime(90_000))
    status, job = cluster.finish_job(job_id, "a", without=["b"]), cluster.read_job(job_id)
    cluster.run_until(lambda: not cluster.count_copies("/job-"))
    cluster.restart_coordinators(saved)
    assert cluster.get_status(job_id) == status
    assert replace(cluster.read_job(job_id), state_version=0) == replace(job, state_version=0)


def test_replaced_worker_does_not_complete_the_quorum_of_the_earlier_placement():
    with start_recovery_cluster(group_size=4, spare_count=1) as cluster:
        with cluster.stop_machines(cluster.workers[2:3]):
            groups = cluster.call("admin", "replace_worker", 0).groups
            job_id = cluster.create_job("")
            cluster.coordinators[0].kill()
        with cluster.stop_machines(cluster.workers[1:2]):
            cluster.disks[1].wipe()
        with cluster.stop_machines(cluster.workers[3:]):
            cluster.restart_coordinators(cluster.empty_store)
            cluster.coordinators[0].start()
            with pytest.raises(UnavailableError, match="2 workers of group 0 have reported"):
                cluster.get_status(job_id)
        assert cluster.get_status(job_id).state == "open"
        assert cluster.call("admin", "get_cluster_status").groups == groups


def test_request_that_spans_a_wipe_does_not_report_an_unknown_job(cluster):
    job_id = cluster.create_job("")
    upload = cluster.start_call("a", "upload", job_id, ROWS["a"])
    cluster.run_until(lambda: any(b"validating" in entry.value for entry in cluster.database.get_range("data/")))
    cluster.load_store(cluster.empty_store)
    cluster.run_until(upload.done)
    assert upload.result().row_count == len(ROWS["a"])


def test_paused_worker_with_a_released_record_does_not_block_the_reconciliation(cluster):
    job_id = cluster.create_job()
    cluster.workers[5].loop.pause()
    status = cluster.finish_job(job_id, "a")
    cluster.run_until(lambda: cluster.count_copies("/job-0") == 1)
    cluster.load_store(cluster.empty_store)
    assert cluster.get_status(job_id).committed_iteration == status.committed_iteration


def delay_record_reads(machine, delay_seconds):
    send_record = machine.service._send_record

    async def send_after_delay(link, name):
        await asyncio.sleep(delay_seconds if "/" in name else 0)
        await send_record(link, name)

    machine.service._send_record = send_after_delay


def test_hung_disk_does_not_delay_the_reconciliation(cluster):
    job_id = cluster.create_job(iteration_count=3)
    cluster.finish_job(job_id, "a")
    delay_record_reads(cluster.workers[0], 1000)
    cluster.load_store(cluster.empty_store)
    start_time = cluster.scheduler.now
    assert cluster.get_status(job_id).state == "succeeded"
    assert cluster.scheduler.now < start_time + 3


def test_coordinators_do_not_abort_a_slow_reconciliation():
    with start_recovery_cluster(coordinator_count=3) as cluster:
        job_id = cluster.create_job("abc")
        for machine in cluster.workers:
            delay_record_reads(machine, 2)
        cluster.load_store(cluster.empty_store)
        assert len(cluster.get_status(job_id).uploads) == 3


def test_unconfirmed_record_of_an_absent_worker_is_ignored_after_a_second_wipe(cluster):
    job_id = cluster.create_job("ab")
    with cluster.stop_machines(cluster.workers[1:]):
        with pytest.raises(UnavailableError):
            cluster.call("admin", "cancel_job", job_id)
        cluster.workers[0].kill()
        cluster.restart_coordinators(cluster.empty_store)
    assert (cluster.count_copies("/job-1"), cluster.get_status(job_id).state) == (1, "open")
    cluster.upload_rows(job_id, "c")
    cluster.restart_coordinators(cluster.empty_store)
    cluster.workers[0].start()
    cluster.finish_job(job_id, "abc")


def test_copy_that_a_quorum_contradicts_is_replaced_without_a_reconciliation(cluster):
    job_id = cluster.create_job(iteration_count=2)
    cluster.finish_job(job_id, "a")
    name, generation = f"{job_id}/commit-2", cluster.database.entries["generation"]
    with cluster.stop_machines(cluster.workers[:1]):
        cluster.disks[0].objects[name] = encode_record(cluster.read_record(format_commit_key(job_id, 1), Commit))
    cluster.run_until(lambda: cluster.disks[0].objects.get(name) == cluster.disks[1].objects[name])
    assert cluster.database.entries["generation"] == generation


def exclude_workers(cluster, worker_indexes):
    value = encode_record(SuspectRecord("excluded"))
    cluster.database.transact({}, dict.fromkeys(map(format_suspect_key, worker_indexes), value), None)
    cluster.advance_time(2)


def test_rollback_keeps_a_readmission_and_a_later_exclusion(cluster):
    for expected_workers in ((), (3,)):
        exclude_workers(cluster, [3])
        saved = cluster.save_store()
        if not expected_workers:
            cluster.call("admin", "readmit_worker", 3)
        job_id = cluster.create_job("")
        cluster.restart_coordinators(saved)
        cluster.get_status(job_id)
        assert cluster.call("admin", "get_cluster_status").excluded_workers == expected_workers


@pytest.mark.parametrize("is_wiped", [False, True])
@pytest.mark.parametrize("has_cutoff", [False, True])
def test_upload_that_was_complete_in_time_survives_the_loss_of_its_staging(cluster, has_cutoff, is_wiped):
    job_id = cluster.create_job(cutoff=cluster.get_datetime(10) if has_cutoff else None)
    saved = cluster.empty_store if is_wiped else cluster.save_store()
    exclude_workers(cluster, [0, 1])  # No validation can run.
    upload = cluster.start_call("b", "upload", job_id, ROWS["b"], name="rows")
    cluster.advance_time(2)
    upload.cancel()
    assert [each.state for each in cluster.get_status(job_id).unfinished_uploads] == ["validating"]
    if not has_cutoff:
        cluster.call("admin", "seal_job", job_id)
    cluster.restart_coordinators(saved)
    cluster.assert_result(job_id, "ab")


def test_validated_upload_survives_a_wipe_before_any_worker_has_its_manifest(cluster):
    job_id = cluster.create_job()
    with mock.patch.object(GroupDriver, "_can_start", return_value=False):  # Until the workers hold its record.
        upload = cluster.start_call("b", "upload", job_id, ROWS["b"], name="rows")
        cluster.advance_time(2)
    cluster.run_until(lambda: cluster.read_job(job_id).upload_count == 2)
    upload.cancel()
    for disk in cluster.disks:
        disk.full_count += 1
    cluster.advance_time(5)
    cluster.restart_coordinators(cluster.empty_store)
    for disk in cluster.disks:
        disk.full_count -= 1
    cluster.finish_job(job_id, "ab")


def test_restore_keeps_an_upload_discarded_that_was_withdrawn_in_validation(cluster):
    job_id = cluster.create_job("")
    exclude_workers(cluster, [0, 1])  # No validation can run.
    upload = cluster.start_call("b", "upload", job_id, ROWS["b"], name="rows")
    cluster.advance_time(2)
    upload.cancel()
    cluster.call("b", "withdraw_upload", job_id, "rows")
    for index in (0, 1):
        cluster.call("admin", "readmit_worker", index)
    saved = cluster.save_store()
    cluster.upload_rows(job_id, "a")
    cluster.restart_coordinators(saved)
    cluster.finish_job(job_id, "a")


def test_revocation_on_the_workers_applies_before_the_reconciliation(cluster):
    cluster.call("admin", "add_revocations", [compute_identity_revocation_id(Identity("holder", "a"))])
    with cluster.stop_machines(cluster.workers[:3]):
        cluster.restart_coordinators(cluster.empty_store)
        cluster.advance_time(3)
        assert len(cluster.call("b", "get_cluster_status").responsive_workers) == 3
        with pytest.raises(CodedKMeansError, match="revoked"):
            cluster.call("a", "get_cluster_status")


@pytest.mark.parametrize("downtime_seconds", [0.1, 8])
def test_restarted_coordinator_leaves_a_group_with_a_pending_validation_to_the_other(monkeypatch, downtime_seconds):
    monkeypatch.setattr("coded_kmeans.coordinator.scheduling.group_driver.GroupDriver._can_start", lambda *_: False)
    with start_recovery_cluster(coordinator_count=2) as cluster:
        upload = cluster.start_call("a", "upload", cluster.create_job(""), ROWS["a"])
        cluster.advance_time(2)
        upload.cancel()
        assert cluster.read_records(LEASE_PREFIX, int) == [0]
        with cluster.stop_machines(cluster.coordinators[:1]):
            cluster.advance_time(downtime_seconds)
        cluster.advance_time(10)
        assert cluster.read_records(LEASE_PREFIX, int) == [1]


@pytest.mark.parametrize("is_wiped", [False, True])
def test_attempt_under_a_lost_lease_does_not_block_the_group(is_wiped):
    with start_recovery_cluster(coordinator_count=2) as cluster:
        job_id, (owner, standby) = cluster.create_job(), cluster.coordinators
        exclude_workers(cluster, [0, 1])
        cluster.call("admin", "seal_job", job_id)
        with cluster.stop_machines([standby]):
            with cluster.stop_machines([owner]):
                cluster.advance_time(6)
                cluster.database.transact({}, dict.fromkeys(map(format_suspect_key, [0, 1])), None)
                saved = cluster.empty_store if is_wiped else cluster.save_store()
                for _ in range(1000):
                    cluster.database.transact({}, {VERSION_KEY: b""}, None)
            cluster.run_until(lambda: all(each.service._router.attempts for each in cluster.workers))
            owner.loop.pause()
            cluster.load_store(saved)
        cluster.assert_result(job_id, "a")


def test_rollback_during_a_reconciliation_does_not_hide_a_job(cluster):
    job_id = cluster.create_job()
    cluster.load_store(cluster.empty_store)
    cluster.run_until(lambda: "generation" in cluster.database.entries)
    saved = cluster.save_store()
    cluster.run_until(lambda: cluster.read_job(job_id))
    cluster.load_store(saved)
    cluster.run_until(lambda: cluster.read_record("generation", Generation).state == "active")
    assert cluster.read_record("generation", Generation).unverified_workers == ()
    cluster.finish_job(job_id, "a")


def test_coordinator_without_workers_shows_the_progress_that_another_has_copied():
    with start_recovery_cluster(coordinator_count=2) as cluster:
        job_id, (isolated, other) = cluster.create_job(), cluster.coordinators
        cluster.call("admin", "seal_job", job_id)
        with (
            cluster.block_links(cluster.workers, [isolated]),
            cluster.block_links(cluster.client_machines.values(), [other]),
        ):
            cluster.assert_result(job_id, "a")


def test_restarted_coordinator_rebuilds_a_group_with_one_surviving_worker():
    with start_recovery_cluster(spare_count=4) as cluster:
        job_id = cluster.create_job()
        for machine in cluster.workers[:5]:
            machine.kill()
        cluster.restart_coordinators(cluster.save_store())
        revocation_ids = [compute_identity_revocation_id(Identity("holder", "c"))]
        requests = [("delete_job", job_id), ("delete_job", "0" * 16), ("add_revocations", revocation_ids)]
        for request in requests:
            with pytest.raises(UnavailableError, match="outcome is unknown"):
                cluster.call("admin", *request)
        start_empty_workers(cluster, [3, 4])
        for index in range(3):
            replace_without_quorum(cluster, index)
        status = cluster.call("admin", "replace_worker", 3)
        assert (status.groups, list(status.revocation_ids)) == (((6, 7, 8, 9, 4, 5),), revocation_ids)
        assert cluster.call("admin", "list_jobs") == []
        cluster.finish_job(cluster.create_job(), "a")


def save_store_with_flipped_bits(cluster, prefix, marker, offset, mask):
    """Change the byte at `offset` after `marker` in the first value under `prefix` that has it."""
    saved = cluster.save_store()
    entry = next(each for each in cluster.database.get_range(prefix) if marker in each.value)
    value = bytearray(entry.value)
    value[value.index(marker) + len(marker) + offset] ^= mask
    saved["entries"][entry.key] = entry._replace(value=bytes(value))
    return saved


def restart_with_flipped_bits(cluster, *flip):
    cluster.restart_coordinators(save_store_with_flipped_bits(cluster, *flip))
    cluster.advance_time(5)


def test_damaged_end_time_does_not_end_the_retention_period(cluster):
    status = cluster.finish_job(job_id := cluster.create_job(), "a")
    restart_with_flipped_bits(cluster, "job/", b"ended_at", 2, 0x10)
    assert cluster.assert_result(job_id, "a") == status


@pytest.mark.parametrize(
    "flip", [("data/", b"\xa8sequence", 0, 2), ("job/", b"sealed_at", 0, 0x80), ("reported/", b"job_id", -1, 2)]
)
def test_damaged_field_of_an_open_job_keeps_its_uploads_in_order(cluster, flip):
    job_id = cluster.create_job("")
    for name, rows in (("first", ROWS["a"][:10]), ("second", ROWS["a"][10:])):
        cluster.call("a", "upload", job_id, rows, name=name)
    cluster.upload_rows(job_id, "b")
    restart_with_flipped_bits(cluster, *flip)
    cluster.finish_job(job_id, "ab")


@pytest.mark.parametrize("is_sealed", [False, True])
def test_damaged_sequence_of_a_recovered_manifest_is_restored(cluster, is_sealed):
    job_id = cluster.create_job("ab")
    cluster.restart_coordinators(cluster.empty_store)
    expected = cluster.finish_job(job_id, "ab") if is_sealed else cluster.get_status(job_id)
    restart_with_flipped_bits(cluster, "data/", b"\xa8sequence", 0, 1)
    assert cluster.get_status(job_id).uploads == expected.uploads
    assert [each.sequence for each in cluster.read_records(f"data/{job_id}/manifest/", Manifest)] == [0, 1]


@pytest.mark.parametrize("is_sealed", [False, True])
def test_damaged_sequence_of_an_upload_that_was_stored_again_hides_no_upload(cluster, is_sealed):
    job_id = cluster.create_job()
    with cluster.stop_machines(cluster.workers[:5]):
        for disk in cluster.disks[:5]:
            disk.delete_durably([name for name in disk.objects if "/rows-" in name])
    cluster.advance_time(10)
    for holder in "ab":
        cluster.upload_rows(job_id, holder)
    expected = cluster.finish_job(job_id, "ab") if is_sealed else cluster.get_status(job_id)
    restart_with_flipped_bits(cluster, "data/", b"\xa8sequence\x01", -1, 3)
    assert cluster.get_status(job_id).uploads == expected.uploads


@pytest.mark.parametrize("flip", [(b"", 0, 1), (b"\xa4name\xa7n", -1, 1)], ids=["version", "name"])
def test_damaged_report_is_neither_shown_nor_blocks_the_seal(cluster, flip):
    job_id = cluster.create_job(name="nightly")
    restart_with_flipped_bits(cluster, "reported/", *flip)
    cluster.create_job("")  # Without the fences of its epoch, the coordinator would not write the seal.
    with cluster.stop_machines(cluster.workers[:4]):
        with pytest.raises(UnavailableError, match="too few workers have stored"):
            cluster.call("admin", "seal_job", job_id)
        status = cluster.get_status(job_id)  # The coordinator has written the record again.
        assert (status.name, status.state, status.sealed_at) == ("nightly", "paused", None)
        cluster.load_store(save_store_with_flipped_bits(cluster, f"reported/{job_id}", *flip))
        for method in ("seal_job", "get_status"):
            with pytest.raises(UnavailableError, match="too few workers have stored"):
                cluster.call("admin", method, job_id)
    cluster.finish_job(job_id, "a")


def test_complete_upload_survives_a_restore_during_an_unconfirmed_seal(cluster):
    job_id, saved = cluster.create_job(), cluster.save_store()
    exclude_workers(cluster, [0, 1])  # No validation can run.
    upload = cluster.start_call("b", "upload", job_id, ROWS["b"], name="rows")
    cluster.advance_time(2)
    upload.cancel()
    with cluster.stop_machines(cluster.workers):
        with pytest.raises(UnavailableError):
            cluster.call("admin", "seal_job", job_id)
        assert cluster.read_job(job_id).is_closed
        cluster.restart_coordinators(saved)
    cluster.finish_job(job_id, "ab")


def test_withdrawal_that_is_rolled_back_before_the_next_read_is_not_confirmed(cluster):
    job_id = cluster.create_job("ab")
    cluster.advance_time(2)
    saved, withdrawal = cluster.save_store(), cluster.start_call("b", "withdraw_upload", job_id, "rows")
    cluster.run_until(lambda: cluster.read_job(job_id).withdrawals)
    cluster.load_store(saved)
    cluster.run_until(withdrawal.done)
    withdrawal.result()
    assert [each.holder for each in cluster.get_status(job_id).uploads] == ["a"]
