"""Requests to a coordinator about the cluster, and their responses."""

from typing import Annotated

import msgspec

from coded_kmeans.api.messages import Groups, Message, Revision
from coded_kmeans.api.objects import RevocationId


class GetClusterStatus(Message, frozen=True):
    """Answered by ClusterStatus."""

    is_brief: bool = False
    """Return only the settings, the placement and the revocations. Uploads poll for these."""


class SiteStatus(msgspec.Struct, frozen=True, kw_only=True):
    """Rates and lateness are averages over about 15 s, of the links between this site's workers and other sites'."""

    name: str
    worker_count: int
    """Its group members and spares."""
    responsive_worker_count: int
    sent_bytes_per_second: float
    received_bytes_per_second: float
    uplink_megabits_per_second: float | None
    """From `cluster.toml`."""
    lateness_seconds: float | None
    """From queueing a byte to its acknowledgement, in the slower direction. None without traffic or workers."""
    is_slow: bool
    """Whether `lateness_seconds` is far above that of the median site."""
    failing_link_counts: dict[str, int]
    """By the site of the other end, the failing links between responsive members of a group."""


class ClusterStatus(Message, frozen=True):
    groups: Groups
    spare_workers: tuple[int, ...]
    responsive_workers: tuple[int, ...]
    ready_workers: tuple[int, ...]
    """Responsive workers that are connected to every responsive member of their group. Empty during a recovery.

    No link is required to a member whose certificate has expired, if the others are a quorum.
    """
    quorum_margins: tuple[int, ...] = ()
    """For each group, the responsive workers that are neither excluded nor unlinked, minus the quorum."""
    certificate_expiry_times: dict[str, float] = msgspec.field(default_factory=dict)
    """By `<role> <name>`, for the peers that have connected to the coordinator. Only administrators receive it."""
    cluster_id: str = ""
    privacy_threshold: int = 0
    fault_threshold: int = 0
    group_size: int = 0
    group_count: int = 0
    """These five are from the coordinator's `cluster.toml`. A client confirms them before it sends a share."""
    revocation_ids: tuple[str, ...] = ()
    suspect_workers: tuple[int, ...] = ()
    """Workers whose shares failed the checks in several attempts. Their inputs are repaired, and they are retested."""
    excluded_workers: tuple[int, ...] = ()
    """Workers that stayed wrong. They count towards the fault threshold until they are replaced or readmitted."""
    clock_skew_seconds: dict[str, float] = msgspec.field(default_factory=dict)
    """By `<role> <name>`, the lead of each clock that differs from the cluster's time by more than 10 s."""
    unlinked_workers: tuple[int, ...] = ()
    """One end of each failing link within a group. They count towards the fault threshold."""
    write_errors: dict[int, str] = msgspec.field(default_factory=dict)
    """By index, why a responsive worker cannot store shares."""
    sites: tuple[SiteStatus, ...] = ()
    """Only administrators receive them."""
    configuration_number: int = 0
    is_changing_groups: bool = False
    """Whether a `cluster reconfigure` is unfinished, so that no job starts."""

    @property
    def worker_indexes(self) -> set[int]:
        """The group members and the spares. Replaced workers are neither."""
        return set(self.spare_workers).union(*self.groups)


class ReplaceWorker(Message, frozen=True):
    """Answered by ClusterStatus. Gives the worker's position to a spare, permanently."""

    worker_index: int
    revision: Revision | None = None


class ReadmitWorker(Message, frozen=True):
    """Answered by ClusterStatus. Ends the exclusion of a worker whose hardware has been fixed."""

    worker_index: int
    revision: Revision | None = None


class AddRevocations(Message, frozen=True):
    """Answered by Done once the workers have stored the revocations."""

    revocation_ids: Annotated[tuple[RevocationId, ...], msgspec.Meta(max_length=1024)]
    subjects: dict[RevocationId, Annotated[str, msgspec.Meta(max_length=256)]] = msgspec.field(default_factory=dict)
    """For the audit log, whose key or identity each id denotes. An id is a digest, so this is not verified."""
    waits_for_copies: bool = True
    """False if a coordinator is revoked, and the client therefore asks the workers itself."""
