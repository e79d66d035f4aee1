"""The worker process's side of one engine process: starts it, forwards its messages, and replaces it.

The first plan starts the process, so a worker without large attempts has none. A plan is forwarded to one process
only. If that exits or hangs, its attempts fail at this worker, and its successor never gets them (leak).

This module also runs on simulated processes, so it is deterministic and uses only the event loop's clock.
"""

import asyncio
import logging
from collections import defaultdict
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field
from typing import Protocol

import msgspec

from coded_kmeans.api.control import Decided, EndAttempt, Failed, Plan, WorkerMessage
from coded_kmeans.api.messages import Message
from coded_kmeans.api.worker_requests import StageMetrics
from coded_kmeans.errors import CodedKMeansError, UnavailableError
from coded_kmeans.net.diagnostics import describe_exception
from coded_kmeans.net.interface import Buffer, Connection, LaneSocket
from coded_kmeans.worker.engine_messages import (
    STATUS_SECONDS,
    AddRevocations,
    AdoptConfiguration,
    AttemptStatus,
    Configure,
    EngineEvent,
    EngineStatus,
    SetOtherMemory,
    StoreCall,
)
from coded_kmeans.worker.engine_store import serve_store_call
from coded_kmeans.worker.link_monitor import LinkMonitor
from coded_kmeans.worker.shares import ShareStore

HUNG_SECONDS = 10.0
"""A process without a status for this long is killed. The time is counted in polls, so it excludes a worker's pause."""
MAXIMUM_START_FAILURE_COUNT, START_RETRY_SECONDS = 3, 2.0
"""After this many consecutive processes have ended before their first status, the worker process runs their lanes."""

_decoder: msgspec.msgpack.Decoder[EngineEvent] = msgspec.msgpack.Decoder(EngineEvent)
logger = logging.getLogger(__name__)


class EngineProcess(Protocol):
    async def connect(self) -> Connection:
        """Return the connection to the process's `EngineService`, or raise CodedKMeansError."""

    def poll_is_active(self) -> bool:
        """Return whether the process has run since the previous call, or waits for a core."""

    def pass_socket(self, lane: int, lane_socket: LaneSocket) -> None:
        """Give `lane_socket` to the process's `Engine`, or close it."""

    async def kill(self) -> None:
        """Kill the process before the first suspension, and return once it has exited."""


@dataclass
class EngineContext:
    """What the engines of one worker share."""

    configuration: Configure
    key_secret: bytes = field(repr=False)
    store: ShareStore
    start_process: Callable[[int], EngineProcess]
    """Takes the engine's index. It may raise OSError."""
    stages: defaultdict[str, StageMetrics]
    get_resident_bytes: Callable[[], int]
    """Of all the worker's processes."""
    list_revocation_ids: Callable[[], list[str]]
    link_monitor: LinkMonitor


@dataclass
class _ForwardedAttempt:
    notify: Callable[[WorkerMessage], None]
    status: AttemptStatus = field(default_factory=AttemptStatus)
    store_progress: int = 0
    store_tasks: dict[asyncio.Task[None], None] = field(default_factory=dict)
    is_lost: bool = False
    """Its process has ended."""

    def record_store_progress(self) -> None:
        self.store_progress += 1  # Any thread may call this. Only a change matters, so a lost increment is harmless.

    def cancel_store_calls(self) -> None:
        for task in self.store_tasks:
            task.cancel()


async def _connect_process(process: EngineProcess) -> Connection:
    """A starting process sends no status, and may be slow on a busy host. It is hung only if it does not run."""
    task, inactive_seconds = asyncio.create_task(process.connect()), 0.0
    try:
        while inactive_seconds < HUNG_SECONDS:
            await asyncio.wait([task], timeout=STATUS_SECONDS)
            if task.done():
                return task.result()
            inactive_seconds = 0.0 if process.poll_is_active() else inactive_seconds + STATUS_SECONDS
        raise UnavailableError(f"its process has not run for {HUNG_SECONDS:g} seconds")
    finally:
        task.cancel()


class EngineSupervisor:
    def __init__(self, index: int, context: EngineContext) -> None:
        self._index, self._context = index, context
        self._attempts: dict[bytes, _ForwardedAttempt] = {}
        self._process: EngineProcess | None = None
        self._connection: Connection | None = None
        self._unsent_commands: list[Message] = []
        self._is_needed = asyncio.Event()
        self._silent_seconds, self._start_count = 0.0, 0
        """`_start_count` has the processes that were started since the latest status."""
        self.is_usable = True
        self.sent_bytes = self.resident_bytes = self.failure_count = 0
        self.cpu_seconds = 0.0
        self.missing_peers: list[int] = []

    @property
    def is_running(self) -> bool:
        return self._process is not None

    def start_attempt(self, plan: Plan, notify: Callable[[WorkerMessage], None]) -> None:
        self._attempts[plan.attempt_id] = _ForwardedAttempt(notify)
        self._is_needed.set()
        self._send_command(plan)

    def add_decision(self, message: Decided) -> None:
        if (attempt := self._attempts.get(message.attempt_id)) and not attempt.is_lost:
            self._send_command(message)

    def end_attempt(self, attempt_id: bytes) -> None:
        """The process may hold frames of an attempt whose plan it never got."""
        if attempt := self._attempts.pop(attempt_id, None):
            attempt.cancel_store_calls()
        self._send_command(EndAttempt(attempt_id))

    def add_revocations(self, revocation_ids: list[str]) -> None:
        self._send_command(AddRevocations(revocation_ids))

    def adopt_configuration(self, message: AdoptConfiguration) -> None:
        """A later process starts from `EngineContext.configuration`, which all supervisors share."""
        self._context.configuration = msgspec.structs.replace(self._context.configuration, cluster=message.cluster)
        self._send_command(message)

    def accept_socket(self, lane: int, lane_socket: LaneSocket) -> None:
        """The peer is not authenticated yet, so it starts no process. It dials again."""
        if self._process:
            self._process.pass_socket(lane, lane_socket)
        else:
            lane_socket.close()

    def poll_attempts(self, attempt_ids: Iterable[bytes]) -> dict[bytes, AttemptStatus]:
        """As `Engine.poll_attempts`, from the process's latest status."""
        return {
            attempt_id: msgspec.structs.replace(
                attempt.status, local_progress=attempt.status.local_progress + attempt.store_progress
            )
            for attempt_id in attempt_ids
            if (attempt := self._attempts.get(attempt_id))
        }

    async def supervise_processes(self) -> None:
        """Run one process after another, from the first plan on. Return if none can start."""
        await self._is_needed.wait()
        while self.is_usable:
            await asyncio.sleep(START_RETRY_SECONDS if self._start_count else 0)
            process, self._start_count = None, self._start_count + 1
            try:
                process = self._process = self._context.start_process(self._index)
                reason = await self._monitor_process(process)
            except (OSError, CodedKMeansError) as error:
                reason = f"could not start: {error}"
            except asyncio.CancelledError:
                if process:
                    await process.kill()
                raise
            self._record_failure(reason)
            if process:
                await process.kill()

    async def _monitor_process(self, process: EngineProcess) -> str:
        """Return why the process has failed."""
        connection, is_closed, context = await _connect_process(process), asyncio.Event(), self._context
        connection.start(self._handle_event, is_closed.set)
        connection.send(msgspec.msgpack.encode(context.configuration), context.key_secret)
        commands, self._unsent_commands, self._connection = self._unsent_commands, [], connection
        lost_ids = [attempt_id for attempt_id, attempt in self._attempts.items() if attempt.is_lost]
        for command in (AddRevocations(context.list_revocation_ids()), *map(EndAttempt, lost_ids), *commands):
            self._send_command(command)
        self._silent_seconds = 0.0
        try:
            while self._silent_seconds < HUNG_SECONDS:
                try:
                    async with asyncio.timeout(STATUS_SECONDS):
                        await is_closed.wait()
                    return "has exited"
                except TimeoutError:
                    self._silent_seconds += STATUS_SECONDS
            return f"has sent no status for {HUNG_SECONDS:g} seconds"
        finally:
            connection.close()

    def _record_failure(self, reason: str) -> None:
        logger.error("engine %d %s", self._index, reason)
        self._process = self._connection = None
        self._unsent_commands.clear()
        self.missing_peers = []
        self.resident_bytes, self.failure_count = 0, self.failure_count + 1
        if self._start_count >= MAXIMUM_START_FAILURE_COUNT:
            logger.error("engine %d is disabled until the worker restarts", self._index)
            self.is_usable = False
            self._is_needed.clear()
        for attempt_id, attempt in self._attempts.items():
            if not attempt.is_lost:
                attempt.is_lost, attempt.status = True, msgspec.structs.replace(attempt.status, is_transmitting=False)
                attempt.cancel_store_calls()
                attempt.notify(Failed(attempt_id, f"its engine {self._index} {reason}"))

    def _send_command(self, message: Message) -> None:
        if self._connection:
            self._connection.send(msgspec.msgpack.encode(message))
        elif self._is_needed.is_set():
            self._unsent_commands.append(message)

    def _handle_event(self, header: bytes, payload: Buffer) -> None:
        message = _decoder.decode(header)
        if isinstance(message, EngineStatus):
            self._record_status(message)
        elif attempt := self._attempts.get(message.attempt_id):
            if isinstance(message, StoreCall):
                task = asyncio.create_task(self._serve_store_call(attempt, message, payload))
                attempt.store_tasks[task] = None
                task.add_done_callback(attempt.store_tasks.pop)
            else:
                attempt.notify(message)

    async def _serve_store_call(self, attempt: _ForwardedAttempt, call: StoreCall, payload: Buffer) -> None:
        assert self._connection
        try:
            await serve_store_call(self._context.store, self._connection, call, payload, attempt.record_store_progress)
        except Exception as error:  # As in `WorkerAttempt`, it ends only the attempt.
            logger.error("attempt %s failed: %s", call.attempt_id.hex(), describe_exception(error))
            attempt.notify(Failed(call.attempt_id, f"{type(error).__name__}; see the worker's log"))
            self._send_command(EndAttempt(call.attempt_id))

    def _record_status(self, status: EngineStatus) -> None:
        self._silent_seconds, self._start_count, self.resident_bytes = 0.0, 0, status.resident_bytes
        self.sent_bytes += status.sent_bytes
        self.cpu_seconds += status.cpu_seconds
        self.missing_peers = status.missing_peers
        self._context.link_monitor.record_samples(status.link_samples, asyncio.get_running_loop().time())
        for name, stage in status.stages.items():
            self._context.stages[name].seconds += stage.seconds
            self._context.stages[name].sent_bytes += stage.sent_bytes
        for attempt_id, attempt_status in status.attempts.items():
            if attempt := self._attempts.get(attempt_id):
                attempt.status = attempt_status
        self._send_command(SetOtherMemory(self._context.get_resident_bytes() - status.resident_bytes))
