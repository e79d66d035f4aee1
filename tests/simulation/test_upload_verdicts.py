"""An upload is refused for its holder's shares, and never for one worker's fault."""

import math
from contextvars import copy_context
from dataclasses import replace
from random import Random
from unittest import mock

import pytest
from msgspec import structs

from coded_kmeans.api.objects import format_staged_prefix
from coded_kmeans.api.tasks import RepairTask
from coded_kmeans.client.transfer import upload as upload_module
from coded_kmeans.coordinator.state.catalog import format_data_prefix
from coded_kmeans.coordinator.state.uploads.staging import Staging
from coded_kmeans.fields.prime import PRIME_FIELD
from coded_kmeans.mpc.conversion.owners import CoordinateDealer
from coded_kmeans.worker.attempt import WorkerAttempt
from tests.simulation import defects
from tests.simulation.bit_flips import create_flipping_methods, get_stage
from tests.simulation.recovery import ROWS, start_recovery_cluster
from tests.simulation.runner import run_scenario
from tests.simulation.scenario import draw_scenario
from tests.simulation.test_small_groups import flip_stored_bit


def corrupt_worker(flipped_seam, is_affected):
    """Worker 1 flips bits whenever `is_affected(attempt)`."""

    def is_flip_due(seam, attempt, _):
        return (seam, attempt.session.position) == (flipped_seam, 1) and is_affected(attempt)

    return mock.patch.multiple(WorkerAttempt, **create_flipping_methods(is_flip_due, Random(0)))


def is_degree_check(attempt):
    return get_stage(attempt) == "degree check"


def is_repair(attempt):
    return isinstance(attempt.plan.task, RepairTask) and get_stage(attempt) not in ("prepare", "deal")


def complete_upload(cluster, job_id):
    """Holder a goes offline before the validation of its upload."""
    upload, prefix = (
        cluster.start_call("a", "upload", job_id, ROWS["a"], name="rows"),
        format_data_prefix(job_id, "staging/"),
    )
    cluster.run_until(lambda: any(each.state == "validating" for each in cluster.read_records(prefix, Staging)))
    upload.cancel()


def create_job_that_needs_a_staged_repair(cluster):
    """The last worker is down during the upload, and then worker 0."""
    job_id = cluster.create_job(holders="b")
    with cluster.stop_machines(cluster.workers[-1:]):
        complete_upload(cluster, job_id)
        cluster.workers[0].kill()
    return job_id


@pytest.mark.parametrize(("group_size", "seam"), [(6, "sent"), (4, "sent"), (4, "received"), (4, "computed")])
def test_needed_worker_that_fails_only_the_degree_check_does_not_get_an_upload_refused(group_size, seam):
    with start_recovery_cluster(group_size=group_size) as cluster:
        job_id = cluster.create_job(holders="b")
        cluster.workers[0].kill()
        with corrupt_worker(seam, is_degree_check):
            complete_upload(cluster, job_id)
            cluster.call("admin", "seal_job", job_id)
            cluster.advance_time(60)
        cluster.assert_result(job_id, "ab")


def test_worker_that_keeps_dealing_a_wrong_free_coordinate_does_not_get_an_upload_refused():
    def deal_wrong_seed(dealer, part, deal_round, deal=CoordinateDealer._generate_free_coordinate):
        source, target = deal(dealer, part, deal_round)
        if part.field is PRIME_FIELD and deal_round.session.position == 1:
            source.messages[1] = source.messages[1] ^ 1
        return [source, target]

    with start_recovery_cluster(group_size=4) as cluster:
        job_id = cluster.create_job(holders="b")
        cluster.workers[0].kill()
        with mock.patch.object(CoordinateDealer, "_generate_free_coordinate", deal_wrong_seed):
            complete_upload(cluster, job_id)
            cluster.advance_time(30)
        cluster.finish_job(job_id, "ab")


@pytest.mark.parametrize("group_size", [4, 6])
def test_needed_worker_that_fails_the_repair_of_staged_shares_does_not_get_an_upload_refused(group_size):
    with start_recovery_cluster(group_size=group_size) as cluster:
        with corrupt_worker("sent", is_repair):
            cluster.call("admin", "seal_job", job_id := create_job_that_needs_a_staged_repair(cluster))
            cluster.advance_time(40)
        cluster.assert_result(job_id, "ab")
        assert not cluster.coordinators[0].service._context.stalls


@pytest.mark.parametrize("group_size", [4, 5, 6])
def test_wrong_staged_share_among_the_last_ones_does_not_get_an_upload_refused(group_size):
    with start_recovery_cluster(group_size=group_size) as cluster:
        job_id = create_job_that_needs_a_staged_repair(cluster)
        flip_stored_bit(cluster, 1, format_staged_prefix("a"))
        cluster.call("admin", "seal_job", job_id)
        if group_size == 4:  # Only D right shares are reachable.
            cluster.advance_time(40)
            cluster.workers[0].start()
        cluster.assert_result(job_id, "ab")


@pytest.mark.parametrize("is_affected", [is_degree_check, is_repair])
def test_seal_without_its_holder_ends_the_wait_for_a_failing_validation(is_affected):
    with start_recovery_cluster(group_size=4) as cluster:
        job_id = create_job_that_needs_a_staged_repair(cluster)
        with corrupt_worker("sent", is_affected):
            cluster.call("admin", "seal_job", job_id)
            cluster.advance_time(15)
            assert "of holder a keeps failing its validation" in str(cluster.get_status(job_id))
            cluster.call("admin", "seal_job", job_id, without=["a"])
            cluster.run_until(lambda: cluster.read_job(job_id).sealed_at)
        cluster.assert_result(job_id, "b")


def test_inconsistent_upload_that_needs_a_repair_is_refused(monkeypatch):
    def encode_inconsistent_rows(rows, *arguments):
        defects.current_defect.set("inconsistent" if len(rows) == len(ROWS["a"]) else None)
        return defects.encode_with_defect(rows, *arguments)

    monkeypatch.setattr(upload_module, "encode_rows", lambda *each: copy_context().run(encode_inconsistent_rows, *each))
    with start_recovery_cluster() as cluster:
        assert cluster.finish_job(create_job_that_needs_a_staged_repair(cluster), "b").row_count == len(ROWS["b"])


def measure_refusal_seconds(group_size, seed=1):
    """Return when an upload with inconsistent shares is refused, while the paused worker changes every 5 s."""

    def prepare_cluster(cluster, injector):
        def record_event(message):
            if "refused an upload" in str(message):
                refusal_times.append(cluster.scheduler.now)

        cluster.log_event = record_event
        cluster.scheduler.call_at(1, injector.start_rotation, 5.0)

    # An earlier seal would race with the inconsistent upload, which is complete after about 5.6 s.
    scenario, refusal_times = replace(draw_scenario(50_073), seal_seconds=6.0), []
    uploads = replace(scenario.uploads[0], defect=None), replace(scenario.uploads[1], start_seconds=2.0)
    cluster = structs.replace(scenario.cluster, group_size=group_size)
    run_scenario(
        replace(scenario, cluster=cluster, uploads=uploads, mode="faults", faults=()), seed, False, prepare_cluster
    )
    return min(refusal_times, default=math.inf)


@pytest.mark.parametrize("group_size", [4, 6])
def test_inconsistent_upload_is_refused_within_30_seconds_under_rotating_pauses(group_size):
    assert measure_refusal_seconds(group_size) < 30
