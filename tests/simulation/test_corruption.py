"""Flipped bits and wrong clocks: seeded schedules, directed ones for each permanent fault, and planted bugs."""

import math
from dataclasses import replace

import pytest
from msgspec import structs

from coded_kmeans.coding.group import GroupParameters
from coded_kmeans.coordinator.scheduling import retry_policy
from coded_kmeans.coordinator.scheduling.attempt import Attempt
from coded_kmeans.coordinator.scheduling.attempt_state import Failure
from coded_kmeans.coordinator.state.cluster.clock import ClusterClock
from tests.simulation.corruption import PERMANENT_CORRUPTION_KINDS, TRANSIENT_CORRUPTION_KINDS
from tests.simulation.runner import run_scenario, run_seed
from tests.simulation.scenario import FIRST_CORRUPTION_SEED, Fault, draw_scenario

SEEDS = range(FIRST_CORRUPTION_SEED, FIRST_CORRUPTION_SEED + 32)

REGRESSION_SEEDS = (100039, 100041, 100055, 100059, 100063, 100127, 100159, 100145, 100305, 100465, 100957)
"""A dealer's victim was excluded, or a suspect held up the repairs that the job needed."""


@pytest.mark.parametrize("seed", [*SEEDS, *REGRESSION_SEEDS])
def test_schedule_with_corruption_keeps_promises(seed):
    violations = run_seed(seed).violations
    assert not violations, f"{violations[0]}\nreplay: python -m tests.simulation --seeds {seed} --verbose"


def test_seeds_cover_every_corruption():
    kinds = {fault.kind for seed in SEEDS for fault in draw_scenario(seed).faults}
    assert kinds >= {*PERMANENT_CORRUPTION_KINDS, *TRANSIENT_CORRUPTION_KINDS, "corrupt_stored_shares"}


def run_with_faults(seed, *kinds):
    """Start a permanent fault of each kind with the job's first attempt. Return the violations and the injector."""
    faults, injectors = tuple(Fault(kind, "protocol", 1, 0.0, math.inf) for kind in kinds), []
    scenario = replace(draw_scenario(seed), faults=faults, iteration_count=2)
    outcome = run_scenario(scenario, seed, prepare_cluster=lambda _, injector: injectors.append(injector))
    return outcome.violations, injectors[0]


@pytest.mark.parametrize("seed", SEEDS[:3])
def test_faulty_sender_is_excluded(seed):
    violations, injector = run_with_faults(seed, "corrupt_sender")
    assert not violations
    assert injector.suspect_workers == injector.excluded_workers == injector.faulty_workers


@pytest.mark.parametrize("seed", SEEDS[:3])
@pytest.mark.parametrize("kind", ["corrupt_dealer", "corrupt_receiver"])
def test_job_finishes_despite_a_worker_that_makes_others_look_wrong(kind, seed):
    violations, injector = run_with_faults(seed, kind)
    assert not violations
    assert injector.excluded_workers <= injector.faulty_workers == injector._cluster.corrupted_workers


@pytest.mark.parametrize("seed", [100003, 100004, 100007])
@pytest.mark.parametrize("checks_repairs", [True, False])
def test_healthy_suspect_keeps_a_copy_that_the_repair_of_a_wrong_one_needs(monkeypatch, seed, checks_repairs):
    """Of 6 workers, worker 5 is down. Dealer 2 makes worker 1 a suspect, and from then on worker 0 has wrong rows."""
    if not checks_repairs:  # The check of a repair's senders would hide a discarded copy.
        monkeypatch.setattr(GroupParameters, "minimum_sender_count", property(lambda group: group.decoding_count))
    scenario = draw_scenario(seed)
    assert (scenario.cluster.group_size, scenario.cluster.group_count) == (6, 1)
    uploads = (replace(scenario.uploads[0], rows=scenario.uploads[0].rows[:4]),)
    scenario = replace(scenario, faults=(), uploads=uploads, seal_seconds=8.0, has_cutoff=False)
    injectors = []

    def prepare_cluster(cluster, injector):
        injectors.append(injector)
        stopped_worker, check_transaction = cluster.workers[5], cluster.on_transaction

        def observe_transaction(writes):
            was_suspect = 1 in injector.suspect_workers
            check_transaction(writes)
            if 1 in injector.suspect_workers and not was_suspect:  # Before it can discard its copy.
                next(injector.corrupt_stored_shares(0))

        def is_flip_due(stage, peer):
            return (stage, peer) == ("deal", 1) and 1 not in injector.suspect_workers

        def observe_phase(description):
            if description == "seal" and stopped_worker.is_up:
                stopped_worker.kill()
                injector._conditions["sent", 2] = is_flip_due
            elif description == "download" and not stopped_worker.is_up:
                stopped_worker.start()

        cluster.on_phase, cluster.on_transaction = observe_phase, observe_transaction

    assert not run_scenario(scenario, seed, prepare_cluster=prepare_cluster).violations
    assert injectors[0].suspect_workers == {0, 1}


def test_planted_omission_of_the_cross_check_is_detected(monkeypatch):
    monkeypatch.setattr(retry_policy, "CROSS_CHECK_COUNT", 0)
    assert any("healthy worker" in each for seed in SEEDS for each in run_with_faults(seed, "corrupt_dealer")[0])


CUTOFF_SEEDS = [seed for seed in SEEDS if draw_scenario(seed).has_cutoff]
EARLY_CUTOFF_SEEDS = 100021, 100022, 100025, 100030
"""Their jobs reach the phase `protocol` only with a later cutoff."""
FORWARD_SKEWS = ("create", 60), ("create", 86400), ("protocol", 400 * 86400)
"""The phase `protocol` starts after the seal, so its skew can only pass the retention period, and not the cutoff."""


def run_with_forward_skew(monkeypatch, seed, phase, skew_seconds):
    monkeypatch.setattr("tests.simulation.corruption.CLOCK_SKEWS_SECONDS", (skew_seconds,))
    scenario, fault = draw_scenario(seed), Fault("skew_minority_of_clocks", phase, 1, 0.0, math.inf)
    if phase == "protocol" and seed in EARLY_CUTOFF_SEEDS:
        scenario = replace(scenario, seal_seconds=scenario.seal_seconds + 8)
    outcome = run_scenario(replace(scenario, faults=(fault,), iteration_count=2), seed)
    assert any(kind == fault.kind for kind, _ in outcome.coverage)
    return outcome.violations


@pytest.mark.parametrize("seed", CUTOFF_SEEDS)
def test_minority_of_clocks_that_are_ahead_passes_no_deadline(monkeypatch, seed):
    for phase, skew_seconds in FORWARD_SKEWS[seed % 2], FORWARD_SKEWS[2]:
        assert not run_with_forward_skew(monkeypatch, seed, phase, skew_seconds)


@pytest.mark.parametrize(("phase", "skew_seconds"), FORWARD_SKEWS)
def test_planted_trust_in_the_local_clock_is_detected(monkeypatch, phase, skew_seconds):
    monkeypatch.setattr(ClusterClock, "has_time_passed", lambda clock, timestamp: clock.get_local_time() >= timestamp)
    runs = (run_with_forward_skew(monkeypatch, seed, phase, skew_seconds) for seed in CUTOFF_SEEDS)
    assert any("before its time" in violation for violations in runs for violation in violations)


@pytest.mark.parametrize("seed", [100003, 100004, 100007])
def test_inconsistent_upload_is_refused_while_s_workers_are_cut_off_from_their_group(seed):
    """They answer the coordinator, so a retry that omits other workers has no quorum."""
    scenario = draw_scenario(seed)
    uploads = (replace(scenario.uploads[0], defect="inconsistent"),)
    scenario = replace(scenario, faults=(), uploads=uploads, has_cutoff=False)

    def prepare_cluster(cluster, injector):
        hosts = [machine.host for machine in cluster.workers]
        fault = injector._isolate_machines([cluster.workers[1]], hosts)
        cluster.scheduler.call_later(0.05, next, fault)
        injector._permanent_faults.append((Fault("isolate_tolerated_workers", "create", 1, 0.0, math.inf), fault))

    assert not run_scenario(scenario, seed, prepare_cluster=prepare_cluster).violations


@pytest.mark.parametrize("seed", [100003, 100004, 100007])
def test_inconsistent_upload_is_refused_by_its_first_attempt(monkeypatch, seed):
    """In a group of 9 with S = 2, a quorum's answers locate any two wrong shares."""
    scenario, run, outcomes = draw_scenario(seed), Attempt.run, []
    addresses = tuple(f"worker-{index}:1" for index in range(9))
    cluster = structs.replace(
        scenario.cluster, privacy_threshold=2, fault_threshold=2, group_size=9, worker_addresses=addresses
    )
    uploads = (replace(scenario.uploads[0], rows=scenario.uploads[0].rows[:1], defect="inconsistent"),)

    async def record_outcome(attempt, **options):
        outcomes.append(await run(attempt, **options))
        return outcomes[-1]

    monkeypatch.setattr(Attempt, "run", record_outcome)
    scenario = replace(scenario, cluster=cluster, faults=(), uploads=uploads, has_cutoff=False, seal_seconds=8.0)
    assert not run_scenario(scenario, seed).violations
    assert [outcome.kind for outcome in outcomes if isinstance(outcome, Failure)] == ["invalid"]
