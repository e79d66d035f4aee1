"""An in-memory `Network` with the failure modes of TCP. Hosts are named `<role>-<name>`."""

import asyncio
import bisect
from collections import Counter, deque

from coded_kmeans.errors import PermissionDeniedError, UnavailableError
from coded_kmeans.net.interface import DeliveryState, TransferCounts
from coded_kmeans.net.peer_certificates import PeerCertificate, PeerCertificates, compute_identity_revocation_id
from tests.simulation.scheduler import complete_future

CONNECT_TIMEOUT_SECONDS = 10.0
HANDSHAKE_TIMEOUT_SECONDS = 120.0
KEEPALIVE_TIMEOUT_SECONDS = 60.0
SILENT_SECONDS = 10.0
RECORDED_FRAME_COUNT = 512


def format_host(identity):
    return f"{identity.role}-{identity.name}"


def create_certificate(identity):
    return PeerCertificate(identity, (compute_identity_revocation_id(identity),) * 2, expires_at=2.0**32)


class Fabric:
    """The links between all hosts. `on_frame` observes the sender, the receiver, the header and the payload."""

    def __init__(self, scheduler, latency_seconds, socket_buffer_bytes, on_frame):
        self.scheduler, self.random = scheduler, scheduler.random
        self.latency_seconds, self.socket_buffer_bytes, self.on_frame = latency_seconds, socket_buffer_bytes, on_frame
        self.listeners = {}
        self.connections = {}
        """The open endpoints, as an ordered set."""
        self.blocked_links = Counter()
        self._block_times = {}
        self.link_restoration_times = {}
        """When each link was last unblocked, or a connection on it was reset."""
        self.duplicate_probability = 0.0
        self._stalled_connections = {}
        self._recorded_frames = []

    def draw_latency(self):
        random = self.random.random
        return self.latency_seconds * (0.5 + random() * (8 if random() < 0.02 else 1))

    def is_blocked(self, sender_host, receiver_host):
        return (sender_host, receiver_host) in self.blocked_links

    def block_links(self, links):
        """Hold the packets on each (sender host, receiver host) link. TCP retransmits them afterwards."""
        links = Counter(links)
        self._block_times |= {link: self.scheduler.now for link in links if link not in self.blocked_links}
        self.blocked_links += links

    def is_silent(self, link):
        """Return whether either direction has been blocked for SILENT_SECONDS."""
        oldest_time = self.scheduler.now - SILENT_SECONDS
        return any(each in self.blocked_links and self._block_times[each] <= oldest_time for each in (link, link[::-1]))

    def unblock_links(self, links):
        self.blocked_links -= Counter(links)
        self.link_restoration_times |= dict.fromkeys(links, self.scheduler.now)
        connections, self._stalled_connections = self._stalled_connections, {}
        for connection in connections:
            self.scheduler.call_later(self.draw_latency(), connection.retransmit)

    def record_stall(self, connection):
        self._stalled_connections[connection] = None

    def record_mesh_frame(self, *frame):
        if len(self._recorded_frames) < RECORDED_FRAME_COUNT:
            self._recorded_frames.append(frame)
        elif self.random.random() < 0.2:
            self._recorded_frames[self.random.randrange(RECORDED_FRAME_COUNT)] = frame
        if self.duplicate_probability and self.random.random() < self.duplicate_probability:
            self.scheduler.call_later(self.random.expovariate(1.0), self._replay_frame, *frame)

    def replay_recorded_frames(self, duration_seconds):
        for frame in self._recorded_frames:
            self.scheduler.call_later(self.random.uniform(0, duration_seconds), self._replay_frame, *frame)

    def _replay_frame(self, sender, receiver, header, payload):
        for connection in self.connections:
            if connection.peer == sender and connection.identity == receiver:
                connection.inject_frame(header, payload)
                return

    def disconnect_process(self, loop, is_power_loss):
        """After a power loss no FIN is sent: a peer gets an RST for unacknowledged data, or a keepalive timeout."""
        self.listeners = {address: each for address, each in self.listeners.items() if each.network.loop is not loop}
        for connection in [each for each in self.connections if each.loop is loop]:
            if not is_power_loss:
                connection.close()
                continue
            self.scheduler.call_later(KEEPALIVE_TIMEOUT_SECONDS, connection.remote.abort)
            if connection.remote.unacknowledged_bytes:
                connection.reset()
            else:
                connection.abort()


class SimulatedConnection:
    """One endpoint. A frame passes through the sender's queue, the link and the receiver's socket buffer."""

    def __init__(self, network, peer):
        self.identity, self.peer, self.loop = network.identity, peer, network.loop
        self.remote, self.lane = None, 0
        self.is_closed = False
        self.queued_bytes = 0
        self.transfer_counts = TransferCounts()
        """Constant, because a simulated frame arrives at once."""
        self._fabric = network.fabric
        self._link = format_host(self.identity), format_host(peer)
        self._is_mesh = self.identity.role == peer.role == "worker"
        self._queue, self._in_flight, self._received = deque(), deque(), deque()
        self.delivered_bytes = self.unacknowledged_bytes = self._read_bytes = self._due_count = 0
        self._arrival_time = 0.0
        self._on_frame = self._on_close = None
        self._fabric.connections[self] = None
        network.peer_certificates.add_connection(self, create_certificate(peer))

    def read_delivery_state(self):
        backlog_bytes = self.queued_bytes + self.unacknowledged_bytes
        return DeliveryState(self.delivered_bytes, backlog_bytes, self._fabric.is_silent(self._link))

    def start(self, on_frame, on_close):
        if self.is_closed:
            self.loop.call_soon(on_close)
        else:
            self._on_frame, self._on_close = on_frame, on_close
            self.loop.call_soon(self._read_frames)

    def send(self, header, payload=b"", key=None, priority=0):
        if not self.is_closed:
            bisect.insort(self._queue, (header, bytes(payload), key, priority), key=lambda frame: frame[3])
            self.queued_bytes += len(header) + len(payload)
            self._write_frames()

    def discard(self, key_prefix):
        previous_bytes = self.queued_bytes
        self._queue = deque(frame for frame in self._queue if not (frame[2] or b"").startswith(key_prefix))
        self.queued_bytes = sum(len(header) + len(payload) for header, payload, *_ in self._queue)
        return previous_bytes - self.queued_bytes

    def close(self):
        if not self.is_closed:
            self.abort()
            self._transmit(None)

    def abort(self):
        """Close without a FIN."""
        if not self.is_closed:
            self.is_closed, self.queued_bytes = True, 0
            self._queue.clear()
            del self._fabric.connections[self]
            if self._on_close:
                self.loop.call_soon(self._on_close)
            self._on_frame = self._on_close = None

    def reset(self):
        """Lose the frames in flight and close this endpoint. The other one gets an RST."""
        for connection in (self, self.remote):
            connection._in_flight = deque(frame and () for frame in connection._in_flight)
        self._fabric.link_restoration_times[self._link] = self._fabric.scheduler.now
        self.close()

    def inject_frame(self, header, payload):
        self.remote.unacknowledged_bytes += len(header) + len(payload)
        self._receive((header, payload))

    def retransmit(self):
        self._deliver_due_frames(0)
        self._acknowledge_bytes()

    def _write_frames(self):
        fabric = self._fabric
        while self._queue and self.unacknowledged_bytes < fabric.socket_buffer_bytes:
            header, payload, *_ = self._queue.popleft()
            self.queued_bytes -= len(header) + len(payload)
            self.unacknowledged_bytes += len(header) + len(payload)
            self._transmit((header, payload))
            fabric.on_frame(self.identity, self.peer, header, payload)
            if self._is_mesh:
                fabric.record_mesh_frame(self.identity, self.peer, header, payload)

    def _transmit(self, frame):
        """`frame` is None for a FIN or an RST, and becomes () if it is lost."""
        scheduler = self._fabric.scheduler
        self._in_flight.append(frame)
        self._arrival_time = max(self._arrival_time, scheduler.now + self._fabric.draw_latency())
        scheduler.call_at(self._arrival_time, self._deliver_due_frames, 1)

    def _deliver_due_frames(self, added_count):
        self._due_count += added_count
        if self._link in self._fabric.blocked_links:
            self._fabric.record_stall(self)
            return
        while self._due_count:
            self._due_count -= 1
            if (frame := self._in_flight.popleft()) != ():
                self.remote._receive(frame)

    def _receive(self, frame):
        if not self.is_closed:
            self._received.append(frame)
            if len(self._received) == 1:
                self.loop.call_soon(self._read_frames)
        elif frame is not None:
            self._transmit(None)

    def _read_frames(self):
        while self._received and self._on_frame:
            if (frame := self._received.popleft()) is None:
                self.abort()
            else:
                self._read_bytes += len(frame[0]) + len(frame[1])
                self._on_frame(frame[0], bytearray(frame[1]))
        self._acknowledge_bytes()

    def _acknowledge_bytes(self):
        """Open the sender's window. Only the sender's process, which may be paused, can then drain its queue."""
        if self._link in self._fabric.blocked_links:
            self._fabric.record_stall(self)
            return
        self.remote.unacknowledged_bytes -= self._read_bytes
        self.remote.delivered_bytes += self._read_bytes
        self._read_bytes = 0
        if self.remote._queue:
            self.remote.loop.call_soon(self.remote._write_frames)


class _LaneSocket:
    """A connection whose dialer waits for `accepted`."""

    def __init__(self, connection, accepted):
        self.connection, self._accepted = connection, accepted

    def answer_dialer(self, set_outcome, outcome):
        self._accepted.get_loop().call_later(
            self.connection._fabric.draw_latency(), complete_future, self._accepted, set_outcome, outcome
        )

    def close(self):
        self.connection.close()
        self.answer_dialer(self._accepted.set_result, UnavailableError("connection closed by the peer"))

    def complete_handshake(self):
        self.answer_dialer(self._accepted.set_result, None)


class _Listener:
    def __init__(self, network, address, on_connection, on_lane_socket):
        self._on_lane_socket = on_lane_socket
        self.network, self._address, self._on_connection = network, address, on_connection

    def close(self):
        if self.network.fabric.listeners.get(self._address) is self:
            del self.network.fabric.listeners[self._address]

    def accept_connection(self, connection, accepted, lane):
        if lane:
            del self.network.peer_certificates._certificates[connection]  # The process that accepts it enforces them.
            self._on_lane_socket(lane, _LaneSocket(connection, accepted))
            return
        if not connection.is_closed:
            self._on_connection(connection)
        client_loop, latency = connection.remote.loop, self.network.fabric.draw_latency()
        client_loop.call_later(latency, complete_future, accepted, accepted.set_result, None)


class SimulatedNetwork:
    """Implements `Network` for one process."""

    def __init__(self, fabric, loop, identity):
        self.routes = {}
        self.fabric, self.loop, self.identity = fabric, loop, identity
        self.peer_certificates = PeerCertificates()

    def send_hop(self, header, messages, key, priority):
        for connection, payload in messages:
            connection.send(header, payload, key, priority)

    async def listen(self, address, on_connection, on_lane_socket=None):
        self.fabric.listeners[address] = listener = _Listener(self, address, on_connection, on_lane_socket)
        return listener

    async def accept(self, lane_socket):
        connection, certificate = lane_socket.connection, create_certificate(lane_socket.connection.peer)
        if self.peer_certificates.is_revoked(certificate):
            lane_socket.close()
            raise PermissionDeniedError(f"the certificate of {format_host(connection.peer)} is revoked")
        connection.loop = self.loop
        self.peer_certificates.add_connection(connection, certificate)
        lane_socket.complete_handshake()
        return connection

    async def connect(self, address, expected_peer, lane=0):
        try:
            async with asyncio.timeout(CONNECT_TIMEOUT_SECONDS):
                await self._wait_for_route(expected_peer)
            async with asyncio.timeout(HANDSHAKE_TIMEOUT_SECONDS):
                return await self._open_connection(address, expected_peer, lane)
        except TimeoutError:
            raise UnavailableError(f"cannot connect to {address}: timeout") from None

    async def _wait_for_route(self, peer):
        fabric, hosts = self.fabric, (format_host(self.identity), format_host(peer))
        await asyncio.sleep(2 * fabric.draw_latency())
        while fabric.is_blocked(*hosts) or fabric.is_blocked(*hosts[::-1]):
            await asyncio.sleep(1.0)

    async def _open_connection(self, address, expected_peer, lane):
        if self.loop.is_killed or (listener := self.fabric.listeners.get(address)) is None:
            raise UnavailableError(f"cannot connect to {address}: connection refused")
        for network, peer in ((self, expected_peer), (listener.network, self.identity)):
            if network.peer_certificates.is_revoked(create_certificate(peer)):
                raise PermissionDeniedError(f"the certificate of {format_host(peer)} is revoked")
        local, remote = SimulatedConnection(self, expected_peer), SimulatedConnection(listener.network, self.identity)
        local.remote, remote.remote = remote, local
        local.lane = remote.lane = lane
        accepted = self.loop.create_future()
        remote.loop.call_soon(listener.accept_connection, remote, accepted, lane)
        try:
            error = await accepted
        except asyncio.CancelledError:
            local.close()
            raise
        if error:
            local.close()
            raise error
        return local
