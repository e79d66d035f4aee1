"""`host:port` addresses, listening sockets, and the routes to hosts whose public address may be unreachable."""

import socket
from collections.abc import Mapping
from typing import TypeAlias

from coded_kmeans.errors import InvalidInputError

LISTEN_BACKLOG = 4096
IPV4_WILDCARD = "0.0.0.0"
DUAL_STACK_WILDCARD = "::"
"""Every IPv4 and IPv6 address of the host, or the former if it has no IPv6."""

Routes: TypeAlias = Mapping[str, str]
"""The host to connect to instead of a public one, on the same port. Many NAT gateways do not hairpin."""
NO_ROUTES: Routes = {}


def parse_address(address: str) -> tuple[str, int]:
    """Split `host:port`. An IPv6 host is enclosed in brackets."""
    host, _, port = address.rpartition(":")
    if not host or not port.isdecimal() or len(port) > 5 or int(port) > 65535:
        raise InvalidInputError(f"address {address!r} must have the form host:port, with a port of at most 65535")
    return host.removeprefix("[").removesuffix("]"), int(port)


def format_address(host: str, port: int) -> str:
    return f"[{host}]:{port}" if ":" in host else f"{host}:{port}"


def route_address(address: str, routes: Routes) -> str:
    host, port = parse_address(address)
    return format_address(routes[host], port) if host in routes else address


def get_local_host(listen_address: str) -> str:
    """Return the host at which a listener on `listen_address` is reached from its own machine."""
    host = parse_address(listen_address)[0]
    return "127.0.0.1" if host in (IPV4_WILDCARD, DUAL_STACK_WILDCARD) else host


def create_local_route(own_address: str, listen_address: str) -> dict[str, str]:
    """Return a process's route to its own host, or none if a gateway translates the ports."""
    host, port = parse_address(own_address)
    return {host: get_local_host(listen_address)} if port == parse_address(listen_address)[1] else {}


def create_server_socket(host: str, port: int) -> socket.socket:
    if host == DUAL_STACK_WILDCARD and not socket.has_dualstack_ipv6():
        host = IPV4_WILDCARD
    family = socket.AF_INET6 if ":" in host else socket.AF_INET
    is_dual_stack = host == DUAL_STACK_WILDCARD
    return socket.create_server((host, port), family=family, backlog=LISTEN_BACKLOG, dualstack_ipv6=is_dual_stack)
