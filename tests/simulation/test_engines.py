"""Engine processes in the simulation: the schedules of the other tests, and faults of the engines themselves."""

import asyncio
import dataclasses
from collections import Counter
from random import Random
from unittest import mock

import pytest
from msgspec import structs

from coded_kmeans.api.tasks import AssignTask, SlicedTask
from coded_kmeans.coordinator.handlers import creation
from coded_kmeans.coordinator.scheduling.attempt_state import Success
from coded_kmeans.coordinator.scheduling.broken_links import BrokenLinks
from coded_kmeans.coordinator.scheduling.group_memory import GroupMemory
from coded_kmeans.errors import UnavailableError
from coded_kmeans.planning.masks import MAXIMUM_MASKED_BATCH_FACTOR
from coded_kmeans.worker.attempt import WorkerAttempt
from coded_kmeans.worker.engine import MISSING_PEER_SECONDS
from coded_kmeans.worker.engine_supervisor import EngineSupervisor
from coded_kmeans.worker.pair_keys import PairKeys
from coded_kmeans.worker.service import Worker
from tests.masks.test_simulation import WORKER_COUNT, MaskedRun, create_scenario
from tests.simulation.network import SimulatedNetwork
from tests.simulation.runner import run_scenario
from tests.simulation.scenario import (
    FIRST_CHECKED_SEED,
    FIRST_MASK_SEED,
    FIRST_MIXED_SEED,
    FIRST_ROLE_SEED,
    Fault,
    draw_scenario,
)
from tests.simulation.test_disk_faults import run_script
from tests.simulation.workload import wait_until

ENGINE_COUNTS = (2,), (3, 2, 3, 3), (2, 2, 2, 2, 2, 0), (1, 3, 3, 3, 3, 3, 3)
MASK_SEED = FIRST_MASK_SEED + 1


def draw_engine_scenario(seed, engine_fault_count=0, **changes):
    scenario, random = dataclasses.replace(draw_scenario(seed), **changes), Random(f"engines {seed}")
    faults = [
        Fault(random.choice(["kill_engines", "hang_engines"]), phase, random.randint(1, limit), random.random() / 10, 0)
        for phase, limit in random.choices(
            [("protocol", 45), ("validation", 8), ("preparation", 8)], [4, 1, 1], k=engine_fault_count
        )
    ]
    return dataclasses.replace(scenario, engine_counts=ENGINE_COUNTS[seed % 4], faults=(*scenario.faults, *faults))


@pytest.fixture
def started_attempts(monkeypatch):
    """The plan, the position and the event loop of every attempt that any process has started."""
    attempts, initialize = [], WorkerAttempt.__init__

    def initialize_and_record(attempt, plan, group, position, *arguments):
        attempts.append((plan, position, asyncio.get_running_loop()))
        initialize(attempt, plan, group, position, *arguments)

    monkeypatch.setattr(WorkerAttempt, "__init__", initialize_and_record)
    return attempts


def count_repeated_attempts(attempts):
    return len(attempts) - len({(plan.attempt_id, position) for plan, position, _ in attempts})


@pytest.mark.parametrize("seed", [*range(6), 7, 14, FIRST_CHECKED_SEED + 5, FIRST_MIXED_SEED, FIRST_ROLE_SEED + 2])
def test_schedule_with_engines_keeps_promises(seed, started_attempts):
    assert not run_scenario(draw_engine_scenario(seed), seed).violations
    assert any(plan.lane for plan, _, _ in started_attempts) and not count_repeated_attempts(started_attempts)


@pytest.mark.parametrize("seed", [5, 7, 8, 14, FIRST_CHECKED_SEED + 6, MASK_SEED, MASK_SEED + 1])
def test_schedule_with_killed_and_hung_engines_keeps_promises(seed, started_attempts):
    clusters = []
    outcome = run_scenario(draw_engine_scenario(seed, 4), seed, prepare_cluster=lambda each, _: clusters.append(each))
    assert not outcome.violations
    assert clusters[0].engine_fault_hosts and not count_repeated_attempts(started_attempts)


def test_only_sliced_tasks_leave_the_worker_process_and_batches_use_every_lane(started_attempts):
    clusters, seed = [], FIRST_ROLE_SEED
    scenario = draw_engine_scenario(seed, faults=(), batch_memory_factor=1.0)
    assert not run_scenario(scenario, seed, prepare_cluster=lambda each, _: clusters.append(each)).violations
    for plan, position, loop in started_attempts:
        worker_loop = clusters[0].workers[plan.workers[position]].loop
        assert (loop is not worker_loop) == isinstance(plan.task, SlicedTask) == bool(plan.lane)
    assert {plan.lane for plan, _, _ in started_attempts if isinstance(plan.task, AssignTask)} == {1, 2}


def run_with_restarted_engine(monkeypatch, before_restart=lambda worker, link, plan: None):
    """Kill an engine of worker 0 in each batch, and deliver the plan again once the engine has restarted."""
    clusters, start_attempt = [], Worker._start_attempt

    def start_and_repeat(worker, link, plan):
        start_attempt(worker, link, plan)
        cluster, machine = clusters[0], clusters[0].workers[0]
        if (
            worker is machine.service
            and isinstance(plan.task, AssignTask)
            and (engine := machine.engines.get(plan.lane - 1))
        ):
            cluster.engine_fault_hosts.add(machine.host)
            cluster.scheduler.call_later(0.01, engine.send_kill_signal)
            machine.loop.call_later(0.02, before_restart, worker, link, plan)
            machine.loop.call_later(0.03, start_attempt, worker, link, plan)

    monkeypatch.setattr(Worker, "_start_attempt", start_and_repeat)
    scenario = draw_engine_scenario(FIRST_ROLE_SEED, faults=(), other_jobs=(), latency_seconds=0.03)
    return run_scenario(scenario, 0, prepare_cluster=lambda each, _: clusters.append(each))


def test_restarted_engine_repeats_no_seed(monkeypatch, started_attempts):
    seed_loops, create_seed = {}, PairKeys.create_seed

    def create_and_record(keys, *arguments):
        seed = create_seed(keys, *arguments)
        seed_loops.setdefault(seed, set()).add(asyncio.get_running_loop())
        return seed

    monkeypatch.setattr(PairKeys, "create_seed", create_and_record)
    assert not run_with_restarted_engine(monkeypatch).violations
    assert len({loop for plan, position, loop in started_attempts if position == 0 and plan.lane}) > 2
    assert not count_repeated_attempts(started_attempts)
    assert set(Counter(map(len, seed_loops.values()))) == {1}


def test_worker_that_forgets_an_attempt_id_is_detected(monkeypatch, started_attempts):
    run_with_restarted_engine(monkeypatch, lambda worker, link, plan: worker._plans.pop(plan.attempt_id, None))
    assert count_repeated_attempts(started_attempts)


def test_job_finishes_if_no_engine_can_start(started_attempts):
    def prevent_starts(cluster, injector):
        for machine in cluster.workers:
            machine.can_start_engines = False
            cluster.engine_fault_hosts.add(machine.host)

    assert not run_scenario(draw_engine_scenario(8, faults=()), 8, prepare_cluster=prevent_starts).violations
    assert started_attempts and all(loop.children or not plan.lane for plan, _, loop in started_attempts)


def test_engines_enforce_revocations(monkeypatch):
    def count_connections_to_revoked_worker():
        counts, clusters = [], []

        def count_connections():
            [index], connections = clusters[0].revoked_workers, clusters[0].fabric.connections
            counts.append(sum(bool(each.lane) and each.peer.name == str(index) for each in connections))

        def schedule_count(cluster, injector):
            clusters.append(cluster)
            cluster.scheduler.call_at(12.0, count_connections)

        faults = (Fault("revoke_worker", "acknowledgement", 1, 0.0, 15.0),)
        scenario = draw_engine_scenario(FIRST_MIXED_SEED, faults=faults, seal_seconds=20.0, other_jobs=())
        run_scenario(scenario, 0, prepare_cluster=schedule_count)
        return counts[0]

    assert count_connections_to_revoked_worker() == 0
    monkeypatch.setattr(EngineSupervisor, "add_revocations", lambda *_: None)
    assert count_connections_to_revoked_worker() > 0


def test_link_that_fails_only_outside_lane_0_is_reported_and_avoidable(monkeypatch):
    """As behind a firewall that drops connections which do not begin with a TLS handshake."""

    async def connect_unless_filtered(network, address, peer, lane=0):
        if lane and {network.identity.name, peer.name} == {"0", "1"}:
            raise UnavailableError("connection reset")
        return await connect(network, address, peer, lane)

    async def run_job(job):
        await job.upload_rows()
        await job.finish_job()
        links = BrokenLinks(registry := job.cluster.coordinators[0].service._context.registry)
        assert links.has_broken_link([0, 1]) and not links.has_broken_link(range(1, WORKER_COUNT))
        assert list((await job.admin.get_cluster_status()).quorum_margins) == [1]
        await asyncio.sleep(MISSING_PEER_SECONDS + 2)
        assert not any(any(link.heartbeat.missing_lane_peers) for link in registry.links.values())
        assert links.has_broken_link([0, 1]) and not links.has_broken_link(range(1, WORKER_COUNT))
        monkeypatch.setattr(SimulatedNetwork, "connect", connect)
        await asyncio.sleep(10)
        assert not links.has_broken_link(range(WORKER_COUNT))

    connect = SimulatedNetwork.connect
    monkeypatch.setattr(SimulatedNetwork, "connect", connect_unless_filtered)
    run_script(run_job, engine_counts=(2,))


def test_batches_follow_the_lowest_memory_budget_of_the_workers(monkeypatch):
    def initialize_with_budget(worker, cluster, index, *arguments, **options):
        initialize(worker, cluster, index, *arguments, **options)
        worker._cluster = cluster.raise_memory_budget((8 + index) * 2**30)

    def record_admission(memory, cost):
        budgets.add(memory.budget_bytes)
        return admits_attempt(memory, cost)

    async def run_job(job):
        with mock.patch.object(creation, "choose_batch_block_limit", wraps=creation.choose_batch_block_limit) as choose:
            await job.upload_rows()
        budgets.add(choose.call_args.args[0].batch_budget_bytes)
        await job.finish_job()

    initialize, admits_attempt, budgets = Worker.__init__, GroupMemory.admits_attempt, set()
    monkeypatch.setattr(Worker, "__init__", initialize_with_budget)
    monkeypatch.setattr(GroupMemory, "admits_attempt", record_admission)
    run_script(run_job, cluster=structs.replace(create_scenario().cluster, worker_memory_fraction=0.6))
    assert budgets == {8 * 2**30}


@pytest.mark.parametrize(("size_factor", "batch_count"), [(1, 6), (MAXIMUM_MASKED_BATCH_FACTOR, 3)])
def test_batches_with_stored_masks_fill_every_lane(monkeypatch, size_factor, batch_count):
    """Both passes have a multiple of three batches instead of BATCH_COUNT."""
    monkeypatch.setattr("coded_kmeans.planning.masks.MAXIMUM_MASKED_BATCH_FACTOR", size_factor)
    run = MaskedRun(dataclasses.replace(create_scenario(iteration_count=1), engine_counts=(3,)))
    assert not run.violations
    assert (run.list_batches(True), run.list_batches(False)) == ([Success()] * 2 * batch_count, [])


@pytest.mark.parametrize("engine_count", [0, 2])
def test_restarted_worker_is_not_omitted_instead_of_isolated_ones(started_attempts, engine_count):
    """The S isolated workers keep their other connections, and the restarted one has no engine."""

    async def run_job(job):
        await job.upload_rows()
        await asyncio.sleep(2)
        cluster, workers = job.cluster, job.cluster.workers
        cluster.fabric.block_links((other.host, each.host) for each in workers[:2] for other in workers)
        await job.admin.seal_job(job.job_id)
        await wait_until(lambda: any(isinstance(plan.task, AssignTask) for plan, _, _ in started_attempts))
        workers[2].kill()
        workers[2].start()
        start_time = cluster.scheduler.now
        await wait_until(lambda: job.read_job().state == "succeeded")
        assert cluster.scheduler.now - start_time < MISSING_PEER_SECONDS / 2

    run_script(run_job, engine_counts=(engine_count,))
