"""Mock workers for coordinator_load.py. One process has one group, and no shares.

They send what workers send: heartbeats, inventories, and reports through the workers' own delays. The runs of a group
share a rate of bytes per worker. Deals and lockstep tasks only take time.
"""

import asyncio
import functools
import os
import random
import secrets
import time
from collections import Counter
from collections.abc import Callable
from multiprocessing.connection import Connection as Pipe
from pathlib import Path

import msgspec
import uvloop

from coded_kmeans.api import control
from coded_kmeans.api.config import ClusterConfig, WorkerConfig, load_config
from coded_kmeans.api.objects import ObjectKind, format_object_name
from coded_kmeans.api.record_versions import compute_copy_digest
from coded_kmeans.api.tasks import AssignTask, TransferTask, ValidateTask
from coded_kmeans.mpc.runtime.messages import DEAL_STEP, DealDecision, DealReport, InputDecision, encode_bitmap
from coded_kmeans.mpc.slices.agreement import SliceReport
from coded_kmeans.mpc.slices.messages import RunSchedule, RunSelection
from coded_kmeans.net.interface import Buffer, Connection, Identity
from coded_kmeans.net.tls import TlsNetwork
from coded_kmeans.planning.sizing import predict_task_cost
from coded_kmeans.worker.attempt import WorkerAttempt
from coded_kmeans.worker.audit import AuditStore

STEP_COUNT, MINIMUM_RUN_SECONDS = 150, 1.5
PHASE_FRACTION = 0.25
"""The duration of a deal, of an epoch's deal and of the epilogue, relative to that of the attempt's bytes."""
LOCKSTEP_PHASE_SECONDS = 0.2
POLL_SECONDS = 0.1
OUTPUT_KINDS: tuple[ObjectKind, ...] = ("labels", "totals", "centers", "release", "counts")


class MockAttempt:
    """The state that the workers of one attempt share."""

    def __init__(self, plan: control.Plan, group: "MockGroup") -> None:
        self.plan, self.slice_count, self.phase_seconds = plan, 0, LOCKSTEP_PHASE_SECONDS
        self.run_seconds = 0.0
        """Of the group's rate."""
        if isinstance(plan.task, AssignTask | ValidateTask):
            cost = predict_task_cost(group.config.get_group(plan.surplus_count), plan.task)
            self.slice_count, seconds = cost.slices.slice_count, cost.sent_bytes / group.bytes_per_second
            self.phase_seconds, self.run_seconds = PHASE_FRACTION * seconds, seconds / max(self.slice_count, 1)
        self.active_runs: dict[int, float] = {}
        """The relative speed of each."""
        self.run_fractions: dict[int, float] = {}
        self.epoch_times: dict[int, float] = {}
        self.results, self.has_deal, self.is_selected = 0, False, False
        self.has_inputs = not isinstance(plan.task, AssignTask) or plan.task.centers is not None
        self.decided_headers: set[bytes] = set()

    def apply_decision(self, decision: object) -> None:
        self.has_deal |= isinstance(decision, DealDecision)
        self.has_inputs |= isinstance(decision, InputDecision)
        if isinstance(decision, RunSelection):
            self.is_selected, self.active_runs = True, {}
        elif isinstance(decision, RunSchedule):
            self.epoch_times |= dict.fromkeys(decision.opened_epochs, time.monotonic())
            self.active_runs |= {run_id: random.uniform(0.8, 1.2) for run_id in decision.started_runs}
            self.run_fractions |= dict.fromkeys(decision.started_runs, 0.0)
            for epoch in decision.agreed_epochs:
                del self.epoch_times[epoch]
            for run_id in decision.cancelled_runs:
                self.active_runs.pop(run_id, None)

    def advance_runs(self, fraction: float) -> None:
        for run_id, speed in list(self.active_runs.items()):
            self.run_fractions[run_id] = min(self.run_fractions[run_id] + fraction * speed, 1.0)
            if self.run_fractions[run_id] == 1:
                del self.active_runs[run_id]
                self.results |= 1 << run_id


class MockChannel(WorkerAttempt):
    """One worker's part of an attempt. Only the delays of reports are inherited."""

    def __init__(self, attempt: MockAttempt, worker: "MockWorker", notify: Callable[..., None]) -> None:
        self.plan, self._attempt, self._worker, self._notify = attempt.plan, attempt, worker, notify
        self._loop, self._first_report_times, self._delayed_reports = asyncio.get_running_loop(), {}, {}
        self._position, self._size = self.plan.workers.index(worker.index), worker.group.config.group_size
        self._quorum = worker.group.config.group.quorum

    def _count_dealers(self, start_time: float) -> int:
        return min(int(self._size * (time.monotonic() - start_time) / self._attempt.phase_seconds), self._size)

    def _encode_dealers(self, count: int) -> bytes:
        """Each worker receives the deals in another order."""
        dealers = ((1 << count) - 1) << self._position
        return encode_bitmap((dealers | dealers >> self._size) & ((1 << self._size) - 1))

    def _is_urgent(self, previous_count: int, count: int) -> bool:
        return previous_count < self._quorum <= count or previous_count < self._size == count

    async def _report_deal(self) -> None:
        start_time, count = time.monotonic(), 0
        while self._position < self._size and count < self._size:
            await asyncio.sleep(random.uniform(0.5, 1.5) * POLL_SECONDS)
            previous_count, count = count, self._count_dealers(start_time)
            self.report(DealReport(DEAL_STEP, self._encode_dealers(count)), self._is_urgent(previous_count, count))
        while not self._attempt.has_deal and not isinstance(self.plan.task, TransferTask):
            await asyncio.sleep(POLL_SECONDS)

    async def _report_slices(self) -> None:
        attempt, previous, dealer_count, end_count = self._attempt, None, 0, 0
        while not attempt.is_selected:
            counts = {epoch: self._count_dealers(start_time) for epoch, start_time in attempt.epoch_times.items()}
            led_steps = {
                run_id: int(STEP_COUNT * attempt.run_fractions[run_id])
                for run_id in range(self._position, 4 * self._size, self._size)
                if run_id in attempt.run_fractions
            }
            dealers = {epoch: self._encode_dealers(count) for epoch, count in counts.items()}
            results, has_inputs = encode_bitmap(attempt.results), attempt.has_inputs
            report = SliceReport(1, attempt.slice_count, STEP_COUNT, dealers, led_steps, results, has_inputs=has_inputs)
            if report != previous:
                has_all_results = attempt.results.bit_count() >= attempt.slice_count
                previous_counts = dealer_count, end_count
                dealer_count = max(counts.values(), default=0)
                end_count = has_inputs + has_all_results + [*led_steps.values()].count(STEP_COUNT)
                is_urgent = end_count > previous_counts[1] or self._is_urgent(previous_counts[0], dealer_count)
                self.report(report, is_urgent or previous is None)
                previous = report
            await asyncio.sleep(random.uniform(0.5, 1.5) * POLL_SECONDS)

    async def run_attempt(self) -> None:
        plan = self.plan
        await self._report_deal()
        if self._attempt.slice_count:
            await self._report_slices()
        await asyncio.sleep(random.uniform(0.9, 1.1) * self._attempt.phase_seconds)
        names = [format_object_name(plan.job_id, kind, plan.attempt_id.hex()) for kind in OUTPUT_KINDS]
        if isinstance(plan.task, ValidateTask | AssignTask):
            names = [*plan.task.outputs] if isinstance(plan.task, ValidateTask) else names[:2]
        for name in names:
            self._worker.broadcast(control.InventoryChange([name]))
        self._notify(control.Finished(plan.attempt_id))


class AuditObjects:
    """The part of `ShareStore` that an `AuditStore` uses. The workers of a group share one."""

    def __init__(self) -> None:
        self.names: dict[str, bytes] = {}

    async def read(self, name: str) -> bytes | None:
        return self.names.get(name)

    async def write(self, name: str, data: bytes) -> None:
        self.names[name] = data

    async def delete(self, names: list[str]) -> None:
        for name in names:
            del self.names[name]


class MockWorker:
    _decoder: msgspec.msgpack.Decoder[control.CoordinatorMessage] = msgspec.msgpack.Decoder(control.CoordinatorMessage)

    def __init__(self, config: WorkerConfig, group: "MockGroup") -> None:
        self.index, self.group = config.index, group
        self._network = TlsNetwork(config.ca_certificate, config.certificate, config.private_key)
        self._attempts: dict[Connection, dict[bytes, asyncio.Task[None]]] = {}
        self._audit_names: set[str] = set()
        self._record_names: set[str] = set()
        self._deleted_names: set[str] = set()

    def _send_message(self, connection: Connection, message: control.WorkerMessage) -> None:
        self.group.message_counts[type(message).__name__] += 1
        connection.send(msgspec.msgpack.encode(message))

    def broadcast(self, message: control.WorkerMessage) -> None:
        for connection in self._attempts:
            self._send_message(connection, message)

    def _store_audit_entries(self, entries: dict[str, bytes]) -> None:
        self.group.audit_objects.names |= entries
        for name in entries.keys() - self._audit_names:
            self._audit_names.add(name)
            self.broadcast(control.InventoryChange([name]))

    async def _merge_segment(self, message: control.MergeAuditSegment, payload: bytes) -> None:
        objects = self.group.audit_objects
        if self.group.merge_state != (message, payload, objects.names):
            await AuditStore(objects).merge_segment(message, payload)
            self.group.merge_state = message, payload, dict(objects.names)
        previous_names, self._audit_names = self._audit_names, set(objects.names)
        if previous_names != self._audit_names:
            self.broadcast(control.InventoryChange(added=list(self._audit_names - previous_names)))
            self.broadcast(control.InventoryChange(removed=list(previous_names - self._audit_names)))

    async def send_heartbeats(self) -> None:
        config, incarnation = self.group.config, secrets.token_bytes(8)
        await asyncio.sleep(random.random() * control.HEARTBEAT_SECONDS)
        for index, address in enumerate(config.coordinator_addresses):
            connection = await self._network.connect(address, Identity("coordinator", str(index)))
            self._attempts[connection] = {}
            connection.start(functools.partial(self._handle_message, connection), lambda: None)
        peers, engine_count = encode_bitmap((1 << len(config.worker_addresses)) - 1), self.group.engine_count
        while True:
            for connection, attempts in self._attempts.items():
                progress = dict.fromkeys(attempts, int(10 * time.monotonic()))
                options = {"local_progress": progress, "engine_count": engine_count}
                self._send_message(
                    connection, control.Heartbeat(incarnation, 2**40, peers, progress, time.time(), **options)
                )
            await asyncio.sleep(random.uniform(0.95, 1.05) * control.HEARTBEAT_SECONDS)

    def _handle_message(self, connection: Connection, header: bytes, payload: Buffer) -> None:
        message, attempts = self._decoder.decode(header), self.group.attempts
        self.group.message_counts[type(message).__name__] += 1
        match message:
            case control.Plan():
                if message.attempt_id not in attempts:
                    attempts[message.attempt_id] = MockAttempt(message, self.group)
                send_message = functools.partial(self._send_message, connection)
                channel = MockChannel(attempts[message.attempt_id], self, send_message)
                self._attempts[connection][message.attempt_id] = asyncio.create_task(channel.run_attempt())
            case control.Decided():
                if header not in (attempt := attempts[message.attempt_id]).decided_headers:
                    attempt.decided_headers.add(header)
                    attempt.apply_decision(message.decision)
            case control.EndAttempt():
                if task := self._attempts[connection].pop(message.attempt_id, None):
                    task.cancel()
                    attempts[message.attempt_id].active_runs.clear()
            case control.StoreAuditEntries():
                self._store_audit_entries(message.entries)
            case control.MergeAuditSegment():
                self._merge_task = asyncio.create_task(self._merge_segment(message, bytes(payload)))
            case control.StoreRecord() if message.name not in self._record_names:
                self._record_names.add(message.name)
                self._store_audit_entries(message.audit_entries)
                self.broadcast(control.InventoryChange(added=[message.name]))
                self.broadcast(control.RecordDigests({message.name: compute_copy_digest(message.name, bytes(payload))}))
            case control.ReadRecord():
                content = self.group.audit_objects.names.get(message.name, b"")
                connection.send(msgspec.msgpack.encode(control.RecordContent(message.name)), content)
            case control.DeleteObjects():
                if names := [name for name in message.names if name not in self._deleted_names]:
                    self._deleted_names.update(names)
                    self.broadcast(control.InventoryChange(removed=names))


class MockGroup:
    def __init__(self, config: ClusterConfig, bytes_per_second: float, engine_count: int) -> None:
        self.config, self.bytes_per_second, self.engine_count = config, bytes_per_second, engine_count
        self.attempts: dict[bytes, MockAttempt] = {}
        self.audit_objects, self.merge_state = AuditObjects(), ()
        self.message_counts = Counter[str]()
        self.busy_seconds = 0.0
        """The time that the runs so far would have taken at the full rate."""

    async def advance_runs_forever(self) -> None:
        while True:
            start_time = time.monotonic()
            await asyncio.sleep(POLL_SECONDS / 4)
            attempts = [each for each in self.attempts.values() if each.active_runs]
            total_seconds = sum(each.run_seconds * sum(each.active_runs.values()) for each in attempts)
            fraction = (time.monotonic() - start_time) / max(total_seconds, MINIMUM_RUN_SECONDS)
            self.busy_seconds += fraction * total_seconds
            for attempt in attempts:
                attempt.advance_runs(fraction)

    async def serve_pipe(self, paths: list[Path], pipe: Pipe) -> None:
        """`pipe` delivers the name of an object to add, or None to get the counters."""
        workers = [MockWorker(load_config(path, WorkerConfig), self) for path in paths]

        def handle_command() -> None:
            try:
                name = pipe.recv()
            except EOFError:
                os._exit(0)
            if name is None:
                pipe.send((self.message_counts, self.busy_seconds))
            for worker in workers if name else ():
                worker.broadcast(control.InventoryChange(added=[name]))

        asyncio.get_running_loop().add_reader(pipe.fileno(), handle_command)
        await asyncio.gather(self.advance_runs_forever(), *(worker.send_heartbeats() for worker in workers))


def run_group(group: MockGroup, paths: list[Path], pipe: Pipe) -> None:
    uvloop.run(group.serve_pipe(paths, pipe))
