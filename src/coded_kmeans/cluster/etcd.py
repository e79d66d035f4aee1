"""Configuration and command line of an etcd member, and blocking requests to etcd's API."""

import http.client
import json
import os
import re
import shutil
import socket
import subprocess
import sys
from collections.abc import Collection
from contextlib import closing
from pathlib import Path
from typing import Any

from coded_kmeans.api.config import Credentials
from coded_kmeans.cluster.addresses import get_host, get_port
from coded_kmeans.errors import CodedKMeansError, UnavailableError
from coded_kmeans.metadata.factory import create_etcd_ssl_context
from coded_kmeans.metadata.interface import MAXIMUM_VALUE_BYTES, SUPPORTED_ETCD_RELEASES
from coded_kmeans.metadata.keys import MAXIMUM_OPERATION_COUNT
from coded_kmeans.net.addresses import (
    DUAL_STACK_WILDCARD,
    IPV4_WILDCARD,
    create_local_route,
    format_address,
    parse_address,
    route_address,
)
from coded_kmeans.storage.files import rename_path

REQUEST_TIMEOUT_SECONDS = 10.0
CONNECT_TIMEOUT_SECONDS = 2.0


class MemberConfig(Credentials, frozen=True, kw_only=True):
    index: int
    listen_address: str
    data_directory: Path
    endpoints: tuple[str, ...]
    """The client address of each member."""
    peer_addresses: tuple[str, ...]

    @property
    def peer_url(self) -> str:
        return f"https://{self.peer_addresses[self.index]}"

    @property
    def routes(self) -> dict[str, str]:
        """Only to its own host: etcd itself connects to the public addresses of the other members."""
        return create_local_route(self.endpoints[self.index], self.listen_address)

    @property
    def revocation_list_path(self) -> Path:
        return self.certificate.with_name("revoked.crl")

    @property
    def quorum(self) -> int:
        return len(self.endpoints) // 2 + 1

    @property
    def peer_indexes(self) -> list[int]:
        return [index for index in range(len(self.endpoints)) if index != self.index]

    def has_data(self) -> bool:
        return any(path.is_dir() for path in self.data_directory.glob("member/*"))

    def discard_data(self, should_archive: bool) -> None:
        """Atomically empty the stopped member. With `should_archive`, keep its files unless an archive exists."""
        archive_path, discarded_path = (self.data_directory / name for name in ("before-upgrade", "discarded"))
        shutil.rmtree(discarded_path, ignore_errors=True)
        if (path := self.data_directory / "member").exists():
            rename_path(path, archive_path if should_archive and not archive_path.exists() else discarded_path)
        shutil.rmtree(discarded_path, ignore_errors=True)


def find_etcd() -> tuple[str, tuple[int, ...]]:
    """Return the etcd server's path and version. Raise CodedKMeansError if there is none, or if it is unsupported."""
    search_path = os.pathsep.join([str(Path(sys.executable).parent), *os.get_exec_path()])
    executable = shutil.which("etcd", path=search_path)
    if executable is None:
        raise CodedKMeansError(
            f"etcd is neither on PATH nor beside {sys.executable}; install {SUPPORTED_ETCD_RELEASES}"
        )
    output = subprocess.run([executable, "--version"], capture_output=True, text=True, errors="replace").stdout
    if not (match := re.search(r"etcd Version: (\d+\.\d+\.\d+).*Go Version: \D*(\d+\.\d+)", output, re.DOTALL)):
        raise CodedKMeansError(f"{executable} --version printed no version; install {SUPPORTED_ETCD_RELEASES}")
    version, go_version = (tuple(map(int, text.split("."))) for text in match.groups())
    if version < (3, 4) or (3, 5) <= version < (3, 5, 8) or go_version < (1, 13):
        raise CodedKMeansError(
            f"{executable} is etcd {match[1]} built with Go {match[2]}, which is too old or lacks TLS 1.3; "
            f"install {SUPPORTED_ETCD_RELEASES}"
        )
    return executable, version


def parse_cluster_token(member_name: str) -> str:
    """Return an empty string if the name has no token, as after a rejoin or before release 0.4.0."""
    return member_name.partition("-")[2]


def build_member_command(
    member: MemberConfig, joined_peer_urls: Collection[str] = (), cluster_token: str | None = None
) -> list[str]:
    """Bootstrap a cluster of all members with `cluster_token`, or join the one that has exactly `joined_peer_urls`.

    With neither, restart from the member's data. If that is incomplete, etcd exits, because it has no peer to ask.
    etcd does not store the token, so the initial names contain it for the members that start later.
    """
    suffix = f"-{cluster_token}" if cluster_token else ""
    names = {f"https://{address}": f"{index}{suffix}" for index, address in enumerate(member.peer_addresses)}
    initial_peer_urls = names if cluster_token else joined_peer_urls or [member.peer_url]
    # Go listens on both IP versions for either wildcard, and accepts this one also on a host without IPv6.
    listen_host = IPV4_WILDCARD if (host := get_host(member.listen_address)) == DUAL_STACK_WILDCARD else host
    executable, version = find_etcd()
    options = {
        "name": names[member.peer_url],
        "data-dir": member.data_directory,
        "listen-client-urls": f"https://{format_address(listen_host, get_port(member.listen_address))}",
        "advertise-client-urls": f"https://{member.endpoints[member.index]}",
        "listen-peer-urls": f"https://{format_address(listen_host, get_port(member.peer_url))}",
        "initial-advertise-peer-urls": member.peer_url,
        "initial-cluster": ",".join(f"{names.get(url, url)}={url}" for url in initial_peer_urls),
        "initial-cluster-state": "new" if cluster_token else "existing",
        "initial-cluster-token": cluster_token or "unused",
        # The check refuses an addition while any member is down. Members are replaced only while a quorum serves.
        "strict-reconfig-check": "false",
        "snapshot-count": 10_000,  # Bounds the log that a joining member replays.
        "pre-vote": "true",
        # The check compares a peer's certificate with its source address, which NAT changes. The CA is still checked.
        "experimental-" * (version < (3, 6)) + "peer-skip-client-san-verification": "true",
        "auto-compaction-mode": "periodic",
        "auto-compaction-retention": "5m",
        "quota-backend-bytes": 8 * 2**30,
        "max-txn-ops": 2 * MAXIMUM_OPERATION_COUNT,
        "max-request-bytes": (MAXIMUM_OPERATION_COUNT + 1) * MAXIMUM_VALUE_BYTES,
        "logger": "zap",
        # The JSON gateway warns about the certificate's common name on every request, which is 1 MB per minute.
        "log-level": "error",
    }
    for prefix in ("", "peer-"):
        options[f"{prefix}client-cert-auth"] = "true"
        options[f"{prefix}trusted-ca-file"] = member.ca_certificate
        options[f"{prefix}cert-file"] = member.certificate
        options[f"{prefix}key-file"] = member.private_key
    if member.revocation_list_path.exists():
        options["client-crl-file"] = options["peer-crl-file"] = member.revocation_list_path
    return [executable, *(f"--{name}={value}" for name, value in options.items())]


def build_isolated_command(member: MemberConfig, data_directory: Path, address: str) -> list[str]:
    """Serve `data_directory`, a copy of the member's, as a store of one member on the loopback `address`.

    It has no peer certificate, so no other member accepts it. Its peer socket is a file in the working directory.
    """
    executable, *arguments = build_member_command(member)
    options = dict(each.split("=", 1) for each in arguments if not each.startswith("--peer-"))
    options["--data-dir"], options["--force-new-cluster"] = str(data_directory), "true"
    options["--listen-client-urls"], options["--listen-peer-urls"] = f"https://{address}", "unix://peer:0"
    return [executable, *map("=".join, options.items())]


def send_request(
    member: MemberConfig, address: str, path: str, body: str | None, timeout_seconds: float
) -> tuple[http.client.HTTPResponse, str]:
    """POST `body`, or GET if it is None, with the credentials of `member`. Return the response and its body."""
    context = create_etcd_ssl_context(member.ca_certificate, member.certificate, member.private_key)
    socket_address = parse_address(route_address(address, member.routes))
    try:
        with (
            socket.create_connection(socket_address, CONNECT_TIMEOUT_SECONDS) as tcp_socket,
            closing(http.client.HTTPSConnection(address, context=context)) as connection,
        ):
            tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            connection.sock = context.wrap_socket(tcp_socket, server_hostname=get_host(address))
            connection.sock.settimeout(timeout_seconds)
            # With this header, a member without a leader fails at once.
            connection.request("GET" if body is None else "POST", path, body, {"Grpc-Metadata-hasleader": "true"})
            response = connection.getresponse()
            return response, response.read().decode()
    except (OSError, http.client.HTTPException) as error:
        raise UnavailableError(f"etcd {address}: {error}") from error


def post_request(member: MemberConfig, endpoint: str, path: str, request: dict[str, Any]) -> Any:
    response, body = send_request(member, endpoint, f"/v3/{path}", json.dumps(request), REQUEST_TIMEOUT_SECONDS)
    if response.status != http.HTTPStatus.OK:
        raise UnavailableError(f"etcd {endpoint}: {body.strip()}")
    return json.loads(body)
