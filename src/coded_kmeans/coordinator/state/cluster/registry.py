"""The workers connected to this coordinator: their liveness and their inventories. Heartbeats bypass the metadata."""

import asyncio
import bisect
import functools
import math
import secrets
import sys
from collections import Counter, deque
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from coded_kmeans.api.control import (
    HEARTBEAT_SECONDS,
    CoordinatorMessage,
    DeleteObjects,
    EndAttempt,
    Failed,
    Finished,
    Heartbeat,
    InventoryChange,
    ReadRecord,
    RecordContent,
    RecordDigests,
    Reported,
    StoreRecord,
    WorkerMessage,
)
from coded_kmeans.api.objects import is_mask_name, is_staged_name
from coded_kmeans.api.record_versions import RecordVersion, get_record_scope
from coded_kmeans.coordinator.waiting import ChangeSignal
from coded_kmeans.mpc.runtime.messages import build_bitmap
from coded_kmeans.net.interface import Buffer, Connection

RESPONSIVE_SECONDS = 3.0
MISSED_HEARTBEAT_SECONDS = 1.2 * HEARTBEAT_SECONDS
STARTUP_SECONDS = 4.0
"""After a coordinator's start, every running worker connects within this time."""
MAXIMUM_CLOCK_DRIFT = 0.001
"""The relative difference of the rates of two monotonic clocks."""
MAXIMUM_BACKLOG_BYTES = 8 * 2**20
"""A connection to a worker that has stopped reading is closed at this backlog."""
MAXIMUM_DELETIONS = 10_000
MISSED_ATTEMPT_LIMIT = 1024
ABANDONED_NAME_LIMIT = 8192

_decoder: msgspec.msgpack.Decoder[WorkerMessage] = msgspec.msgpack.Decoder(WorkerMessage)


@dataclass(eq=False)
class WorkerLink:
    index: int
    connection: Connection
    list_attachments: Callable[["WorkerLink", str], dict[str, bytes]] = lambda link, name: {}
    """Returns the `StoreRecord.audit_entries` for the name of a record."""
    heartbeat: Heartbeat = field(default_factory=lambda: Heartbeat(b"", 0, b"", {}, 0.0))
    accepted_at: float = 0.0
    last_seen: float = 0.0
    minimum_lag: float = math.inf
    """The least difference between the local monotonic clock and that of a heartbeat."""
    objects: set[str] = field(default_factory=set)
    store_times: dict[str, float] = field(default_factory=dict)
    """As `InventoryChange.store_times`, for all staged `objects`."""
    record_digests: dict[str, str] = field(default_factory=dict)
    digest_message_count: int = 0
    record_reads: dict[str, asyncio.Future[bytes]] = field(default_factory=dict)
    largest_record_bytes: int = 0
    deletion_cursors: dict[str, str] = field(default_factory=dict)
    """By category, the last name of the latest request of `delete_objects`."""

    def measure_delay(self, heartbeat: Heartbeat) -> float:
        """Call this before `heartbeat` replaces the previous one."""
        lag = self.last_seen - heartbeat.monotonic_time
        drift = MAXIMUM_CLOCK_DRIFT * (heartbeat.monotonic_time - self.heartbeat.monotonic_time)
        self.minimum_lag = min(self.minimum_lag + drift, lag)
        return lag - self.minimum_lag

    def send(self, message: CoordinatorMessage | bytes, payload: Buffer = b"", key: bytes | None = None) -> None:
        """`message` may be encoded already."""
        if self.connection.queued_bytes > MAXIMUM_BACKLOG_BYTES + self.largest_record_bytes:
            self.connection.close()
        self.connection.send(message if isinstance(message, bytes) else msgspec.msgpack.encode(message), payload, key)

    def send_record(self, message: StoreRecord, payload: bytes) -> None:
        """A seal may exceed MAXIMUM_BACKLOG_BYTES by itself."""
        self.largest_record_bytes = max(self.largest_record_bytes, len(payload))
        self.send(replace(message, audit_entries=self.list_attachments(self, message.name)), payload)

    def delete_objects(self, category: str, names: set[str], template: DeleteObjects | None = None) -> None:
        """Each request continues after the previous one of `category`, so undeletable files block no others."""
        if held_names := sorted(names & self.objects):
            start = bisect.bisect(held_names, self.deletion_cursors.get(category, ""))
            selected = (held_names[start:] + held_names[:start])[:MAXIMUM_DELETIONS]
            self.deletion_cursors[category] = selected[-1]
            self.send(msgspec.structs.replace(template or DeleteObjects([]), names=sorted(selected)))

    def _request_record(self, name: str) -> asyncio.Future[bytes]:
        future = self.record_reads[name] = asyncio.get_running_loop().create_future()
        self.send(ReadRecord(name))
        return future

    def request_report(self) -> asyncio.Future[bytes]:
        """Return a future that completes once the worker has reported every change that preceded this call."""
        return self._request_record(secrets.token_hex(8))

    async def read_record(self, name: str, timeout_seconds: float) -> bytes:
        """Return no bytes if the worker lacks the record or does not answer."""
        future = self._request_record(name)
        await asyncio.wait([future], timeout=timeout_seconds)
        self.record_reads.pop(name, None)
        return future.result() if future.done() else b""


class Liveness(NamedTuple):
    """Bitmaps of positions in a tuple of workers."""

    responsive: int
    timely: int
    """Those that have not missed a heartbeat."""
    expiry_time: float
    """No position changes before it, unless a link changes or a worker that is not timely sends a message."""


class WorkerRegistry:
    def __init__(self, worker_count: int) -> None:
        self._worker_count = worker_count
        self._loop = asyncio.get_running_loop()
        self.started_at = self._loop.time()
        self.links: dict[int, WorkerLink] = {}
        """The workers whose inventory is complete."""
        self.location_bitmaps: dict[str, int] = {}
        """For each object, the bitmap of the indexes of the connected workers that hold it."""
        self.job_objects: dict[str, dict[str, None]] = {}
        """The keys of `location_bitmaps` by job id."""
        self.staged_names: dict[str, None] = {}
        """Those of the staged objects."""
        self._earlier_store_times: dict[int, dict[str, float]] = {}
        """By worker index, the results of `get_store_time` at the end of its previous connection."""
        self.mask_names: dict[str, float] = {}
        """Those of the masks, each with the event loop's time of its first report, or -inf if a new link listed it."""
        self._object_change_counts: Counter[str] = Counter()
        self.link_change_count = 0
        self.record_bitmaps: dict[str, dict[RecordVersion, int]] = {}
        """As `location_bitmaps`, for each version of a record, by its scope."""
        self.record_change_counts: Counter[str] = Counter()
        """By scope, the number of changes to `record_bitmaps`."""
        self.clock_offsets: dict[int, float] = {}
        """Each worker's wall clock minus the event loop's monotonic clock, as of its last heartbeat."""
        self.heartbeat_delays: dict[int, float] = {}
        """The seconds by which each worker's last heartbeat was slower than the fastest one of its connection."""
        self.delay_margins: dict[int, float] = {}
        """The greatest possible delay of that fastest one: the time from the handshake to the first heartbeat."""
        self.term = 0
        """That of this coordinator's plans."""
        self.missed_attempt_ids: deque[bytes] = deque(maxlen=MISSED_ATTEMPT_LIMIT)
        """Of the latest attempts that ended before such a worker joined. It may hold their frames."""
        self.abandoned_names: deque[str] = deque(maxlen=ABANDONED_NAME_LIMIT)
        """The possible outputs of this process's latest abandoned attempts. A worker may report one much later."""
        self.run_counts, self.repeated_run_counts = Counter[int](), Counter[int]()
        """By leader, the runs of slices that this coordinator has started, and those that another has followed."""
        self.attempt_handlers: dict[bytes, Callable[[WorkerLink, Reported | Finished | Failed], None]] = {}
        self.heartbeat_handlers: dict[bytes, Callable[[WorkerLink], None]] = {}
        """By attempt id. Each is called after a heartbeat that lists its attempt, or is the first not to list it."""
        self._liveness: dict[tuple[int, ...], Liveness] = {}
        self.list_attachments: Callable[[WorkerLink, str], dict[str, bytes]] = lambda link, name: {}
        self.changed = ChangeSignal()
        self.link_added = ChangeSignal()

    def accept(self, connection: Connection) -> None:
        name = connection.peer.name
        if not name.isdecimal() or int(name) >= self._worker_count:
            connection.close()
            return
        link = WorkerLink(int(name), connection, self.list_attachments, accepted_at=self._loop.time())
        connection.start(functools.partial(self._handle_message, link), functools.partial(self._remove_link, link))

    @property
    def awaits_first_connections(self) -> bool:
        """Whether a worker may be absent only because the coordinator has just started."""
        is_starting = self._loop.time() < self.started_at + STARTUP_SECONDS
        return is_starting and len(self.heartbeat_delays) < self._worker_count

    @functools.cached_property
    def reserved_incarnation(self) -> bytes:
        """Stands in a plan for the first connection of each worker that has had none yet."""
        return secrets.token_bytes(8)

    def has_ever_connected(self, worker_index: int) -> bool:
        return worker_index in self.delay_margins

    def get_responsive_workers(self, workers: Sequence[int], timeout_seconds: float = RESPONSIVE_SECONDS) -> list[int]:
        oldest = self._loop.time() - timeout_seconds
        links = filter(None, map(self.links.get, workers))
        # A closed connection stays in `links` until the event loop runs its callback.
        return [link.index for link in links if link.last_seen > oldest and not link.connection.is_closed]

    def get_responsive_bitmap(self, workers: Sequence[int]) -> int:
        """Return a bitmap of worker indexes."""
        return build_bitmap(self.get_responsive_workers(workers))

    def get_liveness(self, workers: tuple[int, ...]) -> Liveness:
        """The attempts of a group share the result, so that their ticks do not each visit every member."""
        now = self._loop.time()
        if (cached := self._liveness.get(workers)) and now < cached.expiry_time:
            return cached
        responsive = timely = (1 << len(workers)) - 1
        responsive_since, timely_since = now - RESPONSIVE_SECONDS, now - MISSED_HEARTBEAT_SECONDS
        oldest_time, expiry_time = now, math.inf
        for position, link in enumerate(map(self.links.get, workers)):
            if link is None or link.connection.is_closed or link.last_seen <= responsive_since:
                responsive ^= 1 << position
            elif link.last_seen <= timely_since:
                timely ^= 1 << position
                expiry_time = min(expiry_time, link.last_seen + RESPONSIVE_SECONDS)
            elif link.last_seen < oldest_time:
                oldest_time = link.last_seen
        expiry_time = min(expiry_time, oldest_time + MISSED_HEARTBEAT_SECONDS)
        liveness = self._liveness[workers] = Liveness(responsive, timely & responsive, expiry_time)
        return liveness

    def get_store_time(self, worker_index: int, name: str) -> float:
        """Return an upper bound of the event loop's time at which the worker stored a staged object, or infinity."""
        link = self.links.get(worker_index)
        time = link.store_times[name] + link.minimum_lag if link and name in link.store_times else math.inf
        return min(time, self._earlier_store_times.get(worker_index, {}).get(name, math.inf))

    def get_inventory_version(self, job_id: str) -> int:
        """Return a number that increases whenever the locations of the job's objects change."""
        return self.link_change_count + self._object_change_counts[job_id]

    def _handle_message(self, link: WorkerLink, header: bytes, payload: Buffer) -> None:
        previous_time, link.last_seen = link.last_seen, self._loop.time()
        if previous_time <= link.last_seen - MISSED_HEARTBEAT_SECONDS:
            self._liveness.clear()
        match message := _decoder.decode(header):
            case Heartbeat():
                self.heartbeat_delays[link.index] = link.measure_delay(message)
                previous, link.heartbeat = link.heartbeat, message
                for attempt_id in previous.progress | message.progress:
                    if heartbeat_handler := self.heartbeat_handlers.get(attempt_id):
                        heartbeat_handler(link)
                if math.isfinite(message.wall_time):
                    self.clock_offsets[link.index] = message.wall_time - link.last_seen
                if not previous.incarnation:
                    for attempt_id in () if self.has_ever_connected(link.index) else self.missed_attempt_ids:
                        link.send(EndAttempt(attempt_id))
                    self.delay_margins[link.index] = link.last_seen - link.accepted_at
                    self._add_link(link)
            case InventoryChange():
                added = list(map(sys.intern, message.added))  # All workers of a group report the same names.
                link.objects.update(added)
                link.objects.difference_update(message.removed)
                link.store_times |= {sys.intern(name): time for name, time in message.store_times.items()}
                for name in message.removed:
                    link.store_times.pop(name, None)
                if self.links.get(link.index) is link:
                    self._update_location_bitmaps(link.index, added, message.removed, link.last_seen)
                    self._object_change_counts.update(name.partition("/")[0] for name in (*added, *message.removed))
                self._remove_digests(link, message.removed)
            case RecordDigests():
                link.digest_message_count += 1
                self._remove_digests(link, message.digests)
                link.record_digests |= {sys.intern(name): sys.intern(each) for name, each in message.digests.items()}
                self._update_record_bitmaps(link, message.digests, is_added=True)
            case RecordContent():
                if future := link.record_reads.pop(message.name, None):
                    future.set_result(bytes(payload))
            case _:
                if handler := self.attempt_handlers.get(message.attempt_id):
                    handler(link, message)

    def _update_location_bitmaps(
        self, worker_index: int, added: Sequence[str], removed: Sequence[str], added_at: float = -math.inf
    ) -> None:
        bit = 1 << worker_index
        for name in added:
            if not (bitmap := self.location_bitmaps.get(name, 0)):
                self.job_objects.setdefault(name.partition("/")[0], {})[name] = None
                if is_staged_name(name):
                    self.staged_names[name] = None
                elif is_mask_name(name):
                    self.mask_names[name] = added_at
            self.location_bitmaps[name] = bitmap | bit
        for name in removed:
            if bitmap := self.location_bitmaps.get(name, 0) & ~bit:
                self.location_bitmaps[name] = bitmap
            elif self.location_bitmaps.pop(name, None):
                self.staged_names.pop(name, None)
                self.mask_names.pop(name, None)
                del self.job_objects[job_id := name.partition("/")[0]][name]
                if not self.job_objects[job_id]:
                    del self.job_objects[job_id]
        self.changed.notify()

    def _remove_digests(self, link: WorkerLink, names: Iterable[str]) -> None:
        if names := [name for name in names if name in link.record_digests]:
            self._update_record_bitmaps(link, names, is_added=False)
            for name in names:
                link.record_digests.pop(name, None)

    def _update_record_bitmaps(self, link: WorkerLink, names: Iterable[str], is_added: bool) -> None:
        if self.links.get(link.index) is not link:
            return
        for name in names:
            scope, version = get_record_scope(name), RecordVersion(name, link.record_digests[name])
            bitmaps = self.record_bitmaps.setdefault(scope, {})
            if bitmap := bitmaps.pop(version, 0) & ~(1 << link.index) | is_added << link.index:
                bitmaps[version] = bitmap
            elif not bitmaps:
                del self.record_bitmaps[scope]
            self.record_change_counts[scope] += 1
        self.changed.notify()

    def _add_link(self, link: WorkerLink) -> None:
        if previous := self.links.get(link.index):
            self._remove_link(previous)
            previous.connection.close()
        self.links[link.index] = link
        self._liveness.clear()
        self.link_change_count += 1
        self._update_location_bitmaps(link.index, sorted(link.objects), ())
        self._update_record_bitmaps(link, link.record_digests, is_added=True)
        self.link_added.notify()

    def _remove_link(self, link: WorkerLink) -> None:
        if self.links.get(link.index) is link:
            self._update_record_bitmaps(link, link.record_digests, is_added=False)
            self._earlier_store_times[link.index] = {
                name: self.get_store_time(link.index, name) for name in link.store_times
            }
            del self.links[link.index]
            self._liveness.clear()
            self.link_change_count += 1
            self._update_location_bitmaps(link.index, (), list(link.objects))

    def close(self) -> None:
        for link in list(self.links.values()):
            link.connection.close()
