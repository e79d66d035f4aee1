"""Compares the responses of etcd's members to one read.

Raft trusts each member's disk. If a member with an earlier state of its disk forms a quorum with a lagging one, a third
member keeps the entries that they have lost, and may go on answering linearizable reads with other contents.

The comparison also makes a read linearizable without a request to the leader. Every read and write ends only when a
majority has applied its revision. Any later majority includes one of those members, so its revision is no earlier.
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

    @property
    def ranges(self) -> list[Message]:
        """The responses to the ranges of a transaction, or the response to a single range."""
        return [each["response_range"] for each in self.message.get("responses", ())] or [self.message]

    def has_same_contents(self, other: "MemberResponse") -> bool:
        """Equal entries at two revisions do not suffice: a key may have been created and deleted between them."""
        return (self.cluster_id, self.revision) == (other.cluster_id, other.revision) and all(
            (own.get("kvs"), own.get("more")) == (others.get("kvs"), others.get("more"))
            for own, others in zip(self.ranges, other.ranges, strict=True)
        )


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
