"""A fixed set of schedules, their determinism, and planted bugs that they must detect."""

import dataclasses
import math
import os
import re
import subprocess
import sys
from pathlib import Path
from unittest import mock

import pytest

from coded_kmeans.api.frames import ATTEMPT_ID_BYTES
from coded_kmeans.client.connections.revocations import Revocations
from coded_kmeans.coordinator.scheduling.attempt_state import AttemptState
from coded_kmeans.coordinator.scheduling.repairer import GroupRepairer
from coded_kmeans.coordinator.state import lifecycle
from coded_kmeans.coordinator.state.cluster.leases import LeaseKeeper
from coded_kmeans.lloyd.release import build_release
from coded_kmeans.worker.router import FrameRouter
from tests.simulation.degradation import DEGRADATION_KINDS
from tests.simulation.faults import FAULT_KINDS, PERMANENT_FAULT_KINDS, ROLE_FAULT_KINDS, ROTATION_PERIODS
from tests.simulation.runner import run_scenario, run_seed
from tests.simulation.scenario import (
    COORDINATOR_FAULT_KINDS,
    FIRST_CHECKED_SEED,
    FIRST_DEGRADATION_SEED,
    FIRST_INVALID_UPLOAD_SEED,
    FIRST_MASK_SEED,
    FIRST_MIXED_SEED,
    FIRST_ROLE_SEED,
    FIRST_WITHDRAWAL_SEED,
    PHASE_EVENT_COUNTS,
    ROLE_EVENT_COUNTS,
    UPLOAD_DEFECTS,
    draw_scenario,
)
from tests.simulation.slicing import use_smallest_slices

REGRESSION_SEEDS = (644, 1023, 1413)
"""A coordinator is cut off from one group and holds the lease of another."""
PARTITION_SCHEDULES = [(seed, seed + offset) for offset in (1, 2, 3) for seed in REGRESSION_SEEDS]
"""Scenario and schedule seeds. The schedule draws the coordinator and the group, so it can miss that state."""
INVALID_UPLOAD_SEEDS = range(FIRST_INVALID_UPLOAD_SEED, FIRST_INVALID_UPLOAD_SEED + 20)
CHECKED_SEEDS = range(FIRST_CHECKED_SEED, FIRST_CHECKED_SEED + 20)
MIXED_SEEDS = range(FIRST_MIXED_SEED, FIRST_MIXED_SEED + 16)
ROLE_SEEDS = range(FIRST_ROLE_SEED, FIRST_ROLE_SEED + 12)
DEGRADATION_SEEDS = [FIRST_DEGRADATION_SEED + offset for offset in (*range(7), 8, 11)]
SEEDS = (*REGRESSION_SEEDS, *range(120), *range(FIRST_WITHDRAWAL_SEED, FIRST_WITHDRAWAL_SEED + 30))


@pytest.mark.parametrize("seed", [*SEEDS, *INVALID_UPLOAD_SEEDS, *CHECKED_SEEDS, *MIXED_SEEDS])
def test_schedule_keeps_promises(seed):
    violations = run_seed(seed).violations
    assert not violations, f"{violations[0]}\nreplay: python -m tests.simulation --seeds {seed} --verbose"


@pytest.mark.parametrize(("scenario_seed", "schedule_seed"), PARTITION_SCHEDULES)
def test_partitioned_coordinator_loses_its_leases(scenario_seed, schedule_seed):
    assert not run_scenario(draw_scenario(scenario_seed), schedule_seed).violations


@pytest.mark.parametrize("seed", [*range(15), *CHECKED_SEEDS[:5]])
def test_schedule_with_many_slices_keeps_promises(seed):
    with use_smallest_slices():
        assert not run_seed(seed).violations


def test_schedules_with_stored_masks_keep_promises():
    outcomes = [run_seed(seed) for seed in range(FIRST_MASK_SEED, FIRST_MASK_SEED + 6)]
    assert not {outcome.seed: outcome.violations[0] for outcome in outcomes if outcome.violations}
    assert any(outcome.used_mask_count for outcome in outcomes)


@pytest.mark.parametrize("seed", ROLE_SEEDS)
def test_schedule_with_faults_in_roles_and_early_batches_keeps_promises(seed):
    outcome = run_seed(seed)
    assert not outcome.violations and outcome.coverage


@pytest.mark.parametrize("seed", DEGRADATION_SEEDS)
def test_schedule_with_degraded_workers_keeps_promises(seed):
    outcome, drawn_kinds = run_seed(seed), {fault.kind for fault in draw_scenario(seed).faults}
    assert not outcome.violations
    assert {kind for kind, _ in outcome.coverage} >= drawn_kinds.difference(COORDINATOR_FAULT_KINDS)
    assert outcome.coverage["duplicate_requests", "request"]


def test_degradation_seeds_cover_every_permanent_degradation_and_coordinator_fault():
    faults = [fault for seed in DEGRADATION_SEEDS for fault in draw_scenario(seed).faults]
    assert {fault.kind for fault in faults if fault.duration_seconds == math.inf} > set(DEGRADATION_KINDS)
    assert {fault.kind for fault in faults} > {*COORDINATOR_FAULT_KINDS, "replace_group"}


def test_role_seeds_cover_every_role_and_competing_jobs():
    scenarios = [draw_scenario(seed) for seed in ROLE_SEEDS]
    faults = [fault for scenario in scenarios for fault in scenario.faults]
    assert {fault.phase for fault in faults} == {*ROLE_EVENT_COUNTS, "early batch"}
    assert {fault.kind for fault in faults} > set(ROLE_FAULT_KINDS)
    assert any(scenario.other_jobs and scenario.batch_memory_factor >= 3 for scenario in scenarios)


def test_seeds_cover_every_fault_phase_and_rotation_period():
    scenarios = [draw_scenario(seed) for seed in SEEDS]
    faults = [fault for scenario in scenarios for fault in scenario.faults]
    assert {fault.kind for fault in faults} >= {*FAULT_KINDS, *PERMANENT_FAULT_KINDS}
    assert {fault.phase for fault in faults} == {*PHASE_EVENT_COUNTS, "withdrawal"}
    assert {scenario.rotation_seconds for scenario in scenarios if scenario.mode == "rotation"} == set(ROTATION_PERIODS)


def test_seeds_cover_every_upload_defect():
    defects = {upload.defect for seed in INVALID_UPLOAD_SEEDS for upload in draw_scenario(seed).uploads}
    assert defects == {None, *UPLOAD_DEFECTS}
    assert any(fault.phase == "validation" for seed in INVALID_UPLOAD_SEEDS for fault in draw_scenario(seed).faults)


def test_trace_depends_only_on_seed():
    """The processes differ in their hash seed and in the schedules that ran before each seed."""
    seeds = [0, 2, 3, 5, 6, 7, 8, 9]
    expected_digests = {str(seed): run_seed(seed).trace_digest for seed in seeds}
    assert len(set(expected_digests.values())) == len(seeds)
    for hash_seed in ("1", "2"):
        seeds.reverse()
        output = subprocess.check_output(
            [sys.executable, "-m", "tests.simulation", "--verbose", "--seeds", ",".join(map(str, seeds))],
            cwd=Path(__file__).parents[2],
            env=os.environ | {"PYTHONHASHSEED": hash_seed},
            text=True,
        )
        assert dict(re.findall(r"seed (\d+) has trace digest (\w+)", output)) == expected_digests


def ignore_attempt_tags(monkeypatch):
    """Give a frame of an ended attempt to the running attempts, under a tag that they are waiting for."""
    route_frame = FrameRouter.route_frame

    def route_stale_frame(router, worker_index, header, payload):
        route_frame(router, worker_index, header, payload)
        if header[:ATTEMPT_ID_BYTES] not in router.attempts:
            for attempt in router.attempts.values():
                for tag in [tag for tag in attempt.session.inboxes if tag[-6:] == header[-6:]]:
                    attempt.receive(worker_index, tag, payload)

    monkeypatch.setattr(FrameRouter, "route_frame", route_stale_frame)


def acknowledge_before_quorum(monkeypatch):
    commit_before_storage(monkeypatch)
    monkeypatch.setattr("coded_kmeans.coordinator.maintenance.validation._is_on_quorum", lambda *_: True)


def commit_before_storage(monkeypatch):
    monkeypatch.setattr(AttemptState, "_is_complete", lambda state, _: bool(state.finished))


def disable_repair(monkeypatch):
    monkeypatch.setattr(GroupRepairer, "_choose_task", lambda *_, **options: None)


def hide_pauses(monkeypatch):
    monkeypatch.setattr("coded_kmeans.coordinator.handlers.job_queries.find_pause_reason", lambda *_: None)


def ignore_withdrawals(monkeypatch):
    monkeypatch.setattr("coded_kmeans.coordinator.handlers.requests.withdraw_upload", mock.AsyncMock())


def ignore_verdicts(monkeypatch):
    monkeypatch.setattr("coded_kmeans.lloyd.validation.require_zero", lambda *_: None)


def seal_during_validation(monkeypatch):
    seal_record = lifecycle._seal_record

    async def seal_without_stagings(context, job):
        catalog = mock.Mock(wraps=context.catalog, read_records=mock.AsyncMock(return_value=[]))
        return await seal_record(dataclasses.replace(context, catalog=catalog), job)

    monkeypatch.setattr(lifecycle, "_seal_record", seal_without_stagings)


def release_small_clusters(monkeypatch):
    monkeypatch.setattr(
        "coded_kmeans.planning.programs.build_release",
        lambda centers, flags: build_release(centers, flags - flags),
    )


def ignore_revocations_in_clients(monkeypatch):
    monkeypatch.setattr(Revocations, "add_ids", lambda *_: False)


def leak_attempts(monkeypatch):
    monkeypatch.setattr(FrameRouter, "end_attempt", lambda *_: None)


@pytest.mark.parametrize(
    ("plant_bug", "expected_pattern"),
    [
        (ignore_attempt_tags, "ProtocolError|different share|wrong (centers|labels)"),
        (acknowledge_before_quorum, r"/manifest/.* stored by \d workers"),
        (commit_before_storage, r"stored by \d workers"),
        (disable_repair, r"worker \d+ lacks"),
        (hide_pauses, r"S \+ 1 workers are down"),
        (leak_attempts, r"keeps \[Plan"),
        (ignore_withdrawals, "has a manifest after its withdrawal"),
        (ignore_verdicts, "acknowledged with its defect"),
        (seal_during_validation, "sealed during a validation"),
        (release_small_clusters, "wrong centers"),
        (ignore_revocations_in_clients, "revoked workers"),
    ],
)
def test_planted_bug_is_detected(monkeypatch, plant_bug, expected_pattern):
    plant_bug(monkeypatch)
    seeds = {
        ignore_withdrawals: SEEDS[::-1],
        ignore_verdicts: INVALID_UPLOAD_SEEDS,
        release_small_clusters: MIXED_SEEDS,
        ignore_revocations_in_clients: MIXED_SEEDS,
    }.get(plant_bug, SEEDS)
    assert any(re.search(expected_pattern, violation) for seed in seeds for violation in run_seed(seed).violations)


def test_planted_bug_is_detected_in_the_leases_of_a_partitioned_coordinator(monkeypatch):
    monkeypatch.setattr(LeaseKeeper, "_exclude_partitioned", lambda _, live, is_busy: live)
    reports = (run_scenario(draw_scenario(seed), schedule_seed) for seed, schedule_seed in PARTITION_SCHEDULES)
    assert any("timeout in step 'run the job'" in violation for report in reports for violation in report.violations)
