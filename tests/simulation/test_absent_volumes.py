"""More than S running workers cannot read their disks, which later return intact."""

import errno
import os
from contextlib import ExitStack, contextmanager

import pytest

from coded_kmeans.api.objects import is_staged_name
from coded_kmeans.api.records import compute_upload_id
from coded_kmeans.coordinator.maintenance.jobs import BLOCKED_TIMEOUT_SECONDS
from coded_kmeans.errors import RefusedError, UnavailableError
from tests.simulation.disk import SimulatedDisk
from tests.simulation.placements import write_unfenced_replacements
from tests.simulation.recovery import start_recovery_cluster
from tests.simulation.test_validating_uploads import delay_validation


@contextmanager
def interrupt_disks(cluster, state, disk_count=4):
    with ExitStack() as stack:
        for disk in cluster.disks[:disk_count]:
            stack.enter_context(disk.enter_state(state))
        cluster.advance_time(15)
        yield
    cluster.advance_time(15)


@pytest.mark.parametrize("state", ["unmounted", "unreadable"])
def test_worker_whose_shares_may_return_is_not_replaced(state):
    with start_recovery_cluster(spare_count=4) as cluster:
        cluster.finish_job(job_id := cluster.create_job(), "a")
        with interrupt_disks(cluster, state), pytest.raises(RefusedError, match=r"disks of workers \[0, 1, 2, 3\]"):
            cluster.call("admin", "replace_worker", 0)
        cluster.assert_result(job_id, "a")


@pytest.mark.parametrize("state", ["unmounted", "unreadable"])
def test_complete_upload_outlasts_disks_that_cannot_be_read(monkeypatch, state):
    monkeypatch.setattr(
        "coded_kmeans.coordinator.maintenance.jobs.BLOCKED_TIMEOUT_SECONDS", BLOCKED_TIMEOUT_SECONDS / 60
    )
    with start_recovery_cluster() as cluster, ExitStack() as stack:
        with delay_validation(cluster, job_id := cluster.create_job()):
            cluster.call("admin", "seal_job", job_id)
            stack.enter_context(interrupt_disks(cluster, state))
        cluster.advance_time(20)
        reason = cluster.get_status(job_id).reason
        stack.close()
        cluster.assert_result(job_id, "ab")
        assert "waits for workers [0, 1, 2, 3]" in reason
        assert "lost" not in reason


def test_replacement_in_another_group_ends_no_wait_for_a_disk():
    with start_recovery_cluster(spare_count=1, group_count=2) as cluster:
        job_id = cluster.create_job()
        cluster.advance_time(3)  # The staged objects of that upload are deleted.
        with delay_validation(cluster, job_id):
            cluster.call("admin", "seal_job", job_id)
            first_index = next(
                index for index, disk in enumerate(cluster.disks) if any(map(is_staged_name, disk.objects))
            )
            saved_objects = {disk: dict(disk.objects) for disk in cluster.disks[first_index:][:4]}
            for disk in saved_objects:
                disk.objects = {name: data for name, data in disk.objects.items() if not is_staged_name(name)}
            cluster.advance_time(15)
        cluster.call("admin", "replace_worker", (first_index + 6) % 12)
        cluster.advance_time(5)
        for disk, objects in saved_objects.items():
            disk.objects |= objects
        cluster.assert_result(job_id, "ab")


@pytest.mark.parametrize("state", ["unmounted", "unreadable"])
def test_restored_store_is_not_used_while_workers_cannot_read_their_records(state):
    with start_recovery_cluster() as cluster:
        job_id = cluster.create_job()
        saved_store = cluster.save_store()
        cluster.upload_rows(job_id, "b")
        with interrupt_disks(cluster, state, len(cluster.disks)):
            cluster.restart_coordinators(saved_store)
            with pytest.raises(UnavailableError, match=r"workers \[0, .*\] cannot read their records"):
                cluster.get_status(job_id)
        cluster.finish_job(job_id, "ab")


@pytest.mark.parametrize("state", ["unmounted", "unreadable"])
def test_store_is_recovered_without_one_worker_that_cannot_read_its_records(state):
    with start_recovery_cluster() as cluster:
        job_id = cluster.create_job("ab")
        with cluster.disks[0].enter_state(state):
            cluster.advance_time(15)
            cluster.restart_coordinators(cluster.empty_store)
            cluster.finish_job(job_id, "ab")


def test_workers_refuse_a_seal_without_a_manifest_that_they_cannot_read(monkeypatch):
    with start_recovery_cluster() as cluster:
        job_id = cluster.create_job()
        name = f"{job_id}/manifest-{compute_upload_id('b', 'rows', 0)}"
        for disk in cluster.disks:
            monkeypatch.setattr(disk, "read", lambda each, read=disk.read: None if each == name else read(each))
            disk.objects[name] = b"manifest"
        cluster.advance_time(15)
        with pytest.raises(UnavailableError):
            cluster.call("admin", "seal_job", job_id)
        assert cluster.count_copies("/commit-0") == 0


def test_spare_without_its_volume_is_the_last_choice():
    with start_recovery_cluster(spare_count=2) as cluster, cluster.disks[6].enter_state("unmounted"):
        cluster.advance_time(15)
        assert cluster.call("admin", "replace_worker", 0).spare_workers == (6,)


def test_former_spare_without_its_volume_stays_trusted():
    """The generations are those of this release, so the reconciliation does not wait for the unfenced placement."""
    with start_recovery_cluster(group_size=4, spare_count=2) as cluster, ExitStack() as volumes:
        with cluster.stop_machines([cluster.workers[index] for index in (0, 1, 3)]):
            write_unfenced_replacements(cluster, [0, 1])
            cluster.finish_job(job_id := cluster.create_job(), "a")
            cluster.coordinators[0].kill()
            for index in (2, 4, 5):
                volumes.enter_context(cluster.disks[index].enter_state("unmounted"))
            cluster.advance_time(20)
        cluster.load_store(cluster.empty_store)
        cluster.coordinators[0].start()
        cluster.advance_time(10)
        cluster.create_job("", name="other")
        volumes.close()
        cluster.advance_time(20)
        cluster.assert_result(job_id, "a")


def test_worker_with_an_unreadable_obsolete_record_rejoins_the_quorum(monkeypatch):
    with start_recovery_cluster(group_size=4) as cluster:
        job_id, disk = cluster.create_job(), cluster.disks[0]
        name = min(each for each in disk.objects if each.startswith("cluster/generation-"))
        monkeypatch.setattr(disk, "read", lambda each, read=disk.read: None if each == name else read(each))
        with cluster.stop_machines(cluster.workers):
            cluster.restart_coordinators(cluster.save_store())
        cluster.upload_rows(job_id, "b")
        cluster.advance_time(15)
        cluster.workers[3].kill()
        cluster.finish_job(job_id, "ab")


@pytest.mark.parametrize("error_number", [errno.EMFILE, errno.ENOMEM])
def test_worker_does_not_report_without_a_record_that_it_lacked_the_resources_to_read(monkeypatch, error_number):
    def read_unless_manifest(disk, name):
        if "/manifest-" in name:
            raise OSError(error_number, os.strerror(error_number))
        return read(disk, name)

    read = SimulatedDisk.read
    with start_recovery_cluster() as cluster:
        job_id = cluster.create_job("ab")
        cluster.advance_time(5)  # The staged objects are deleted.
        with cluster.stop_machines(cluster.workers):
            monkeypatch.setattr(SimulatedDisk, "read", read_unless_manifest)
            cluster.restart_coordinators(cluster.empty_store)
        cluster.advance_time(3)
        monkeypatch.undo()
        cluster.finish_job(job_id, "ab")


def assert_finished_batch_outlasts_disks(state):
    with start_recovery_cluster() as cluster:
        cluster.call("admin", "seal_job", job_id := cluster.create_job(iteration_count=3))
        cluster.run_until(lambda: cluster.database.get_range(f"data/{job_id}/result/000001/assign/"))
        (expected,) = cluster.database.get_range(f"data/{job_id}/result/000001/assign/")
        with interrupt_disks(cluster, state):
            actual = cluster.database.entries.get(expected.key)
        cluster.assert_result(job_id, "a")
        assert actual == expected


def test_finished_batch_outlasts_disks_that_cannot_recompute_it():
    assert_finished_batch_outlasts_disks("unmounted")
