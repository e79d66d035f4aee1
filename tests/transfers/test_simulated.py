"""Transfers to another shape on a simulated cluster: downloads, warm starts, repair, deletion and faults."""

import functools
from unittest import mock

import numpy as np
import pytest
from msgspec.structs import replace

from coded_kmeans.api.outcome_consent import OutcomeConsent
from coded_kmeans.api.records import encode_record
from coded_kmeans.api.result_transfers import ResultTransfer
from coded_kmeans.api.tasks import ResultTransferTask
from coded_kmeans.coordinator.reconfiguration import transfer_driver
from coded_kmeans.coordinator.state.job_loader import format_transfer_key
from coded_kmeans.coordinator.state.uploads import storage_checks
from coded_kmeans.errors import RefusedError, UnavailableError
from coded_kmeans.metadata.interface import Entry
from tests.outcomes.test_simulation import OUTCOME_NAMES, derive_outcomes
from tests.simulation import recovery
from tests.transfers.simulation import run_schedule, start_shape_changes

OVERLAPPING_TARGET = 2, 1, [range(10, 0, -1)]
SMALL_TARGET = 1, 1, [range(6, 10), range(10, 14)]


@pytest.fixture
def changes():
    with start_shape_changes() as running_changes:
        yield running_changes


def run_job(cluster, holders="ab", **options):
    job_id = cluster.create_job(holders, iteration_count=2, **options)
    cluster.call("admin", "seal_job", job_id)
    cluster.call("admin", "wait_for_job", job_id)
    return job_id


def test_warm_start_is_the_same_before_and_after_two_changes(changes):
    """The source withholds centers, so the warm start also needs its flags and its fallback centers."""
    cluster = changes.cluster
    source_id = run_job(cluster, initial_centers=None, cluster_count=5, feature_count=2, minimum_release_size=12)
    options = {"initial_centers": None, "initial_centers_from_job": source_id, "cluster_count": 5, "feature_count": 2}
    assert cluster.call("a", "download", source_id).withheld_clusters
    source_results = changes.download_results(source_id, "ab")
    expected = changes.download_results(run_job(cluster, "bc", **options), "bc")
    for target in (SMALL_TARGET, OVERLAPPING_TARGET):
        changes.change_shape(*target)
        assert changes.list_shape_numbers() == {cluster.config.shape_number}
        assert changes.download_results(source_id, "ab") == source_results
    assert changes.download_results(run_job(cluster, "bc", **options), "bc") == expected


@pytest.mark.parametrize("target", [OVERLAPPING_TARGET, SMALL_TARGET], ids=["overlapping", "linear checksums"])
def test_transferred_shares_are_repaired_exactly_after_a_loss_of_the_store(changes, target):
    cluster = changes.cluster
    job_id = run_job(cluster)
    changes.change_shape(*target)
    shares = changes.list_shares(7)
    with cluster.stop_machines([cluster.workers[7]]):
        cluster.disks[7].wipe()
        cluster.restart_coordinators(cluster.empty_store)
    with cluster.stop_machines([cluster.workers[8]]):
        cluster.run_until(lambda: changes.list_shares(7) == shares)
        assert shares and cluster.assert_result(job_id, "ab")


def test_old_shares_stay_until_a_quorum_of_the_new_group_holds_the_results(changes):
    cluster = changes.cluster
    job_id = run_job(cluster)
    changes.add_target(*SMALL_TARGET)
    changes.wait_for_transfers()
    cluster.assert_result(job_id, "ab")
    old_shares, disks = changes.list_shares(0), cluster.disks[6:8]
    for disk in disks:
        del disk.objects[next(name for name in sorted(disk.objects) if "/labels-" in name)]
        disk.full_count = 1
    with cluster.stop_machines(cluster.workers[6:8]):
        changes.adopt_configuration(cluster.config.apply_target())
    cluster.advance_time(30)
    assert changes.list_shares(0) == old_shares
    for disk in disks:
        disk.full_count = 0
    cluster.run_until(lambda: not changes.list_shares(0))
    cluster.assert_result(job_id, "ab")


def test_objects_that_the_target_loses_are_transferred_again(changes):
    cluster = changes.cluster
    job_id = run_job(cluster)
    changes.add_target(*SMALL_TARGET)
    changes.wait_for_transfers()
    kept_shares = changes.list_shares(10)
    with cluster.stop_machines(cluster.workers[6:9]):
        for disk in cluster.disks[6:9]:
            disk.wipe()
    cluster.advance_time(2)
    changes.apply_target()
    changes.wait_for_deletions()
    assert cluster.count_copies("/transfer-1-1") and changes.list_shares(10) == kept_shares
    assert changes.list_shares(9).keys() == changes.list_shares(6).keys()
    cluster.assert_result(job_id, "ab")


def test_restored_version_that_no_worker_stored_does_not_replace_the_confirmed_one(changes):
    """The store lost version 1 before any worker had it. Its objects are deleted once version 0 is in effect."""
    cluster = changes.cluster
    job_id = run_job(cluster)
    changes.add_target(*SMALL_TARGET)
    changes.wait_for_transfers()
    snapshot, key = cluster.save_store(), format_transfer_key(job_id, "1-1")
    confirmed = cluster.read_record(confirmed_key := format_transfer_key(job_id, "1-0"), ResultTransfer)
    attempts = tuple(each._replace(attempt_id=each.attempt_id[::-1]) for each in confirmed.attempts)
    value = encode_record(replace(confirmed, version=1, attempts=attempts))
    snapshot["entries"][key] = Entry(key, value, snapshot["entries"][confirmed_key].revision)
    cluster.restart_coordinators(cluster.empty_store)
    changes.apply_target()
    changes.wait_for_deletions()
    cluster.restart_coordinators(snapshot)
    changes.get_status()
    cluster.assert_result(job_id, "ab")


def test_abandoned_target_leaves_no_share(changes):
    cluster = changes.cluster
    job_id = run_job(cluster)
    changes.add_target(*OVERLAPPING_TARGET)
    changes.wait_for_transfers()
    changes.adopt_configuration(cluster.config.create_successor(target_shape=None))
    changes.wait_for_deletions()
    assert changes.list_shape_numbers() == {None}
    cluster.assert_result(job_id, "ab")


def test_abandoned_target_leaves_no_share_of_a_job_with_lost_labels(changes):
    cluster = changes.cluster
    job_id = run_job(cluster, "a")
    [name, *_] = cluster.coordinators[0].service._context.view.jobs[job_id].commits[-1].labels
    with cluster.stop_machines(cluster.workers[:5]):
        for disk in cluster.disks[:5]:
            del disk.objects[name]
    changes.add_target(*SMALL_TARGET)
    changes.wait_for_transfers()
    assert changes.get_status().damaged_job_ids == (job_id,)
    changes.adopt_configuration(cluster.config.create_successor(target_shape=None))
    changes.wait_for_deletions()
    assert changes.list_shape_numbers() == {None}


def test_cancelled_jobs_keep_their_iterations_and_lose_their_rows():
    with start_shape_changes(group_count=2) as changes:
        cluster = changes.cluster
        unsealed_id, job_id = cluster.create_job("ab"), cluster.create_job("ab", iteration_count=20)
        cluster.call("admin", "seal_job", job_id)
        cluster.run_until(lambda: cluster.read_job(job_id).committed_iteration == 2)
        for each in (unsealed_id, job_id):
            cluster.call("admin", "cancel_job", each)
        results = changes.download_results(job_id, "ab")
        changes.change_shape(*OVERLAPPING_TARGET)
        assert changes.list_shape_numbers() == {1} and not cluster.count_copies("/centers-")
        cluster.restart_coordinators(cluster.empty_store)
        changes.get_status()
        assert changes.download_results(job_id, "ab") == results
        assert cluster.get_status(unsealed_id).state == "cancelled"
        assert [cluster.upload_rows(job_id, holder).name for holder in "ab"] == ["rows", "rows"]
        jobs = cluster.coordinators[0].service._context.view.jobs
        assert len(jobs) == 2 and storage_checks._count_admitted_bytes(jobs.values(), 0) == 0
        with pytest.raises(RefusedError, match="its rows were deleted"):
            cluster.call("admin", "retry_job", job_id)
        cluster.finish_job(cluster.create_job("ab"), "ab")


def test_statistics_keep_their_draw_of_noise():
    create_client = functools.partial(recovery.AsyncClient, outcome_consent=OutcomeConsent(OUTCOME_NAMES))
    with mock.patch.object(recovery, "AsyncClient", create_client), start_shape_changes() as changes:
        cluster, rows = changes.cluster, np.tile(recovery.ROWS["a"], (10, 1))
        job_id = cluster.create_job("", feature_names=("x", "y"), outcome_names=OUTCOME_NAMES)
        cluster.call("a", "upload", job_id, np.hstack([rows, derive_outcomes(rows)]))
        cluster.call("admin", "seal_job", job_id)
        cluster.call("admin", "wait_for_job", job_id)
        expected = cluster.call("a", "download", job_id).released_statistics
        changes.change_shape(*OVERLAPPING_TARGET)
        assert expected and cluster.call("a", "download", job_id).released_statistics == expected
        assert changes.list_shape_numbers() == {1}


def test_spare_receives_the_transferred_shares_of_the_member_that_it_replaces(changes):
    cluster = changes.cluster
    job_id = run_job(cluster)
    changes.change_shape(*SMALL_TARGET)
    shares = changes.list_shares(6)
    spare_index = cluster.call("admin", "replace_worker", 6).groups[0][0]
    cluster.run_until(lambda: changes.list_shares(spare_index) == shares)
    changes.change_shape(1, 1, [[spare_index, *range(7, 12)]])
    cluster.assert_result(job_id, "ab")


def test_job_with_one_cluster_needs_no_labels(changes):
    job_id = run_job(changes.cluster, initial_centers=[[1, 2]])
    results = changes.download_results(job_id, "ab")
    changes.change_shape(*SMALL_TARGET)
    assert changes.download_results(job_id, "ab") == results


def test_lost_labels_do_not_block_the_other_results(changes):
    cluster = changes.cluster
    job_id = run_job(cluster, "a")
    final_results = changes.download_results(job_id, "a")[-1]
    [name, *_] = cluster.coordinators[0].service._context.view.jobs[job_id].commits[0].labels
    with cluster.stop_machines(cluster.workers[:5]):
        for disk in cluster.disks[:5]:
            del disk.objects[name]
    changes.change_shape(*SMALL_TARGET)
    result = cluster.call("a", "download", job_id)
    assert (result.quantized_centers.tolist(), result.labels_.tolist()) == final_results
    assert "results of iteration 1;" in cluster.get_status(job_id).reason
    with pytest.raises(UnavailableError):
        cluster.call("a", "download", job_id, iteration=1)


@pytest.mark.parametrize("down_count", [0, 1])
def test_wrong_stored_share_is_left_out(down_count):
    with start_shape_changes(group_size=9) as changes:
        cluster = changes.cluster
        job_id = run_job(cluster)
        for name, data in changes.list_shares(2).items():
            cluster.disks[2].objects[name] = bytes([data[0] ^ 1]) + data[1:]
        with cluster.stop_machines(cluster.workers[:down_count]):
            changes.change_shape(*OVERLAPPING_TARGET)
        cluster.assert_result(job_id, "ab")


def lower_threshold(task):
    return replace(task, receiving_group=type(task.receiving_group)(10, 1, 1, 2))


def repeat_receiver(task):
    return replace(task, receivers=(task.receivers[1], *task.receivers[1:]))


@pytest.mark.parametrize("change_task", [lower_threshold, repeat_receiver])
def test_workers_refuse_receivers_that_the_configuration_does_not_name(changes, change_task):
    run_job(changes.cluster)
    with mock.patch.object(transfer_driver, "ResultTransferTask", lambda *each: change_task(ResultTransferTask(*each))):
        changes.add_target(*OVERLAPPING_TARGET)
        changes.cluster.advance_time(20)
        assert changes.list_shape_numbers() == {None}
        assert not any(each.service._stages.keys() & {"result-transfer/deal"} for each in changes.cluster.workers)
    changes.wait_for_transfers()


def test_download_continues_in_the_new_shape(changes):
    cluster = changes.cluster
    job_id = run_job(cluster)
    expected = cluster.call("a", "download", job_id).labels_.tolist()
    changes.add_target(*SMALL_TARGET)
    changes.wait_for_transfers()
    holder_loop, label_counts = cluster.client_machines["a"].loop, []
    task = cluster.start_call("a", "download", job_id, on_progress=lambda count, _: label_counts.append(count))
    cluster.run_until(lambda: label_counts)
    holder_loop.pause()
    changes.apply_target()
    changes.wait_for_deletions()
    assert not any(map(changes.list_shares, range(6))) and not task.done()
    holder_loop.resume()
    cluster.run_until(task.done)
    assert task.result().labels_.tolist() == expected and label_counts.count(0) == 2


@pytest.mark.parametrize("seed", range(4))
def test_results_survive_random_faults(seed):
    run_schedule(seed)
