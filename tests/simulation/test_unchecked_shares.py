"""Shares of release 0.3.0 or earlier, which have no linear checksums, in groups where S losses leave D + 1."""

import pytest

from coded_kmeans.api.records import JobRecord
from coded_kmeans.coordinator.handlers import creation
from coded_kmeans.coordinator.scheduling.fault_handler import FaultHandler
from coded_kmeans.errors import RefusedError
from tests.simulation.recovery import start_recovery_cluster
from tests.simulation.test_linear_checksums import get_row_shares
from tests.simulation.test_small_groups import create_job_with_wrong_share, flip_stored_bit, remove_linear_checksums


@pytest.fixture(autouse=True)
def create_jobs_of_an_earlier_release(monkeypatch):
    monkeypatch.setattr(creation, "JobRecord", lambda **fields: JobRecord(**fields | {"has_linear_checksums": False}))


def create_job_on_two_running_workers(cluster, has_checksums=False):
    """Worker 3 has missed the upload, and worker 0 is down."""
    job_id = cluster.create_job("")
    cluster.run_until(lambda: cluster.count_copies("/centers-") == 4)
    with cluster.stop_machines(cluster.workers[3:4]):
        cluster.upload_rows(job_id, "a")
        if not has_checksums:
            remove_linear_checksums(cluster)
        cluster.workers[0].kill()
    cluster.advance_time(5)
    return job_id


@pytest.mark.parametrize("has_failover", [False, True])
def test_repair_from_the_last_shares_does_not_spread_a_wrong_one(has_failover):
    with start_recovery_cluster(group_size=4) as cluster:
        job_id = create_job_with_wrong_share(cluster, missing_indexes=[3])
        cluster.call("admin", "seal_job", job_id)
        if has_failover:
            cluster.restart_coordinators(cluster.empty_store)
        cluster.advance_time(60)
        assert cluster.get_status(job_id).state == "paused"
        assert cluster.count_copies("/rows-") == 3


def test_job_waits_for_a_further_sender_and_suspects_no_worker():
    with start_recovery_cluster(group_size=4) as cluster:
        job_id = create_job_on_two_running_workers(cluster)
        cluster.call("admin", "seal_job", job_id)
        cluster.advance_time(100)
        assert cluster.get_status(job_id).state == "paused"
        assert not cluster.call("admin", "get_cluster_status").suspect_workers
        cluster.workers[0].start()
        cluster.advance_time(5)
        assert cluster.read_job(job_id).state == "succeeded"
        cluster.assert_result(job_id, "a")


def replace_stopped_disk(cluster):
    cluster.disks[0].wipe()
    cluster.workers[0].start()
    cluster.advance_time(5)


def test_upload_with_a_wrong_share_among_its_last_is_lost_only_once_no_further_sender_can_return():
    """The last two shares encode other rows that are valid too."""
    with start_recovery_cluster(group_size=4) as cluster:
        job_id = create_job_on_two_running_workers(cluster)
        flip_stored_bit(cluster, 1, "/rows-")
        assert cluster.get_status(job_id).reason is None
        replace_stopped_disk(cluster)
        assert "lost" in cluster.get_status(job_id).reason
        assert cluster.count_copies("/rows-") == 2
        cluster.upload_rows(job_id, "a")
        cluster.finish_job(job_id, "a")


def test_later_upload_to_the_job_is_repaired_from_the_last_shares():
    with start_recovery_cluster(group_size=4) as cluster:
        job_id = create_job_on_two_running_workers(cluster, has_checksums=True)
        assert get_row_shares(cluster, 3)
        cluster.finish_job(job_id, "a")


def test_unchecked_shares_delay_no_repair_of_other_objects():
    with start_recovery_cluster(group_size=4) as cluster:
        with cluster.stop_machines(cluster.workers[3:]):
            cluster.create_job()
            remove_linear_checksums(cluster)
            job_id = cluster.create_job()
            cluster.workers[0].kill()
        cluster.advance_time(8)
        assert cluster.count_copies(f"{job_id}/rows-") == 4
        cluster.finish_job(job_id, "a")


def test_worker_is_not_replaced_while_it_is_the_further_sender():
    with start_recovery_cluster(group_size=4, spare_count=1) as cluster:
        job_id = create_job_on_two_running_workers(cluster)
        with pytest.raises(RefusedError, match=rf"\({job_id}\);.* start or readmit workers \[0\]"):
            cluster.call("admin", "replace_worker", 0)
        cluster.workers[0].start()
        cluster.finish_job(job_id, "a")


def test_suspect_keeps_the_share_of_the_further_sender():
    with start_recovery_cluster(group_size=4) as cluster:
        job_id = cluster.create_job()
        cluster.run_until(lambda: cluster.count_copies("/rows-") == 4)
        remove_linear_checksums(cluster)
        cluster.workers[0].kill()
        cluster.advance_time(5)
        context = cluster.coordinators[0].service._context
        names = [name for name in cluster.disks[1].objects if "/rows-" in name]
        discard = FaultHandler(context, 0, {})._discard_inputs(1, context.cluster.group, names)
        cluster.run_until((task := cluster.coordinators[0].loop.create_task(discard)).done)
        assert not task.result() and get_row_shares(cluster, 1)
        cluster.finish_job(job_id, "a")
