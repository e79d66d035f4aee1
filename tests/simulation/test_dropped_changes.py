"""A worker returns with the audit entry of a dropped change, after another change has made it seem in effect."""

from unittest import mock

import pytest

from coded_kmeans.coordinator.context import Context
from coded_kmeans.coordinator.maintenance import validation
from coded_kmeans.coordinator.scheduling.group_driver import GroupDriver
from tests.simulation.recovery import start_recovery_cluster
from tests.simulation.test_audit_log import list_actions, lose_store, store_only_on_first_worker, wait_for_equal_copies
from tests.simulation.test_validating_uploads import delay_validation


def assert_final_actions(cluster, job_id, expected_actions):
    cluster.workers[0].start()
    cluster.advance_time(2)
    assert sorted(list_actions(cluster, job_id)) == sorted(expected_actions)
    wait_for_equal_copies(cluster)
    lose_store(cluster)
    assert sorted(list_actions(cluster, job_id)) == sorted(expected_actions)


@pytest.mark.parametrize("action", ["cancel", "seal", "delete"])
def test_repetition_with_an_earlier_time_replaces_the_dropped_change(action):
    get_time = Context.get_time
    with start_recovery_cluster() as cluster:
        job_id = cluster.create_job()
        with mock.patch.object(Context, "get_time", lambda context: get_time(context) + 3600):
            store_only_on_first_worker(cluster, "admin", f"{action}_job", job_id)
        cluster.coordinators[0].start()
        assert cluster.get_status(job_id).state == "open"
        cluster.call("admin", f"{action}_job", job_id)
        cluster.advance_time(5)
        later_actions = ["succeed"] if action == "seal" else []
        assert_final_actions(cluster, job_id, ["create", "upload", f"undone {action}", action, *later_actions])


def test_pending_repetition_with_an_earlier_time_replaces_the_dropped_change():
    get_time = Context.get_time
    with start_recovery_cluster() as cluster:
        job_id = cluster.create_job()
        with mock.patch.object(Context, "get_time", lambda context: get_time(context) + 3600):
            store_only_on_first_worker(cluster, "admin", "cancel_job", job_id)
        with mock.patch("coded_kmeans.coordinator.audit.outbox.Outbox.settle_entries"):
            cluster.coordinators[0].start()
            cluster.call("admin", "cancel_job", job_id)
            cluster.workers[0].start()
            cluster.advance_time(2)
            assert list_actions(cluster) == ["create", "upload", "cancel", "undone cancel"]


def test_upload_that_is_stored_again_does_not_confirm_a_dropped_cancellation():
    with start_recovery_cluster() as cluster:
        job_id = cluster.create_job()
        store_only_on_first_worker(cluster, "admin", "cancel_job", job_id)
        with cluster.stop_machines(cluster.workers[1:]):
            for disk in cluster.disks[1:]:
                disk.delete([name for name in disk.objects if "/rows-" in name])
        cluster.coordinators[0].start()
        cluster.advance_time(10)
        cluster.upload_rows(job_id, "a")
        assert cluster.read_job(job_id).state_version == 1
        assert_final_actions(cluster, job_id, ["create", "upload", "undone cancel", "upload"])


def test_copy_of_a_warm_start_does_not_confirm_a_dropped_cancellation():
    with start_recovery_cluster() as cluster:
        cluster.finish_job(source_id := cluster.create_job(), "a")
        with mock.patch.object(GroupDriver, "_can_start", return_value=False):
            options = {"initial_centers": None, "initial_centers_from_job": source_id}
            job_id = cluster.create_job("", cluster_count=3, feature_count=2, **options)
            store_only_on_first_worker(cluster, "admin", "cancel_job", job_id)
        cluster.coordinators[0].start()
        assert cluster.get_status(job_id).state == "open"
        cluster.run_until(lambda: cluster.read_job(job_id).state_version == 1)
        assert_final_actions(cluster, job_id, ["create", "undone cancel"])


def test_withdrawal_of_an_unfinished_upload_does_not_confirm_its_dropped_acknowledgement():
    end_stagings = validation.end_stagings
    with start_recovery_cluster() as cluster:

        async def acknowledge_on_first_worker(*arguments):
            cluster.fabric.block_links(links)
            return await end_stagings(*arguments)

        links = [(cluster.coordinators[0].host, each.host) for each in cluster.workers[1:]]
        with mock.patch.object(validation, "end_stagings", acknowledge_on_first_worker):
            with delay_validation(cluster, job_id := cluster.create_job("")):
                pass
            cluster.run_until(lambda: cluster.count_copies("manifest-"))
        for machine in (*cluster.coordinators, *cluster.workers):
            machine.kill()
        cluster.advance_time(6)
        cluster.fabric.unblock_links(links)
        cluster.load_store(cluster.empty_store)
        with mock.patch.object(GroupDriver, "_can_start", return_value=False):
            for machine in (*cluster.coordinators, *cluster.workers[1:]):
                machine.start()
            cluster.call("b", "withdraw_upload", job_id, "rows")
        assert_final_actions(cluster, job_id, ["create", "undone upload", "withdraw"])
