"""Connection set-up: the TLS handshake, the peer's identity and the protocol version.

After the TLS handshake the client sends its preamble and the server answers with its own. In TLS 1.3 the
client finishes before the server has verified it, so that answer is also the proof of acceptance.
"""

import asyncio
import contextlib
import socket
import ssl
import struct
from collections.abc import Callable
from typing import Any, TypeVar, get_args

from coded_kmeans.errors import PermissionDeniedError, RefusedError, UnavailableError
from coded_kmeans.net.connection import TlsConnection, TlsSession
from coded_kmeans.net.interface import Identity, Role

PROTOCOL_VERSION = 1
PREAMBLE = struct.Struct("<4sI")
PREAMBLE_MAGIC = b"CKMS"
HANDSHAKE_TIMEOUT_SECONDS = 120.0
"""The limit for each wait on the peer. It allows for thousands of concurrent handshakes on one machine."""
_RECEIVE_BYTES = 4096

T = TypeVar("T")


async def establish_connection(
    tcp_socket: socket.socket, context: ssl.SSLContext, address: str, expected_peer: Identity | None
) -> TlsConnection:
    """Run the handshake with `address`, as the server if `expected_peer` is None. Close `tcp_socket` on failure."""
    incoming, outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
    ssl_object = context.wrap_bio(incoming, outgoing, server_side=expected_peer is None)
    session = TlsSession(tcp_socket, ssl_object, incoming, outgoing)
    with contextlib.ExitStack() as cleanup:
        cleanup.callback(tcp_socket.close)
        try:
            await _run_operation(session, ssl_object.do_handshake)
            peer = _get_peer_identity(ssl_object, address)
            if expected_peer is not None and peer != expected_peer:
                raise PermissionDeniedError(
                    f"{address} has the certificate of {peer.role} {peer.name!r}, "
                    f"expected {expected_peer.role} {expected_peer.name!r}"
                )
            await _exchange_preambles(session, address)
        except OSError as error:
            # Deliver the TLS alert, so that the peer can report the cause.
            with contextlib.suppress(OSError):
                tcp_socket.send(outgoing.read())
            raise _translate_error(error, address) from error
        cleanup.pop_all()
    return TlsConnection(session, peer)


def _translate_error(error: OSError, address: str) -> Exception:
    if isinstance(error, ssl.SSLCertVerificationError):
        return PermissionDeniedError(
            f"the certificate of {address} is not valid under this cluster's CA: {error.verify_message}"
        )
    if isinstance(error, ssl.SSLError) and "_ALERT_" in (error.reason or ""):
        return PermissionDeniedError(
            f"{address} rejected the TLS handshake ({error.reason}); "
            "both certificates must be valid and issued by the same cluster's CA"
        )
    return UnavailableError(f"TLS handshake with {address} failed: {error}")


def _get_peer_identity(ssl_object: ssl.SSLObject, address: str) -> Identity:
    certificate: Any = ssl_object.getpeercert()
    subject = {key: value for attributes in certificate["subject"] for key, value in attributes}
    role, name = subject.get("organizationalUnitName"), subject.get("commonName")
    if role is None or role not in get_args(Role) or not name:
        raise PermissionDeniedError(f"the certificate of {address} has no valid identity: OU={role!r}, CN={name!r}")
    return Identity(role, name)


async def _exchange_preambles(session: TlsSession, address: str) -> None:
    own_preamble = PREAMBLE.pack(PREAMBLE_MAGIC, PROTOCOL_VERSION)
    if not session.ssl_object.server_side:
        session.ssl_object.write(own_preamble)
    peer_preamble = await _run_operation(session, lambda: session.ssl_object.read(PREAMBLE.size))
    if len(peer_preamble) != PREAMBLE.size or not peer_preamble.startswith(PREAMBLE_MAGIC):
        raise RefusedError(f"{address} does not use the coded-kmeans protocol")
    if session.ssl_object.server_side:
        session.ssl_object.write(own_preamble)
        await _flush_output(session)
    _, peer_version = PREAMBLE.unpack(peer_preamble)
    if peer_version != PROTOCOL_VERSION:
        raise RefusedError(
            f"{address} uses protocol version {peer_version}, but this process uses protocol version {PROTOCOL_VERSION}"
        )


async def _run_operation(session: TlsSession, operation: Callable[[], T]) -> T:
    """Repeat a TLS operation, exchanging ciphertext with the peer, until it has enough input."""
    while True:
        try:
            return operation()
        except ssl.SSLWantReadError:
            pass
        await _flush_output(session)
        await _wait_until_readable(session.tcp_socket, HANDSHAKE_TIMEOUT_SECONDS)
        # Read even after the timeout: it also expires if this process was paused and the peer has answered.
        try:
            ciphertext = session.tcp_socket.recv(_RECEIVE_BYTES)
        except BlockingIOError:
            raise TimeoutError(f"no response within {HANDSHAKE_TIMEOUT_SECONDS:g} seconds") from None
        if not ciphertext:
            raise ConnectionResetError("connection closed by the peer")
        session.incoming.write(ciphertext)


async def _flush_output(session: TlsSession) -> None:
    if session.outgoing.pending:
        await asyncio.get_running_loop().sock_sendall(session.tcp_socket, session.outgoing.read())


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
