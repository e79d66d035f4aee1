"""Frames over mutual TLS 1.3, with OpenSSL and I/O threads. The source is in native/."""

import socket
from collections.abc import Sequence
from typing import Any

from coded_kmeans.net.interface import Buffer

class TlsError(OSError): ...

class CertificateError(TlsError):
    """The peer's certificate is not valid under the CA."""

class AlertError(TlsError):
    """The peer has sent a TLS alert."""

class Context:
    """For clients and servers. It trusts only `ca_certificate`, and requires a certificate of every peer.

    Raises LookupError if the host's OpenSSL configuration enables no TLS 1.3 cipher suite with a 256-bit key.
    """

    def __init__(self, ca_certificate: bytes, certificate: bytes, private_key: bytes, /) -> None: ...

class Engine:
    """I/O threads. They pause while the events that have not been taken exceed `maximum_event_bytes`.

    The caller's thread moves the hops below `small_hop_bytes`. With `sys.maxsize`, it also writes all that a socket
    takes, and the I/O threads only write the backlog of full sockets.
    """

    def __init__(self, thread_count: int, maximum_event_bytes: int, small_hop_bytes: int, /) -> None: ...
    def fileno(self) -> int:
        """Return a descriptor that is readable while `take_events` has work."""

    def take_events(self) -> list[tuple[int, bytes, Buffer | None]]:
        """Return the stream id, header and payload of each received frame.

        A stream's last event has no payload. Its header is an error message, or empty if the connection just ended.
        """

    def send_hop(
        self, header: bytes, messages: Sequence[tuple[Stream, Buffer]], key: bytes | None, priority: int, /
    ) -> bool:
        """Send or queue a copy of each payload, and return whether `flush` must follow.

        Streams of no engine or of another are skipped.
        """

    def flush(self) -> None:
        """Wake the I/O threads for the frames that `send_hop` has queued."""

class Stream:
    """One connection. Until `attach`, the caller moves the ciphertext, and None means that more of it is needed."""

    def __init__(self, context: Context, is_server: bool, /) -> None: ...
    def add_ciphertext(self, ciphertext: bytes, /) -> None: ...
    def take_ciphertext(self) -> bytes: ...
    def continue_handshake(self) -> dict[str, Any] | None:
        """Return `subject`, `serialNumber` and `notAfter` of the verified peer, as `ssl.SSLObject.getpeercert` does."""

    def read_plaintext(self, byte_count: int, /) -> bytes | None: ...
    def write_plaintext(self, plaintext: bytes, /) -> None: ...
    def attach(
        self,
        engine: Engine,
        tcp_socket: socket.socket,
        stream_id: int,
        maximum_header_bytes: int,
        maximum_payload_bytes: int,
        maximum_encrypted_bytes: int,
        /,
    ) -> None:
        """Hand the stream to an I/O thread. The non-blocking `tcp_socket` must stay open until `close`."""

    def start_reading(self) -> None: ...
    def send(self, header: bytes, payload: Buffer, key: bytes | None, priority: int, /) -> None:
        """Queue a frame, and begin to write it if the stream is idle. After a TlsError, the caller must close."""

    def discard(self, key_prefix: bytes, /) -> int: ...
    def get_queued_bytes(self) -> int: ...
    def close(self) -> None: ...
