"""The state of the etcd members, as their APIs report it, and the decisions that follow from it."""

import asyncio
import http
import json
import time
from base64 import b64encode
from collections import Counter
from collections.abc import Collection, Mapping
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass

import msgspec

from coded_kmeans.cluster.etcd import MemberConfig, parse_cluster_token, post_request, send_request
from coded_kmeans.cluster.etcd_election import Vote
from coded_kmeans.errors import UnavailableError
from coded_kmeans.metadata.factory import create_etcd_ssl_context

PEER_TIMEOUT_SECONDS = 2.0
ELECTION_TIMEOUT_SECONDS = 10.0
POLL_INTERVAL_SECONDS = 0.15
VOTE_HEADER = "X-Bootstrap-Vote"
_NO_OP_DELETION = {"key": b64encode(b"\xffabsent").decode()}
"""No such key exists. The deletion passes through the Raft log, adds no revision, and is allowed in a full store."""


@dataclass(frozen=True)
class PeerState:
    """What a member reports on its peer port, which needs no quorum. The state of an unreachable one is empty."""

    vote: Vote | None = None
    """That of a member that waits to join a store."""
    cluster_id: str | None = None
    """That of a running etcd. It is derived from the cluster token."""
    member_ids: frozenset[int] = frozenset()
    bootstrap_token: str | None = None
    """The cluster token of a running etcd, if the asking member is an initial one that has never started in it."""

    @property
    def is_absent(self) -> bool:
        return not (self.vote or self.cluster_id)


def fetch_peer_state(member: MemberConfig, index: int) -> PeerState:
    try:
        response, body = send_request(member, member.peer_addresses[index], "/members", None, PEER_TIMEOUT_SECONDS)
    except UnavailableError:
        return PeerState()
    if response.status != http.HTTPStatus.OK:
        header = response.getheader(VOTE_HEADER)
        return PeerState(vote=msgspec.json.decode(header, type=Vote | None) if header else None)
    entries = json.loads(body) or ()
    # A member publishes its client URLs once it has reached a quorum. One that was added later has no name until then.
    entry = next((each for each in entries if member.peer_url in each["peerURLs"]), None)
    token = parse_cluster_token(entry.get("name", "")) if entry and not entry.get("clientURLs") else ""
    return PeerState(
        cluster_id=response.getheader("X-Etcd-Cluster-ID"),
        member_ids=frozenset(each["id"] for each in entries),
        bootstrap_token=token or None,
    )


def fetch_peer_states(member: MemberConfig, skipped_indexes: Collection[int] = ()) -> dict[int, PeerState]:
    indexes = [index for index in range(len(member.peer_addresses)) if index not in skipped_indexes]
    with ThreadPoolExecutor(len(member.peer_addresses)) as executor:
        return dict(zip(indexes, executor.map(lambda index: fetch_peer_state(member, index), indexes), strict=True))


def fetch_serving_indexes(
    member: MemberConfig, states: Mapping[int, PeerState], should_compare_contents: bool = False
) -> list[int]:
    """Return the indexes of the members that apply writes and agree, if they are a quorum, and otherwise none.

    They agree if they have the same cluster id and latest transaction, and with `should_compare_contents` also the
    same entries. Members whose histories have diverged can have the same latest transaction.
    """
    if (cluster_id := _find_majority_cluster_id(member, states)) is None:
        return []
    indexes = {member.endpoints[index]: index for index, state in states.items() if state.cluster_id == cluster_id}
    endpoints = asyncio.run(_find_agreeing_endpoints(member, indexes, should_compare_contents))
    return [indexes[each] for each in endpoints] if len(endpoints) >= member.quorum else []


def wait_for_serving_quorum(member: MemberConfig) -> bool:
    """Return whether a quorum serves. If one runs, wait for it to elect a leader."""
    deadline = time.monotonic() + ELECTION_TIMEOUT_SECONDS
    while not fetch_serving_indexes(member, states := fetch_peer_states(member)):
        if _find_majority_cluster_id(member, states) is None or time.monotonic() > deadline:
            return False
        time.sleep(POLL_INTERVAL_SECONDS)
    return True


def is_store_failed(member: MemberConfig, states: Mapping[int, PeerState]) -> bool:
    """Given that no quorum serves, return whether the absence of other members does not explain it.

    That is so if a quorum runs the store of `member` or has abandoned it, or if too few could. `states` has every
    member. If `member` has exited, its cluster id is unknown, and each running peer counts.
    """
    cluster_id, peers = states[member.index].cluster_id, [states[index] for index in member.peer_indexes]
    running_count = sum(each.cluster_id is not None and cluster_id in (None, each.cluster_id) for each in peers)
    present_count = 1 + running_count + sum(each.vote.has_abandoned_store for each in peers if each.vote)
    return present_count >= member.quorum or present_count + sum(each.is_absent for each in peers) < member.quorum


def find_bootstrap_token(member: MemberConfig, states: Mapping[int, PeerState]) -> str | None:
    """Return the token of a running cluster in which `member` has never started, unless a majority runs another."""
    majority_id = _find_majority_cluster_id(member, states)
    excluded_ids = {state.cluster_id for state in states.values() if not state.bootstrap_token}
    for state in states.values():
        if state.cluster_id not in excluded_ids and majority_id in (None, state.cluster_id):
            return state.bootstrap_token
    return None


def _find_majority_cluster_id(member: MemberConfig, states: Mapping[int, PeerState]) -> str | None:
    counts = Counter(state.cluster_id for state in states.values() if state.cluster_id)
    return next((cluster_id for cluster_id, count in counts.items() if count >= member.quorum), None)


async def _find_agreeing_endpoints(
    member: MemberConfig, endpoints: Collection[str], should_compare_contents: bool
) -> list[str]:
    from coded_kmeans.metadata.etcd import EtcdStore  # Its HTTP client would slow every command's start.

    context = create_etcd_ssl_context(member.ca_certificate, member.certificate, member.private_key)
    revisions: dict[str, int] = {}
    digests: dict[str, bytes] = {}

    async def apply_write(endpoint: str) -> None:
        with suppress(UnavailableError):
            response = await asyncio.to_thread(post_request, member, endpoint, "kv/deleterange", _NO_OP_DELETION)
            revisions[endpoint] = int(response["header"]["revision"])

    async def compute_digest(endpoint: str, revision: int) -> None:
        store = EtcdStore([endpoint], context, member.routes)
        with suppress(UnavailableError):
            digests[endpoint] = await store.compute_digest(revision)
        await store.close()

    await asyncio.gather(*map(apply_write, endpoints))
    store = EtcdStore(list(revisions), context, member.routes)
    endpoints = [endpoint for endpoint, is_up in (await store.probe_members()).items() if is_up]
    await store.close()
    if not should_compare_contents:
        return endpoints
    await asyncio.gather(*(compute_digest(each, max(revisions[other] for other in endpoints)) for each in endpoints))
    if len(digests) < len(endpoints):  # A failed read is no evidence of a difference.
        return endpoints
    return [each for each in endpoints if list(digests.values()).count(digests[each]) >= member.quorum]
