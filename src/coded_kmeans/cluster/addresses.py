"""Loopback addresses for a local cluster."""

import secrets
import socket
from collections.abc import Sequence
from itertools import islice

from coded_kmeans.errors import CodedKMeansError
from coded_kmeans.net.addresses import get_local_host

_PORTS = range(10_000, 32_768)
"""Below the default ephemeral port ranges of Linux and macOS."""


def allocate_addresses(count: int, used_addresses: Sequence[str] = ()) -> list[str]:
    """Return `count` unused `host:port` addresses on one loopback host, which is that of any `used_addresses`.

    The host is random within 127.0.0.0/8, so the ports stay unused while the cluster is down: other clusters have
    other hosts, and outgoing connections originate from 127.0.0.1. Where only 127.0.0.1 exists, that is the host.
    """
    host = "127." + ".".join(str(2 + secrets.randbelow(253)) for _ in range(3))
    if used_addresses:
        host = get_host(used_addresses[0])
    elif not _can_bind(host, 0):
        host = "127.0.0.1"
    offset = secrets.randbelow(len(_PORTS))
    ports = (
        port
        for port in (*_PORTS[offset:], *_PORTS[:offset])
        if f"{host}:{port}" not in used_addresses and _can_bind(host, port)
    )
    addresses = [f"{host}:{port}" for port in islice(ports, count)]
    if len(addresses) < count:
        raise CodedKMeansError(f"{count} ports are required on {host}, but only {len(addresses)} are unused")
    return addresses


def get_host(address: str) -> str:
    return address.rpartition(":")[0].strip("[]")


def get_port(address: str) -> int:
    return int(address.rpartition(":")[2])


def list_certificate_hosts(address: str) -> tuple[str, ...]:
    """With 127.0.0.1, programs on the host itself can verify the certificate on the loopback interface."""
    return tuple(sorted({get_host(address), "127.0.0.1"}))


def is_listening(address: str) -> bool:
    try:
        socket.create_connection((get_local_host(address), get_port(address)), timeout=1).close()
    except OSError:
        return False
    return True


def _can_bind(host: str, port: int) -> bool:
    try:
        with socket.socket() as probe:
            probe.bind((host, port))
    except OSError:
        return False
    return True
