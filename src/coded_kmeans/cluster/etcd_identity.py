"""Whether the files of an etcd member belong to the store that a quorum of the other members runs."""

import hashlib
import re
import time
from base64 import b64decode, b64encode
from collections import Counter
from collections.abc import Callable, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor, as_completed
from contextlib import suppress
from dataclasses import dataclass
from typing import Any

from coded_kmeans.cluster.etcd import DEFAULT_CLUSTER_TOKEN, MemberConfig, post_request
from coded_kmeans.cluster.etcd_log import VARINT, RaftState, decode_varint, read_raft_state
from coded_kmeans.cluster.etcd_peers import PeerState, find_majority_cluster_id, find_peer_quorum
from coded_kmeans.errors import UnavailableError

STALL_TIMEOUT_SECONDS = 10.0

_STALL_POLL_SECONDS = 1.0
_COMPARED_KEY_COUNT = 256
_NEWEST_FIRST = {"sort_target": "MOD", "sort_order": "DESCEND"}
_READ_ATTEMPT_COUNT = 3
"""An election fails the reads that wait for it."""
_LOG_HEADER_BYTES = 128
_CHUNK_BYTES = 2**24
_CHUNK_OVERLAP_BYTES = 2**15
"""Exceeds a match of _RECORD_PATTERN with its key."""
_LOG_METADATA_PATTERN = re.compile(rb"\x08\x01\x10%b\x1a.\x08(%b)\x10(%b)" % (VARINT, VARINT, VARINT), re.DOTALL)
"""The protobuf record at the start of each log segment: type 1, a checksum, the member id and the cluster id."""
_RECORD_PATTERN = re.compile(rb"_(?<=\0\0\0(.{5})_)\0{6}..\n([\x80-\xff]?[\0-\x7f])", re.DOTALL)
"""A record of the database: its revision in 8 bytes, `_`, its index in the transaction, and the length of its key."""


@dataclass(frozen=True)
class MemberIdentity:
    member_id: int
    cluster_id: int


def read_identity(member: MemberConfig) -> MemberIdentity | None:
    """Return None if the write-ahead log is missing or unreadable."""
    try:
        with max(member.list_log_segments()).open("rb") as file:
            match = _LOG_METADATA_PATTERN.search(file.read(_LOG_HEADER_BYTES))
    except (OSError, ValueError):
        return None
    return MemberIdentity(decode_varint(match[1]), decode_varint(match[2])) if match else None


def has_default_cluster_id(member: MemberConfig) -> bool:
    """Releases before 0.4.0 gave this cluster id, and the same member ids, to each store on the same addresses."""
    urls = (f"https://{address}" for address in member.peer_addresses)
    member_ids = sorted(_compute_id((url + DEFAULT_CLUSTER_TOKEN).encode()) for url in urls)
    identity = read_identity(member)
    return identity is not None and identity.cluster_id == int.from_bytes(_compute_id(b"".join(member_ids)))


def is_member_obsolete(member: MemberConfig, states: Mapping[int, PeerState], should_compare_keys: bool) -> bool:
    """Return whether a quorum of the other members runs another store, or has removed the member's id.

    `should_compare_keys` also detects another store with the same ids. It requires that `member` is stopped.
    """
    identity, cluster_id = read_identity(member), find_majority_cluster_id(member, states)
    if identity is None or cluster_id is None:
        return False
    if identity.cluster_id != int(cluster_id, 16):
        return True
    if not (indexes := find_peer_quorum(member, states)):
        return False
    records = _read_records(member) if should_compare_keys else set()

    def is_rejected_by(endpoint: str) -> bool:
        # After this linearizable read, the member list has every committed change.
        response = _read_first_keys(member, endpoint)
        entries = post_request(member, endpoint, "cluster/member/list", {})["members"]
        is_removed = all(int(entry["ID"]) != identity.member_id for entry in entries)
        return is_removed or _contradicts_records(response, records)

    return _is_true_for_quorum(member, indexes, is_rejected_by)


def is_member_divergent(member: MemberConfig, states: Mapping[int, PeerState], is_serving: bool) -> bool:
    """Return whether the newest keys of a quorum of the other members contradict those of `member`.

    A member with an earlier state of its disk can form a quorum with a lagging one. Raft never repairs a third member
    that has applied the lost entries: it serves other contents, or answers no read.
    """
    if not (indexes := find_peer_quorum(member, states)):
        return False
    records = set() if is_serving else _read_records(member)
    try:
        own = _read_first_keys(member, member.endpoints[member.index], **_NEWEST_FIRST) if is_serving else None
    except UnavailableError:
        return False

    def is_contradicted_by(endpoint: str) -> bool:
        if own:
            return _contradicts_response(member, endpoint, own)
        response = _read_first_keys(member, endpoint, max_mod_revision=str(max(records)[0]), **_NEWEST_FIRST)
        return _contradicts_records(response, records)

    if not (own or records) or not _is_true_for_quorum(member, indexes, is_contradicted_by):
        return False
    # A scan can miss records while the member writes its database.
    return is_serving or _read_records(member) == records


def is_member_stalled(member: MemberConfig, states: Mapping[int, PeerState]) -> bool:
    """Return whether the running `member` knows the term of a quorum's leader, but accepts none of its entries.

    A member rejects them if it has committed other entries at their indexes. No key shows that once the others have
    overwritten the revisions of those entries.
    """
    indexes = find_peer_quorum(member, states)
    state, file_sizes = _read_progress(member)
    if not indexes or state is None or state.last_entry_term == state.term:
        return False
    leader_endpoints = []

    def has_applied_term(endpoint: str) -> bool:
        _read_first_keys(member, endpoint)
        status = post_request(member, endpoint, "maintenance/status", {})
        if status.get("leader") == status["header"]["member_id"]:
            leader_endpoints.append(endpoint)
        return int(status.get("raftTerm", 0)) == state.term and int(status.get("raftIndex", 0)) > state.commit_index

    deadline = time.monotonic() + STALL_TIMEOUT_SECONDS
    while _is_true_for_quorum(member, indexes, has_applied_term) and _read_progress(member) == (state, file_sizes):
        if time.monotonic() > deadline:
            return bool(leader_endpoints)  # A member that is partitioned from the leader receives no entry either.
        time.sleep(_STALL_POLL_SECONDS)
    return False


def is_member_serving(member: MemberConfig) -> bool:
    """Return whether `member` answers a linearizable read, for which it must have the leader's committed entries."""
    try:
        _read_first_keys(member, member.endpoints[member.index])
    except UnavailableError:
        return False
    return True


def has_rollback_panic(output: str) -> bool:
    """Return whether etcd's `output` says that its log lacks entries that it had acknowledged to the leader."""
    return bool(re.search(r"tocommit\(\d+\) is out of range", output))


def _is_true_for_quorum(member: MemberConfig, indexes: Sequence[int], predicate: Callable[[str], bool]) -> bool:
    """Evaluate `predicate` for the endpoints at `indexes`. Return as soon as the remaining ones cannot matter."""
    is_decided = False

    def evaluate_predicate(endpoint: str) -> bool:
        for _ in range(_READ_ATTEMPT_COUNT):
            with suppress(UnavailableError):
                return not is_decided and predicate(endpoint)
        return False

    executor = ThreadPoolExecutor(len(indexes))
    futures = [executor.submit(evaluate_predicate, member.endpoints[index]) for index in indexes]
    executor.shutdown(wait=False)
    counts: Counter[bool] = Counter()
    for future in as_completed(futures):
        counts[future.result()] += 1
        if is_decided := counts[True] >= member.quorum or len(indexes) - counts[False] < member.quorum:
            break
    return counts[True] >= member.quorum


def _read_progress(member: MemberConfig) -> tuple[RaftState | None, dict[str, int]]:
    """Return the Raft state, and the sizes of the files that grow while `member` receives a snapshot."""
    try:
        file_sizes = {path.name: path.stat().st_size for path in member.data_directory.glob("member/snap/*")}
        return read_raft_state(max(member.list_log_segments())), file_sizes
    except (OSError, ValueError):
        return None, {}


def _read_first_keys(member: MemberConfig, endpoint: str, **options: str) -> Any:
    first_key = b64encode(b"\0").decode()
    request = {"key": first_key, "range_end": first_key, "limit": _COMPARED_KEY_COUNT, "keys_only": True}
    return post_request(member, endpoint, "kv/range", request | options)


def _read_records(member: MemberConfig) -> set[tuple[int, bytes]]:
    """Return the revision and the key of each record in the database of the stopped `member`.

    Return none if any part is unreadable, because missing records would contradict the other members.
    The file is not mapped, since a read error would then raise SIGBUS.
    """
    records, data = set(), b""
    try:
        with (member.data_directory / "member" / "snap" / "db").open("rb") as file:
            while chunk := file.read(_CHUNK_BYTES):
                data = data[-_CHUNK_OVERLAP_BYTES:] + chunk
                for match in _RECORD_PATTERN.finditer(data):
                    if (key_end := match.end() + decode_varint(match[2])) <= len(data):
                        records.add((int.from_bytes(match[1]), data[match.end() : key_end]))
    except OSError:
        return set()
    return records


def _contradicts_records(response: Any, records: set[tuple[int, bytes]]) -> bool:
    """A member of the same store has no later revision, and has each key that is unchanged since its last revision."""
    last_revision = max((revision for revision, _ in records), default=0)
    expected = {(int(entry["mod_revision"]), b64decode(entry["key"])) for entry in response.get("kvs", ())}
    return last_revision > int(response["header"]["revision"]) or any(
        revision <= last_revision for revision, _ in expected - records
    )


def _contradicts_response(member: MemberConfig, endpoint: str, response: Any) -> bool:
    """A member of the same store has reached the revision of an earlier linearizable read, with the same keys."""
    revision = response["header"]["revision"]
    if int(_read_first_keys(member, endpoint)["header"]["revision"]) < int(revision):
        return True
    other = _read_first_keys(member, endpoint, revision=revision, **_NEWEST_FIRST)
    return other.get("count") != response.get("count") or _index_entries(other) != _index_entries(response)


def _index_entries(response: Any) -> dict[str, Any]:
    """Return the entries by key, without those of the revision at which a newest-first `response` is truncated.

    The order of the keys of one revision depends on the Go release that etcd was built with.
    """
    entries = response.get("kvs", ())
    truncated_revision = entries[-1]["mod_revision"] if response.get("more") else None
    return {entry["key"]: entry for entry in entries if entry["mod_revision"] != truncated_revision}


def _compute_id(data: bytes) -> bytes:
    return hashlib.sha1(data, usedforsecurity=False).digest()[:8]
