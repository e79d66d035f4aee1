"""Configuration, command line and membership of a local cluster's etcd members."""

import http.client
import json
import os
import shutil
import sys
import time
from contextlib import closing
from pathlib import Path
from typing import Any, Literal

from coded_kmeans.api.config import Profile
from coded_kmeans.cluster.addresses import get_host, get_port
from coded_kmeans.errors import CodedKMeansError, UnavailableError
from coded_kmeans.metadata.factory import create_etcd_ssl_context
from coded_kmeans.metadata.interface import MAXIMUM_VALUE_BYTES
from coded_kmeans.metadata.keys import MAXIMUM_OPERATION_COUNT

_REPLACE_TIMEOUT_SECONDS = 60.0
_REQUEST_TIMEOUT_SECONDS = 10.0


class MemberConfig(Profile, frozen=True, kw_only=True):
    index: int
    listen_address: str
    data_directory: Path
    endpoints: tuple[str, ...]
    """The client address of each member."""
    peer_addresses: tuple[str, ...]

    @property
    def peer_url(self) -> str:
        return f"https://{self.peer_addresses[self.index]}"

    def has_write_ahead_log(self) -> bool:
        return any(self.data_directory.glob("member/wal/*.wal"))


def find_etcd() -> str:
    search_path = os.pathsep.join([str(Path(sys.executable).parent), *os.get_exec_path()])
    executable = shutil.which("etcd", path=search_path)
    if executable is None:
        raise CodedKMeansError(f"etcd is neither on PATH nor beside {sys.executable}; install etcd 3.4 or later")
    return executable


def build_member_command(member: MemberConfig, cluster_state: Literal["new", "existing"]) -> list[str]:
    """etcd ignores the `initial-*` options once the member has a write-ahead log."""
    options = {
        "name": member.index,
        "data-dir": member.data_directory,
        "listen-client-urls": f"https://{member.listen_address}",
        "advertise-client-urls": f"https://{member.endpoints[member.index]}",
        "listen-peer-urls": f"https://{get_host(member.listen_address)}:{get_port(member.peer_url)}",
        "initial-advertise-peer-urls": member.peer_url,
        "initial-cluster": ",".join(f"{index}=https://{peer}" for index, peer in enumerate(member.peer_addresses)),
        "initial-cluster-state": cluster_state,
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


def replace_member(member: MemberConfig) -> None:
    """Remove the stopped `member` from the cluster and add it under a new member id. Requires a quorum.

    A member without its log has forgotten its votes and acknowledgements, so its old id must never vote again.
    """
    endpoints = [endpoint for index, endpoint in enumerate(member.endpoints) if index != member.index]
    deadline = time.monotonic() + _REPLACE_TIMEOUT_SECONDS
    while True:
        try:
            for entry in _post_request(member, endpoints[0], "list", {})["members"]:
                if member.peer_url in entry["peerURLs"]:
                    _post_request(member, endpoints[0], "remove", {"ID": entry["ID"]})
            # etcd refuses this until the other members have been connected for 5 seconds.
            _post_request(member, endpoints[0], "add", {"peerURLs": [member.peer_url]})
            return
        except (OSError, http.client.HTTPException) as error:
            if time.monotonic() > deadline:
                raise UnavailableError(f"cannot replace etcd member {member.index}: {error}") from error
            endpoints.append(endpoints.pop(0))
            time.sleep(0.25)


def _post_request(member: MemberConfig, endpoint: str, operation: str, request: dict[str, Any]) -> Any:
    context = create_etcd_ssl_context(member.ca_certificate, member.certificate, member.private_key)
    with closing(
        http.client.HTTPSConnection(endpoint, timeout=_REQUEST_TIMEOUT_SECONDS, context=context)
    ) as connection:
        connection.request("POST", f"/v3/cluster/member/{operation}", json.dumps(request))
        response = connection.getresponse()
        body = response.read().decode()
    if response.status != http.HTTPStatus.OK:
        raise http.client.HTTPException(body)
    return json.loads(body)
