"""Races that the simulation found, reproduced directly, because a seed's schedule changes with the code."""

import asyncio
from collections import defaultdict
from unittest import mock

import msgspec
import pytest

from coded_kmeans.api.control import EndAttempt, Failed, Heartbeat, Plan
from coded_kmeans.api.records import JobRecord, encode_record
from coded_kmeans.api.tasks import RepairTask
from coded_kmeans.api.worker_requests import StageMetrics
from coded_kmeans.coding.group import GroupParameters
from coded_kmeans.coordinator.scheduling.attempt import Attempt
from coded_kmeans.coordinator.scheduling.attempt_state import STALL_SECONDS
from coded_kmeans.coordinator.service import Coordinator
from coded_kmeans.coordinator.state import lifecycle
from coded_kmeans.coordinator.state.catalog import Catalog
from coded_kmeans.coordinator.state.cluster.registry import WorkerRegistry
from coded_kmeans.lloyd.parameters import JobParameters
from coded_kmeans.mpc.runtime.step_order import StepOrder
from coded_kmeans.net.interface import Identity
from coded_kmeans.worker.attempt import WorkerAttempt
from coded_kmeans.worker.pair_keys import PairKeys
from coded_kmeans.worker.shares import ShareStore
from tests.simulation.disk import SimulatedDisk
from tests.simulation.metadata import MemoryDatabase, MemoryStore
from tests.simulation.scenario import draw_scenario
from tests.simulation.scheduler import run_in_virtual_time

GROUP = GroupParameters(4, 1, 1)
REPAIR_TASK = RepairTask(False, {"job/rows-0": 8}, (0,), 0)


@pytest.mark.parametrize("operation", ["read", "delete"])
def test_inventory_matches_disk_after_write_races_with_operation(operation):
    async def run_race():
        disk, name = SimulatedDisk(lambda *_: None), "job/totals-0"
        store = ShareStore(disk, lambda change: None)
        await asyncio.gather(store.read(name) if operation == "read" else store.delete([name]), store.write(name, b"1"))
        assert sorted(store.names) == disk.list_names()

    for seed in range(100):
        run_in_virtual_time(run_race(), seed)


def test_ended_attempt_reports_no_failure_from_task_that_was_already_runnable():
    async def end_attempt():
        plan = Plan(
            attempt_id=bytes(16),
            job_id="",
            pass_index=0,
            group_index=0,
            fence=1,
            workers=(0, 1, 2, 3),
            incarnations=(b"1",) * 4,
            task=REPAIR_TASK,
            surplus_count=0,
        )
        notify, payloads, stages = mock.Mock(), [], defaultdict(StageMetrics)
        attempt = WorkerAttempt(plan, GROUP, 0, mock.Mock(), PairKeys(), None, notify, stages, StepOrder())
        inbox = attempt.session.inboxes[b"tag"]

        async def read_message():
            await inbox.wait_for_count(1)
            payloads.append(inbox.messages[1])

        await asyncio.sleep(1)
        attempt.session.start_background_task(read_message())
        await asyncio.sleep(1)
        notify.reset_mock()
        attempt.receive(1, b"tag", b"share")
        attempt.end()
        await asyncio.sleep(1)
        notify.assert_not_called()
        assert not inbox.messages

    run_in_virtual_time(end_attempt())


def test_failed_write_of_cancelled_caller_leaves_no_unretrieved_exception():
    async def cancel_write():
        disk = SimulatedDisk(lambda *_: None)
        disk.full_count = 1
        task = asyncio.create_task(ShareStore(disk, lambda change: None).write("job/totals-0", b"1"))
        await asyncio.sleep(0)
        task.cancel()
        await asyncio.sleep(1)
        del task
        asyncio.get_running_loop().list_tasks()  # Releases the finished tasks.

    run_in_virtual_time(cancel_write())


class HeartbeatSenders:
    """Four workers that are connected to `registry` and only send heartbeats."""

    def __init__(self):
        self.registry = WorkerRegistry(GROUP.size)
        self.silent_workers, self.progress = set(), {}
        self.connections = [
            mock.Mock(peer=Identity("worker", str(index)), is_closed=False, queued_bytes=0) for index in range(4)
        ]
        for connection in self.connections:
            self.registry.accept(connection)
        self.send_heartbeats()

    def send_heartbeats(self):
        for index, connection in enumerate(self.connections):
            if index not in self.silent_workers:
                on_frame, _ = connection.start.call_args.args
                on_frame(msgspec.msgpack.encode(Heartbeat(b"1", 0, b"", self.progress, 0.0)), b"")
        asyncio.get_running_loop().call_later(0.5, self.send_heartbeats)

    def create_attempt(self):
        return Attempt(self.registry, GROUP, task=REPAIR_TASK, group_index=0, fence=1, workers=(0, 1, 2, 3))


def test_worker_is_unresponsive_before_its_close_callback_runs():
    """Otherwise the repairer starts repairs that return at once, and never yields to that callback."""

    async def close_connection():
        workers = HeartbeatSenders()
        workers.connections[0].is_closed = True
        assert workers.registry.get_responsive_workers(range(4)) == [1, 2, 3]

    run_in_virtual_time(close_connection())


def test_restarted_worker_is_told_once_to_drop_the_frames_of_a_running_attempt():
    async def restart_worker():
        workers = HeartbeatSenders()
        attempt = workers.create_attempt()
        task = asyncio.create_task(attempt.run())
        await asyncio.sleep(1)
        workers.connections[3] = mock.Mock(peer=Identity("worker", "3"), is_closed=False, queued_bytes=0)
        workers.registry.accept(workers.connections[3])
        await asyncio.sleep(2)
        header = msgspec.msgpack.encode(EndAttempt(attempt.plan.attempt_id))
        counts = [[call.args[0] for call in each.send.call_args_list].count(header) for each in workers.connections]
        assert counts == [0, 0, 0, 1] and not task.done()
        task.cancel()

    run_in_virtual_time(restart_worker())


def test_attempt_is_not_abandoned_when_awaited_worker_resumes():
    async def resume_worker():
        workers = HeartbeatSenders()
        attempt = workers.create_attempt()
        workers.silent_workers, workers.progress = {3}, {attempt.plan.attempt_id: 0}
        task = asyncio.create_task(attempt.run())
        await asyncio.sleep(30)
        workers.silent_workers = set()
        await asyncio.sleep(1)
        assert not task.done()
        assert (await asyncio.wait_for(task, STALL_SECONDS)).kind == "stalled"
        assert not any(connection.close.called for connection in workers.connections)

    run_in_virtual_time(resume_worker())


@pytest.mark.parametrize("period_seconds", [1, 5])
@pytest.mark.parametrize("has_worker_left", [False, True])
def test_attempt_that_needs_the_paused_worker_at_every_hop_is_abandoned(has_worker_left, period_seconds):
    """Each rotation of the pause lets one hop finish, so the attempt never exceeds its timeout without progress."""

    async def rotate_pauses():
        workers = HeartbeatSenders()
        attempt = workers.create_attempt()
        attempt_id, registry = attempt.plan.attempt_id, workers.registry
        task = asyncio.create_task(attempt.run())
        await asyncio.sleep(0.1)
        if has_worker_left:
            registry.attempt_handlers[attempt_id](registry.links[3], Failed(attempt_id, "backlog"))
        for hop in range(40 // period_seconds):
            workers.silent_workers, workers.progress = {1 + hop % 2}, {attempt_id: hop}
            await asyncio.sleep(period_seconds)
        assert task.done() == has_worker_left
        assert not has_worker_left or task.result().kind == "stalled"

    run_in_virtual_time(rotate_pauses())


def test_stalled_attempt_disconnects_workers_that_never_received_its_plan():
    async def run_attempt():
        workers = HeartbeatSenders()
        assert (await workers.create_attempt().run()).kind == "stalled"
        assert all(connection.close.called for connection in workers.connections)

    run_in_virtual_time(run_attempt())


@pytest.mark.parametrize("delay_step_count", range(6))
def test_concurrent_deletions_both_succeed(delay_step_count):
    async def delete_twice():
        catalog = Catalog(MemoryStore(MemoryDatabase(asyncio.get_running_loop().time)))
        context = mock.Mock(catalog=catalog, get_time=lambda: 1.0)
        parameters = JobParameters(
            cluster_count=1, iteration_count=1, precision_bits=1, lower_bounds=(0,), upper_bounds=(1,)
        )
        job = JobRecord(
            job_id="0",
            parameters=parameters,
            initial_centers=(),
            segment_row_count=1,
            batch_block_limit=1,
            cutoff=None,
            created_at=0,
        )
        await catalog.write_job(job, 0)
        first_deletion = asyncio.create_task(lifecycle.delete_job(context, "0"))
        for _ in range(delay_step_count):
            await asyncio.sleep(0)
        await lifecycle.delete_job(context, "0")
        await first_deletion

    run_in_virtual_time(delete_twice())


def test_coordinator_finishes_interrupted_deletion():
    async def start_coordinator():
        database = MemoryDatabase(asyncio.get_running_loop().time)
        database.transact({}, {"version": b"", "tombstone/0": encode_record(1.0), "data/0/commit/000001": b""}, None)
        network = mock.Mock(listen=mock.AsyncMock(return_value=mock.Mock()))
        coordinator = Coordinator(draw_scenario(0).cluster, 0, network, MemoryStore(database))
        with pytest.raises(TimeoutError):
            await asyncio.wait_for(coordinator.serve("coordinator-0:1"), 5)
        assert database.get_range("data/") == []

    run_in_virtual_time(start_coordinator())


def test_attempt_is_transmitting_only_while_the_backlog_of_its_latest_hop_shrinks():
    async def send_hop():
        plan, mesh = HeartbeatSenders().create_attempt().plan, mock.Mock(sent_bytes=100)
        stages = defaultdict(StageMetrics)
        attempt = WorkerAttempt(plan, GROUP, 0, mesh, PairKeys(), None, mock.Mock(), stages, StepOrder())
        attempt.send(b"tag", [(1, bytes(100))], "deal")
        assert list(map(attempt.poll_is_transmitting, [0, 40, 40, 100, 500])) == [False, True, False, True, False]
        attempt.end()

    run_in_virtual_time(send_hop())
