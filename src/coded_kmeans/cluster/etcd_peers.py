"""What the etcd members tell on their peer ports, which answer without a quorum."""

import http
import json
from collections import Counter
from collections.abc import Collection, Mapping
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

import msgspec

from coded_kmeans.cluster.etcd import MemberConfig, parse_cluster_token, send_request
from coded_kmeans.errors import UnavailableError

PEER_TIMEOUT_SECONDS = 2.0
VOTE_HEADER = "X-Bootstrap-Vote"


class Vote(msgspec.Struct, frozen=True):
    token: str
    """The cluster token that the member supports."""
    reachable_indexes: frozenset[int]
    """The peers whose votes it has read."""
    is_eligible: bool
    """Whether it and the peers that are linked to it in both directions are a quorum."""


@dataclass(frozen=True)
class PeerState:
    vote: Vote | None = None
    """That of a peer that waits for the bootstrap."""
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
        header = response.getheader(VOTE_HEADER)
        return PeerState(vote=msgspec.json.decode(header, type=Vote | None) if header else None)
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


def find_peer_quorum(member: MemberConfig, states: Mapping[int, PeerState]) -> list[int]:
    """Return the indexes of the other members that run the majority's store, if they are a quorum without `member`."""
    cluster_id = find_majority_cluster_id(member, states)
    indexes = [index for index, state in states.items() if index != member.index and state.cluster_id == cluster_id]
    return indexes if cluster_id and len(indexes) >= member.quorum else []


def find_bootstrap_token(member: MemberConfig, states: Mapping[int, PeerState]) -> str | None:
    """Return the token of a running cluster in which `member` has never started, unless a majority runs another."""
    majority_id = find_majority_cluster_id(member, states)
    excluded_ids = {state.cluster_id for state in states.values() if not state.bootstrap_token}
    for state in states.values():
        if state.cluster_id not in excluded_ids and majority_id in (None, state.cluster_id):
            return state.bootstrap_token
    return None
