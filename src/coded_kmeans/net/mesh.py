"""Frames between workers, addressed by worker index.

A pair of workers normally shares one connection. If it has several, frames are received on all of them and sent
on the newest, because an older one may lead to a process that no longer exists. Frames are ordered only within a
connection and a priority, and those given to a connection that breaks may be lost.

A connection keeps its TLS keys, so the worker that dialed it replaces it long before
MAXIMUM_CONNECTION_BYTES, without losing a frame. It dials a new one and then sends DRAIN_REQUEST on the old one.
The peer answers DRAIN_RESPONSE. Neither side sends data after its marker, so when the response arrives, all frames
of both directions have been delivered and the old connection is closed.

This module also runs on a simulated `Network`, so it is deterministic and uses only the event loop's clock.
"""

import asyncio
import functools
import logging
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

from coded_kmeans.errors import CodedKMeansError, UnavailableError
from coded_kmeans.net.framing import get_frame_size
from coded_kmeans.net.interface import MAXIMUM_CONNECTION_BYTES, Buffer, Connection, Identity, Network

FALLBACK_DIAL_DELAY_SECONDS = 3.0
"""The worker with the higher index dials at once. The other one dials if it has no connection after this delay."""
MAXIMUM_FALLBACK_DIAL_DELAY_SECONDS = 30.0
"""The delay restarts, up to this limit, whenever another peer connects: an overloaded machine is still handshaking."""
MINIMUM_REDIAL_DELAY_SECONDS = 0.05
MAXIMUM_REDIAL_DELAY_SECONDS = 2.0
REPLACEMENT_BYTES = MAXIMUM_CONNECTION_BYTES // 2
"""A connection is replaced after frames of this total size, in both directions together."""
DRAIN_REQUEST, DRAIN_RESPONSE = b"drain?", b"drained"
"""Reserved headers."""
DRAIN_PRIORITY = 2**63 - 1
"""A marker must not overtake any frame."""
SAMPLE_SECONDS = 2.0

logger = logging.getLogger(__name__)


class LinkSample(NamedTuple):
    """One connection's `DeliveryState`. `delivered_bytes` are those of the `seconds` since the previous sample."""

    peer_index: int
    seconds: float
    delivered_bytes: int
    backlog_bytes: int
    is_silent: bool


@dataclass(slots=True, eq=False)
class _Link:
    connection: Connection
    is_outbound: bool
    frame_bytes: int = 0
    is_draining: bool = False
    polled_queued_bytes: int = 0
    sampled_delivered_bytes: int = 0

    @property
    def needs_replacement(self) -> bool:
        return self.frame_bytes >= REPLACEMENT_BYTES and self.is_outbound and not self.is_draining

    def send_drain_marker(self, marker: bytes) -> None:
        self.is_draining = True
        self.connection.send(marker, priority=DRAIN_PRIORITY)


class _PendingFrame(NamedTuple):
    header: bytes
    payload: bytes
    key: bytes | None
    priority: int

    def has_key_prefix(self, key_prefix: bytes) -> bool:
        return self.key is not None and self.key.startswith(key_prefix)


@dataclass(slots=True)
class _Peer:
    index: int
    links: list[_Link] = field(default_factory=list)
    """Oldest first."""
    pending_frames: list[_PendingFrame] = field(default_factory=list)
    """The frames that wait for a connection."""
    is_maintained: bool = False
    has_failed_dial: bool = False
    """Since the latest new connection."""
    dial_task: asyncio.Task[None] | None = None
    next_dial_time: float = float("-inf")
    redial_delay: float = MINIMUM_REDIAL_DELAY_SECONDS

    def get_link(self) -> _Link | None:
        """Return the link to send on."""
        for link in reversed(self.links):
            if not (link.connection.is_closed or link.is_draining):
                return link
        return None

    @property
    def needs_connection(self) -> bool:
        return (self.is_maintained or bool(self.pending_frames)) and self.get_link() is None

    @property
    def needs_dial(self) -> bool:
        return self.needs_connection or any(link.needs_replacement for link in self.links)


class Mesh:
    """One worker's connections of `lane`. `on_frame` receives the sender's index, the header and the payload.

    `on_connected` is called when a new connection leaves no peer that needs one.
    """

    def __init__(
        self,
        network: Network,
        own_index: int,
        addresses: Sequence[str],
        on_frame: Callable[[int, bytes, Buffer], None],
        on_connected: Callable[[], None] = lambda: None,
        lane: int = 0,
    ) -> None:
        self._network, self._lane = network, lane
        self._own_index = own_index
        self._addresses = addresses
        self._on_frame = on_frame
        self._on_connected = on_connected
        self._peers: dict[int, _Peer] = {}
        self._is_closed = False
        self._last_connect_time = float("-inf")
        self._written_bytes, self._sample_time = 0, float("-inf")
        self.sent_bytes = 0
        """Bytes of the frames given to connections, including framing. `discard` subtracts the frames it drops."""

    def accept(self, connection: Connection) -> None:
        """Take over an inbound connection. It is closed unless its peer is another worker of this cluster."""
        role, name = connection.peer
        peer_index = int(name) if role == "worker" and name.isdecimal() else -1
        if self._is_closed or peer_index == self._own_index or not 0 <= peer_index < len(self._addresses):
            connection.close()
        else:
            self._add_link(self._get_peer(peer_index), _Link(connection, is_outbound=False))

    def update_addresses(self, addresses: Sequence[str], retired_indexes: Iterable[int]) -> None:
        """Dial these addresses from now on, and no longer maintain the retired peers. Open connections stay."""
        self._addresses = addresses
        for peer in filter(None, map(self._peers.get, retired_indexes)):
            peer.is_maintained = False

    def maintain(self, peer_indexes: Iterable[int]) -> None:
        """Keep connections open to these peers from now on, in addition to those of earlier calls."""
        for peer_index in peer_indexes:
            if peer_index != self._own_index:
                peer = self._get_peer(peer_index)
                peer.is_maintained = True
                self._start_dialing(peer)

    def send(
        self, peer_index: int, header: bytes, payload: Buffer = b"", key: bytes | None = None, priority: int = 0
    ) -> None:
        self.send_hop(header, [(peer_index, payload)], key, priority)

    def send_hop(
        self, header: bytes, messages: Iterable[tuple[int, Buffer]], key: bytes | None = None, priority: int = 0
    ) -> None:
        """Send a copy of each payload to its peer index, as `Connection.send` does. It waits for a connection."""
        if self._is_closed:
            return
        frames, own_payloads, overhead_bytes = [], [], get_frame_size(header, b"")
        for peer_index, payload in messages:
            if peer_index == self._own_index:
                own_payloads.append(payload)
                continue
            peer = self._get_peer(peer_index)
            if link := peer.get_link():
                frames.append((link.connection, payload))
                frame_bytes = overhead_bytes + len(payload)
                self.sent_bytes += frame_bytes
                self._count_frame(peer, link, frame_bytes)
            else:
                peer.pending_frames.append(_PendingFrame(header, bytes(payload), key, priority))
                self._start_dialing(peer)
        self._network.send_hop(header, frames, key, priority)
        for payload in own_payloads:
            self._on_frame(self._own_index, header, bytes(payload))

    def discard(self, key_prefix: bytes, peer_indexes: Iterable[int] | None = None) -> None:
        """Drop the queued frames whose key starts with `key_prefix`, for `peer_indexes` or else for all peers."""
        for peer in self._peers.values() if peer_indexes is None else filter(None, map(self._peers.get, peer_indexes)):
            if peer.pending_frames:
                peer.pending_frames = [each for each in peer.pending_frames if not each.has_key_prefix(key_prefix)]
            for link in peer.links:
                self.sent_bytes -= link.connection.discard(key_prefix)

    def get_connected_peers(self) -> list[int]:
        """Return the sorted indexes of the other workers with an open connection. A paused worker stays connected."""
        return sorted(index for index, peer in self._peers.items() if peer.get_link() is not None)

    def poll_written_bytes(self) -> int:
        """Return the part of `sent_bytes` that had left the queues when a call last found one of them shorter.

        Frames that pass an empty queue thus do not make the backlog of a broken link appear to advance.
        """
        queued_bytes = {link: link.connection.queued_bytes for peer in self._peers.values() for link in peer.links}
        if any(byte_count < link.polled_queued_bytes for link, byte_count in queued_bytes.items()):
            self._written_bytes = self.sent_bytes - sum(queued_bytes.values())
        for link, byte_count in queued_bytes.items():
            link.polled_queued_bytes = byte_count
        return self._written_bytes

    def sample_links(self) -> list[LinkSample]:
        """Return a sample of each link in use that is not idle, or none within SAMPLE_SECONDS of the previous ones.

        A link without a connection is silent once a dial has failed.
        """
        now = asyncio.get_running_loop().time()
        if now < self._sample_time + SAMPLE_SECONDS:
            return []
        # A longer interval means that this process was paused, which says nothing about the links.
        seconds, self._sample_time, samples = min(now - self._sample_time, 2 * SAMPLE_SECONDS), now, []
        for peer in self._peers.values():
            if link := peer.get_link():
                total_bytes, backlog_bytes, is_silent = link.connection.read_delivery_state()
                delivered_bytes, link.sampled_delivered_bytes = total_bytes - link.sampled_delivered_bytes, total_bytes
                if delivered_bytes or backlog_bytes or is_silent:
                    samples.append(LinkSample(peer.index, seconds, delivered_bytes, backlog_bytes, is_silent))
            elif peer.has_failed_dial and peer.needs_connection:
                samples.append(LinkSample(peer.index, seconds, 0, 0, is_silent=True))
        return samples

    def close(self) -> None:
        self._is_closed = True
        peers, self._peers = self._peers, {}
        for peer in peers.values():
            if peer.dial_task is not None:
                peer.dial_task.cancel()
            for link in list(peer.links):
                link.connection.close()

    def _get_peer(self, peer_index: int) -> _Peer:
        peer = self._peers.get(peer_index)
        if peer is None:
            if not 0 <= peer_index < len(self._addresses):
                raise IndexError(f"peer_index={peer_index} is outside range({len(self._addresses)})")
            peer = self._peers[peer_index] = _Peer(peer_index)
        return peer

    def _add_link(self, peer: _Peer, link: _Link) -> None:
        self._last_connect_time = asyncio.get_running_loop().time()
        peer.links.append(link)
        peer.has_failed_dial = False
        link.connection.start(
            functools.partial(self._receive_frame, peer, link), functools.partial(self._remove_link, peer, link)
        )
        for old_link in peer.links:
            if old_link.needs_replacement:
                old_link.send_drain_marker(DRAIN_REQUEST)
        frames, peer.pending_frames = peer.pending_frames, []
        for frame in sorted(frames, key=lambda frame: frame.priority):
            self.send(peer.index, *frame)
        if not any(other.needs_connection for other in self._peers.values()):
            self._on_connected()

    def _remove_link(self, peer: _Peer, link: _Link) -> None:
        peer.links.remove(link)
        self._start_dialing(peer)

    def _receive_frame(self, peer: _Peer, link: _Link, header: bytes, payload: Buffer) -> None:
        if header == DRAIN_REQUEST:
            link.send_drain_marker(DRAIN_RESPONSE)
        elif header == DRAIN_RESPONSE:
            link.connection.close()
        else:
            self._count_frame(peer, link, get_frame_size(header, payload))
            self._on_frame(peer.index, header, payload)

    def _count_frame(self, peer: _Peer, link: _Link, frame_bytes: int) -> None:
        """Start to replace `link` if that is due."""
        link.frame_bytes += frame_bytes
        if link.frame_bytes >= REPLACEMENT_BYTES and link.needs_replacement:
            self._start_dialing(peer)

    def _start_dialing(self, peer: _Peer) -> None:
        if not self._is_closed and (peer.dial_task is None or peer.dial_task.done()) and peer.needs_dial:
            peer.dial_task = asyncio.create_task(self._dial_until_connected(peer))

    async def _dial_until_connected(self, peer: _Peer) -> None:
        loop = asyncio.get_running_loop()
        # The backoff survives a successful dial, so that a peer that closes each connection is not dialed in a loop.
        if loop.time() > peer.next_dial_time + MAXIMUM_REDIAL_DELAY_SECONDS:
            peer.redial_delay = MINIMUM_REDIAL_DELAY_SECONDS
        if peer.is_maintained and self._own_index < peer.index:
            await self._wait_for_inbound_connection(peer)
        log_level = logging.WARNING
        while True:
            await asyncio.sleep(max(0.0, peer.next_dial_time - loop.time()))
            if not peer.needs_dial:
                return
            try:
                connection = await self._network.connect(
                    self._addresses[peer.index], Identity("worker", str(peer.index)), self._lane
                )
            except UnavailableError as error:
                logger.debug("%s", error)
            except CodedKMeansError as error:
                logger.log(log_level, "cannot connect to worker %d: %s", peer.index, error)
                log_level = logging.DEBUG
            else:
                self._add_link(peer, _Link(connection, is_outbound=True))
            peer.has_failed_dial = peer.get_link() is None
            peer.next_dial_time = loop.time() + peer.redial_delay
            peer.redial_delay = min(2 * peer.redial_delay, MAXIMUM_REDIAL_DELAY_SECONDS)
            if not peer.needs_dial:
                return

    async def _wait_for_inbound_connection(self, peer: _Peer) -> None:
        loop = asyncio.get_running_loop()
        wait_start_time = loop.time()
        deadline = wait_start_time + MAXIMUM_FALLBACK_DIAL_DELAY_SECONDS
        while peer.needs_connection:
            await asyncio.sleep(min(wait_start_time + FALLBACK_DIAL_DELAY_SECONDS, deadline) - loop.time())
            if self._last_connect_time <= wait_start_time or loop.time() >= deadline:
                return
            wait_start_time = self._last_connect_time
