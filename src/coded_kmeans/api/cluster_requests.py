"""Requests to a coordinator about the cluster, and their responses."""

from typing import Annotated

import msgspec

from coded_kmeans.api.messages import Groups, Message
from coded_kmeans.api.objects import Token


class GetClusterStatus(Message, frozen=True):
    """Answered by ClusterStatus."""


class ClusterStatus(Message, frozen=True):
    groups: Groups
    spare_workers: tuple[int, ...]
    responsive_workers: tuple[int, ...]
    ready_workers: tuple[int, ...]
    """Responsive workers that are connected to every responsive member of their group. Empty during a recovery."""
    quorum_margins: tuple[int, ...] = ()
    """For each group, the responsive workers minus the quorum. Jobs pause while one is negative."""
    certificate_expiry_times: dict[str, float] = msgspec.field(default_factory=dict)
    """By `<role> <name>`, for the peers that have connected to the coordinator. Only administrators receive it."""

    @property
    def worker_indexes(self) -> set[int]:
        """The group members and the spares. Replaced workers are neither."""
        return set(self.spare_workers).union(*self.groups)


class ReplaceWorker(Message, frozen=True):
    """Answered by ClusterStatus. Gives the worker's position to a spare, permanently."""

    worker_index: int


class AddRevocations(Message, frozen=True):
    """Answered by Done once the workers have stored the revocations."""

    revocation_ids: Annotated[tuple[Token, ...], msgspec.Meta(max_length=1024)]
