"""Unconfirmed records on workers that a fence does not list as unverified, and stores without a generation number."""

import asyncio
from contextlib import ExitStack

import pytest
from msgspec.structs import replace

from coded_kmeans.coordinator.recovery.record_copies import RecordPublisher
from coded_kmeans.coordinator.state.catalog import GENERATION_KEY, Generation
from coded_kmeans.coordinator.state.cluster.registry import WorkerLink
from coded_kmeans.errors import UnavailableError
from tests.simulation.placements import write_unfenced_replacements
from tests.simulation.recovery import start_recovery_cluster
from tests.simulation.test_unconfirmed_changes import (
    back_up_metadata,
    create_job_and_restart,
    create_request,
    restore_metadata,
)


def send_unconfirmed_request(cluster, *request):
    with pytest.raises(UnavailableError):
        cluster.call(*request)


def assert_job_is_unchanged(cluster, job_id):
    cluster.advance_time(5)
    assert cluster.get_status(job_id).state == "open"
    cluster.finish_job(job_id, "a")


@pytest.mark.parametrize(("group_size", "is_wiped"), [(4, True), (6, False)])
@pytest.mark.parametrize("method", ["withdraw_upload", "seal_job", "delete_job"])
def test_returning_volume_undoes_no_receipt_while_another_worker_is_down(method, group_size, is_wiped):
    with start_recovery_cluster(group_size=group_size) as cluster:
        job_id, saved = cluster.create_job(), cluster.save_store()
        with cluster.stop_machines(cluster.workers[1:]):
            send_unconfirmed_request(cluster, *create_request(method, job_id))
            with cluster.stop_machines(cluster.workers[:1]):
                objects = dict(cluster.disks[0].objects)
                cluster.disks[0].wipe()
                cluster.restart_coordinators(saved)
        cluster.advance_time(3)
        cluster.upload_rows(job_id, "a")
        cluster.workers[-1].kill()
        with cluster.stop_machines(cluster.workers[:1]):
            cluster.disks[0].wipe()
            cluster.disks[0].objects.update(objects)
            if is_wiped:
                cluster.restart_coordinators(cluster.empty_store)
        assert_job_is_unchanged(cluster, job_id)


@pytest.mark.parametrize("method", ["withdraw_upload", "delete_job"])
def test_record_that_arrives_between_a_report_and_the_fence_undoes_no_receipt(monkeypatch, method):
    def delay_generation(link, message, payload):
        if link.index == 0 and "generation" in message.name and is_delayed:
            asyncio.get_running_loop().call_later(0.01, delay_generation, link, message, payload)
        else:
            send_record(link, message, payload)

    is_delayed, send_record = False, WorkerLink.send_record
    monkeypatch.setattr(WorkerLink, "send_record", delay_generation)
    with start_recovery_cluster(coordinator_count=2) as cluster:
        job_id, saved = cluster.create_job(), cluster.save_store()
        first, second = cluster.coordinators
        second.kill()
        with cluster.block_links([first], cluster.workers[:1]):
            with cluster.stop_machines(cluster.workers[1:]):
                send_unconfirmed_request(cluster, *create_request(method, job_id))
                first.loop.pause()
                cluster.load_store(saved)
            is_delayed = True
            second.start()
            cluster.advance_time(7)
            cluster.upload_rows(job_id, "a")
        with cluster.block_links(cluster.workers[:1], [second]):
            cluster.advance_time(1)
            is_delayed = False
            cluster.advance_time(1)
        assert_job_is_unchanged(cluster, job_id)


@pytest.mark.parametrize("seed", range(3))
def test_lost_fence_does_not_tie_with_the_confirmed_one(monkeypatch, seed):
    """Of the three workers that report, one has the lost fence, one has the confirmed one, and one is empty."""
    send_records = RecordPublisher._send_records
    with start_recovery_cluster(seed, group_size=4) as cluster:
        job_id, saved = create_job_and_restart(cluster)
        with monkeypatch.context() as patch:
            patch.setattr(
                RecordPublisher, "_send_records", lambda self, mask, *rest: send_records(self, mask & 1, *rest)
            )
            send_unconfirmed_request(cluster, *create_request("withdraw_upload", job_id))
            cluster.workers[0].kill()
            cluster.restart_coordinators(saved)
        cluster.upload_rows(job_id, "a")
        with cluster.stop_machines(cluster.workers[3:]):
            with cluster.stop_machines(cluster.workers[1:3]):
                cluster.disks[2].wipe()
                cluster.restart_coordinators(cluster.empty_store)
                cluster.workers[0].start()
                cluster.advance_time(1)
            cluster.advance_time(5)
        assert_job_is_unchanged(cluster, job_id)


def test_lost_fence_undoes_no_deletion_that_was_confirmed_without_a_fence():
    with start_recovery_cluster(group_size=4) as cluster:
        job_id, saved = create_job_and_restart(cluster)
        with ExitStack() as stack:
            for disk in cluster.disks[1:]:
                stack.enter_context(disk.enter_state("read-only"))
            send_unconfirmed_request(cluster, *create_request("cancel_job", job_id))
            cluster.workers[0].kill()
            cluster.restart_coordinators(saved)
        cluster.call("admin", "delete_job", job_id)
        cluster.workers[3].kill()
        cluster.workers[0].start()
        cluster.advance_time(5)
        assert not cluster.call("admin", "list_jobs")


@pytest.mark.parametrize("sources", [("spares",), ("store",), ("spares", "store")], ids="+".join)
@pytest.mark.parametrize(("group_size", "replacement_count"), [(4, 2), (6, 4)])
def test_unconfirmed_replacements_of_most_members_undo_no_later_receipt(group_size, replacement_count, sources):
    with start_recovery_cluster(group_size=group_size, spare_count=replacement_count) as cluster:
        spares = cluster.workers[group_size:]
        with cluster.stop_machines(cluster.workers[:group_size]):
            write_unfenced_replacements(cluster, range(replacement_count))
            saved = cluster.save_store()
            for machine in spares:
                machine.kill()
            cluster.restart_coordinators(cluster.empty_store)
        job_id = cluster.create_job()
        if "store" in sources:
            cluster.restart_coordinators(saved)
        for machine in spares if "spares" in sources else ():
            machine.start()
        assert_job_is_unchanged(cluster, job_id)
        assert cluster.read_groups() == (tuple(range(group_size)),)
        assert cluster.read_record(GENERATION_KEY, Generation).unverified_workers == ()


@pytest.mark.parametrize("method", ["withdraw_upload", "delete_job"])
def test_snapshot_without_a_generation_number_undoes_no_later_receipt(method):
    with start_recovery_cluster() as cluster:
        job_id = cluster.create_job()
        with cluster.stop_machines(cluster.workers):
            send_unconfirmed_request(cluster, *create_request(method, job_id))
            snapshot = replace(back_up_metadata(cluster), generation_number=0, fence_id="")
            cluster.restart_coordinators(cluster.empty_store)
        cluster.upload_rows(job_id, "a")
        restore_metadata(cluster, snapshot)
        assert_job_is_unchanged(cluster, job_id)


def upgrade_and_restore(cluster, snapshot):
    """Restore `snapshot` into an empty store, with the workers' records as a release before 0.4.0 has left them."""
    cluster.scheduler.call_later(20, lambda: None)  # The scheduler needs an event while every machine is stopped.
    with cluster.stop_machines(cluster.workers):
        for disk in cluster.disks:
            disk.objects = {name: data for name, data in disk.objects.items() if "/generation-" not in name}
        cluster.restart_coordinators(cluster.empty_store)
        restore_metadata(cluster, snapshot)


def list_upload_holders(cluster):
    statuses = (cluster.get_status(job.job_id) for job in cluster.call("admin", "list_jobs"))
    return sorted(upload.holder for status in statuses for upload in status.uploads)


@pytest.mark.parametrize("has_later_upload", [False, True])
@pytest.mark.parametrize("method", ["withdraw_upload", "delete_job"])
def test_removal_that_only_an_earlier_release_snapshot_holds_undoes_no_repeated_receipt(method, has_later_upload):
    with start_recovery_cluster() as cluster:
        job_id = cluster.create_job()
        with cluster.stop_machines(cluster.workers):
            send_unconfirmed_request(cluster, *create_request(method, job_id))
            snapshot = replace(back_up_metadata(cluster), generation_number=0, fence_id="")
            cluster.restart_coordinators(cluster.empty_store)
        cluster.upload_rows(job_id, "a")
        if has_later_upload:
            cluster.create_job("b")
        upgrade_and_restore(cluster, snapshot)
        assert list_upload_holders(cluster) == (["a", "b"] if has_later_upload else ["a"])
        assert_job_is_unchanged(cluster, job_id)


@pytest.mark.parametrize("method", ["withdraw_upload", "delete_job"])
def test_removal_in_an_earlier_release_snapshot_applies_if_the_workers_hold_it(method):
    with start_recovery_cluster() as cluster:
        cluster.call(*create_request(method, cluster.create_job()))
        upgrade_and_restore(cluster, replace(back_up_metadata(cluster), generation_number=0, fence_id=""))
        assert list_upload_holders(cluster) == []


def test_extension_that_only_an_earlier_release_snapshot_holds_applies():
    """Such a release confirmed changes without copies, and an extension removes no data."""
    with start_recovery_cluster() as cluster:
        job_id, cutoff = cluster.create_job(cutoff=cluster.get_datetime(500)), cluster.get_datetime(1000)
        with cluster.stop_machines(cluster.workers[1:]), cluster.disks[0].enter_state("read-only"):
            send_unconfirmed_request(cluster, "admin", "extend_job", job_id, cutoff)
            snapshot = replace(back_up_metadata(cluster), generation_number=0, fence_id="")
            cluster.restart_coordinators(cluster.empty_store)
        upgrade_and_restore(cluster, snapshot)
        assert cluster.get_status(job_id).cutoff == cutoff.timestamp()


@pytest.mark.parametrize("source", ["worker", "snapshot"])
@pytest.mark.parametrize("group_size", [4, 6])
def test_reconciliations_whose_generations_reach_no_quorum_undo_no_later_receipt(group_size, source):
    with start_recovery_cluster(group_size=group_size) as cluster:
        job_id, snapshot = cluster.create_job(), None
        with ExitStack() as stack:
            for disk in cluster.disks[1:]:
                stack.enter_context(disk.enter_state("read-only"))
            send_unconfirmed_request(cluster, *create_request("withdraw_upload", job_id))
            for _ in range(3):
                cluster.restart_coordinators(cluster.empty_store)
                cluster.advance_time(3)
                if cluster.read_record(GENERATION_KEY, Generation).state == "active":
                    snapshot = back_up_metadata(cluster)
            cluster.workers[0].kill()
            cluster.restart_coordinators(cluster.empty_store)
        cluster.upload_rows(job_id, "a")
        if source == "worker":
            cluster.workers[0].start()
        else:
            restore_metadata(cluster, snapshot)
        assert_job_is_unchanged(cluster, job_id)


@pytest.mark.parametrize("is_wiped", [False, True])
@pytest.mark.parametrize("method", ["withdraw_upload", "delete_job"])
def test_unconfirmed_record_undoes_no_result_of_a_job_that_its_cutoff_has_sealed(method, is_wiped):
    """No request follows the rollback. Of the workers that report, more have the unconfirmed record than the seal."""
    with start_recovery_cluster(group_size=7, threshold=2) as cluster:
        job_id = cluster.create_job("ab", 1 if is_wiped else 1000, cutoff=cluster.get_datetime(40))
        cluster.advance_time(5)
        saved = cluster.save_store()
        with cluster.stop_machines(cluster.workers[2:]):
            send_unconfirmed_request(cluster, *create_request(method, job_id))
            for machine in cluster.workers[:2]:
                machine.kill()
            cluster.restart_coordinators(saved)
        cluster.run_until(lambda: cluster.read_job(job_id).committed_iteration)
        expected_centers = cluster.call("a", "download", job_id, iteration=1).quantized_centers.tolist()
        with cluster.stop_machines(cluster.workers[4:6]):
            with cluster.stop_machines(cluster.workers[2:4]):
                for disk in cluster.disks[2:4]:
                    disk.wipe()
                if is_wiped:
                    cluster.restart_coordinators(cluster.empty_store)
            for machine in cluster.workers[:2]:
                machine.start()
            cluster.advance_time(3)
        cluster.advance_time(3)
        assert cluster.call("a", "download", job_id, iteration=1).quantized_centers.tolist() == expected_centers


def test_concurrent_statuses_show_a_pause_while_a_cutoff_waits_for_its_fence():
    with start_recovery_cluster() as cluster:
        job_id = cluster.create_job("ab", cutoff=cluster.get_datetime(40))
        cluster.restart_coordinators(cluster.save_store())
        cluster.advance_time(10)
        with cluster.stop_machines(cluster.workers[:2]):
            cluster.advance_time(40)
            tasks = [cluster.start_call(holder, "get_status", job_id) for holder in "abc" * 4]
            cluster.run_until(lambda: all(task.done() for task in tasks))
            assert {task.exception() or task.result().state for task in tasks} == {"paused"}
        cluster.assert_result(job_id, "ab")
