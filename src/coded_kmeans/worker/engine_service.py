"""An engine process: runs the plans that its worker process forwards, until their connection closes.

This module also runs on a simulated `Network`, so it is deterministic and uses only the event loop's clock.
"""

import asyncio
from collections import defaultdict
from collections.abc import Callable

import msgspec

from coded_kmeans.api.config import ClusterConfig
from coded_kmeans.api.control import Decided, EndAttempt, Plan
from coded_kmeans.api.messages import Message
from coded_kmeans.api.worker_requests import StageMetrics
from coded_kmeans.net.interface import Buffer, Connection, Network
from coded_kmeans.worker.engine import Engine, compute_early_byte_limit
from coded_kmeans.worker.engine_messages import (
    STATUS_SECONDS,
    AddRevocations,
    AdoptConfiguration,
    Configure,
    EngineCommand,
    EngineStatus,
    ObjectContent,
    ProcessUsage,
    SetOtherMemory,
    StoreResult,
)
from coded_kmeans.worker.engine_store import RemoteStore, StoreClient
from coded_kmeans.worker.pair_keys import PairKeys
from coded_kmeans.worker.router import FrameRouter

POLL_STEP_FRACTION = 0.08
"""Of the time between a run's steps, for which an idle engine lets frames accumulate (journal/cycles-per-byte.md)."""
MINIMUM_POLLED_RUN_COUNT = 32
"""With fewer advancing runs, too few frames accumulate in that time to save CPU time."""

_decoder: msgspec.msgpack.Decoder[EngineCommand] = msgspec.msgpack.Decoder(EngineCommand)


def compute_poll_seconds(frame_count: int, run_count: int, cpu_seconds: float) -> float:
    """All arguments are of the last STATUS_SECONDS. A busy engine finds several frames per poll without a delay."""
    if run_count < MINIMUM_POLLED_RUN_COUNT:
        return 0.0
    return POLL_STEP_FRACTION * max(STATUS_SECONDS - cpu_seconds, 0.0) * run_count / frame_count


class EngineService:
    cluster: ClusterConfig
    engine: Engine
    router: FrameRouter
    """All three exist once `start` has returned True."""

    def __init__(
        self, network: Network, connection: Connection, measure_usage: Callable[[], ProcessUsage] = ProcessUsage
    ) -> None:
        self._network, self._connection, self._measure_usage = network, connection, measure_usage
        self._store = StoreClient(connection)
        self._stages: defaultdict[str, StageMetrics] = defaultdict(StageMetrics)
        self._has_started = asyncio.Event()
        self.other_resident_bytes, self._poll_seconds = 0, 0.0

    def get_poll_seconds(self) -> float:
        """Return the interval at which to read the connections. Objects from the worker process are never delayed."""
        return 0.0 if self._store.has_pending_calls else self._poll_seconds

    async def start(self) -> bool:
        """Wait for the configuration and the revocations. Return False if the connection has closed."""
        self._connection.start(self._handle_command, self._has_started.set)
        await self._has_started.wait()
        return not self._connection.is_closed

    async def report_until_closed(self) -> None:
        sent_bytes, cpu_seconds = 0, 0.0
        while not self._connection.is_closed:
            usage, attempts = self._measure_usage(), self.engine.poll_attempts(self.router.attempts)
            increments = self.engine.sent_bytes - sent_bytes, usage.cpu_seconds - cpu_seconds
            self._poll_seconds = compute_poll_seconds(*self.engine.step_order.poll_frame_counts(), increments[1])
            links = self.engine.sample_links(), self.engine.poll_missing_peers()
            self._send_event(EngineStatus(attempts, self._stages, *increments, usage.resident_bytes, *links))
            sent_bytes, cpu_seconds = self.engine.sent_bytes, usage.cpu_seconds
            self._stages.clear()
            await asyncio.sleep(STATUS_SECONDS)

    def _send_event(self, message: Message) -> None:
        self._connection.send(msgspec.msgpack.encode(message))

    def _handle_command(self, header: bytes, payload: Buffer) -> None:
        match message := _decoder.decode(header):
            case Configure(cluster, worker_index, engine_count):
                self.cluster = cluster
                self.router = FrameRouter(compute_early_byte_limit(cluster, engine_count), PairKeys(bytes(payload)))
                self.engine = Engine(cluster, worker_index, self._network, self.router, self._stages)
            case AdoptConfiguration(cluster, routes):
                self.engine.adopt_configuration(cluster, routes)
            case AddRevocations(revocation_ids):
                self._network.peer_certificates.add_revocations(revocation_ids)
                self._has_started.set()
            case SetOtherMemory(resident_bytes):
                self.other_resident_bytes = resident_bytes
            case Plan():
                self.engine.start_attempt(message, RemoteStore(self._store, message.attempt_id), self._send_event)
            case Decided():
                self.engine.add_decision(message)
            case EndAttempt(attempt_id):
                self.engine.end_attempt(attempt_id)
            case ObjectContent() | StoreResult():
                self._store.handle_response(message, payload)
