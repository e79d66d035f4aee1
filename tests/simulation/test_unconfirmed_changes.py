"""Unconfirmed changes that return from the network, a snapshot or a volume after later changes were confirmed."""

from contextlib import ExitStack

import pytest

from coded_kmeans.coordinator.recovery.snapshot import create_snapshot, restore_snapshot
from coded_kmeans.errors import UnavailableError
from tests.simulation.metadata import MemoryStore
from tests.simulation.recovery import start_recovery_cluster

OPTIONS = {"name": "nightly", "initial_centers": "k-means++", "cluster_count": 2, "feature_count": 2}


def run_coroutine(cluster, coroutine):
    task = cluster.client_machines["admin"].loop.create_task(coroutine)
    cluster.run_until(task.done)
    return task.result()


def back_up_metadata(cluster):
    return run_coroutine(cluster, create_snapshot(MemoryStore(cluster.database), cluster.config.cluster_id))


def restore_metadata(cluster, snapshot):
    with cluster.stop_machines(cluster.coordinators):
        cluster.advance_time(6)
        run_coroutine(cluster, restore_snapshot(MemoryStore(cluster.database), cluster.config.cluster_id, snapshot))


def create_request(method, job_id):
    return ("a", method, job_id, "rows") if method == "withdraw_upload" else ("admin", method, job_id)


@pytest.mark.parametrize("method", ["withdraw_upload", "cancel_job", "delete_job"])
def test_record_that_is_delayed_in_the_network_undoes_no_later_receipt(method):
    with start_recovery_cluster(coordinator_count=2) as cluster:
        job_id, saved = cluster.create_job(), cluster.save_store()
        first, second = cluster.coordinators
        second.kill()
        with cluster.block_links([first], cluster.workers):
            with pytest.raises(UnavailableError):
                cluster.call(*create_request(method, job_id))
            cluster.load_store(saved)
            second.start()
            cluster.advance_time(3)
            cluster.upload_rows(job_id, "a")
        cluster.advance_time(5)
        cluster.finish_job(job_id, "a")


def test_tombstone_that_is_delayed_across_a_wipe_deletes_no_later_result():
    with start_recovery_cluster(coordinator_count=2) as cluster:
        job_id = cluster.create_job()
        first, second = cluster.coordinators
        second.kill()
        with cluster.block_links([first], cluster.workers):
            with pytest.raises(UnavailableError):
                cluster.call("admin", "delete_job", job_id)
            cluster.load_store(cluster.empty_store)
            second.start()
            cluster.advance_time(3)
            cluster.upload_rows(job_id, "b")
            cluster.finish_job(job_id, "ab")
        cluster.advance_time(5)
        cluster.assert_result(job_id, "ab")


@pytest.mark.parametrize("method", ["withdraw_upload", "cancel_job", "delete_job"])
def test_snapshot_of_the_same_generation_undoes_no_later_receipt(method):
    with start_recovery_cluster() as cluster:
        job_id, saved = cluster.create_job(), cluster.save_store()
        with cluster.stop_machines(cluster.workers):
            with pytest.raises(UnavailableError):
                cluster.call(*create_request(method, job_id))
            snapshot = back_up_metadata(cluster)
            cluster.restart_coordinators(saved)
        cluster.upload_rows(job_id, "a")
        restore_metadata(cluster, snapshot)
        cluster.finish_job(job_id, "a")


@pytest.mark.parametrize("is_wiped", [False, True])
def test_snapshot_with_an_unconfirmed_fence_undoes_no_later_receipt(is_wiped):
    with start_recovery_cluster() as cluster:
        job_id, saved = cluster.create_job(), cluster.save_store()
        cluster.workers[0].kill()
        cluster.restart_coordinators(saved)
        with ExitStack() as stack:
            for disk in cluster.disks:
                stack.enter_context(disk.enter_state("read-only"))
            with pytest.raises(UnavailableError):
                cluster.call("a", "withdraw_upload", job_id, "rows")
            snapshot = back_up_metadata(cluster)
            cluster.restart_coordinators(cluster.empty_store if is_wiped else saved)
        cluster.upload_rows(job_id, "a")
        restore_metadata(cluster, snapshot)
        cluster.finish_job(job_id, "a")


def test_unconfirmed_creation_in_a_snapshot_does_not_return():
    with start_recovery_cluster() as cluster:
        with cluster.stop_machines(cluster.workers):
            with pytest.raises(UnavailableError):
                cluster.create_job("", **OPTIONS)
            snapshot = back_up_metadata(cluster)
            cluster.restart_coordinators(cluster.empty_store)
        job_id = cluster.create_job("", **OPTIONS)
        restore_metadata(cluster, snapshot)
        assert [each.job_id for each in cluster.call("admin", "list_jobs")] == [job_id]


def test_unconfirmed_seal_in_a_snapshot_does_not_return():
    with start_recovery_cluster() as cluster:
        job_id = cluster.create_job()
        with cluster.stop_machines(cluster.workers):
            with pytest.raises(UnavailableError):
                cluster.call("admin", "seal_job", job_id)
            snapshot = back_up_metadata(cluster)
            cluster.restart_coordinators(cluster.empty_store)
        cluster.upload_rows(job_id, "a")
        restore_metadata(cluster, snapshot)
        assert cluster.get_status(job_id).state == "open"


def test_unconfirmed_creation_does_not_return_while_fewer_than_a_quorum_are_connected():
    with start_recovery_cluster() as cluster:
        with cluster.stop_machines(cluster.workers[1:]):
            with pytest.raises(UnavailableError):
                cluster.create_job("", **OPTIONS)
            cluster.workers[0].kill()
            cluster.restart_coordinators(cluster.empty_store)
        job_id = cluster.create_job("", **OPTIONS)
        with cluster.stop_machines(cluster.workers[4:]):
            cluster.workers[0].start()
            cluster.advance_time(3)
        cluster.advance_time(5)
        assert [each.job_id for each in cluster.call("admin", "list_jobs")] == [job_id]


@pytest.mark.parametrize("is_wiped", [False, True])
def test_unconfirmed_change_on_a_returning_volume_undoes_no_later_receipt(is_wiped):
    with start_recovery_cluster() as cluster:
        job_id, saved = cluster.create_job(), cluster.save_store()
        with cluster.stop_machines(cluster.workers[1:]):
            with pytest.raises(UnavailableError):
                cluster.call("a", "withdraw_upload", job_id, "rows")
            with cluster.stop_machines(cluster.workers[:1]):
                objects = dict(cluster.disks[0].objects)
                cluster.disks[0].wipe()
                cluster.restart_coordinators(cluster.empty_store if is_wiped else saved)
        cluster.upload_rows(job_id, "a")
        with cluster.stop_machines(cluster.workers[:1]):
            cluster.disks[0].wipe()
            cluster.disks[0].objects.update(objects)
        cluster.advance_time(5)
        cluster.finish_job(job_id, "a")


def create_job_and_restart(cluster):
    job_id = cluster.create_job()
    with cluster.stop_machines(cluster.coordinators):
        cluster.advance_time(6)
    cluster.advance_time(4)
    return job_id, cluster.save_store()


@pytest.mark.parametrize("is_wiped", [False, True])
def test_delayed_record_under_an_unconfirmed_fence_undoes_no_later_receipt(is_wiped):
    with start_recovery_cluster(coordinator_count=2) as cluster:
        (job_id, saved), (first, second) = create_job_and_restart(cluster), cluster.coordinators
        second.kill()
        with cluster.block_links([first], cluster.workers):
            with pytest.raises(UnavailableError):
                cluster.call(*create_request("withdraw_upload", job_id))
            cluster.load_store(cluster.empty_store if is_wiped else saved)
            second.start()
            cluster.advance_time(3)
            cluster.upload_rows(job_id, "a")
        cluster.advance_time(5)
        cluster.finish_job(job_id, "a")


@pytest.mark.parametrize("is_wiped", [False, True])
def test_absent_worker_with_two_unconfirmed_fences_undoes_no_later_receipt(is_wiped):
    with start_recovery_cluster(coordinator_count=2) as cluster:
        job_id, saved = create_job_and_restart(cluster)
        with cluster.stop_machines(cluster.workers[1:]):
            with pytest.raises(UnavailableError):
                cluster.call(*create_request("withdraw_upload", job_id))
            cluster.workers[0].kill()
            cluster.restart_coordinators(cluster.empty_store if is_wiped else saved)
        cluster.advance_time(4)
        cluster.upload_rows(job_id, "a")
        cluster.workers[0].start()
        cluster.advance_time(5)
        cluster.finish_job(job_id, "a")


def test_snapshot_with_two_unconfirmed_fences_undoes_no_later_receipt():
    with start_recovery_cluster(coordinator_count=2) as cluster:
        job_id, saved = create_job_and_restart(cluster)
        with cluster.stop_machines(cluster.workers[1:]):
            with pytest.raises(UnavailableError):
                cluster.call(*create_request("withdraw_upload", job_id))
            snapshot = back_up_metadata(cluster)
            cluster.workers[0].kill()
            cluster.restart_coordinators(saved)
        cluster.advance_time(4)
        cluster.upload_rows(job_id, "a")
        restore_metadata(cluster, snapshot)
        cluster.finish_job(job_id, "a")
