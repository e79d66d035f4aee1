"""Directed schedules for workers that fall behind: derived seeds, and batches beside blocked ones."""

import asyncio
from collections import Counter
from dataclasses import dataclass, replace
from unittest import mock

import msgspec
import numpy as np
import pytest

from coded_kmeans.api.control import HEARTBEAT_SECONDS, Plan
from coded_kmeans.api.tasks import AssignTask
from coded_kmeans.coding.group import GroupParameters
from coded_kmeans.coordinator.scheduling import admission, group_driver
from coded_kmeans.coordinator.scheduling.admission import BatchLoad, admits_batch
from coded_kmeans.coordinator.scheduling.attempt import Attempt
from coded_kmeans.coordinator.scheduling.attempt_state import Success
from coded_kmeans.coordinator.state.catalog import COORDINATOR_PREFIX, CoordinatorRecord, TaskKey
from coded_kmeans.coordinator.state.progress import ReadyTask
from coded_kmeans.worker.attempt import WorkerAttempt
from coded_kmeans.worker.pair_keys import PairKeys
from tests.simulation.runner import run_scenario
from tests.simulation.scenario import Upload, draw_scenario
from tests.simulation.scheduler import run_in_virtual_time

PAUSE_SECONDS, SEAL_SECONDS = 30.0, 3.0
INITIAL_BATCH_COUNT, BLOCKED_BATCH_LIMIT = 2, 3


@dataclass
class Batch:
    plan: Plan
    started_at: float
    finished_at: float | None = None


@pytest.fixture
def batches(monkeypatch):
    """The attempts of assignment passes, in the order of their start."""
    batches, run = [], Attempt.run

    async def record_run(attempt, *arguments, **options):
        batch = Batch(attempt.plan, asyncio.get_running_loop().time())
        if isinstance(attempt.plan.task, AssignTask):
            batches.append(batch)
        if (outcome := await run(attempt, *arguments, **options)) == Success():
            batch.finished_at = asyncio.get_running_loop().time()
        return outcome

    monkeypatch.setattr(Attempt, "run", record_run)
    return batches


def run_job(seed, batch_count, prepare_cluster=lambda cluster, injector: None, cluster_count=2):
    """Run two iterations on 7 workers with T = S = 2. A socket buffer holds little more than one frame."""
    scenario, generator = draw_scenario(seed), np.random.default_rng(seed)
    cluster = msgspec.structs.replace(
        scenario.cluster,
        privacy_threshold=2,
        fault_threshold=2,
        group_size=7,
        group_count=1,
        worker_addresses=tuple(f"worker-{index}:1" for index in range(7)),
        coordinator_addresses=scenario.cluster.coordinator_addresses[:1],
    )
    scenario = replace(
        scenario,
        cluster=cluster,
        latency_seconds=0.01,
        socket_buffer_bytes=128,
        batch_block_limit=1,
        iteration_count=2,
        initial_centers=generator.random((cluster_count, 1)),
        uploads=(Upload("a", "upload", 0.0, generator.random((batch_count * cluster.group.block_row_count, 1))),),
        seal_seconds=SEAL_SECONDS,
        has_cutoff=False,
        mode="faults",
        faults=(),
    )
    assert not run_scenario(scenario, seed, prepare_cluster=prepare_cluster).violations


def measure_resumed_attempt(batches, stage, seed, misses_deal=True):
    """Workers 5 and 6 resume in `stage` of the second pass's early batch, just as dealers 0 and 1 are paused.

    They are paused from before the seal if `misses_deal`, and otherwise from the start of the update.
    Return the seconds from their resumption until that attempt finishes.
    """
    swap_times, phase_counts = [], Counter()

    def prepare_cluster(cluster, injector):
        paused_loops = []

        def pause_only(indexes):
            for loop in paused_loops:
                loop.resume()
            paused_loops[:] = [cluster.workers[index].loop for index in indexes]
            for loop in paused_loops:
                loop.pause()

        def observe_phase(description):
            phase_counts[description] += 1
            if description == "protocol:update/prepare" and phase_counts[description] == 1 and not misses_deal:
                cluster.scheduler.call_later(0, pause_only, [5, 6])
            elif description == f"protocol:assign/{stage}" and phase_counts[description] == 2:
                swap_times.append(cluster.scheduler.now)
                cluster.scheduler.call_later(0, pause_only, [0, 1])
                cluster.scheduler.call_later(PAUSE_SECONDS, pause_only, [])

        cluster.on_phase = observe_phase
        if misses_deal:
            cluster.scheduler.call_at(SEAL_SECONDS, pause_only, [5, 6])

    cluster_count = 5 if stage == "one-hot" else 2  # One label bit needs no exchange in that stage.
    run_job(seed, 1, prepare_cluster, cluster_count)
    assert (batches[1].plan.pass_index, batches[1].plan.task.centers) == (1, None)
    assert not misses_deal or sorted(batches[1].plan.late_positions) == [5, 6]
    assert all(batch.finished_at for batch in batches)
    assert batches[1].started_at < swap_times[0] < batches[1].finished_at
    return batches[1].finished_at - swap_times[0]


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("stage", ["scores", "slices", "adders", "one-hot", "sums"])
def test_resumed_workers_do_not_wait_for_paused_dealers(batches, stage, seed):
    assert measure_resumed_attempt(batches, stage, seed) < PAUSE_SECONDS / 4


@pytest.mark.parametrize("stage", ["scores", "adders", "one-hot", "sums"])
def test_workers_paused_after_an_early_deal_do_not_wait_for_paused_dealers(batches, stage):
    assert measure_resumed_attempt(batches, stage, 0, misses_deal=False) < PAUSE_SECONDS / 4


def test_resumed_workers_wait_for_paused_dealers_without_keys(monkeypatch, batches):
    monkeypatch.setattr(PairKeys, "derive_seed", lambda *_: None)
    assert measure_resumed_attempt(batches, "scores", 0) > PAUSE_SECONDS


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("period_seconds", [1.0, 5.0, 30.0])
def test_job_finishes_if_pauses_begin_before_the_workers_connect(period_seconds, seed):
    """The seeded rotation schedules start later, because here a pause may abandon an attempt."""
    run_job(seed, 1, lambda cluster, injector: cluster.scheduler.call_at(1e-3, injector.start_rotation, period_seconds))


@pytest.mark.parametrize("blocked_count", range(BLOCKED_BATCH_LIMIT - 1, BLOCKED_BATCH_LIMIT + 2))
def test_further_batches_start_beside_blocked_ones_up_to_the_memory_limit(monkeypatch, batches, blocked_count):
    """The first `blocked_count` batches receive no frame for 7.5 seconds. They must be kept."""
    receive, release_times = WorkerAttempt.receive, {}

    def delay_frame(attempt, *frame):
        loop, attempt_id = asyncio.get_running_loop(), attempt.plan.attempt_id
        is_blocked = any(batch.plan.attempt_id == attempt_id for batch in batches[:blocked_count])
        if is_blocked and loop.time() < release_times.setdefault(attempt_id, loop.time() + 7.5):
            loop.call_at(release_times[attempt_id], receive, attempt, *frame)
        else:
            receive(attempt, *frame)

    monkeypatch.setattr(WorkerAttempt, "receive", delay_frame)
    admitted_loads = []

    def record_loads(loads, lane_count):
        if (is_admitted := admits_batch(loads, lane_count)) and batches:
            report_time = asyncio.get_running_loop().time() - 2 * HEARTBEAT_SECONDS
            admitted_loads.append((loads, sum(each > report_time for each in release_times.values())))
        return is_admitted

    monkeypatch.setattr(group_driver, "admits_batch", record_loads)
    run_job(0, 9)
    assert len(batches) == 3 * 9
    assert all(batch.finished_at for batch in batches)
    first_release_time = min(release_times[batch.plan.attempt_id] for batch in batches[:blocked_count])
    finished_count = sum(batch.finished_at < first_release_time for batch in batches)
    started_count = sum(batch.started_at < first_release_time for batch in batches)
    assert (finished_count > 0) == (blocked_count < BLOCKED_BATCH_LIMIT)
    assert started_count > INITIAL_BATCH_COUNT
    assert started_count - finished_count <= BLOCKED_BATCH_LIMIT
    # At every admission, only the batches whose frames are delayed count as blocked.
    assert any(delayed_count == 0 for _, delayed_count in admitted_loads[9:])
    assert all(sum(load.is_blocked for load in loads) <= delayed_count for loads, delayed_count in admitted_loads)


@pytest.mark.parametrize(
    ("loads", "is_expected"),
    [
        ([], True),
        ([BatchLoad(1.0, False)], True),
        ([BatchLoad(1.0, False), BatchLoad(0.1, False)], False),
        ([BatchLoad(1.0, False), BatchLoad(1.0, True)], True),
        ([BatchLoad(1.0, False, 0.5)] * 2, True),
        ([BatchLoad(0.0, False)] * 4, True),
        ([BatchLoad(1.0, True)] * 5, False),
        ([BatchLoad(0.0, False, 0.01)] * 5, False),
    ],
)
def test_admission_follows_the_unstarted_slices(monkeypatch, loads, is_expected):
    for name, value in {"MAXIMUM_BATCH_COUNT": 5, "UNSTARTED_LIMIT": 1.0}.items():
        monkeypatch.setattr(admission, name, value)
    assert admits_batch(loads) == is_expected


def test_tasks_that_wait_for_their_inputs_do_not_delay_the_next_batch(monkeypatch):
    async def schedule_tasks():
        keys = [TaskKey("0", 0, "assign", index) for index in range(9)]
        ready_tasks = [ReadyTask(key, 0, GroupParameters(4, 1, 1), mock.Mock(inputs=()), 10**6) for key in keys]
        job = mock.Mock(ready_tasks=ready_tasks, early_batches=[], speculative_tasks=[], job=mock.Mock(warm_start=None))
        context = mock.Mock(stalls={}, **{"view.jobs": {"0": job}, "view.coordinators": {}})
        context.cluster.batch_budget_bytes = context.cluster.worker_memory_budget_bytes = 2**30
        context.count_lanes.return_value, context.list_usable_workers.return_value = 0, range(4)
        context.get_budgeted_cluster.return_value = context.cluster
        driver = group_driver.GroupDriver(context, 0, {"lease": 1})
        driver._tasks = asyncio.get_running_loop()
        for expected_count in (
            min(index * INITIAL_BATCH_COUNT, admission.MAXIMUM_BATCH_COUNT) for index in range(1, 6)
        ):
            await driver._schedule_tasks()
            assert len(driver._running) == expected_count
            await asyncio.sleep(0.1)

    monkeypatch.setattr(group_driver.GroupDriver, "_has_quorums", lambda *_: False)
    run_in_virtual_time(schedule_tasks())


@pytest.mark.parametrize("seed", range(3))
def test_pause_reason_keeps_naming_the_failing_links(seed):
    """Workers 4 to 6 lose their links to the others while several batches are past their deal."""
    reasons, block_times = [], []
    links = [(f"worker-{sender}", f"worker-{receiver}") for sender in range(4, 7) for receiver in range(4)]
    links += [link[::-1] for link in links]

    def prepare_cluster(cluster, injector):
        def read_reason():
            reasons.extend(cluster.read_record(f"{COORDINATOR_PREFIX}0", CoordinatorRecord).stalls.values())

        def observe_phase(description):
            if description == "protocol:assign/argmin" and not block_times:
                block_times.append(cluster.scheduler.now)
                cluster.fabric.block_links(links)
                cluster.scheduler.call_later(50, cluster.fabric.unblock_links, links)
                for seconds in range(12, 50):
                    cluster.scheduler.call_later(seconds, read_reason)

        cluster.on_phase = observe_phase

    run_job(seed, 4, prepare_cluster)
    assert len(reasons) == 38 and all("links between workers fail" in reason for reason in reasons), reasons
