"""Compares the responses of etcd's members to one linearizable range request.

Raft trusts each member's disk. If a member with an earlier state of its disk forms a quorum with a lagging one, a third
member keeps the entries that they have lost, and may go on answering linearizable reads with other contents.
"""

from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any, TypeAlias

Message: TypeAlias = dict[str, Any]


@dataclass(frozen=True)
class MemberResponse:
    endpoint: str
    revision: int
    """The revision that was read."""
    message: Message

    @property
    def cluster_id(self) -> str | None:
        cluster_id: str | None = self.message.get("header", {}).get("cluster_id")
        return cluster_id

    def has_same_contents(self, other: "MemberResponse") -> bool:
        """Later pages are read at `revision`, so it is part of the contents of an incomplete response."""
        if self.cluster_id != other.cluster_id or (self.message.get("more") and self.revision != other.revision):
            return False
        return all(self.message.get(field) == other.message.get(field) for field in ("kvs", "more"))


def find_majority(responses: Sequence[MemberResponse], member_count: int) -> list[MemberResponse]:
    """Return the responses whose contents a majority of `member_count` endpoints has returned."""
    return [
        response
        for response in responses
        if 2 * len({each.endpoint for each in responses if each.has_same_contents(response)}) > member_count
    ]


def list_missing_reads(responses: Sequence[MemberResponse]) -> set[tuple[str, int]]:
    """Return the endpoints and revisions to read so that `responses` are comparable despite concurrent writes.

    No endpoint is read at an earlier revision than its first response, which could confirm stale contents.
    """
    reads = {(each.endpoint, each.revision) for each in responses}
    return {(endpoint, later) for endpoint, revision in reads for _, later in reads if later > revision} - reads
