"""Configuration, command line and membership of a local cluster's etcd members."""

import http.client
import json
import os
import re
import shutil
import subprocess
import sys
import time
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

REQUEST_TIMEOUT_SECONDS = 10.0
DEFAULT_CLUSTER_TOKEN = "etcd-cluster"
"""etcd's default, with which releases before 0.4.0 bootstrapped."""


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
    def quorum(self) -> int:
        return len(self.endpoints) // 2 + 1

    @property
    def pending_marker_path(self) -> Path:
        """Tells a member that has yet to create its write-ahead log from one that has lost it."""
        return self.data_directory / "member" / "bootstrap-pending"

    def list_log_segments(self) -> list[Path]:
        return list(self.data_directory.glob("member/wal/*.wal"))

    def has_write_ahead_log(self) -> bool:
        return bool(self.list_log_segments())

    def archive_data(self) -> None:
        (self.data_directory / "member").rename(self.data_directory / f"replaced-{time.time_ns()}")


def find_etcd() -> str:
    """Return the path of the etcd server. Raise CodedKMeansError if there is none, or if its release is unsupported."""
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
    return executable


def parse_cluster_token(member_name: str) -> str:
    return member_name.partition("-")[2] or DEFAULT_CLUSTER_TOKEN


def build_member_command(
    member: MemberConfig, joined_peer_urls: Collection[str] = (), cluster_token: str | None = None
) -> list[str]:
    """Bootstrap a cluster of all members with `cluster_token`, or join the one that has exactly `joined_peer_urls`.

    etcd ignores the `initial-*` options once the member has a write-ahead log. It does not store the token, so the
    initial names contain it for the members that start later.
    """
    suffix = f"-{cluster_token}" if cluster_token else ""
    names = {f"https://{address}": f"{index}{suffix}" for index, address in enumerate(member.peer_addresses)}
    options = {
        "name": names[member.peer_url],
        "data-dir": member.data_directory,
        "listen-client-urls": f"https://{member.listen_address}",
        "advertise-client-urls": f"https://{member.endpoints[member.index]}",
        "listen-peer-urls": f"https://{get_host(member.listen_address)}:{get_port(member.peer_url)}",
        "initial-advertise-peer-urls": member.peer_url,
        "initial-cluster": ",".join(f"{names.get(url, url)}={url}" for url in joined_peer_urls or names),
        "initial-cluster-state": "new" if cluster_token else "existing",
        "initial-cluster-token": cluster_token or DEFAULT_CLUSTER_TOKEN,
        "pre-vote": "true",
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
    return [find_etcd(), *(f"--{name}={value}" for name, value in options.items())]


def remove_member(member: MemberConfig, endpoint: str) -> None:
    for entry in post_request(member, endpoint, "cluster/member/list", {})["members"]:
        if member.peer_url in entry["peerURLs"]:
            post_request(member, endpoint, "cluster/member/remove", {"ID": entry["ID"]})


def replace_member(member: MemberConfig, endpoint: str) -> list[str]:
    """Give the stopped `member` a new member id, through `endpoint`. Return the peer URLs of the resulting members.

    A member without its log has forgotten its votes and acknowledgements, so its old id must never vote again.
    The removal needs a quorum. Before etcd 3.5.30, the addition needs every other member connected for 5 seconds.
    So if two members are lost, both are removed before either is added, and the first joins a smaller cluster.
    """
    remove_member(member, endpoint)
    members = post_request(member, endpoint, "cluster/member/add", {"peerURLs": [member.peer_url]})["members"]
    return [url for entry in members for url in entry["peerURLs"]]


def send_request(
    member: MemberConfig, address: str, path: str, body: str | None, timeout_seconds: float
) -> tuple[http.client.HTTPResponse, str]:
    """POST `body`, or GET if it is None, with the credentials of `member`. Return the response and its body."""
    context = create_etcd_ssl_context(member.ca_certificate, member.certificate, member.private_key)
    try:
        with closing(http.client.HTTPSConnection(address, timeout=timeout_seconds, context=context)) as connection:
            connection.request("GET" if body is None else "POST", path, body)
            response = connection.getresponse()
            return response, response.read().decode()
    except (OSError, http.client.HTTPException) as error:
        raise UnavailableError(f"etcd {address}: {error}") from error


def post_request(
    member: MemberConfig,
    endpoint: str,
    path: str,
    request: dict[str, Any],
    timeout_seconds: float = REQUEST_TIMEOUT_SECONDS,
) -> Any:
    response, body = send_request(member, endpoint, f"/v3/{path}", json.dumps(request), timeout_seconds)
    if response.status != http.HTTPStatus.OK:
        raise UnavailableError(f"etcd {endpoint}: {body.strip()}")
    return json.loads(body)
