"""Work and time that a job loses although at most S workers are paused or cut off."""

from dataclasses import replace

import pytest
from msgspec import structs

from coded_kmeans.coordinator.scheduling.attempt_state import PAUSED_STALL_SECONDS, STALL_SECONDS
from tests.masks.test_availability import (
    create_prepared_job,
    pause_workers,
    restart_workers,
    start_cluster,
    suspend_preparations,
)
from tests.masks.test_simulation import create_scenario, run_rotation_with_small_buffers
from tests.simulation import rotation
from tests.simulation.rotation import batch_failures as batch_failures
from tests.simulation.rotation import bind_rotation
from tests.simulation.runner import run_scenario


def check_violations(violations):
    """Raise no AssertionError, which would count as the expected failure."""
    if violations:
        pytest.fail(violations[0])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a worker without masks cannot replace a paused one")
def test_pause_abandons_no_batch_whose_masks_a_restart_has_discarded(batch_failures):
    with start_cluster() as cluster:
        job_id = create_prepared_job(cluster, iteration_count=1)
        with suspend_preparations():
            restart_workers(cluster, cluster.workers[:1])
            cluster.start_call("admin", "seal_job", job_id)
            cluster.run_until(lambda: cluster.mask_monitor.opening_attempts)
        with pause_workers(cluster.workers[1:2]):
            cluster.advance_time(2 * STALL_SECONDS)
    assert not batch_failures


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the paused leader has a resumed worker's result")
def test_batches_use_masks_although_a_worker_and_a_leader_are_paused_in_turn():
    run = run_rotation_with_small_buffers(30.0, 13, [(1, 5), (0, 4), (1, 6), (8, 4), (1, 3), (4, 6)])
    check_violations(run.violations)
    assert not run.list_batches(is_masked=False)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the paused dealers have a new worker's deals")
def test_long_pause_at_a_first_connection_abandons_no_batch(batch_failures, monkeypatch):
    monkeypatch.setattr(rotation, "FAULT_SECONDS", PAUSED_STALL_SECONDS + 5)
    prepare_cluster = bind_rotation(0, "scores", lambda _, injector, workers: injector._pause_machines(workers))
    scenario = create_scenario(iteration_count=1, seal_seconds=6.0)
    check_violations(run_scenario(scenario, 0, prepare_cluster=prepare_cluster).violations)
    assert not batch_failures


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the cut-off dealers have a resumed worker's deals")
def test_workers_without_peers_stall_no_batch(batch_failures):
    def isolate_workers(cluster, injector, workers):
        return injector._isolate_machines(workers, [each.host for each in cluster.workers])

    scenario = create_scenario(iteration_count=1, seal_seconds=6.0, batch_block_limit=8, socket_buffer_bytes=128)
    scenario = replace(scenario, cluster=structs.replace(scenario.cluster, privacy_threshold=1))
    check_violations(run_scenario(scenario, 0, prepare_cluster=bind_rotation(3, "sums", isolate_workers)).violations)
    assert not batch_failures
