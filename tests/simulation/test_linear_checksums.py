"""Wrong shares under valid file checksums, in groups whose remaining shares cannot locate them."""

import pytest

from coded_kmeans.api.worker_requests import StoreShare
from coded_kmeans.coordinator.scheduling.repairer import GroupRepairer
from coded_kmeans.worker.requests import RequestHandler
from coded_kmeans.worker.shares import ShareStore
from tests.simulation.recovery import start_recovery_cluster
from tests.simulation.test_small_groups import create_job_with_wrong_share, flip_stored_bit


def get_row_shares(cluster, worker_index):
    return [data for name, data in cluster.disks[worker_index].objects.items() if "/rows-" in name]


@pytest.mark.parametrize("has_sender_check", [True, False])
def test_repair_from_the_last_shares_does_not_spread_a_wrong_one(monkeypatch, has_sender_check):
    if not has_sender_check:
        monkeypatch.setattr(ShareStore, "_is_wrong_share", lambda *_: False)
    with start_recovery_cluster(group_size=4) as cluster:
        job_id = create_job_with_wrong_share(cluster, missing_indexes=[3], has_checksums=True)
        cluster.advance_time(5)
        cluster.restart_coordinators(cluster.save_store())
        cluster.advance_time(15)
        assert not get_row_shares(cluster, 3)
        monkeypatch.undo()
        cluster.workers[0].start()
        cluster.finish_job(job_id, "a")


def test_group_with_one_surplus_answer_repairs_a_wrong_copy_among_the_last_ones():
    with start_recovery_cluster(group_size=5) as cluster:
        cluster.finish_job(create_job_with_wrong_share(cluster, missing_indexes=[4], has_checksums=True), "a")


def test_last_right_shares_with_checksums_are_not_lost_while_their_repair_waits(monkeypatch):
    with start_recovery_cluster(group_size=5) as cluster:
        monkeypatch.setattr(GroupRepairer, "_can_repair", lambda *_: False)
        job_id = cluster.create_job()
        with cluster.stop_machines(cluster.workers[:3]):
            for disk in cluster.disks[:3]:  # One missed the upload, one lost its disk, and one discarded a wrong share.
                disk.delete([name for name in disk.objects if "/rows-" in name])
        cluster.advance_time(10)
        monkeypatch.undo()
        cluster.finish_job(job_id, "a")


def test_job_survives_one_missing_and_one_wrong_row_share():
    with start_recovery_cluster(group_size=4) as cluster:
        with cluster.stop_machines([cluster.workers[3]]):
            job_id = cluster.create_job()
            flip_stored_bit(cluster, 1, "/rows-")
        cluster.finish_job(job_id, "a")


@pytest.mark.parametrize("name_part", ["/labels-", "/release-"])
def test_wrong_result_share_does_not_block_a_download(name_part):
    with start_recovery_cluster(group_size=4) as cluster:
        cluster.finish_job(job_id := cluster.create_job(), "a")
        cluster.run_until(lambda: cluster.count_copies(name_part) == 4)
        flip_stored_bit(cluster, 1, name_part)
        cluster.assert_result(job_id, "a")


def test_upload_on_a_quorum_survives_s_lost_disks():
    with start_recovery_cluster(group_size=4) as cluster:
        with cluster.stop_machines([cluster.workers[3]]):
            job_id = cluster.create_job()
            expected_shares = get_row_shares(cluster, 0)
            with cluster.stop_machines([cluster.workers[0]]):
                cluster.disks[0].wipe()
        cluster.run_until(lambda: get_row_shares(cluster, 0))
        assert get_row_shares(cluster, 0) == expected_shares
        cluster.finish_job(job_id, "a")


def test_shares_without_checksums_still_need_a_surplus_sender_in_a_group_of_5():
    with start_recovery_cluster(group_size=5) as cluster:
        create_job_with_wrong_share(cluster, missing_indexes=[4])
        with cluster.stop_machines([cluster.workers[3]]):
            cluster.disks[3].wipe()
        cluster.advance_time(20)
        assert not get_row_shares(cluster, 3) + get_row_shares(cluster, 4)


def test_initial_centers_that_change_before_their_first_write_are_sent_again(monkeypatch):
    async def handle_with_flip(handler, peer, request, payload):
        if isinstance(request, StoreShare) and request.kind == "centers" and pending_flips:
            payload = bytes([payload[0] ^ pending_flips.pop(), *payload[1:]])
        return await handle_request(handler, peer, request, payload)

    handle_request, pending_flips = RequestHandler.handle_request, [0x40]
    monkeypatch.setattr(RequestHandler, "handle_request", handle_with_flip)
    with start_recovery_cluster(group_size=4) as cluster:
        cluster.workers[0].kill()
        cluster.finish_job(cluster.create_job(), "a")
    assert not pending_flips
