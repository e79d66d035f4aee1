"""Wrong shares and faulty workers in small groups, mostly while S workers are down."""

from random import Random
from unittest import mock

import pytest

from coded_kmeans.coding.conversion_code import ConversionCode
from coded_kmeans.coding.group import GroupParameters
from coded_kmeans.coding.linear_checksum import remove_trailer
from coded_kmeans.coordinator.scheduling.retry_policy import RetryPolicy
from coded_kmeans.errors import CodedKMeansError
from coded_kmeans.mpc.conversion.coordinates import _CoordinateExchange
from coded_kmeans.mpc.conversion.pivot_agreement import PivotAgreement, PivotAssignment
from coded_kmeans.mpc.runtime.program import Program
from coded_kmeans.planning import programs
from coded_kmeans.worker import attempt as worker_attempt
from coded_kmeans.worker.attempt import WorkerAttempt
from tests.simulation.bit_flips import create_flipping_methods, get_stage
from tests.simulation.defects import add_defect
from tests.simulation.recovery import ROWS, start_recovery_cluster


def flip_stored_bit(cluster, worker_index, name_part):
    objects = cluster.disks[worker_index].objects
    (name,) = (name for name in objects if name_part in name)
    objects[name] = bytes([objects[name][0] ^ 0x40]) + objects[name][1:]


def remove_linear_checksums(cluster):
    """Give all shares the format of release 0.3.0."""
    for disk in cluster.disks:
        disk.objects |= {name: bytes(remove_trailer(memoryview(data))) for name, data in disk.objects.items()}


def create_job_with_wrong_share(cluster, missing_indexes=(), has_checksums=False):
    """Worker 1 has the wrong share. The workers `missing_indexes` are down during the upload, and then worker 0."""
    with cluster.stop_machines([cluster.workers[index] for index in missing_indexes]):
        job_id = cluster.create_job()
        cluster.run_until(lambda: cluster.count_copies("/rows-") == len(cluster.workers) - len(missing_indexes))
        if not has_checksums:
            remove_linear_checksums(cluster)
        flip_stored_bit(cluster, 1, "/rows-")
        cluster.workers[0].kill()
    cluster.advance_time(2)
    return job_id


def test_job_without_surplus_fails_on_a_wrong_share_and_omits_it_once_all_workers_are_up():
    with start_recovery_cluster(group_size=4) as cluster:
        job_id = create_job_with_wrong_share(cluster)
        with pytest.raises(CodedKMeansError, match="input check"):
            cluster.finish_job(job_id, "a")
        cluster.workers[0].start()
        cluster.advance_time(2)
        cluster.call("admin", "retry_job", job_id)
        cluster.assert_result(job_id, "a")


def test_object_with_one_missing_one_absent_and_one_wrong_copy_is_repaired():
    with start_recovery_cluster(group_size=6) as cluster:
        cluster.finish_job(create_job_with_wrong_share(cluster, missing_indexes=[5]), "a")


@pytest.mark.parametrize("group_size", [4, 6])
def test_valid_upload_is_acknowledged_although_a_needed_staged_share_is_wrong(group_size):
    with start_recovery_cluster(group_size=group_size) as cluster:
        job_id = cluster.create_job(holders="")
        cluster.workers[0].kill()
        upload = cluster.start_call("a", "upload", job_id, ROWS["a"], name="rows")
        cluster.run_until(lambda: any("/upload-" in name for name in cluster.disks[1].objects))
        flip_stored_bit(cluster, 1, "/upload-")
        cluster.run_until(upload.done)
        upload.result()
        cluster.finish_job(job_id, "a")


@pytest.mark.parametrize("group_size", [4, 6])
def test_valid_upload_outlasts_the_fault_of_a_needed_worker(group_size):
    def is_flip_due(seam, attempt, _):
        return (seam, attempt.session.position) == ("sent", 1) and get_stage(attempt) not in ("prepare", "deal")

    with start_recovery_cluster(group_size=group_size) as cluster:
        job_id = cluster.create_job(holders="b")
        cluster.workers[0].kill()
        with mock.patch.multiple(WorkerAttempt, **create_flipping_methods(is_flip_due, Random(0))):
            upload = cluster.start_call("a", "upload", job_id, ROWS["a"], name="rows")
            cluster.advance_time(3)
            upload.cancel()
            cluster.call("admin", "seal_job", job_id)
            cluster.advance_time(60)
        cluster.assert_result(job_id, "ab")


def test_wrong_coordinate_share_in_one_validation_without_surplus_does_not_refuse_the_upload(monkeypatch):
    solve, wrong_calls = ConversionCode.solve, [True]

    def solve_with_wrong_share(code, field, values, free):
        error = wrong_calls.pop() << 58 if wrong_calls else 0
        return solve(code, field, values, [field.add(each, error) for each in free])

    monkeypatch.setattr(ConversionCode, "solve", solve_with_wrong_share)
    monkeypatch.setattr(_CoordinateExchange, "_verify_solution", lambda *_: None)  # It would see the same wrong share.
    with start_recovery_cluster(group_size=4) as cluster:
        cluster.workers[0].kill()
        cluster.finish_job(cluster.create_job(), "a")
    assert not wrong_calls


@pytest.mark.parametrize("is_paused", [False, True], ids=["killed", "paused"])
def test_job_finishes_if_a_conversion_runs_out_of_pivot_owners(monkeypatch, is_paused):
    decide, stopped_owners = PivotAgreement.decide, []

    def stop_first_owner(agreement, now, responsive):
        if isinstance(decision := decide(agreement, now, responsive), PivotAssignment) and not stopped_owners:
            stopped_owners.append(owner := cluster.workers[decision.owners[0]])
            (owner.loop.pause if is_paused else owner.kill)()
            agreement._role_owners = [-1] * len(agreement._role_owners)
        return decision

    with start_recovery_cluster() as cluster:
        job_id = cluster.create_job()
        monkeypatch.setattr(PivotAgreement, "decide", stop_first_owner)
        cluster.finish_job(job_id, "a")
    assert stopped_owners


@pytest.mark.parametrize("has_failover", [False, True])
def test_shares_that_failed_one_repair_are_not_repaired_from_too_few_to_check_them(has_failover):
    with start_recovery_cluster(group_size=4) as cluster:
        with cluster.stop_machines([cluster.workers[3]]):
            cluster.create_job()
            remove_linear_checksums(cluster)
            flip_stored_bit(cluster, 1, "/rows-")
        counts = cluster.coordinators[0].service._context.suspects.inconsistency_counts
        cluster.run_until(lambda: counts[0])
        cluster.workers[0].kill()
        if has_failover:
            cluster.restart_coordinators(cluster.save_store())
        cluster.advance_time(20)
        assert cluster.count_copies("/rows-") == 3


@pytest.mark.parametrize("group_size", [4, 6])
def test_valid_upload_is_acknowledged_with_one_staged_share_missing_and_one_wrong(group_size):
    with start_recovery_cluster(group_size=group_size) as cluster:
        job_id = cluster.create_job(holders="")
        with cluster.block_links([cluster.client_machines["a"]], [cluster.workers[0]]):
            upload = cluster.start_call("a", "upload", job_id, ROWS["a"], name="rows")
            cluster.run_until(lambda: any("/upload-" in name for name in cluster.disks[1].objects))
            flip_stored_bit(cluster, 1, "/upload-")
            cluster.run_until(upload.done)
        upload.result()
        cluster.finish_job(job_id, "a")


def test_smallest_group_can_repair_one_lost_share():
    assert GroupParameters(3, 1, 0).minimum_sender_count == 2


def build_unchecked_program(*arguments):
    with mock.patch.object(programs, "_create_program", lambda group, _: Program(group)):
        return programs.build_program(*arguments)


@pytest.mark.parametrize("has_faulty_dealer", [False, True])
@pytest.mark.parametrize(("has_checks", "expected_state"), [(True, "failed"), (False, "succeeded")])
def test_sweep_of_a_job_without_surplus_accepts_no_inconsistent_rows(
    monkeypatch, has_checks, expected_state, has_faulty_dealer
):
    """Release 0.1.0 stored rows without a validation. A sweep omits the further answer that would contradict them."""

    def record_omitted(policy, slacks):
        omitted_workers.update(omitted := choose_omitted(policy, slacks))
        return omitted

    def is_flip_due(seam, attempt, peer_index):
        if is_due := (seam, attempt.session.position, get_stage(attempt), peer_index) == ("sent", 2, "deal", 1):
            corrupted_attempts.add(attempt.plan.attempt_id)
        return is_due

    choose_omitted, omitted_workers, corrupted_attempts = RetryPolicy.choose_omitted, set(), set()
    monkeypatch.setattr(RetryPolicy, "choose_omitted", record_omitted)
    with start_recovery_cluster(group_size=4) as cluster:
        job_id = cluster.create_job()
        cluster.run_until(lambda: cluster.count_copies("/rows-") == 4)
        remove_linear_checksums(cluster)
        for index, disk in enumerate(cluster.disks):
            (name,) = (name for name in disk.objects if "/rows-" in name)
            disk.objects[name] = add_defect(disk.objects[name], "inconsistent", index)
        if has_faulty_dealer:
            for name, method in create_flipping_methods(is_flip_due, Random(0)).items():
                monkeypatch.setattr(WorkerAttempt, name, method)
        if not has_checks:
            monkeypatch.setattr(worker_attempt, "build_program", build_unchecked_program)
        cluster.call("admin", "seal_job", job_id)
        cluster.run_until(lambda: cluster.read_job(job_id).state in ("failed", "succeeded"))
        assert cluster.read_job(job_id).state == expected_state and omitted_workers
    assert bool(corrupted_attempts) == has_faulty_dealer
