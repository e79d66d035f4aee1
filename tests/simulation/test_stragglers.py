"""Directed schedules for workers that fall behind: derived seeds, the backlog limit and the spare batch."""

import asyncio
from dataclasses import dataclass, replace
from unittest import mock

import msgspec
import numpy as np
import pytest

from coded_kmeans.api.control import Plan
from coded_kmeans.api.tasks import AssignTask
from coded_kmeans.coding.group import GroupParameters
from coded_kmeans.coordinator.scheduling import group_driver
from coded_kmeans.coordinator.scheduling.admission import MINIMUM_BATCH_COUNT, BatchLoad, admits_batch
from coded_kmeans.coordinator.scheduling.attempt import Attempt
from coded_kmeans.coordinator.scheduling.attempt_state import Success
from coded_kmeans.coordinator.state.catalog import COORDINATOR_PREFIX, CoordinatorRecord, TaskKey
from coded_kmeans.coordinator.state.progress import ReadyTask
from coded_kmeans.worker import service
from coded_kmeans.worker.attempt import WorkerAttempt
from coded_kmeans.worker.pair_keys import PairKeys
from coded_kmeans.worker.router import FrameRouter
from coded_kmeans.worker.shares import ShareStore
from tests.simulation.runner import run_scenario
from tests.simulation.scenario import Upload, draw_scenario
from tests.simulation.scheduler import run_in_virtual_time
from tests.simulation.workload import wait_until

PAUSE_SECONDS = 30.0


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


def run_job(seed, batch_count, prepare_cluster=lambda cluster, injector: None):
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
        initial_centers=generator.random((2, 1)),
        uploads=(Upload("a", "upload", 0.0, generator.random((batch_count * cluster.group.block_row_count, 1))),),
        seal_seconds=3.0,
        has_cutoff=False,
        mode="faults",
        faults=(),
    )
    assert not run_scenario(scenario, seed, prepare_cluster=prepare_cluster).violations


def measure_resumed_attempt(batches, stage, seed):
    """Workers 5 and 6 miss the second pass's deal, and resume in `stage` just as dealers 0 and 1 are paused.

    Return the seconds from then until that attempt finishes.
    """
    swap_times = []

    def prepare_cluster(cluster, injector):
        paused_loops = []

        def pause_only(indexes):
            for loop in paused_loops:
                loop.resume()
            paused_loops[:] = [cluster.workers[index].loop for index in indexes]
            for loop in paused_loops:
                loop.pause()

        def observe_phase(description):
            if description == "protocol:update/prepare" and len(batches) == 1:
                cluster.scheduler.call_later(0, pause_only, [5, 6])
            elif description == f"protocol:assign/{stage}" and len(batches) == 2 and not swap_times:
                swap_times.append(cluster.scheduler.now)
                cluster.scheduler.call_later(0, pause_only, [0, 1])
                cluster.scheduler.call_later(PAUSE_SECONDS, pause_only, [])

        cluster.on_phase = observe_phase

    run_job(seed, 1, prepare_cluster)
    assert sorted(batches[1].plan.late_positions) == [5, 6]
    assert all(batch.finished_at for batch in batches)
    return batches[1].finished_at - swap_times[0]


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("stage", ["scores", "adders", "one-hot"])
def test_resumed_workers_do_not_wait_for_paused_dealers(batches, stage, seed):
    assert measure_resumed_attempt(batches, stage, seed) < PAUSE_SECONDS / 4


def test_resumed_workers_wait_for_paused_dealers_without_keys(monkeypatch, batches):
    monkeypatch.setattr(PairKeys, "derive_seed", lambda *_: None)
    assert measure_resumed_attempt(batches, "scores", 0) > PAUSE_SECONDS


@pytest.mark.parametrize(
    ("backlogs", "expected_left"),
    [([40, 60], []), ([150], []), ([150, 1, 0], [1]), ([0, 150, 1], [2]), ([50, 60, 50, 1], [1, 3])],
)
def test_router_abandons_the_attempts_that_exceed_the_backlog_limit(backlogs, expected_left):
    router = FrameRouter(0)
    for index, byte_count in enumerate(backlogs):
        router.attempts[index] = mock.Mock(**{"count_backlog_bytes.return_value": byte_count})
    router.limit_backlog(100)
    assert [index for index, attempt in router.attempts.items() if attempt.abandon.called] == expected_left


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("byte_limit", [1, 2000])
def test_job_finishes_within_the_backlog_limit_under_rotating_pauses(monkeypatch, batches, byte_limit, seed):
    """Until a backlog exceeds the limit, worker 6 reads no rows and no batch finishes. Then the pauses begin."""
    limit_backlog, excess_counts, retained_bytes, rotation_starters = FrameRouter.limit_backlog, [], [], []

    def delay_until_excess(method_name, kind, hosts):
        method = getattr(ShareStore, method_name)

        async def call_after_excess(store, name, *arguments):
            if f"/{kind}-" in name and asyncio.get_running_loop().name in hosts:
                await wait_until(lambda: any(excess_counts))
            return await method(store, name, *arguments)

        monkeypatch.setattr(ShareStore, method_name, call_after_excess)

    def observe_limit(router, limit):
        backlogs = {attempt: size for attempt in router.attempts.values() if (size := attempt.count_backlog_bytes())}
        assert 0 <= limit <= byte_limit
        limit_backlog(router, limit)
        if left := [attempt for attempt in backlogs if not attempt._is_active]:
            oldest, kept_bytes = next(iter(backlogs)), sum(backlogs.values()) - sum(map(backlogs.get, left))
            assert oldest not in left
            assert kept_bytes <= max(limit, backlogs[oldest])
            for attempt in left:
                asyncio.get_running_loop().call_later(0.1, record_retained_bytes, attempt)
        excess_counts.append(len(backlogs) > 1 and sum(backlogs.values()) > limit)
        assert bool(left) == excess_counts[-1]
        if left and rotation_starters:
            rotation_starters.pop()()

    def record_retained_bytes(attempt):
        retained_bytes.append(attempt.count_backlog_bytes())

    def prepare_cluster(cluster, injector):
        rotation_starters.append(lambda: cluster.scheduler.call_later(0, injector.start_rotation, 1.0))

    monkeypatch.setattr(service, "BACKLOG_BUDGET_FRACTION", 0)
    monkeypatch.setattr(service, "MINIMUM_BACKLOG_BYTES", byte_limit)
    monkeypatch.setattr(FrameRouter, "limit_backlog", observe_limit)
    delay_until_excess("read", "rows", ["worker-6"])
    delay_until_excess("write", "totals", [f"worker-{index}" for index in range(7)])
    run_job(seed, 4, prepare_cluster)
    assert any(excess_counts)
    assert set(retained_bytes) == {0}
    assert sum(not batch.finished_at for batch in batches) < 12, "more attempts were lost than the job has batches"


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("period_seconds", [1.0, 5.0, 30.0])
def test_job_finishes_if_pauses_begin_before_the_workers_connect(period_seconds, seed):
    """The seeded rotation schedules start later, because here a pause may abandon an attempt."""
    run_job(seed, 1, lambda cluster, injector: cluster.scheduler.call_at(1e-3, injector.start_rotation, period_seconds))


@pytest.mark.parametrize("blocked_count", [2, 3, 4])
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

    def record_loads(loads):
        if is_admitted := admits_batch(loads):
            admitted_loads.append(loads)
        return is_admitted

    monkeypatch.setattr(group_driver, "admits_batch", record_loads)
    run_job(0, 9)
    assert len(batches) == 3 * 9
    assert all(batch.finished_at for batch in batches)
    first_release_time = min(release_times[batch.plan.attempt_id] for batch in batches[:blocked_count])
    finished_count = sum(batch.finished_at < first_release_time for batch in batches)
    started_count = sum(batch.started_at < first_release_time for batch in batches)
    assert (finished_count > 0) == (blocked_count < 3)
    assert started_count > MINIMUM_BATCH_COUNT
    assert started_count - finished_count <= 3
    # Nothing is blocked in the later passes.
    assert not any(load.is_blocked for loads in admitted_loads[9:] for load in loads)


@pytest.mark.parametrize(
    ("active_fractions", "blocked_fractions", "is_expected"),
    [
        ([1.0], [], True),
        ([1.0, 1.0], [], False),
        ([0.7, 1.0], [], True),
        ([0.1, 0.1, 0.5, 1.0], [], True),
        ([0.1, 0.7, 1.0], [], False),
        ([1.0], [0.3, 0.9], True),
        ([1.0], [0.3, 1.0], False),
        ([0.01] * 5, [], False),
    ],
)
def test_admission_follows_the_remaining_traffic(active_fractions, blocked_fractions, is_expected):
    loads = [BatchLoad(each, False) for each in active_fractions] + [
        BatchLoad(each, True) for each in blocked_fractions
    ]
    assert admits_batch(loads) == is_expected


def test_tasks_that_wait_for_their_inputs_do_not_delay_the_next_batch(monkeypatch):
    async def schedule_tasks():
        keys = [TaskKey("0", 0, "assign", index) for index in range(9)]
        ready_tasks = [ReadyTask(key, 0, GroupParameters(4, 1, 1), mock.Mock(inputs=()), 10**6) for key in keys]
        context = mock.Mock(
            stalls={}, **{"view.jobs": {"0": mock.Mock(ready_tasks=ready_tasks, job=mock.Mock(warm_start=None))}}
        )
        driver = group_driver.GroupDriver(context, 0, {"lease": 1})
        driver._tasks = asyncio.get_running_loop()
        for expected_count in (2, 3, 3):
            await driver._schedule_tasks()
            assert len(driver._running) == expected_count
            await asyncio.sleep(0.1)

    monkeypatch.setattr(group_driver.GroupDriver, "_has_quorums", lambda *_: False)
    run_in_virtual_time(schedule_tasks())


@pytest.mark.parametrize(
    ("queued_bytes", "expected_limit"), [([900, 0, 900, 0], 1000), ([900, 200, 900, 100], 700), ([900] * 4, 0)]
)
def test_send_queues_beyond_the_s_longest_reduce_the_backlog_limit(monkeypatch, queued_bytes, expected_limit):
    monkeypatch.setattr(service, "MINIMUM_BACKLOG_BYTES", 1000)
    worker = mock.Mock(_cluster=mock.Mock(worker_memory_budget_bytes=0, fault_threshold=2))
    worker._mesh.list_queued_bytes.return_value = queued_bytes

    async def check_once():
        with pytest.raises(TimeoutError):
            await asyncio.wait_for(service.Worker._limit_backlog_forever(worker), 1.5 * service.HEARTBEAT_SECONDS)

    run_in_virtual_time(check_once())
    worker._router.limit_backlog.assert_called_once_with(expected_limit)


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
