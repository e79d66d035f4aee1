"""Connection set-up: the TLS handshake, the peer's identity and the protocol version.

After the TLS handshake the client sends its preamble and the server answers with its own. In TLS 1.3 the
client finishes before the server has verified it, so that answer is also the proof of acceptance.

A worker or coordinator that accepts another one appends a greeting to its answer, and the client replies with its own.
A revoked one gets the greeting too and sends none, so that a worker which has missed its retirement learns of it.

A worker that dials a lane other than 0 sends one byte before the TLS handshake: LANE_FLAG plus the lane. It only
selects the process that runs the handshake.
"""

import asyncio
import contextlib
import functools
import socket
import struct
from collections.abc import Callable
from typing import NamedTuple, Protocol, TypeVar

from coded_kmeans.errors import (
    CodedKMeansError,
    OwnCertificateRevokedError,
    PermissionDeniedError,
    RefusedError,
    UnavailableError,
)
from coded_kmeans.net._transport import AlertError, CertificateError, Context, Stream
from coded_kmeans.net.connection import TlsConnection
from coded_kmeans.net.interface import MAXIMUM_LANE, Identity
from coded_kmeans.net.peer_certificates import PeerCertificate, PeerCertificates

PROTOCOL_VERSION = 7
PREAMBLE = struct.Struct("<4sI")
PREAMBLE_MAGIC = b"CKMS"
REVOKED_MAGIC = b"CKMR"
"""Replaces PREAMBLE_MAGIC if the peer's certificate is revoked."""
GREETING_MAGIC = b"CKMG"
"""Replaces PREAMBLE_MAGIC if a greeting follows. Only a client of the same protocol version gets it."""
GREETING_LENGTH = struct.Struct("<I")
MAXIMUM_GREETING_BYTES = 2**20
GREETING_ROLES = "worker", "coordinator"
LANE_FLAG = 0x80
"""The first byte of a TLS record is below this."""
HANDSHAKE_TIMEOUT_SECONDS = 120.0
"""The limit for each wait on the peer. It allows for thousands of concurrent handshakes on one machine."""
_RECEIVE_BYTES = 4096

T = TypeVar("T")


class GreetingHandler(Protocol):
    def create_greeting(self, peer: Identity) -> bytes: ...

    def check_greeting(self, peer: Identity, data: bytes) -> None:
        """Raise RefusedError to refuse the connection."""


class _Session(NamedTuple):
    tcp_socket: socket.socket
    stream: Stream
    is_server: bool


async def read_lane(tcp_socket: socket.socket) -> int:
    """Consume the client's request for a lane and return that lane, or return 0. Raise OSError if it sends nothing."""
    await _wait_until_readable(tcp_socket, HANDSHAKE_TIMEOUT_SECONDS)
    lane = int.from_bytes(tcp_socket.recv(1, socket.MSG_PEEK)) - LANE_FLAG
    if not 0 < lane <= MAXIMUM_LANE:
        return 0
    tcp_socket.recv(1)
    return lane


async def establish_connection(
    tcp_socket: socket.socket,
    context: Context,
    address: str,
    expected_peer: Identity | None,
    certificates: PeerCertificates,
    greeting_handler: GreetingHandler | None,
) -> TlsConnection:
    """Run the handshake with `address`, as the server if `expected_peer` is None. Close `tcp_socket` on failure."""
    stream = Stream(context, expected_peer is None)
    session = _Session(tcp_socket, stream, is_server=expected_peer is None)
    with contextlib.ExitStack() as cleanup:
        cleanup.callback(tcp_socket.close)
        try:
            certificate = PeerCertificate.parse(await _run_operation(session, stream.continue_handshake), address)
            peer = certificate.identity
            if peer.role == "monitor":
                raise PermissionDeniedError(f"the certificate of {address} is valid only for monitoring endpoints")
            if expected_peer is not None and peer != expected_peer:
                raise PermissionDeniedError(
                    f"{address} has the certificate of {peer.role} {peer.name!r}, "
                    f"expected {expected_peer.role} {expected_peer.name!r}"
                )
            description = f"{peer.role} {peer.name!r} at {address}"
            handler = greeting_handler if peer.role in GREETING_ROLES else None
            greeting = handler.create_greeting(peer) if handler else b""
            check_greeting = functools.partial(handler.check_greeting, peer) if handler else None
            peer_greeting = await _exchange_preambles(
                session, description, certificates.is_revoked(certificate), greeting, check_greeting
            )
            if certificates.is_revoked(certificate):  # A revocation may also arrive during the exchange.
                raise PermissionDeniedError(f"the certificate of {description} is revoked")
            if handler and peer_greeting:
                handler.check_greeting(peer, peer_greeting)
        except OSError as error:
            # Deliver the TLS alert, so that the peer can report the cause.
            with contextlib.suppress(OSError):
                tcp_socket.send(stream.take_ciphertext())
            raise _translate_error(error, address) from error
        cleanup.pop_all()
    connection = TlsConnection(tcp_socket, stream, peer)
    certificates.add_connection(connection, certificate)
    return connection


def _translate_error(error: OSError, address: str) -> Exception:
    if isinstance(error, CertificateError):
        return PermissionDeniedError(f"the certificate of {address} is not valid under this cluster's CA: {error}")
    if isinstance(error, AlertError):
        requirement = (
            "both hosts' OpenSSL configurations must enable a common 256-bit cipher suite and key exchange group"
            if "handshake failure" in str(error)
            else "both certificates must be valid and issued by the same cluster's CA"
        )
        return PermissionDeniedError(f"{address} rejected the TLS handshake ({error}); {requirement}")
    return UnavailableError(f"TLS handshake with {address} failed: {error}")


def parse_preamble(preamble: bytes, address: str) -> tuple[bytes, int]:
    """Return the magic and the protocol version, or raise if the peer at `address` refuses this process."""
    if preamble.startswith(REVOKED_MAGIC):
        raise OwnCertificateRevokedError(f"{address} refused the connection: this process's certificate is revoked")
    if len(preamble) != PREAMBLE.size or not preamble.startswith((PREAMBLE_MAGIC, GREETING_MAGIC)):
        raise RefusedError(f"{address} does not use the coded-kmeans protocol")
    magic, version = PREAMBLE.unpack(preamble)
    return magic, version


def check_protocol_version(peer_version: int, address: str) -> None:
    if peer_version != PROTOCOL_VERSION:
        raise RefusedError(
            f"{address} uses protocol version {peer_version}, "
            f"but this process uses protocol version {PROTOCOL_VERSION}; "
            "install the same release of coded-kmeans on both"
        )


async def _exchange_preambles(
    session: _Session,
    address: str,
    is_peer_revoked: bool,
    greeting: bytes,
    check_greeting: Callable[[bytes], None] | None,
) -> bytes:
    """Return the peer's greeting. It is empty if the server has none, or if the peer has none.

    `check_greeting` receives the greeting of a server that refuses this process as revoked.
    """
    own_preamble = PREAMBLE.pack(REVOKED_MAGIC if is_peer_revoked else PREAMBLE_MAGIC, PROTOCOL_VERSION)
    if not session.is_server:
        session.stream.write_plaintext(own_preamble)
        if is_peer_revoked:  # The server closes the connection without an answer.
            await _flush_output(session)
            return b""
    peer_preamble = await _run_operation(session, lambda: session.stream.read_plaintext(PREAMBLE.size))
    if check_greeting and not session.is_server and peer_preamble == PREAMBLE.pack(REVOKED_MAGIC, PROTOCOL_VERSION):
        with contextlib.suppress(OSError, CodedKMeansError):  # The revocation is the error to report.
            check_greeting(await _read_greeting(session))
    peer_magic, peer_version = parse_preamble(peer_preamble, address)
    if session.is_server and greeting and not is_peer_revoked and peer_version == PROTOCOL_VERSION:
        return await _exchange_greetings(session, PREAMBLE.pack(GREETING_MAGIC, PROTOCOL_VERSION), greeting)
    if session.is_server:
        session.stream.write_plaintext(own_preamble)
        if greeting and is_peer_revoked:
            session.stream.write_plaintext(GREETING_LENGTH.pack(len(greeting)) + greeting)
        await _flush_output(session)
    check_protocol_version(peer_version, address)
    has_greeting = not session.is_server and peer_magic == GREETING_MAGIC
    return await _exchange_greetings(session, b"", greeting) if has_greeting else b""


async def _exchange_greetings(session: _Session, preamble: bytes, greeting: bytes) -> bytes:
    """Both sides send before they check, so that each can report a difference."""
    session.stream.write_plaintext(preamble + GREETING_LENGTH.pack(len(greeting)) + greeting)
    await _flush_output(session)
    return await _read_greeting(session)


async def _read_greeting(session: _Session) -> bytes:
    [byte_count] = GREETING_LENGTH.unpack(await _read_exactly(session, GREETING_LENGTH.size))
    if byte_count > MAXIMUM_GREETING_BYTES:
        raise RefusedError(f"a greeting has {byte_count} bytes; the limit is {MAXIMUM_GREETING_BYTES}")
    return await _read_exactly(session, byte_count)


async def _read_exactly(session: _Session, byte_count: int) -> bytes:
    data = b""
    while len(data) < byte_count:
        read = functools.partial(session.stream.read_plaintext, min(byte_count - len(data), _RECEIVE_BYTES))
        data += await _run_operation(session, read)
    return data


async def _run_operation(session: _Session, operation: Callable[[], T | None]) -> T:
    """Repeat a TLS operation, exchanging ciphertext with the peer, until it has enough input."""
    while (result := operation()) is None:
        await _flush_output(session)
        await _wait_until_readable(session.tcp_socket, HANDSHAKE_TIMEOUT_SECONDS)
        # Read even after the timeout: it also expires if this process was paused and the peer has answered.
        try:
            ciphertext = session.tcp_socket.recv(_RECEIVE_BYTES)
        except BlockingIOError:
            raise TimeoutError(f"no response within {HANDSHAKE_TIMEOUT_SECONDS:g} seconds") from None
        if not ciphertext:
            raise ConnectionResetError("connection closed by the peer")
        session.stream.add_ciphertext(ciphertext)
    return result


async def _flush_output(session: _Session) -> None:
    if ciphertext := session.stream.take_ciphertext():
        await asyncio.get_running_loop().sock_sendall(session.tcp_socket, ciphertext)


async def _wait_until_readable(tcp_socket: socket.socket, timeout_seconds: float) -> None:
    """Return when `tcp_socket` is readable or `timeout_seconds` have elapsed."""
    loop = asyncio.get_running_loop()
    is_ready = asyncio.Event()
    timer = loop.call_later(timeout_seconds, is_ready.set)
    loop.add_reader(tcp_socket.fileno(), is_ready.set)
    try:
        await is_ready.wait()
    finally:
        timer.cancel()
        loop.remove_reader(tcp_socket.fileno())
