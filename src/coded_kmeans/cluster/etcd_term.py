"""Keeps an etcd member with an earlier state of its disk from voting twice in one Raft term.

Such a member can form a quorum with a lagging one. If they reused a term of the history that they have lost, a third
member with that history could lead them or overwrite their logs. With a higher term, it loses every election.
"""

import time
from base64 import b64encode
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

from coded_kmeans.cluster.etcd import MemberConfig, post_request
from coded_kmeans.cluster.etcd_log import append_term
from coded_kmeans.cluster.etcd_peers import PEER_TIMEOUT_SECONDS, fetch_peer_states
from coded_kmeans.errors import UnavailableError

ELECTION_WAIT_SECONDS = 5.0
"""A running member needs two election timeouts of up to 2 seconds: one to learn a raised term, and one to win."""

_POLL_INTERVAL_SECONDS = 0.2
_MINIMUM_TERM_INCREMENT = 2**16
"""Exceeds the elections of a lost history, in case the clock is behind the stored term."""


def advance_terms(stopped_members: Sequence[MemberConfig]) -> None:
    """Raise the terms of `stopped_members`, unless the others have a leader from which they learn the current one."""
    if not stopped_members or _wait_for_leader(stopped_members):
        return
    for member in stopped_members:
        with suppress(OSError):  # etcd reports an inaccessible log at its start.
            append_term(max(member.list_log_segments()), _choose_term)


def _choose_term(stored_term: int) -> int:
    """The clock is not rolled back with the disk, and its microseconds advance faster than elections."""
    return max(stored_term + _MINIMUM_TERM_INCREMENT, time.time_ns() // 1000)


def _wait_for_leader(stopped_members: Sequence[MemberConfig]) -> bool:
    """Return whether the other members have a leader. If any runs, wait for the starts of those with lower indexes.

    The first quorum then needs the running member's vote. Members that start concurrently with raised terms would
    elect each other before it, even if it alone has every entry.
    """
    member = stopped_members[0]
    running_indexes: set[int] = set()
    deadline = time.monotonic()
    while not _is_store_serving(member):
        states = fetch_peer_states(member, [each.index for each in stopped_members])
        if started_indexes := {index for index, state in states.items() if state.cluster_id} - running_indexes:
            running_indexes |= started_indexes
            predecessor_count = sum(index < member.index for index in states.keys() - running_indexes)
            wait_count = 1 if len(running_indexes) >= member.quorum else predecessor_count
            deadline = time.monotonic() + wait_count * ELECTION_WAIT_SECONDS
        if time.monotonic() >= deadline:
            return False
        time.sleep(_POLL_INTERVAL_SECONDS)
    return True


def _is_store_serving(member: MemberConfig) -> bool:
    """Return whether any member answers a linearizable read, which needs a leader with a quorum."""

    def is_serving(endpoint: str) -> bool:
        try:
            post_request(member, endpoint, "kv/range", {"key": b64encode(b"\0").decode()}, PEER_TIMEOUT_SECONDS)
        except UnavailableError:
            return False
        return True

    endpoints = [each for index, each in enumerate(member.endpoints) if index != member.index]
    with ThreadPoolExecutor(len(member.endpoints)) as executor:
        return any(executor.map(is_serving, endpoints))
