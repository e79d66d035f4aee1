"""What the etcd members tell on their peer ports, which answer without a quorum."""

import http
import json
from collections import Counter
from collections.abc import Collection, Mapping
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

from coded_kmeans.cluster.etcd import MemberConfig, parse_cluster_token, send_request
from coded_kmeans.errors import UnavailableError

PEER_TIMEOUT_SECONDS = 2.0
VOTE_HEADER = "X-Bootstrap-Vote"


@dataclass(frozen=True)
class PeerState:
    vote: str | None = None
    """The cluster token that a peer supports while it waits for the bootstrap."""
    cluster_id: str | None = None
    """That of a running etcd. It is derived from the cluster token."""
    bootstrap_token: str | None = None
    """The cluster token of a running etcd, if the asking member is an initial one that has never started in it."""


def fetch_peer_state(member: MemberConfig, index: int, timeout_seconds: float = PEER_TIMEOUT_SECONDS) -> PeerState:
    """The state of an unreachable peer is empty."""
    try:
        response, body = send_request(member, member.peer_addresses[index], "/members", None, timeout_seconds)
    except UnavailableError:
        return PeerState()
    if response.status != http.HTTPStatus.OK:
        return PeerState(vote=response.getheader(VOTE_HEADER))
    # A member publishes its client URLs once it has reached a quorum. One that was added later has no name until then.
    entry = next((each for each in json.loads(body) or () if member.peer_url in each["peerURLs"]), None)
    token = parse_cluster_token(entry["name"]) if entry and entry.get("name") and not entry.get("clientURLs") else None
    return PeerState(cluster_id=response.getheader("X-Etcd-Cluster-ID"), bootstrap_token=token)


def fetch_peer_states(member: MemberConfig, skipped_indexes: Collection[int]) -> dict[int, PeerState]:
    indexes = [index for index in range(len(member.peer_addresses)) if index not in skipped_indexes]
    with ThreadPoolExecutor(len(member.peer_addresses)) as executor:
        return dict(zip(indexes, executor.map(lambda index: fetch_peer_state(member, index), indexes), strict=True))


def find_majority_cluster_id(member: MemberConfig, states: Mapping[int, PeerState]) -> str | None:
    counts = Counter(state.cluster_id for state in states.values() if state.cluster_id)
    return next((cluster_id for cluster_id, count in counts.items() if count >= member.quorum), None)


def find_bootstrap_token(member: MemberConfig, states: Mapping[int, PeerState]) -> str | None:
    """Return the token of a running cluster in which `member` has never started, unless a majority runs another."""
    majority_id = find_majority_cluster_id(member, states)
    excluded_ids = {state.cluster_id for state in states.values() if not state.bootstrap_token}
    for state in states.values():
        if state.cluster_id not in excluded_ids and majority_id in (None, state.cluster_id):
            return state.bootstrap_token
    return None
