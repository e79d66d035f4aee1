"""Requests and repairs while workers of a group are down."""

import pytest

from coded_kmeans.api.records import Commit
from coded_kmeans.coordinator.state.catalog import format_data_prefix
from coded_kmeans.errors import UnavailableError
from tests.simulation.recovery import ROWS, start_recovery_cluster


def test_job_past_its_cutoff_is_paused_after_a_restart():
    with start_recovery_cluster() as cluster:
        job_id = cluster.create_job(cutoff=cluster.get_datetime(5))
        with cluster.stop_machines(cluster.workers[:2]):
            cluster.restart_coordinators(cluster.save_store())
            status = cluster.get_status(job_id)
            assert (status.state, status.sealed_at) == ("paused", None)
            assert cluster.call("admin", "list_jobs") == [status]
        cluster.assert_result(job_id, "a")


def test_result_in_a_healthy_group_downloads_after_a_restart():
    with start_recovery_cluster(group_size=4, group_count=2) as cluster:
        cluster.finish_job(job_id := cluster.create_job(), "a")
        with cluster.stop_machines(cluster.workers[6:]):
            cluster.restart_coordinators(cluster.save_store())
            cluster.assert_result(job_id, "a")


def test_list_and_names_omit_an_unconfirmed_creation_and_withdrawal():
    with start_recovery_cluster() as cluster:
        cluster.finish_job(job_id := cluster.create_job(name="nightly"), "a")
        open_job_id = cluster.create_job("ab")
        expected = [(each.job_id, each.uploads) for each in cluster.call("admin", "list_jobs")]
        with cluster.stop_machines(cluster.workers[:4]):
            with pytest.raises(UnavailableError, match="too few workers have stored"):
                cluster.create_job("", name="nightly", initial_centers="k-means++", cluster_count=2, feature_count=2)
            with pytest.raises(UnavailableError, match="too few workers have stored"):
                cluster.call("b", "withdraw_upload", open_job_id, "rows")
            assert [(each.job_id, each.uploads) for each in cluster.call("admin", "list_jobs")] == expected
            assert cluster.get_status("nightly").job_id == job_id


@pytest.mark.parametrize("has_predecessor", [False, True])
def test_upload_by_name_waits_for_an_unconfirmed_creation(has_predecessor):
    with start_recovery_cluster() as cluster:
        cluster.create_job("")  # Without the fences of its epoch, the coordinator would not write the creation.
        if has_predecessor:
            cluster.call("admin", "cancel_job", cluster.create_job("", name="nightly"))
        with cluster.stop_machines(cluster.workers[:4]):
            with pytest.raises(UnavailableError, match="too few workers have stored"):
                cluster.create_job("", name="nightly", initial_centers="k-means++", cluster_count=2, feature_count=2)
            upload = cluster.start_call("a", "upload", "nightly", ROWS["a"])
            cluster.advance_time(3)
        cluster.run_until(upload.done)
        assert upload.result().row_count == cluster.get_status("nightly").row_count == len(ROWS["a"])


def test_reports_of_one_group_permit_no_change_of_a_job():
    with start_recovery_cluster(group_size=4, group_count=2) as cluster:
        job_id = cluster.create_job()
        with cluster.stop_machines(cluster.workers[6:]):
            cluster.restart_coordinators(cluster.save_store())
            with pytest.raises(UnavailableError):
                cluster.call("admin", "cancel_job", job_id)
            assert cluster.read_job(job_id).state == cluster.get_status(job_id).state == "open"


@pytest.mark.parametrize("has_cutoff", [False, True])
def test_complete_upload_outlasts_a_closing_and_a_restart_without_a_quorum(has_cutoff):
    with start_recovery_cluster(group_size=4) as cluster:
        job_id = cluster.create_job(required_holders=["c"], cutoff=cluster.get_datetime(5) if has_cutoff else None)
        upload = cluster.start_call("b", "upload", job_id, ROWS["b"])
        cluster.run_until(lambda: any(b"validating" in entry.value for entry in cluster.database.get_range("data/")))
        upload.cancel()
        for machine in cluster.workers[2:]:
            machine.loop.pause()
        cluster.advance_time(6)
        with pytest.raises(UnavailableError, match="too few workers have stored"):
            cluster.call("admin", "seal_job", job_id, without=["c"])
        cluster.restart_coordinators(cluster.save_store())
        cluster.advance_time(5)
        assert (cluster.read_job(job_id).is_closed, cluster.read_job(job_id).sealed_at) == (True, None)
        for machine in cluster.workers[2:]:
            machine.loop.resume()
        cluster.assert_result(job_id, "ab")


@pytest.mark.parametrize("is_fallback", [False, True])
def test_suspect_discards_its_wrong_share_of_a_committed_object_with_s_workers_down(is_fallback):
    with start_recovery_cluster(group_size=7) as cluster:
        cluster.finish_job(source_id := cluster.create_job(), "a")
        cluster.advance_time(5)
        [commit] = cluster.read_records(format_data_prefix(source_id, "commit/"), Commit)
        name = commit.fallback if is_fallback else commit.centers[0]
        share = cluster.disks[0].objects[name]
        cluster.disks[0].objects[name] = bytes([share[0] ^ 1]) + share[1:]
        cluster.workers[5].kill()
        options = {"initial_centers": None, "cluster_count": 3, "feature_count": 2}
        job_id = cluster.create_job(initial_centers_from_job=source_id, **options)
        cluster.call("admin", "seal_job", job_id)
        assert cluster.call("admin", "wait_for_job", job_id).state == "succeeded"
        assert cluster.disks[0].objects[name] == share


@pytest.mark.parametrize("coordinator_index", [0, 1])
def test_replacement_is_left_to_the_coordinator_that_reaches_the_spare(coordinator_index):
    with start_recovery_cluster(spare_count=1, coordinator_count=2) as cluster:
        with cluster.block_links(cluster.workers[-1:], [cluster.coordinators[coordinator_index]]):
            cluster.advance_time(10)
            status = cluster.call("admin", "replace_worker", 0)
        assert status.groups == ((6, 1, 2, 3, 4, 5),)
