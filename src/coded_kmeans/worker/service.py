"""The worker: accepts peers and clients, and follows the coordinators."""

import asyncio
import contextlib
import functools
import logging
import math
import random
import secrets
import time
from collections import defaultdict
from collections.abc import Awaitable, Callable, Iterator
from dataclasses import dataclass, field
from typing import NamedTuple

import msgspec

from coded_kmeans.api.audit_copies import is_audit_name
from coded_kmeans.api.config import ClusterConfig
from coded_kmeans.api.control import (
    HEARTBEAT_SECONDS,
    KEEP_ALIVE_SECONDS,
    RESERVED_DISK_BYTES,
    ConnectPeers,
    CoordinatorMessage,
    Decided,
    DeleteObjects,
    DeleteRecords,
    EndAttempt,
    Failed,
    Finished,
    Heartbeat,
    InventoryChange,
    JoinAttempt,
    KeepAlive,
    MergeAuditSegment,
    Plan,
    ReadRecord,
    RecordContent,
    RecordDigests,
    StoreAuditEntries,
    StoreRecord,
    WorkerMessage,
)
from coded_kmeans.api.link_reports import list_worker_sites
from coded_kmeans.api.messages import Message
from coded_kmeans.api.objects import is_mask_name
from coded_kmeans.api.reconfiguration_requests import GetConfiguration, StoreConfiguration
from coded_kmeans.api.records import is_record_name, list_revocation_ids
from coded_kmeans.api.tasks import PrepareTask, ResultTransferTask
from coded_kmeans.api.worker_requests import StageMetrics, WorkerRequest
from coded_kmeans.errors import CodedKMeansError, RefusedError, UnavailableError
from coded_kmeans.mpc.runtime.messages import build_bitmap, encode_bitmap
from coded_kmeans.net.interface import Buffer, Connection, Identity, LaneSocket, Network
from coded_kmeans.net.rpc import serve_requests
from coded_kmeans.service.current_configuration import CurrentConfiguration
from coded_kmeans.service.listening import accept_connections
from coded_kmeans.service.monitoring import Sample
from coded_kmeans.storage.objects import ObjectStore
from coded_kmeans.worker.engine import Engine, compute_early_byte_limit
from coded_kmeans.worker.engine_messages import AdoptConfiguration, Configure, ProcessUsage
from coded_kmeans.worker.engine_supervisor import EngineContext, EngineProcess, EngineSupervisor
from coded_kmeans.worker.link_monitor import LinkMonitor
from coded_kmeans.worker.records import RecordStore, StaleGenerationError
from coded_kmeans.worker.requests import RequestHandler
from coded_kmeans.worker.router import FrameRouter
from coded_kmeans.worker.shares import ShareStore

INVENTORY_CHUNK_SIZE = 10_000
MAXIMUM_BACKLOG_BYTES = 64 * 2**20
"""A connection to a coordinator that has stopped reading is closed at this backlog beyond the first inventory."""
MAXIMUM_RECONNECT_SECONDS = 1.0
PROBE_SECONDS = 5.0

_decoder: msgspec.msgpack.Decoder[CoordinatorMessage] = msgspec.msgpack.Decoder(CoordinatorMessage)
logger = logging.getLogger(__name__)


@dataclass(eq=False)
class _CoordinatorLink:
    connection: Connection
    incarnation: bytes = field(default_factory=lambda: secrets.token_bytes(8))
    digest_message_count: int = 0
    adopted_incarnation: bytes | None = None
    """That of the plans in JoinAttempt messages."""
    keep_alive_deadline: float = -math.inf
    backlog_limit: float = math.inf
    """There is none until the first inventory is queued, which grows with the retained jobs."""

    def has_incarnation(self, incarnation: bytes) -> bool:
        return incarnation in (self.incarnation, self.adopted_incarnation)

    def send(self, message: WorkerMessage, payload: Buffer = b"") -> None:
        self.digest_message_count += isinstance(message, RecordDigests)
        self.connection.send(msgspec.msgpack.encode(message), payload)
        if self.connection.queued_bytes > self.backlog_limit:
            self.connection.close()


class EngineOptions(NamedTuple):
    engine_count: int
    start_process: Callable[[int], EngineProcess]
    read_resident_bytes: Callable[[], int] = lambda: 0
    """Of the worker process alone."""


class Worker:
    def __init__(
        self,
        cluster: ClusterConfig,
        index: int,
        network: Network,
        objects: ObjectStore,
        get_time: Callable[[], float] = time.time,
        get_sharing_count: Callable[[], int] = lambda: 1,
        engines: EngineOptions | None = None,
        configuration: CurrentConfiguration | None = None,
    ) -> None:
        self._configuration = configuration or CurrentConfiguration(cluster)
        self._configuration.listeners.append(self.adopt_configuration)
        self._follower_tasks: dict[int, asyncio.Task[None]] = {}
        self._get_sharing_count = get_sharing_count
        self._cluster, self._index, self._network, self._get_time = cluster, index, network, get_time
        self._links: list[_CoordinatorLink] = []
        self._stages: defaultdict[str, StageMetrics] = defaultdict(StageMetrics)
        self._store = ShareStore(
            objects, self._broadcast_change, cluster.create_mask_budget(index), cluster.group.has_linear_checksums
        )
        self._records = RecordStore(self._store, self._broadcast_message, lambda: self._cluster)
        network.peer_certificates.add_revocations(list_revocation_ids(self._store.names))
        self._link_errors: dict[int, str] = {}
        self._plans: dict[bytes, Plan] = {}
        """Of the running attempts of all engines."""
        self._router = FrameRouter(compute_early_byte_limit(cluster))
        self._engine = Engine(cluster, index, network, self._router, self._stages, self._broadcast_heartbeat)
        self._mesh = self._engine.get_mesh(0)
        self._link_monitor = LinkMonitor(list_worker_sites(cluster), index)
        self._supervisors = self._create_supervisors(engines) if engines else []
        self._peak_engine_bytes = 0
        self._handler = RequestHandler(cluster, self._store, self._stages, self.get_sent_bytes, self._get_engine_usage)
        self._tasks = asyncio.TaskGroup()
        self._digest_tasks: set[asyncio.Task[None]] = set()

    def _create_supervisors(self, options: EngineOptions) -> list[EngineSupervisor]:
        def measure_resident_bytes() -> int:
            self._peak_engine_bytes = max(self._peak_engine_bytes, self.get_engine_resident_bytes())
            return options.read_resident_bytes() + self.get_engine_resident_bytes()

        context = EngineContext(
            Configure(self._cluster, self._index, options.engine_count),
            self._router.keys.secret,
            self._store,
            options.start_process,
            self._stages,
            measure_resident_bytes,
            self._network.peer_certificates.list_revocation_ids,
            self._link_monitor,
        )
        return [EngineSupervisor(index, context) for index in range(options.engine_count)]

    def get_sent_bytes(self) -> int:
        return self._engine.sent_bytes + sum(each.sent_bytes for each in self._supervisors)

    def get_engine_resident_bytes(self) -> int:
        return sum(each.resident_bytes for each in self._supervisors)

    def _get_engine_usage(self) -> ProcessUsage:
        """Return the total CPU time and the peak resident size of the engine processes together."""
        return ProcessUsage(sum(each.cpu_seconds for each in self._supervisors), self._peak_engine_bytes)

    def _get_engine(self, lane: int) -> Engine | EngineSupervisor:
        if lane and self._supervisors:
            supervisor = self._supervisors[(lane - 1) % len(self._supervisors)]
            return supervisor if supervisor.is_usable else self._engine
        return self._engine

    async def serve(self, listen_address: str) -> None:
        """Run until cancelled."""
        listener = accept_connections(self._network, listen_address, self._accept_connection, self._accept_socket)
        try:
            async with listener, self._tasks:
                await self._records.load_digests(self._records.list_unread_names(self._store.names))
                self._tasks.create_task(self._store.scan_forever())
                for supervisor in self._supervisors:
                    self._tasks.create_task(supervisor.supervise_processes())
                self._follow_coordinators()
                if self._configuration.follows_changes:
                    self._tasks.create_task(self._probe_workers())
        finally:
            self._follower_tasks.clear()
            self._engine.close()

    def _follow_coordinators(self) -> None:
        self._follower_tasks = {
            index: self._tasks.create_task(self._follow_coordinator(index))
            for index in self._cluster.coordinator_indexes
        }

    def adopt_configuration(self, cluster: ClusterConfig) -> None:
        """Leave the attempts of the earlier configuration, and keep the masks, the engines and the other links."""
        self._cluster, routes = cluster, dict(self._network.routes)
        self._engine.adopt_configuration(cluster, routes)
        self._handler.adopt_configuration(cluster)
        self._store.has_linear_checksums = cluster.group.has_linear_checksums
        self._link_monitor.update_sites(list_worker_sites(cluster), self._index)
        for supervisor in self._supervisors:
            supervisor.adopt_configuration(AdoptConfiguration(cluster, routes))
        for link in self._links:
            link.connection.close()
        for task in self._follower_tasks.values():
            task.cancel()
        if self._follower_tasks:
            self._link_errors.clear()
            self._follow_coordinators()

    async def check_health(self) -> None:
        if not self._links:
            raise UnavailableError("; ".join(["no coordinator is connected", *self._link_errors.values()]))

    def collect_samples(self) -> Iterator[Sample]:
        yield Sample("connected_coordinators", len(self._links))
        yield Sample("connected_peers", len(self._mesh.get_connected_peers()))
        yield Sample("active_attempts", len(self._plans))
        yield Sample("running_engines", sum(each.is_running for each in self._supervisors))
        yield Sample("engine_failures_total", sum(each.failure_count for each in self._supervisors))
        yield Sample("stored_objects", len(self._store.names))
        yield Sample("free_disk_bytes", self._store.free_bytes)
        yield Sample("stored_mask_bytes", self._store.mask_bytes)
        for name, stage in self._stages.items():
            yield Sample("stage_seconds_total", stage.seconds, {"stage": name})
            yield Sample("stage_sent_bytes_total", stage.sent_bytes, {"stage": name})

    def _accept_connection(self, connection: Connection) -> None:
        if connection.peer.role == "worker":
            self._mesh.accept(connection)
        else:
            serve_requests(connection, WorkerRequest, self._handle_request)

    async def _handle_request(self, peer: Identity, request: WorkerRequest, payload: Buffer) -> tuple[Message, Buffer]:
        if isinstance(request, GetConfiguration | StoreConfiguration) and peer.role in ("holder", "admin"):
            return await self._configuration.handle_request(request), b""
        return await self._handler.handle_request(peer, request, payload)

    def _accept_socket(self, lane: int, lane_socket: LaneSocket) -> None:
        self._get_engine(lane).accept_socket(lane, lane_socket)

    def _add_revocations(self, names: list[str]) -> None:
        if revocation_ids := list(list_revocation_ids(names)):
            self._network.peer_certificates.add_revocations(revocation_ids)
            for supervisor in self._supervisors:
                supervisor.add_revocations(revocation_ids)

    def _broadcast_message(self, message: WorkerMessage) -> None:
        for link in self._links:
            link.send(message)

    def _broadcast_change(self, change: InventoryChange) -> None:
        # No coordinator must take unreadable objects for losses, or see fewer masks before it sees their freed budget.
        if change.removed and (self._store.has_unreadable_objects or any(map(is_mask_name, change.removed))):
            self._broadcast_heartbeat()
        self._broadcast_message(change)
        self._add_revocations(change.added)
        self._records.remove_digests(change.removed)
        if names := self._records.list_unread_names(change.added):
            self._digest_tasks.add(task := self._tasks.create_task(self._records.load_digests(names)))
            task.add_done_callback(self._digest_tasks.discard)
        if any(map(is_mask_name, change.added)):  # The next preparation must fit the remaining budget.
            self._broadcast_heartbeat()

    def _send_heartbeat(self, link: _CoordinatorLink) -> None:
        peers = encode_bitmap(build_bitmap(self._mesh.get_connected_peers()))
        attempt_ids = self._list_attempt_ids(link)
        attempts = self._engine.poll_attempts(attempt_ids)
        missing_peers = self._engine.poll_missing_peers()
        for supervisor in self._supervisors:
            attempts |= supervisor.poll_attempts(attempt_ids)
            missing_peers += supervisor.missing_peers
        store, now, monotonic_time = self._store, self._get_time(), asyncio.get_running_loop().time()
        self._link_monitor.record_samples(self._engine.sample_links(), monotonic_time)
        # The workers of one file system divide its free space, apart from what admission leaves unused.
        shared_bytes = max(store.free_bytes - store.mask_bytes - RESERVED_DISK_BYTES, 0)
        link.send(
            Heartbeat(
                link.incarnation,
                store.free_bytes - shared_bytes + shared_bytes // self._get_sharing_count(),
                peers,
                {attempt_id: each.progress for attempt_id, each in attempts.items()},
                now,
                store.free_mask_bytes,
                write_error=store.write_error,
                has_unreadable_objects=store.has_unreadable_objects,
                has_unread_records=store.has_unreadable_records or bool(self._digest_tasks),
                monotonic_time=monotonic_time,
                highest_rank=max((plan.rank for plan in self._plans.values()), default=(0, 0)),
                local_progress={attempt_id: each.local_progress for attempt_id, each in attempts.items()},
                transmitting_attempts=tuple(
                    attempt_id for attempt_id, each in attempts.items() if each.is_transmitting
                ),
                memory_budget_bytes=self._cluster.worker_memory_budget_bytes,
                missing_lane_peers=encode_bitmap(build_bitmap(missing_peers)),
                engine_count=sum(each.is_usable for each in self._supervisors),
                silent_peers=self._link_monitor.encode_silent_peers(monotonic_time),
                link_report=self._link_monitor.encode_report(monotonic_time),
                live_coordinators=tuple(
                    int(each.connection.peer.name) for each in self._links if monotonic_time < each.keep_alive_deadline
                ),
            )
        )

    def _broadcast_heartbeat(self) -> None:
        for link in self._links:
            self._send_heartbeat(link)

    async def _follow_coordinator(self, index: int) -> None:
        address, identity = self._cluster.coordinator_addresses[index], Identity("coordinator", str(index))
        delay = 0.0
        while True:
            try:
                await self._serve_link(_CoordinatorLink(await self._network.connect(address, identity)))
                delay = 0.0
            except CodedKMeansError as error:
                if not delay or str(error) != self._link_errors.get(index):
                    logger.warning("cannot connect to coordinator %d: %s", index, error)
                self._link_errors[index] = str(error)
            delay = min(2 * delay + 0.05, MAXIMUM_RECONNECT_SECONDS)
            await asyncio.sleep(delay)

    async def _probe_workers(self) -> None:
        """While no coordinator is connected, all may have moved. A handshake with any worker then reveals that."""
        generator = random.Random(self._index)
        while True:
            await asyncio.sleep(PROBE_SECONDS)
            index = generator.choice([each for each in self._cluster.worker_indexes if each != self._index])
            for _ in range(0 if self._links else 2):  # Only the second handshake carries a later configuration.
                with contextlib.suppress(CodedKMeansError, TimeoutError):
                    async with asyncio.timeout(PROBE_SECONDS):
                        address = self._cluster.worker_addresses[index]
                        (await self._network.connect(address, Identity("worker", str(index)))).close()
                    break

    async def _serve_link(self, link: _CoordinatorLink) -> None:
        link.connection.start(functools.partial(self._handle_message, link), lambda: None)
        names = sorted(self._store.names)
        for start in range(0, len(names), INVENTORY_CHUNK_SIZE):
            link.send(self._store.create_inventory_change(names[start : start + INVENTORY_CHUNK_SIZE]))
        digests = [each for scope_digests in self._records.digests.values() for each in scope_digests.items()]
        for start in range(0, len(digests), INVENTORY_CHUNK_SIZE):
            link.send(RecordDigests(dict(digests[start : start + INVENTORY_CHUNK_SIZE])))
        link.backlog_limit = link.connection.queued_bytes + MAXIMUM_BACKLOG_BYTES
        self._links.append(link)
        try:
            while not link.connection.is_closed:
                self._send_heartbeat(link)
                await asyncio.sleep(HEARTBEAT_SECONDS)
        finally:
            self._links.remove(link)
            link.connection.close()
            for attempt_id in self._list_attempt_ids(link):
                self._end_attempt(attempt_id)

    def _list_attempt_ids(self, link: _CoordinatorLink) -> list[bytes]:
        return [
            attempt_id
            for attempt_id, plan in self._plans.items()
            if link.has_incarnation(plan.incarnations[plan.workers.index(self._index)])
        ]

    def _handle_message(self, link: _CoordinatorLink, header: bytes, payload: Buffer) -> None:
        match message := _decoder.decode(header):
            case Plan():
                self._start_attempt(link, message)
            case JoinAttempt(plan):
                link.adopted_incarnation = plan.incarnations[plan.workers.index(self._index)]
                self._start_attempt(link, plan)
            case Decided():
                if running_plan := self._plans.get(message.attempt_id):
                    self._get_engine(running_plan.lane).add_decision(message)
            case EndAttempt():
                self._end_attempt(message.attempt_id)
            case KeepAlive():
                link.keep_alive_deadline = asyncio.get_running_loop().time() + KEEP_ALIVE_SECONDS
            case ConnectPeers():
                self._mesh.maintain(message.worker_indexes)
            case StoreRecord() if is_record_name(message.name):
                operation = self._records.store_record(message, payload, lambda: link.digest_message_count)
                self._tasks.create_task(_log_failure(operation))
                self._add_revocations([message.name])
            case StoreAuditEntries(entries):
                self._tasks.create_task(_log_failure(self._records.audit.store_pending_entries(entries)))
            case MergeAuditSegment():
                self._tasks.create_task(_log_failure(self._records.audit.merge_segment(message, payload)))
            case ReadRecord():
                self._tasks.create_task(_log_failure(self._send_record(link, message.name)))
            case DeleteObjects():
                self._tasks.create_task(_log_failure(self._records.delete_objects(message)))
            case DeleteRecords():
                self._tasks.create_task(_log_failure(self._records.delete_records(message)))

    async def _send_record(self, link: _CoordinatorLink, name: str) -> None:
        if is_record_name(name):
            link.send(RecordContent(name), await self._records.read_record(name) or b"")
        elif is_audit_name(name):
            link.send(RecordContent(name), await self._records.audit.read_object(name))
        else:  # A request for a report.
            await self._records.wait_for_writes()
            link.send(RecordContent(name))

    def _start_attempt(self, link: _CoordinatorLink, plan: Plan) -> None:
        """Only this process decides whether an attempt id is new, so no restart of an engine repeats pads (leak)."""
        is_known = plan.attempt_id in self._plans or self._router.is_known(plan.attempt_id)
        if is_known or not link.has_incarnation(plan.incarnations[plan.workers.index(self._index)]):
            return
        if isinstance(plan.task, ResultTransferTask) and not _has_signed_receivers(self._cluster, plan, plan.task):
            link.send(Failed(plan.attempt_id, "the receivers are no group of the configuration's target_shape"))
            return
        for other in list(self._plans.values()):
            if other.group_index == plan.group_index and other.rank != plan.rank:
                stale = min(other, plan, key=lambda candidate: candidate.rank)
                self._end_attempt(stale.attempt_id)
                self._broadcast_failure(stale)
                if stale is plan:
                    return
        notify = functools.partial(self._forward_attempt_message, link)
        if isinstance(plan.task, PrepareTask):
            self._store.record_preparation_start(plan.attempt_id)
        if isinstance(engine := self._get_engine(plan.lane), Engine):
            engine.start_attempt(plan, self._store, notify)
        else:
            engine.start_attempt(plan, notify)
        self._plans[plan.attempt_id] = plan

    def _forward_attempt_message(self, link: _CoordinatorLink, message: WorkerMessage) -> None:
        if isinstance(message, Finished | Failed):
            self._store.record_preparation_end(message.attempt_id)
        link.send(message)

    def _end_attempt(self, attempt_id: bytes) -> None:
        """Any engine may hold early frames. The router of this process remembers every ended id."""
        self._plans.pop(attempt_id, None)
        self._store.record_preparation_end(attempt_id)
        self._engine.end_attempt(attempt_id)
        for supervisor in self._supervisors:
            supervisor.end_attempt(attempt_id)

    def _broadcast_failure(self, plan: Plan) -> None:
        for link in self._links:
            if any(map(link.has_incarnation, plan.incarnations)):
                link.send(Failed(plan.attempt_id, "a coordinator with a newer lease has taken over the group"))


def _has_signed_receivers(cluster: ClusterConfig, plan: Plan, task: ResultTransferTask) -> bool:
    """No coordinator may choose the members or the T of a group that receives results (leak)."""
    if (target := cluster.target_shape) is None or task.receiving_group != cluster.select_shape(target.number).group:
        return False
    return tuple(map(dict(enumerate(plan.workers)).get, task.receivers)) in target.groups


async def _log_failure(operation: Awaitable[None]) -> None:
    """The coordinator repeats its request until the inventory shows the effect."""
    try:
        await operation
    except StaleGenerationError as error:  # It follows every fence, until the coordinator has refreshed its view.
        logger.info("ignored a request: %s", error)
    except RefusedError as error:
        logger.warning("refused a request: %s", error)
    except (OSError, CodedKMeansError) as error:
        logger.warning("disk operation failed: %s", error)
