"""Whom the coordinator blames for a lasting fault in one role of the slices, or in one worker's stored shares."""

import math
from dataclasses import dataclass, field, replace
from unittest import mock

import numpy as np
import pytest
from msgspec import structs

from coded_kmeans.coding.group import GroupParameters
from coded_kmeans.coordinator.scheduling.attempt import Attempt
from coded_kmeans.coordinator.scheduling.attempt_state import Failure
from tests.simulation.network import SimulatedConnection
from tests.simulation.runner import run_scenario
from tests.simulation.scenario import FIRST_CORRUPTION_SEED, Fault, draw_scenario

GROUP = GroupParameters(7, 1, 1, 2)
FAULTY, RECEIVER = 2, 4
SLICE_COUNTS = (1, GROUP.quorum)


@dataclass
class JobHistory:
    failures: list = field(default_factory=list)
    repaired_workers: set = field(default_factory=set)
    """Those that stored row shares after the seal."""
    suspect_workers: set = field(default_factory=set)
    excluded_workers: set = field(default_factory=set)


def stop_workers(workers):
    for worker in workers:
        worker.kill()
    yield
    for worker in workers:
        worker.start()


def run_job(start_fault, slice_count, down_count=0, first_leader=0, seed=0, group=GROUP, has_masks=False):
    """Run a job of one batch, which must finish with the exact result. `start_fault(injector)` runs at its seal.

    `first_leader` leads a run in the first attempt of each task.
    """
    scenario, history, run_attempt = draw_scenario(FIRST_CORRUPTION_SEED), JobHistory(), Attempt.run
    generator = np.random.default_rng(seed)
    scenario = replace(
        scenario,
        cluster=structs.replace(
            scenario.cluster,
            privacy_threshold=group.privacy_threshold,
            fault_threshold=group.fault_threshold,
            group_size=group.size,
            group_count=1,
            worker_addresses=tuple(f"worker-{index}:1" for index in range(group.size)),
        ),
        uploads=(replace(scenario.uploads[0], rows=generator.random((slice_count * group.block_row_count, 1))),),
        initial_centers=generator.random((2, 1)),
        batch_block_limit=10 * slice_count,
        iteration_count=1,
        precision_bits=2,
        faults=(),
        seal_seconds=8.0,
        has_cutoff=False,
        expected_row_count=slice_count * group.block_row_count if has_masks else None,
    )

    async def record_failure(attempt, **options):
        if not attempt.plan.follows_failure:
            attempt._load.offset = first_leader
        if isinstance(outcome := await run_attempt(attempt, **options), Failure):
            history.failures.append(outcome)
        return outcome

    def prepare_cluster(cluster, injector):
        history.suspect_workers, history.excluded_workers = injector.suspect_workers, injector.excluded_workers
        check_write, phases = cluster.monitor.check_write, set()

        def observe_write(worker_index, name, data):
            check_write(worker_index, name, data)
            if "seal" in phases and "/rows-" in name:
                history.repaired_workers.add(worker_index)

        def observe_phase(phase):
            if phase == "seal" and phase not in phases:
                for steps in (start_fault(injector), stop_workers(cluster.workers[::-1][:down_count])):
                    next(steps)
                    injector._permanent_faults.append((Fault(steps.__name__, phase, 1, 0.0, math.inf), steps))
            phases.add(phase)

        cluster.on_phase, cluster.monitor.check_write = observe_phase, observe_write

    with (
        mock.patch("coded_kmeans.mpc.masks.slicing._choose_slice_count", lambda *_: slice_count),
        mock.patch.object(Attempt, "run", record_failure),
    ):
        assert not run_scenario(scenario, seed, prepare_cluster=prepare_cluster).violations
    return history


@pytest.mark.parametrize("down_count", [0, GROUP.fault_threshold])
@pytest.mark.parametrize(("slice_count", "has_masks"), [*((count, False) for count in SLICE_COUNTS), (1, True)])
def test_wrong_stored_shares_are_repaired(monkeypatch, slice_count, has_masks, down_count):
    """With stored masks only the leader sees the wrong scores. Without them, each owner of a pivot does.

    They decode the first Q answers. The faulty worker has the lowest latency, so that its answers are among those.
    """

    def transmit_frame(connection, frame):
        fabric, divisor = connection._fabric, 10 if f"worker-{FAULTY}" in connection._link else 1
        with mock.patch.object(fabric, "latency_seconds", fabric.latency_seconds / divisor):
            transmit(connection, frame)

    transmit = SimulatedConnection._transmit
    monkeypatch.setattr(SimulatedConnection, "_transmit", transmit_frame)
    history = run_job(lambda each: each.corrupt_stored_shares(FAULTY), slice_count, down_count, has_masks=has_masks)
    assert set(history.failures[0].reports.values()) == {FAULTY}
    assert not has_masks or len(history.failures[0].reports) == 1
    assert history.repaired_workers == history.suspect_workers == {FAULTY}
    assert not history.excluded_workers


def test_faulty_leader_of_a_single_slice_is_excluded():
    history = run_job(lambda injector: injector.corrupt_leader(FAULTY), 1, first_leader=FAULTY)
    assert history.suspect_workers == history.excluded_workers == {FAULTY}


def test_faulty_follower_of_a_single_slice_is_excluded():
    history = run_job(lambda injector: injector.corrupt_follower(FAULTY), 1)
    assert history.suspect_workers == history.excluded_workers == {FAULTY}


def test_faulty_leader_does_not_lead_every_attempt_while_s_workers_are_down():
    history = run_job(lambda injector: injector.corrupt_leader(FAULTY), 1, GROUP.fault_threshold, FAULTY)
    assert history.failures[0].named_workers == [FAULTY]
    assert history.suspect_workers <= {FAULTY} and not history.excluded_workers


@pytest.mark.parametrize(
    ("kind", "receiver"), [("corrupt_leader", RECEIVER), ("corrupt_anchor", None), ("corrupt_anchor", RECEIVER)]
)
def test_faulty_leader_or_anchor_makes_no_healthy_worker_a_suspect(kind, receiver):
    history = run_job(lambda injector: getattr(injector, kind)(FAULTY, receiver), GROUP.quorum, first_leader=FAULTY)
    assert history.failures and all(set(failure.reports.values()) == {FAULTY} for failure in history.failures)
    assert history.suspect_workers | history.repaired_workers <= {FAULTY}
