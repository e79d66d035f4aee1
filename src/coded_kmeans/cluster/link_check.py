"""Probes the links from this machine to a cluster's processes, for `cluster check` (journal/sites.md).

A worker's probe reads the peer's preamble and greeting, and sends no greeting of its own, so the peer never registers
it. A complete connection with a worker's certificate would replace that worker's own, and disturb a running job.
"""

import asyncio
import socket
import ssl
import time
from collections.abc import Callable, Collection, Sequence, Set
from concurrent.futures import ThreadPoolExecutor
from typing import Literal, NamedTuple, TypeAlias

import msgspec

from coded_kmeans.api.config import ClusterConfig, CoordinatorConfig, Profile, WorkerConfig
from coded_kmeans.api.configuration import Configuration
from coded_kmeans.errors import CodedKMeansError, PermissionDeniedError
from coded_kmeans.net import handshake
from coded_kmeans.net.addresses import Routes, parse_address, route_address
from coded_kmeans.net.interface import Identity, Role
from coded_kmeans.net.peer_certificates import PeerCertificate
from coded_kmeans.net.proxy import select_proxy
from coded_kmeans.net.tls import CONNECT_TIMEOUT_SECONDS, TlsNetwork, create_ssl_context
from coded_kmeans.service.configuration_guard import ConfigurationGuard

PROBE_TIMEOUT_SECONDS = 5.0
PROBE_THREAD_COUNT = 128
_PADDING_PROTOCOLS = [f"{index:0250}" for index in range(36)]
"""As ALPN names, they make a ClientHello longer than a jumbo frame. Workers and coordinators ignore them."""

Kind: TypeAlias = Literal["certificate", "limit", "disk", "link", "clock", "service"]


class Finding(msgspec.Struct, frozen=True):
    """docs/deployment.md defines the fields."""

    kind: Kind
    subject: str
    problem: str | None = None
    site: str | None = None
    round_trip_milliseconds: float | None = None


class Peer(NamedTuple):
    identity: Identity
    address: str


def list_peers(role: Role, addresses: Sequence[str]) -> list[Peer]:
    return [Peer(Identity(role, str(index)), address) for index, address in enumerate(addresses)]


def _create_finding(
    cluster: ClusterConfig,
    routes: Routes,
    peer: Peer,
    problem: str | None,
    round_trip_milliseconds: float | None = None,
) -> Finding:
    role, site = (
        "etcd member" if peer.identity.role == "metadata" else peer.identity.role,
        cluster.find_site(peer.address),
    )
    subject = f"{role} {peer.identity.name} at {route_address(peer.address, routes)}"
    return Finding("link", subject, problem, site.name if site else None, round_trip_milliseconds)


async def probe_client_links(
    cluster: ClusterConfig, profile: Profile, peers: Sequence[Peer], revocation_ids: Collection[str]
) -> list[Finding]:
    """Connect as a client does, also through its proxy."""
    routes, semaphore = profile.create_routes(cluster), asyncio.Semaphore(PROBE_THREAD_COUNT)
    network = TlsNetwork(profile.ca_certificate, profile.certificate, profile.private_key, select_proxy, routes=routes)
    network.peer_certificates.add_revocations(revocation_ids)

    async def probe_link(peer: Peer) -> Finding:
        timeout_seconds, problem = CONNECT_TIMEOUT_SECONDS + PROBE_TIMEOUT_SECONDS, None
        try:
            async with semaphore, asyncio.timeout(timeout_seconds):
                (await network.connect(peer.address, peer.identity)).close()
        except TimeoutError:
            problem = _describe_silent_peer(timeout_seconds)
        except CodedKMeansError as error:
            problem = str(error)
        return _create_finding(cluster, routes, peer, problem)

    return await asyncio.gather(*map(probe_link, peers))


def probe_services(
    cluster: ClusterConfig,
    config: WorkerConfig | CoordinatorConfig,
    peers: Sequence[Peer],
    revocation_ids: Set[str] = frozenset(),
) -> list[Finding]:
    """Probe workers and coordinators as `config`, with full-size packets. Their certificates need no host name."""
    context = create_ssl_context(config.ca_certificate, config.certificate, config.private_key)
    context.check_hostname = False
    context.set_alpn_protocols(_PADDING_PROTOCOLS)
    role: Role = "worker" if isinstance(config, WorkerConfig) else "coordinator"
    identity, configuration = Identity(role, str(config.index)), Configuration.create(cluster)
    guard = ConfigurationGuard(identity, configuration, str(config.cluster), is_stored=True, store=lambda: None)

    def check_greeting(tls_socket: ssl.SSLSocket, peer: Peer) -> None:
        certificate = PeerCertificate.parse(tls_socket.getpeercert(), peer.address)
        if not revocation_ids.isdisjoint(certificate.revocation_ids):
            raise CodedKMeansError("its certificate is revoked")
        tls_socket.sendall(handshake.PREAMBLE.pack(handshake.PREAMBLE_MAGIC, handshake.PROTOCOL_VERSION))
        with tls_socket.makefile("rb") as stream:
            try:
                magic, version = handshake.parse_preamble(stream.read(handshake.PREAMBLE.size), "it")
            except PermissionDeniedError:
                raise CodedKMeansError(f"the certificate of this host's {role} {config.index} is revoked") from None
            handshake.check_protocol_version(version, "it")
            if magic == handshake.GREETING_MAGIC:
                byte_count = int.from_bytes(stream.read(handshake.GREETING_LENGTH.size), "little")
                guard.check_greeting(peer.identity, stream.read(byte_count))

    return probe_links(cluster, context, config.create_routes(cluster), peers, check_greeting)


def probe_links(
    cluster: ClusterConfig,
    context: ssl.SSLContext,
    routes: Routes,
    peers: Sequence[Peer],
    check_session: Callable[[ssl.SSLSocket, Peer], None] = lambda tls_socket, peer: None,
) -> list[Finding]:
    def probe_link(peer: Peer) -> Finding:
        problem = round_trip_milliseconds = None
        try:
            tcp_socket, connect_seconds = _open_socket(route_address(peer.address, routes))
            round_trip_milliseconds = round(1000 * connect_seconds, 1)
            with tcp_socket:
                _check_handshake(tcp_socket, context, peer, check_session)
        except CodedKMeansError as error:
            problem = str(error)
        return _create_finding(cluster, routes, peer, problem, round_trip_milliseconds)

    with ThreadPoolExecutor(PROBE_THREAD_COUNT) as executor:
        return list(executor.map(probe_link, peers))


def _open_socket(address: str) -> tuple[socket.socket, float]:
    """Return a connected socket and the duration of its TCP handshake. Like the services, prefer IPv4."""
    try:
        entries = socket.getaddrinfo(*parse_address(address), type=socket.SOCK_STREAM)
    except (OSError, UnicodeError) as error:
        raise CodedKMeansError(f"the name does not resolve: {error}") from error
    problems = []
    for *_, (host, port, *_) in sorted(entries, key=lambda entry: entry[0] != socket.AF_INET):
        start_time = time.monotonic()
        try:
            return socket.create_connection(
                (str(host), int(port)), PROBE_TIMEOUT_SECONDS
            ), time.monotonic() - start_time
        except TimeoutError:
            problems.append(
                f"{host!s} does not answer within {PROBE_TIMEOUT_SECONDS:g} seconds; check the host and the firewalls, "
                "or set private_address if both hosts are behind one NAT gateway"
            )
        except ConnectionRefusedError:
            problems.append(f"{host!s} refuses the connection; start the process, and check its listen_address")
        except OSError as error:
            problems.append(f"{host!s}: {error}")
    raise CodedKMeansError(problems[0])


def _describe_silent_peer(timeout_seconds: float) -> str:
    return (
        f"TCP connects, but TLS does not answer within {timeout_seconds:g} seconds; the process is paused, "
        "or the path drops full-size packets: check its MTU"
    )


def _check_handshake(
    tcp_socket: socket.socket, context: ssl.SSLContext, peer: Peer, check_session: Callable[[ssl.SSLSocket, Peer], None]
) -> None:
    try:
        with context.wrap_socket(tcp_socket, server_hostname=parse_address(peer.address)[0]) as tls_socket:
            identity = PeerCertificate.parse(tls_socket.getpeercert(), peer.address).identity
            if identity != peer.identity:
                raise CodedKMeansError(f"the process has the certificate of {identity.role} {identity.name!r}")
            check_session(tls_socket, peer)
    except TimeoutError:
        raise CodedKMeansError(_describe_silent_peer(PROBE_TIMEOUT_SECONDS)) from None
    except OSError as error:
        raise CodedKMeansError(f"the TLS handshake failed: {error}") from error
