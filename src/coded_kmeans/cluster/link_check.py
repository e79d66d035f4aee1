"""Probes the links from this machine to a cluster's processes, for `cluster check` (journal/sites.md).

A probe ends after the TLS handshake. A complete connection with a worker's certificate would replace that worker's
own connection at the peer, and disturb a running job.
"""

import socket
import ssl
import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import Literal, NamedTuple, TypeAlias

import msgspec

from coded_kmeans.api.config import ClusterConfig
from coded_kmeans.errors import CodedKMeansError
from coded_kmeans.net.addresses import Routes, parse_address, route_address
from coded_kmeans.net.interface import Identity, Role
from coded_kmeans.net.peer_certificates import PeerCertificate

PROBE_TIMEOUT_SECONDS = 5.0
PROBE_THREAD_COUNT = 128
_PADDING_PROTOCOLS = [f"{index:0250}" for index in range(36)]
"""As ALPN names, they make a ClientHello longer than a jumbo frame. Workers and coordinators ignore them."""

Kind: TypeAlias = Literal["certificate", "limit", "link", "clock", "service"]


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


def probe_services(cluster: ClusterConfig, context: ssl.SSLContext, routes: Routes) -> list[Finding]:
    """Probe every worker and coordinator with full-size packets. Their certificates identify them without a host."""
    context.check_hostname = False
    context.set_alpn_protocols(_PADDING_PROTOCOLS)
    peers = list_peers("worker", cluster.worker_addresses) + list_peers("coordinator", cluster.coordinator_addresses)
    return probe_links(cluster, context, routes, peers)


def probe_links(
    cluster: ClusterConfig, context: ssl.SSLContext, routes: Routes, peers: Sequence[Peer]
) -> list[Finding]:
    def probe_link(peer: Peer) -> Finding:
        address, site = route_address(peer.address, routes), cluster.find_site(peer.address)
        role = "etcd member" if peer.identity.role == "metadata" else peer.identity.role
        problem = round_trip_milliseconds = None
        try:
            tcp_socket, connect_seconds = _open_socket(address)
            round_trip_milliseconds = round(1000 * connect_seconds, 1)
            with tcp_socket:
                _check_handshake(tcp_socket, context, peer)
        except CodedKMeansError as error:
            problem = str(error)
        subject = f"{role} {peer.identity.name} at {address}"
        return Finding("link", subject, problem, site.name if site else None, round_trip_milliseconds)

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


def _check_handshake(tcp_socket: socket.socket, context: ssl.SSLContext, peer: Peer) -> None:
    try:
        with context.wrap_socket(tcp_socket, server_hostname=parse_address(peer.address)[0]) as tls_socket:
            identity = PeerCertificate.parse(tls_socket.getpeercert(), peer.address).identity
    except TimeoutError:
        raise CodedKMeansError(
            f"TCP connects, but TLS does not answer within {PROBE_TIMEOUT_SECONDS:g} seconds; the process is paused, "
            "or the path drops full-size packets: check its MTU"
        ) from None
    except OSError as error:
        raise CodedKMeansError(f"the TLS handshake failed: {error}") from error
    if identity != peer.identity:
        raise CodedKMeansError(f"the process has the certificate of {identity.role} {identity.name!r}")
