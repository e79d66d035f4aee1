"""`Network` on TCP sockets with mutual TLS 1.3."""

import asyncio
import contextlib
import logging
import os
import socket
import ssl
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from typing import TYPE_CHECKING, Any, cast

from coded_kmeans.errors import CodedKMeansError, InvalidInputError, UnavailableError
from coded_kmeans.net._transport import Context
from coded_kmeans.net.addresses import NO_ROUTES, Routes, create_server_socket, parse_address, route_address
from coded_kmeans.net.connection import TlsConnection, send_hop
from coded_kmeans.net.handshake import LANE_FLAG, GreetingHandler, establish_connection, read_lane
from coded_kmeans.net.interface import Buffer, Connection, Identity, LaneHandler, LaneSocket, Listener
from coded_kmeans.net.peer_certificates import PeerCertificates
from coded_kmeans.net.resolver import resolve_host

if TYPE_CHECKING:
    from coded_kmeans.net.proxy import Proxy

CONNECT_TIMEOUT_SECONDS = 10.0
"""The limit for the TCP handshake, which the kernel completes even for a paused process, and for CONNECT."""
ACCEPT_RETRY_SECONDS = 1.0
# From <linux/tcp.h>. The `socket` module has only the constants of the headers that Python was built with.
TCP_NOTSENT_LOWAT = 25
TCP_RTO_MAX_MS = 44
TCP_OPTIONS = {
    socket.TCP_NODELAY: 1,
    # Keepalive detects a rebooted host with the next probe, and an unreachable one after 60 seconds.
    # The kernel of a paused process answers the probes.
    socket.TCP_KEEPIDLE: 5,
    socket.TCP_KEEPINTVL: 5,
    socket.TCP_KEEPCNT: 11,
    # Unsent data beyond this size stays in the connection's queue, where it can be discarded.
    TCP_NOTSENT_LOWAT: 256 * 2**10,
}
MAXIMUM_RETRANSMISSION_TIMEOUT_MILLISECONDS = 5000
"""Bounds the delay after a partition heals. Unacknowledged data then aborts the connection after about 63 seconds."""

logger = logging.getLogger(__name__)


def create_ssl_context(
    ca_certificate: Path, certificate: Path, private_key: Path, *, server_side: bool = False
) -> ssl.SSLContext:
    """Create a mutual TLS 1.3 context for HTTPS that trusts only `ca_certificate`. A client checks host names."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER if server_side else ssl.PROTOCOL_TLS_CLIENT)
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    context.verify_mode = ssl.CERT_REQUIRED
    context.hostname_checks_common_name = False
    context.options |= ssl.OP_NO_TICKET
    if server_side:
        context.num_tickets = 0
    with _translate_load_error(ca_certificate, certificate, private_key):
        context.load_verify_locations(ca_certificate)
        context.load_cert_chain(certificate, private_key)
    return context


@contextlib.contextmanager
def _translate_load_error(ca_certificate: Path, certificate: Path, private_key: Path) -> Iterator[None]:
    try:
        yield
    except OSError as error:
        raise InvalidInputError(
            f"cannot load ca_certificate={ca_certificate}, certificate={certificate} "
            f"and private_key={private_key}: {error}"
        ) from error


class TlsNetwork:
    """Implements `Network`. Peers are authenticated by the subject of their certificate, not by host name.

    `select_proxy` maps a peer's host and port to its proxy. Servers leave it out, and always connect directly.
    """

    def __init__(
        self,
        ca_certificate: Path,
        certificate: Path,
        private_key: Path,
        select_proxy: Callable[[str, int], "Proxy | None"] = lambda _host, _port: None,
        greeting_handler: GreetingHandler | None = None,
        routes: Routes = NO_ROUTES,
    ) -> None:
        self._select_proxy, self._greeting_handler, self.routes = select_proxy, greeting_handler, routes
        try:
            with _translate_load_error(ca_certificate, certificate, private_key):
                self._context = Context(os.fsencode(ca_certificate), os.fsencode(certificate), os.fsencode(private_key))
        except LookupError as error:
            raise CodedKMeansError(f"{error} in this host's OpenSSL configuration; add one to Ciphersuites") from error
        self.peer_certificates = PeerCertificates()

    async def listen(
        self, address: str, on_connection: Callable[[Connection], None], on_lane_socket: LaneHandler | None = None
    ) -> Listener:
        try:
            _, (host, port, *_) = (await _resolve_address(address))[0]
            server_socket = create_server_socket(host, port)
        except OSError as error:
            raise CodedKMeansError(f"cannot listen on {address}: {error}") from error
        return _TlsListener(server_socket, self, on_connection, on_lane_socket)

    async def accept(self, lane_socket: LaneSocket) -> Connection:
        tcp_socket, address = cast(socket.socket, lane_socket), "a disconnected or local peer"
        with contextlib.suppress(OSError, ValueError):
            host, port, *_ = tcp_socket.getpeername()
            address = f"{host}:{port}"
        return await self._establish_connection(tcp_socket, address, None)

    async def connect_socket(self, peer_socket: socket.socket, address: str, expected_peer: Identity) -> Connection:
        """Run the client's handshake on the connected, non-blocking `peer_socket`. `address` is for error messages."""
        return await self._establish_connection(peer_socket, address, expected_peer)

    async def _establish_connection(
        self, peer_socket: socket.socket, address: str, peer: Identity | None
    ) -> Connection:
        return await establish_connection(
            peer_socket, self._context, address, peer, self.peer_certificates, self._greeting_handler
        )

    async def connect(self, address: str, expected_peer: Identity, lane: int = 0) -> Connection:
        address = route_address(address, self.routes)
        proxy = self._select_proxy(*parse_address(address))
        route = f"{address} through proxy {proxy.address}" if proxy else address
        try:
            tcp_socket = await (_connect_tunnel(proxy, address) if proxy else _connect_address(address))
        except OSError as error:
            reason = str(error) or f"no response within {CONNECT_TIMEOUT_SECONDS:g} seconds"
            raise UnavailableError(
                f"cannot connect to {expected_peer.role} {expected_peer.name} at {route}: {reason}"
            ) from error
        if lane:
            with contextlib.suppress(OSError):  # The handshake then fails too.
                tcp_socket.send(bytes([LANE_FLAG + lane]))
        return await self.connect_socket(tcp_socket, route, expected_peer)

    def send_hop(
        self, header: bytes, messages: Sequence[tuple[Connection, Buffer]], key: bytes | None, priority: int
    ) -> None:
        send_hop(header, cast("Sequence[tuple[TlsConnection, Buffer]]", messages), key, priority)


class _TlsListener:
    def __init__(
        self,
        server_socket: socket.socket,
        network: TlsNetwork,
        on_connection: Callable[[Connection], None],
        on_lane_socket: LaneHandler | None,
    ) -> None:
        self._socket, self._network = server_socket, network
        self._on_connection, self._on_lane_socket = on_connection, on_lane_socket
        self._loop = asyncio.get_running_loop()
        self._handshakes: set[asyncio.Task[None]] = set()
        self._is_closed = False
        server_socket.setblocking(False)
        self._start_accepting()

    def close(self) -> None:
        """Stop accepting and abort unfinished handshakes. Established connections stay open."""
        if self._is_closed:
            return
        self._is_closed = True
        self._loop.remove_reader(self._socket.fileno())
        self._socket.close()
        for task in self._handshakes:
            task.cancel()

    def _start_accepting(self) -> None:
        if not self._is_closed:
            self._loop.add_reader(self._socket.fileno(), self._accept_socket)

    def _accept_socket(self) -> None:
        try:
            tcp_socket, (host, port, *_) = self._socket.accept()
            _configure_socket(tcp_socket)
        except (BlockingIOError, ConnectionError):
            return
        except OSError as error:
            logger.error("cannot accept a connection, retrying in %g seconds: %s", ACCEPT_RETRY_SECONDS, error)
            self._loop.remove_reader(self._socket.fileno())
            self._loop.call_later(ACCEPT_RETRY_SECONDS, self._start_accepting)
            return
        task = self._loop.create_task(self._accept_connection(tcp_socket, f"{host}:{port}"))
        self._handshakes.add(task)
        task.add_done_callback(self._handshakes.discard)
        task.add_done_callback(lambda _: tcp_socket.close() if task.cancelled() else None)

    async def _accept_connection(self, tcp_socket: socket.socket, address: str) -> None:
        try:
            if self._on_lane_socket and (lane := await read_lane(tcp_socket)):
                self._on_lane_socket(lane, tcp_socket)
                return
        except OSError:
            tcp_socket.close()
            return
        try:
            connection = await self._network._establish_connection(tcp_socket, address, None)
        except CodedKMeansError as error:
            logger.log(logging.DEBUG if isinstance(error, UnavailableError) else logging.WARNING, "%s", error)
            return
        try:
            self._on_connection(connection)
        except Exception:
            connection.close()
            raise


async def _resolve_address(address: str) -> list[tuple[int, Any]]:
    """Return (family, socket address) pairs, IPv4 first."""
    host, port = parse_address(address)
    try:
        entries = await resolve_host(host, port, type=socket.SOCK_STREAM)
    except UnicodeError as error:
        raise InvalidInputError(f"address {address!r} has an invalid host name") from error
    return sorted(((entry[0], entry[4]) for entry in entries), key=lambda pair: pair[0] != socket.AF_INET)


async def _connect_address(address: str) -> socket.socket:
    """Connect to the first resolved address that answers, or raise the error of the first one."""
    errors = []
    for family, socket_address in await _resolve_address(address):
        try:
            return await _connect_socket(family, socket_address)
        except OSError as error:
            errors.append(error)
    raise errors[0]


async def _connect_tunnel(proxy: "Proxy", address: str) -> socket.socket:
    with contextlib.ExitStack() as cleanup:
        tcp_socket = cleanup.enter_context(await _connect_address(proxy.address))
        async with asyncio.timeout(CONNECT_TIMEOUT_SECONDS):
            await proxy.open_tunnel(tcp_socket, address)
        cleanup.pop_all()
    return tcp_socket


async def _connect_socket(family: int, socket_address: Any) -> socket.socket:
    tcp_socket = socket.socket(family, socket.SOCK_STREAM)
    try:
        _configure_socket(tcp_socket)
        # Without this option, the ephemeral port could block a local process that restarts and listens on it.
        tcp_socket.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        async with asyncio.timeout(CONNECT_TIMEOUT_SECONDS):
            await asyncio.get_running_loop().sock_connect(tcp_socket, socket_address)
    except BaseException:
        tcp_socket.close()
        raise
    return tcp_socket


def _configure_socket(tcp_socket: socket.socket) -> None:
    tcp_socket.setblocking(False)
    tcp_socket.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    for option, value in TCP_OPTIONS.items():
        tcp_socket.setsockopt(socket.IPPROTO_TCP, option, value)
    with contextlib.suppress(OSError):  # Linux has this option from version 6.15.
        tcp_socket.setsockopt(socket.IPPROTO_TCP, TCP_RTO_MAX_MS, MAXIMUM_RETRANSMISSION_TIMEOUT_MILLISECONDS)
