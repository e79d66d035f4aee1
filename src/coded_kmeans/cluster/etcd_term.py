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
from coded_kmeans.cluster.etcd_peers import PEER_TIMEOUT_SECONDS
from coded_kmeans.errors import UnavailableError

_MINIMUM_TERM_INCREMENT = 2**16
"""Exceeds the elections of a lost history, in case the clock is behind the stored term."""


def advance_terms(stopped_members: Sequence[MemberConfig]) -> None:
    """Raise the terms of `stopped_members`, unless the others have a leader from which they learn the current one."""
    if not stopped_members or _is_store_serving(stopped_members[0]):
        return
    for member in stopped_members:
        with suppress(OSError):  # etcd reports an inaccessible log at its start.
            append_term(max(member.list_log_segments()), _choose_term)


def _choose_term(stored_term: int) -> int:
    """The clock is not rolled back with the disk, and its microseconds advance faster than elections."""
    return max(stored_term + _MINIMUM_TERM_INCREMENT, time.time_ns() // 1000)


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
