"""An established TLS connection. Native code encrypts, decrypts and uses the socket (journal/native-transport.md).

I/O threads do that for large hops, unless the process has no core for them, and the event loop's thread for all others.
The event loop receives the frames of all its connections in batches.
"""

import asyncio
import atexit
import contextlib
import fcntl
import itertools
import logging
import os
import select
import socket
import struct
import sys
import termios
import weakref
from collections.abc import Callable, Sequence

from coded_kmeans.errors import CodedKMeansError
from coded_kmeans.net._transport import Engine, Stream, TlsError
from coded_kmeans.net.diagnostics import describe_exception
from coded_kmeans.net.interface import (
    MAXIMUM_CONNECTION_BYTES,
    MAXIMUM_HEADER_BYTES,
    MAXIMUM_PAYLOAD_BYTES,
    Buffer,
    DeliveryState,
    Identity,
    TransferCounts,
)

MAXIMUM_CLIENT_PAYLOAD_BYTES = 32 * 2**20
"""The payload limit for frames from holders and administrators."""
IO_THREAD_COUNT = 2
"""On loopback, 1, 2 and 3 threads move 430, 680 and 780 MB/s each way. The third costs 8% more CPU per byte."""
SMALL_HOP_BYTES = 512 * 2**10
"""Waking an I/O thread costs more than a small frame does, so the event loop's thread moves hops below this size."""
MINIMUM_CORE_COUNT_FOR_IO_THREADS = 1.5
MINIMUM_POLL_SECONDS = 0.001
"""The resolution of the event loop's timers."""
MAXIMUM_UNDELIVERED_BYTES = 16 * 2**20
"""The I/O threads pause while more than this waits for the event loop."""
TCP_BYTE_COUNTERS = struct.Struct("24xI92xQQ8xI")
"""`tcpi_unacked`, `tcpi_bytes_acked`, `tcpi_bytes_received` and `tcpi_notsent_bytes` of `tcp_info` in <linux/tcp.h>."""
TCP_DELIVERY_COUNTERS = struct.Struct("2xBB116xQ")
"""`tcpi_retransmits`, `tcpi_probes` and `tcpi_bytes_acked`. The first two count timeouts since the last response."""
SILENT_RETRANSMISSION_COUNT, SILENT_PROBE_COUNT = 5, 2
"""The first takes at least 6 s, and the second 10 s."""
TCP_ACKNOWLEDGEMENT_AGE = struct.Struct("56xI")
"""`tcpi_last_ack_recv`, in milliseconds."""
SILENT_TIMEOUT_SECONDS, SILENCE_POLL_SECONDS = 60.0, 5.0
"""Keepalive does not run while data is unacknowledged, and Linux before 6.15 retransmits it for 15 minutes."""

logger = logging.getLogger(__name__)


_small_hop_bytes = SMALL_HOP_BYTES


def set_core_count(core_count: float) -> None:
    """Declare the cores that this process has to itself, before its first connection starts.

    With too few for the I/O threads, the event loop's thread moves large hops too. That saves a copy, the switches
    between the threads, and cache misses (journal/cycles-per-byte.md).
    """
    global _small_hop_bytes
    _small_hop_bytes = SMALL_HOP_BYTES if core_count >= MINIMUM_CORE_COUNT_FOR_IO_THREADS else sys.maxsize


def set_poll_interval(get_seconds: Callable[[], float]) -> None:
    """Once all of the running loop's connections are drained, read them next `get_seconds()` after the last wakeup.

    The loop must have a connection. It then handles several frames per wakeup, with warm caches.
    """
    _dispatchers[asyncio.get_running_loop()].get_poll_seconds = get_seconds


def _ignore_frame(header: bytes, payload: Buffer) -> None:
    pass


class TlsConnection:
    """Implements `Connection`. A paused peer only makes the queue grow, because its kernel still responds."""

    def __init__(self, tcp_socket: socket.socket, stream: Stream, peer: Identity) -> None:
        self.peer = peer
        self.is_closed = False
        self._socket, self._stream = tcp_socket, stream
        self._loop = asyncio.get_running_loop()
        self._stream_id = next(_stream_ids)
        self._dispatcher: _Dispatcher | None = None
        self._on_frame: Callable[[bytes, Buffer], None] = _ignore_frame
        self._on_close: Callable[[], None] | None = None

    @property
    def queued_bytes(self) -> int:
        return self._stream.get_queued_bytes()

    @property
    def transfer_counts(self) -> TransferCounts:
        if self.is_closed:
            return TransferCounts()
        queued_bytes = self.queued_bytes  # An I/O thread may move them to the kernel meanwhile.
        tcp_info = self._socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, TCP_BYTE_COUNTERS.size)
        pending_segment_count, sent_bytes, received_bytes, unsent_bytes = TCP_BYTE_COUNTERS.unpack(tcp_info)
        return TransferCounts(received_bytes, sent_bytes, any((queued_bytes, pending_segment_count, unsent_bytes)))

    def read_delivery_state(self) -> DeliveryState:
        tcp_info = self._socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, TCP_DELIVERY_COUNTERS.size)
        retransmission_count, probe_count, delivered_bytes = TCP_DELIVERY_COUNTERS.unpack(tcp_info)
        (kernel_bytes,) = struct.unpack("i", fcntl.ioctl(self._socket, termios.TIOCOUTQ, bytes(4)))
        is_silent = retransmission_count >= SILENT_RETRANSMISSION_COUNT or probe_count >= SILENT_PROBE_COUNT
        return DeliveryState(delivered_bytes, kernel_bytes + self.queued_bytes, is_silent)

    def _close_if_silent(self) -> None:
        with contextlib.suppress(OSError):  # An engine's connection to its worker is not TCP.
            tcp_info = self._socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, TCP_ACKNOWLEDGEMENT_AGE.size)
            (age_milliseconds,) = TCP_ACKNOWLEDGEMENT_AGE.unpack(tcp_info)
            if age_milliseconds >= 1000 * SILENT_TIMEOUT_SECONDS and self.read_delivery_state().is_silent:
                self.close()

    def start(self, on_frame: Callable[[bytes, Buffer], None], on_close: Callable[[], None]) -> None:
        self._attach_stream()
        if self.is_closed:
            self._loop.call_soon(on_close)
            return
        self._on_frame, self._on_close = on_frame, on_close
        self._stream.start_reading()

    def send(self, header: bytes, payload: Buffer = b"", key: bytes | None = None, priority: int = 0) -> None:
        self._attach_stream()
        try:
            self._stream.send(header, payload, key, priority)
        except TlsError as error:
            self._abort(str(error))

    def discard(self, key_prefix: bytes) -> int:
        return self._stream.discard(key_prefix)

    def close(self) -> None:
        if self.is_closed:
            return
        self.is_closed = True
        self._stream.close()
        self._socket.close()
        if self._dispatcher:
            self._dispatcher.remove_connection(self._stream_id)
        self._dispatcher, self._on_frame = None, _ignore_frame
        on_close, self._on_close = self._on_close, None
        if on_close is not None and not self._loop.is_closed():
            self._loop.call_soon(on_close)

    def _attach_stream(self) -> None:
        """From its first use, the connection is referenced by the event loop until it is closed."""
        if self._dispatcher or self.is_closed:
            return
        payload_limit = MAXIMUM_CLIENT_PAYLOAD_BYTES if self.peer.role in ("holder", "admin") else MAXIMUM_PAYLOAD_BYTES
        limits = MAXIMUM_HEADER_BYTES, payload_limit, MAXIMUM_CONNECTION_BYTES
        try:
            self._dispatcher = _dispatchers.get(self._loop) or _Dispatcher(self._loop)
            self._dispatcher.connections[self._stream_id] = self
            self._stream.attach(self._dispatcher.engine, self._socket, self._stream_id, *limits)
        except (OSError, MemoryError) as error:
            self._abort(f"cannot attach it to an I/O thread: {error!r}")

    def _abort(self, reason: str) -> None:
        """`reason` is empty if the peer has closed the connection or is unreachable."""
        if reason:
            logger.warning("closing the connection to %s %r: %s", *self.peer, reason)
        self.close()


class _Dispatcher:
    """The I/O threads of one event loop. They exist while it has a connection in use."""

    def __init__(self, loop: asyncio.AbstractEventLoop) -> None:
        self.engine = Engine(IO_THREAD_COUNT, MAXIMUM_UNDELIVERED_BYTES, _small_hop_bytes)
        self.connections: dict[int, TlsConnection] = {}
        self._loop, self._is_flush_scheduled, self._has_reader = loop, False, False
        self.get_poll_seconds: Callable[[], float] = lambda: 0.0
        self._wakeup_time: float | None = None
        """Of the first poll since the connections were last drained."""
        self._poller = select.poll()
        self._poller.register(self.engine.fileno(), select.POLLIN)
        self._add_reader()
        self._silence_timer = loop.call_later(SILENCE_POLL_SECONDS, self._close_silent_connections)
        _dispatchers[loop] = self

    def _close_silent_connections(self) -> None:
        self._silence_timer = self._loop.call_later(SILENCE_POLL_SECONDS, self._close_silent_connections)
        for connection in list(self.connections.values()):
            connection._close_if_silent()

    def _schedule_poll(self, interval_seconds: float) -> None:
        """Poll on a timer while there are frames. Adding the reader costs a kernel's walk over all connections."""
        now = self._loop.time()
        wakeup_time = self._wakeup_time = self._wakeup_time or now
        if is_drained := not self._poller.poll(0):
            self._wakeup_time = None
        if self._has_reader:
            self._has_reader = False
            self._loop.remove_reader(self.engine.fileno())
        self._loop.call_later(max(wakeup_time + interval_seconds - now, 0) if is_drained else 0, self._poll_connections)

    def _poll_connections(self) -> None:
        if not self.connections:
            return
        if self._poller.poll(0):
            self._deliver_events()
        else:
            self._add_reader()

    def _add_reader(self) -> None:
        self._has_reader, self._wakeup_time = True, None
        self._loop.add_reader(self.engine.fileno(), self._deliver_events)

    def schedule_flush(self) -> None:
        """One wakeup serves all frames of one loop iteration. In a virtual machine it costs more than a frame."""
        if not self._is_flush_scheduled:
            self._is_flush_scheduled = True
            self._loop.call_soon(self._flush_frames)

    def _flush_frames(self) -> None:
        self._is_flush_scheduled = False
        self.engine.flush()

    def remove_connection(self, stream_id: int) -> None:
        del self.connections[stream_id]
        if not self.connections:
            _dispatchers.pop(self._loop, None)  # Garbage collection clears it before a finalizer can close.
            if not self._loop.is_closed():
                self._silence_timer.cancel()
                self._loop.remove_reader(self.engine.fileno())

    def _deliver_events(self) -> None:
        try:
            events = self.engine.take_events()
        except MemoryError:  # Frames are lost, and a connection must not continue after a gap.
            events = [(stream_id, b"no memory for received frames", None) for stream_id in self.connections]
        if (poll_seconds := self.get_poll_seconds()) >= MINIMUM_POLL_SECONDS:
            self._schedule_poll(poll_seconds)
        elif not self._has_reader:
            self._add_reader()
        for stream_id, header, payload in events:
            if (connection := self.connections.get(stream_id)) is None:
                continue
            if payload is None:
                connection._abort(header.decode())
                continue
            try:
                connection._on_frame(header, payload)
            except Exception as error:
                connection._abort(str(error) if isinstance(error, CodedKMeansError) else describe_exception(error))


_stream_ids = itertools.count()
_dispatchers: weakref.WeakValueDictionary[asyncio.AbstractEventLoop, _Dispatcher] = weakref.WeakValueDictionary()


def send_hop(header: bytes, messages: Sequence[tuple[TlsConnection, Buffer]], key: bytes | None, priority: int) -> None:
    """Implements `Network.send_hop` for connections of the running event loop."""
    dispatcher, frames = None, []
    for connection, payload in messages:
        dispatcher = connection._dispatcher or dispatcher
        frames.append((connection._stream, payload))
    if dispatcher and dispatcher.engine.send_hop(header, frames, key, priority):
        dispatcher.schedule_flush()


def _close_streams() -> None:
    for dispatcher in list(_dispatchers.values()):
        for connection in list(dispatcher.connections.values()):
            connection._stream.close()


# OpenSSL's exit handler frees state that the I/O threads use.
atexit.register(_close_streams)
# A forked child would encrypt with the same keys and nonces as its parent.
os.register_at_fork(after_in_child=_close_streams)
