"""Groups and jobs while coordinators stall for longer than their leases."""

import asyncio

import pytest

from coded_kmeans.api.tasks import AssignTask, PrepareTask
from coded_kmeans.coordinator.state.catalog import GENERATION_KEY, LEASE_PREFIX, Generation
from coded_kmeans.coordinator.state.cluster.leases import LEASE_SECONDS
from coded_kmeans.worker.attempt import WorkerAttempt
from tests.simulation import metadata
from tests.simulation.metadata import SimulatedStore
from tests.simulation.recovery import start_recovery_cluster

STALL_SECONDS = LEASE_SECONDS + 2


@pytest.fixture
def batch_attempt_ids(monkeypatch):
    """Each batch takes four times as long as a lease."""

    async def run_long_program(attempt):
        for _ in range(4 * LEASE_SECONDS * isinstance(attempt.plan.task, AssignTask)):
            attempt_ids.add(attempt.plan.attempt_id.hex().encode())
            attempt._record_local_progress()
            await asyncio.sleep(1)
        await run_program(attempt)

    attempt_ids, run_program = set(), WorkerAttempt._run_program
    monkeypatch.setattr(WorkerAttempt, "_run_program", run_long_program)
    return attempt_ids


def start_batch(cluster, batch_attempt_ids):
    cluster.call("admin", "seal_job", job_id := cluster.create_job())
    cluster.run_until(lambda: batch_attempt_ids)
    return job_id, *batch_attempt_ids


def has_result(cluster, attempt_id):
    return any(attempt_id in entry.value for entry in cluster.database.get_range("data/"))


@pytest.mark.parametrize("coordinator_count", [1, 2])
def test_batch_finishes_while_all_coordinators_keep_stalling(batch_attempt_ids, coordinator_count):
    with start_recovery_cluster(coordinator_count=coordinator_count) as cluster:
        job_id, attempt_id = start_batch(cluster, batch_attempt_ids)
        for _ in range(2):
            lease_ids = set(cluster.database._leases)
            for machine in cluster.coordinators:
                machine.loop.pause()
            cluster.advance_time(STALL_SECONDS)
            for machine in reversed(cluster.coordinators):  # The standby resumes first.
                machine.loop.resume()
                cluster.advance_time(1)
            cluster.advance_time(LEASE_SECONDS)
            assert lease_ids.isdisjoint(cluster.database._leases)
        assert has_result(cluster, attempt_id)
        cluster.assert_result(job_id, "a")


@pytest.mark.parametrize("slow_count", [1, 3])
def test_batch_finishes_while_renewals_take_longer_than_a_lease(monkeypatch, batch_attempt_ids, slow_count):
    """As behind full uplinks, every other request takes a second."""

    async def execute_slowly(store, operation, *arguments, execute=SimulatedStore._execute):
        if store._loop in slow_loops:
            await asyncio.sleep(STALL_SECONDS if operation == store._database.renew_lease else 1)
        return await execute(store, operation, *arguments)

    slow_loops = []
    monkeypatch.setattr(SimulatedStore, "_execute", execute_slowly)
    with start_recovery_cluster(coordinator_count=3) as cluster:
        job_id, attempt_id = start_batch(cluster, batch_attempt_ids)
        lease_ids, leases = set(cluster.database._leases), cluster.database.get_range(LEASE_PREFIX)
        slow_loops += [machine.loop for machine in cluster.coordinators[:slow_count]]
        cluster.advance_time(6 * LEASE_SECONDS)
        assert len(lease_ids - cluster.database._leases.keys()) == slow_count
        assert cluster.database.get_range(LEASE_PREFIX) == leases and has_result(cluster, attempt_id)
        slow_loops.clear()
        cluster.assert_result(job_id, "a")


@pytest.mark.parametrize(("fault", "limit_seconds"), [("kill", 6.5), ("pause", 6.5), ("site", 6.5), ("store", 46)])
def test_standby_takes_over_from_an_owner_that_cannot_work(batch_attempt_ids, fault, limit_seconds):
    with start_recovery_cluster(coordinator_count=2) as cluster:
        job_id, _ = start_batch(cluster, batch_attempt_ids)
        cluster.advance_time(2)
        owner, start_time = cluster.coordinators[0], cluster.scheduler.now
        assert cluster.read_record(f"{LEASE_PREFIX}group/0", int) == 0
        peers = {"site": [metadata.HOST, *cluster.workers[1:]], "store": [metadata.HOST]}.get(fault, [])
        with cluster.block_links([owner], peers), cluster.block_links(peers, [owner]):
            if not peers:
                (owner.kill if fault == "kill" else owner.loop.pause)()
            cluster.run_until(lambda: cluster.read_record(f"{LEASE_PREFIX}group/0", int) == 1)
            assert cluster.scheduler.now < start_time + limit_seconds
            cluster.assert_result(job_id, "a")


def test_coordinator_records_no_result_after_a_takeover_whose_successor_has_stopped(batch_attempt_ids):
    with start_recovery_cluster(coordinator_count=2) as cluster:
        job_id, attempt_id = start_batch(cluster, batch_attempt_ids)
        owner, standby = cluster.coordinators
        cluster.advance_time(4 * LEASE_SECONDS - 2)  # The workers finish before the takeover.
        owner.loop.pause()
        cluster.advance_time(STALL_SECONDS)
        assert cluster.read_records(LEASE_PREFIX, int) == [1, 1]
        standby.kill()
        cluster.advance_time(STALL_SECONDS)
        owner.loop.resume()
        cluster.assert_result(job_id, "a")
        assert not has_result(cluster, attempt_id)
        assert cluster.read_records(LEASE_PREFIX, int) == [0]


def test_batch_outlasts_a_change_that_follows_a_stall_with_an_absent_worker(batch_attempt_ids):
    with start_recovery_cluster() as cluster:
        job_id, attempt_id = start_batch(cluster, batch_attempt_ids)
        cluster.workers[5].kill()
        cluster.coordinators[0].loop.pause()
        cluster.advance_time(STALL_SECONDS)
        cluster.coordinators[0].loop.resume()
        earlier_number = cluster.read_record(GENERATION_KEY, Generation).number
        cluster.create_job()
        generation = cluster.read_record(GENERATION_KEY, Generation)
        assert generation.number > earlier_number and generation.unverified_workers == (5,)
        assert cluster.count_copies(f"generation-{generation.number}") == 5
        cluster.assert_result(job_id, "a")
        assert has_result(cluster, attempt_id)


def test_lease_moves_to_the_coordinator_that_reaches_a_writable_quorum():
    with start_recovery_cluster(coordinator_count=2) as cluster:
        job_id = cluster.create_job()
        [owner_index] = cluster.read_records(LEASE_PREFIX, int)
        cluster.disks[0].full_count += 1
        with cluster.block_links([cluster.workers[2]], [cluster.coordinators[owner_index]]):
            cluster.finish_job(job_id, "a")


def test_preparation_outlasts_a_worker_that_is_silent_to_the_owner(monkeypatch):
    async def run_long_program(attempt):
        for _ in range(4 * LEASE_SECONDS * isinstance(attempt.plan.task, PrepareTask)):
            attempt_ids.add(attempt.plan.attempt_id.hex())
            attempt._record_local_progress()
            await asyncio.sleep(1)
        await run_program(attempt)

    attempt_ids, run_program = set(), WorkerAttempt._run_program
    monkeypatch.setattr(WorkerAttempt, "_run_program", run_long_program)
    with start_recovery_cluster(coordinator_count=2) as cluster:
        cluster.advance_time(3)
        job_id = cluster.create_job("", expected_row_count=100)
        cluster.run_until(lambda: attempt_ids)
        attempt_id, [owner_index] = min(attempt_ids), cluster.read_records(LEASE_PREFIX, int)
        with cluster.block_links([cluster.workers[2]], [cluster.coordinators[owner_index]]):
            cluster.advance_time(3 * LEASE_SECONDS)
            assert cluster.read_records(LEASE_PREFIX, int) == [owner_index]
        cluster.advance_time(2 * LEASE_SECONDS)
        assert cluster.count_copies(attempt_id) >= cluster.config.group.quorum
        cluster.upload_rows(job_id, "a")
        cluster.finish_job(job_id, "a")


def test_delayed_write_does_not_restore_an_earlier_coordinator_record(monkeypatch):
    async def record_write(conditions, records, *arguments):
        if "coordinator/0" in records:
            writes.append((conditions, records, *arguments))
        return await write(conditions, records, *arguments)

    with start_recovery_cluster() as cluster:
        context, writes = cluster.coordinators[0].service._context, []
        write = context.catalog.write
        monkeypatch.setattr(context.catalog, "write", record_write)
        with cluster.stop_machines(cluster.workers[:1]):
            cluster.advance_time(5)
        cluster.advance_time(5)
        assert writes[0][1]["coordinator/0"].disconnected_workers == (0,)
        cluster.coordinators[0].loop.create_task(write(*writes[0]))
        cluster.advance_time(5)
        assert context.view.coordinators[0].disconnected_workers == ()


def test_standby_takes_over_from_an_owner_whose_renewals_are_all_too_late(monkeypatch, batch_attempt_ids):
    async def execute_slowly(store, operation, *arguments, execute=SimulatedStore._execute):
        await asyncio.sleep(delay_seconds := 2.25 * (store._loop in slow_loops))
        result = await execute(store, operation, *arguments)
        await asyncio.sleep(delay_seconds)
        return result

    slow_loops = []
    monkeypatch.setattr(SimulatedStore, "_execute", execute_slowly)
    with start_recovery_cluster(coordinator_count=2) as cluster:
        job_id, _ = start_batch(cluster, batch_attempt_ids)
        assert cluster.read_record(f"{LEASE_PREFIX}group/0", int) == 0
        slow_loops.append(cluster.coordinators[0].loop)
        cluster.advance_time(55)
        assert cluster.read_record(f"{LEASE_PREFIX}group/0", int) == 1
        slow_loops.clear()
        cluster.assert_result(job_id, "a")
