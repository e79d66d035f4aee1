"""HTTP CONNECT tunnels for clients. The proxy relays the TLS stream, so it sees addresses, sizes and times only."""

import asyncio
import base64
import contextlib
import http.client
import ipaddress
import re
import socket
import urllib.request
from dataclasses import dataclass, field
from urllib.parse import unquote_to_bytes, urlsplit

import h11

from coded_kmeans.errors import InvalidInputError, PermissionDeniedError

_RECEIVE_BYTES = 4096
_MAXIMUM_LINE_BYTES = 2**16
_FRAMING_FIELD_NAME = re.compile(rb"^(content-length|transfer-encoding):", re.IGNORECASE | re.MULTILINE)
"""RFC 9110 (9.3.6) requires ignoring these in a 2xx response to CONNECT, but h11 validates them. No body is read."""
_CREDENTIALS_ADVICE = (
    "set HTTPS_PROXY to http://USER:PASSWORD@HOST:PORT with valid credentials for Basic authentication"
)
_ADVICE_BY_STATUS = {
    401: _CREDENTIALS_ADVICE,
    403: "have the proxy allow CONNECT to that host and port, or add the host to NO_PROXY",
    407: _CREDENTIALS_ADVICE,
}
"""The statuses that a retry does not change. Any other one may mean that the peer is down."""


@dataclass(frozen=True)
class Proxy:
    address: str
    authorization: bytes | None = field(repr=False)

    @classmethod
    def parse_url(cls, url: str) -> "Proxy":
        """The error never quotes `url`, which may contain a password."""
        with contextlib.suppress(ValueError):
            parts = urlsplit(url if "://" in url else f"http://{url}")
            # An unescaped /, ? or # in a password ends the authority early, and would put the credentials in `address`.
            if parts.scheme == "http" and parts.hostname and "@" not in parts.path + parts.query + parts.fragment:
                host = f"[{parts.hostname}]" if ":" in parts.hostname else parts.hostname
                credentials = unquote_to_bytes(f"{parts.username}:{parts.password or ''}")
                authorization = b"Basic " + base64.b64encode(credentials) if parts.username else None
                return cls(f"{host}:{parts.port or http.client.HTTP_PORT}", authorization)
        raise InvalidInputError(
            "HTTPS_PROXY must have the form http://[USER:PASSWORD@]HOST[:PORT], with USER and PASSWORD "
            "percent-encoded; https:// and SOCKS proxies are not supported"
        )

    async def open_tunnel(self, tcp_socket: socket.socket, address: str) -> None:
        """Turn `tcp_socket`, which is connected to the proxy, into a tunnel to `address`. The proxy resolves it."""
        loop, connection = asyncio.get_running_loop(), h11.Connection(h11.CLIENT)
        headers = [(b"Host", address.encode())]
        if self.authorization:
            headers.append((b"Proxy-Authorization", self.authorization))
        try:
            request = h11.Request(method="CONNECT", target=address.encode(), headers=headers)
            await loop.sock_sendall(tcp_socket, connection.send(request) + connection.send(h11.EndOfMessage()))
            partial_line = b""
            # A TLS server sends nothing before the client does, so no read can consume bytes of the tunnel.
            while not isinstance(response := connection.next_event(), h11.Response):
                if response is h11.NEED_DATA:
                    lines, partial_line = await _receive_lines(tcp_socket, partial_line)
                    connection.receive_data(_FRAMING_FIELD_NAME.sub(b"Ignored:", lines))
        except h11.ProtocolError:  # Its message may quote the proxy's bytes, and those may repeat the credentials.
            raise ConnectionError("the proxy sent no valid HTTP response to CONNECT") from None
        status = f"{response.status_code} {http.client.responses.get(response.status_code, '')}".strip()
        if advice := _ADVICE_BY_STATUS.get(response.status_code):
            raise PermissionDeniedError(
                f"proxy {self.address} refused CONNECT {address} with status {status}; {advice}"
            )
        if response.status_code >= 300:
            raise ConnectionError(f"the proxy answered CONNECT with status {status}")


async def _receive_lines(tcp_socket: socket.socket, buffer: bytes) -> tuple[bytes, bytes]:
    """Return complete lines and the partial line after them. No lines means end of file or too long a line."""
    while b"\n" not in buffer and len(buffer) < _MAXIMUM_LINE_BYTES:
        if not (data := await asyncio.get_running_loop().sock_recv(tcp_socket, _RECEIVE_BYTES)):
            break
        buffer += data
    lines, newline, partial_line = buffer.rpartition(b"\n")
    return lines + newline, partial_line


def _matches_exclusion(host: str, port: int, exclusion: str) -> bool:
    """`exclusion` is one entry of NO_PROXY. An IPv6 address has a port only if it is enclosed in brackets."""
    if exclusion.startswith("[") or exclusion.count(":") == 1:
        exclusion = re.sub(r"^\[(.*)\](?=/|$)", r"\1", exclusion.removesuffix(f":{port}"))
    try:
        return ipaddress.ip_address(host) in ipaddress.ip_network(exclusion, strict=False)
    except ValueError:  # `host` or `exclusion` is a name.
        domain = exclusion.lstrip("*.").lower()
        return exclusion == "*" or (bool(domain) and f".{host.lower()}".endswith(f".{domain}"))


def select_proxy(host: str, port: int) -> Proxy | None:
    """Return the proxy of HTTPS_PROXY, or None for a loopback `host` or one that NO_PROXY lists.

    The URL is parsed only if it is needed, so that a local cluster works with any value.
    """
    variables = urllib.request.getproxies_environment()
    if "https" not in variables:
        return None
    exclusions = ",".join(["localhost,127.0.0.0/8,::1", variables.get("no", "")]).replace(",", " ").split()
    if any(_matches_exclusion(host, port, exclusion) for exclusion in exclusions):
        return None
    return Proxy.parse_url(variables["https"])
