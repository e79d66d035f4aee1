"""An established TLS connection: a non-blocking socket, memory BIOs and a queue of unsent frames.

The event loop only reports readiness. asyncio's TLS transports need more memory per connection,
and their write buffers cannot discard a frame.
"""

import asyncio
import logging
import socket
import ssl
from collections import deque
from collections.abc import Callable, Hashable
from typing import NamedTuple

from coded_kmeans.errors import CodedKMeansError
from coded_kmeans.net.diagnostics import describe_exception
from coded_kmeans.net.framing import FrameParser, encode_frame
from coded_kmeans.net.interface import MAXIMUM_CONNECTION_BYTES, MAXIMUM_PAYLOAD_BYTES, Buffer, Identity

MAXIMUM_CLIENT_PAYLOAD_BYTES = 32 * 2**20
"""The payload limit for frames from holders and administrators."""
CHUNK_BYTES = 48 * 2**10
"""Bytes per system call: three TLS records. A memory BIO never shrinks, so this also sets the memory per connection."""
CHUNKS_PER_CALLBACK = 16
"""Bounds the time for which one connection occupies the event loop."""

logger = logging.getLogger(__name__)


class TlsSession(NamedTuple):
    """A socket and its TLS state. Ciphertext passes through `incoming` and `outgoing`."""

    tcp_socket: socket.socket
    ssl_object: ssl.SSLObject
    incoming: ssl.MemoryBIO
    outgoing: ssl.MemoryBIO


class TlsConnection:
    """Implements `Connection`. It has no timeout: a paused peer only makes the queue grow."""

    def __init__(self, session: TlsSession, peer: Identity) -> None:
        self.peer = peer
        self.is_closed = False
        self._socket, self._ssl_object, self._incoming, self._outgoing = session
        self._loop = asyncio.get_running_loop()
        self._on_close: Callable[[], None] | None = None
        # Unsent data, in stream order. Only whole frames in `_queue` can be discarded.
        self._ciphertext: Buffer = b""
        self._plaintext: Buffer = b""
        self._queue: deque[tuple[Hashable, bytes]] = deque()
        self._queue_bytes = 0
        self._is_write_pending = False
        self._encrypted_bytes = 0

    @property
    def queued_bytes(self) -> int:
        return len(self._ciphertext) + len(self._plaintext) + self._queue_bytes

    def start(self, on_frame: Callable[[bytes, Buffer], None], on_close: Callable[[], None]) -> None:
        if self.is_closed:
            self._loop.call_soon(on_close)
            return
        self._on_close = on_close
        is_client = self.peer.role in ("holder", "admin")
        parser = FrameParser(MAXIMUM_CLIENT_PAYLOAD_BYTES if is_client else MAXIMUM_PAYLOAD_BYTES, on_frame)
        self._loop.add_reader(self._socket.fileno(), self._receive_frames, parser)
        # The last read of the handshake may have included frames.
        self._loop.call_soon(self._decrypt_frames, parser)

    def send(self, header: bytes, payload: Buffer = b"", key: Hashable = None) -> None:
        if self.is_closed:
            return
        frame = encode_frame(header, payload)
        if self._is_write_pending:
            self._queue.append((key, frame))
            self._queue_bytes += len(frame)
            return
        self._plaintext = frame
        self._write_frames()

    def discard(self, key: Hashable) -> None:
        if self._queue:
            self._queue = deque(entry for entry in self._queue if entry[0] != key)
            self._queue_bytes = sum(len(frame) for _, frame in self._queue)

    def close(self) -> None:
        if self.is_closed:
            return
        self.is_closed = True
        self._ciphertext = self._plaintext = b""
        self._queue.clear()
        self._queue_bytes = 0
        on_close, self._on_close = self._on_close, None
        if not self._loop.is_closed():
            self._loop.remove_reader(self._socket.fileno())
            self._loop.remove_writer(self._socket.fileno())
            if on_close is not None:
                self._loop.call_soon(on_close)
        self._socket.close()

    def _write_frames(self) -> None:
        try:
            is_write_pending = self._write_chunks()
        except BlockingIOError:
            is_write_pending = True
        except OSError:
            self.close()
            return
        if is_write_pending != self._is_write_pending:
            self._is_write_pending = is_write_pending
            if is_write_pending:
                self._loop.add_writer(self._socket.fileno(), self._write_frames)
            else:
                self._loop.remove_writer(self._socket.fileno())

    def _write_chunks(self) -> bool:
        """Encrypt and send chunks while the socket accepts them. Return whether unsent data remains."""
        for _ in range(CHUNKS_PER_CALLBACK):
            if not self._ciphertext:
                if not self._plaintext:
                    if not self._queue:
                        return False
                    self._plaintext = self._queue.popleft()[1]
                    self._queue_bytes -= len(self._plaintext)
                written_bytes = self._ssl_object.write(self._plaintext[:CHUNK_BYTES])
                self._plaintext = _remove_prefix(self._plaintext, written_bytes)
                self._ciphertext = self._outgoing.read()
                self._encrypted_bytes += len(self._ciphertext)
                if self._encrypted_bytes > MAXIMUM_CONNECTION_BYTES:
                    logger.warning("closing the connection to %s %r: its TLS key reached its usage limit", *self.peer)
                    raise ConnectionAbortedError
            flags = socket.MSG_MORE if self._plaintext else 0  # Fills segments that are larger than a chunk.
            self._ciphertext = _remove_prefix(self._ciphertext, self._socket.send(self._ciphertext, flags))
        return True

    def _receive_frames(self, parser: FrameParser) -> None:
        for _ in range(CHUNKS_PER_CALLBACK):
            try:
                ciphertext = self._socket.recv(CHUNK_BYTES)
            except BlockingIOError:
                return
            except OSError:
                ciphertext = b""
            if not ciphertext:
                self.close()
                return
            self._incoming.write(ciphertext)
            self._decrypt_frames(parser)
            if len(ciphertext) < CHUNK_BYTES or self.is_closed:
                return

    def _decrypt_frames(self, parser: FrameParser) -> None:
        try:
            while not self.is_closed and (self._incoming.pending or self._ssl_object.pending()):
                byte_count: int = self._ssl_object.read(len(parser.buffer), parser.buffer)  # type: ignore[assignment]
                if byte_count:
                    parser.advance(byte_count)
                else:
                    self.close()
        except ssl.SSLWantReadError:
            pass
        except Exception as error:
            reason = error if isinstance(error, CodedKMeansError | ssl.SSLError) else describe_exception(error)
            logger.warning("closing the connection to %s %r: %s", *self.peer, reason)
            self.close()


def _remove_prefix(data: Buffer, byte_count: int) -> Buffer:
    """Return `data[byte_count:]` without a copy. An empty result does not keep `data` alive."""
    return memoryview(data)[byte_count:] if byte_count < len(data) else b""
