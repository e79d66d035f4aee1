"""Stored records. The metadata store holds them, and workers keep copies of those that cannot be recomputed."""

import functools
import re
from collections.abc import Iterable
from dataclasses import dataclass
from itertools import islice
from typing import Literal, NamedTuple, TypeVar

import msgspec
import xxhash

from coded_kmeans.api.config import ClusterConfig
from coded_kmeans.api.holder_minimums import NO_MINIMUMS, HolderMinimums
from coded_kmeans.api.objects import compute_token, format_object_name, list_suffixes
from coded_kmeans.api.requests import DEFAULT_WINDOW_SECONDS, Segment, StartKind
from coded_kmeans.api.upload_requests import BeginUpload
from coded_kmeans.errors import CodedKMeansError, InvalidInputError
from coded_kmeans.lloyd.layout import ReleaseKind, ShareKind, ShareLayout
from coded_kmeans.lloyd.parameters import JobParameters

RECORD_FORMAT_VERSION = 6
"""Earlier versions lack fields that have defaults here. `migrations.py` converts what a default cannot express."""
WITHDRAWAL_CAPACITY = 4096
"""Keeps a job's record within one metadata value."""
MAXIMUM_BATCH_COUNT = 50_000
"""Keeps a commit within one metadata value."""
CLUSTER_SCOPE = "cluster"
"""Takes the job id's position in the names of the records that outlast every job."""
_RECORD_NAME_PATTERN = re.compile(
    r"[0-9a-f]{16}/(commit-\d+|job-\d+|manifest-[0-9a-f]{32}|staging-[0-9a-f]{32}-[0-9a-f]{16}-[0-9a-f]{32}"
    r"|transfer-\d+-\d+)"
    r"|cluster/(generation-\d+|ballot-\d+|placement--?\d+|tombstone-[0-9a-f]{16}|revocation-[0-9a-f]{32,40}"
    r"|readmission-\d+-[0-9a-f]{16})"
)


class Withdrawal(msgspec.Struct, frozen=True, omit_defaults=True):
    """The tombstone of an upload. Its fields determine the names of the segments that it releases."""

    upload_id: str
    holder: str
    fingerprint: str
    row_count: int
    is_superseded: bool = False
    """The upload's shares were lost, and its holder has stored the same rows again."""
    is_excluded: bool = False
    """The seal has removed the upload, because the job does not meet its `minimums`."""
    content_digest: str | None = None
    key_id: str | None = None

    @classmethod
    def create(cls, manifest: "Manifest", is_superseded: bool = False, is_excluded: bool = False) -> "Withdrawal":
        return cls(
            manifest.upload_id,
            manifest.holder,
            manifest.fingerprint,
            manifest.row_count,
            is_superseded,
            is_excluded,
            manifest.content_digest,
            manifest.key_id,
        )


class WarmStart(msgspec.Struct, frozen=True, kw_only=True):
    """The job whose final centers another one starts from."""

    source_job_id: str
    centers: str
    """The source's object in the home group."""
    release: str | None
    """The same, for its flags. None if no center is flagged."""
    release_size: int
    """The `minimum_release_size` that the source's flags stand for."""
    holders: tuple[str, ...]
    """Those who could download the source's released centers."""
    copy_id: str | None = None
    """The attempt that has copied the objects into this job. From then on the source is not needed."""
    column_digest: str | None = None
    """That of the source's uploads, or of its own source. This job's uploads must match it."""
    counts: str | None = None
    """The source's `Commit.counts`. Without them, no center is reseeded."""
    minimum_cluster_size: int = 1
    """The source's."""
    fallback: str | None = None
    """The source's `Commit.fallback`."""
    is_fallback_from_file: bool = False
    """Whether `fallback` may have centers of a file, which no warm start has perturbed since."""
    added_cluster_count: int = 0
    """The job's `cluster_count` less the source's."""
    history: str | None = None
    """The source's `Commit.history`."""
    history_holders: tuple[str, ...] = ()
    """Those of `history`, sorted."""

    @property
    def object_names(self) -> tuple[str, str | None, str | None, str | None, str | None]:
        return self.centers, self.release, self.counts, self.fallback, self.history


class SegmentRange(NamedTuple):
    """Indexes into the segments of one group, in the order of the job's manifests."""

    group_index: int
    start: int
    end: int


class JobRecord(msgspec.Struct, frozen=True, kw_only=True):
    job_id: str
    parameters: JobParameters
    initial_centers: tuple[str, ...]
    """The object name in each group, if they came from a file. Without them or `warm_start`, k-means++ runs."""
    segment_row_count: int
    batch_block_limit: int
    cutoff: float | None
    created_at: float
    original_cutoff: float | None = None
    """As `JobStatus.original_cutoff`."""
    state: Literal["open", "running", "succeeded", "failed", "cancelled"] = "open"
    reason: str | None = None
    row_count: int = 0
    upload_count: int = 0
    """Includes withdrawn uploads. It is the next manifest's `sequence`."""
    batch_sizes: tuple[tuple[int, ...], ...] = ()
    """The segment count of each batch of each group. Set by the seal."""
    committed_iteration: int = 0
    sealed_at: float | None = None
    ended_at: float | None = None
    state_version: int = 0
    """The number of times that the job has failed, been cancelled, retried, extended or closed, or lost an upload."""
    name: str | None = None
    required_holders: tuple[str, ...] = ()
    withdrawals: tuple[Withdrawal, ...] = ()
    """Append-only."""
    window_seconds: float = DEFAULT_WINDOW_SECONDS
    suspect_sequences: tuple[int, ...] = ()
    """The `sequence` of each upload whose shares may have failed the job. Upload names are not public."""
    surplus_count: int = 0
    """E, which fixes the degree and the slot count of all the job's shares."""
    is_closed: bool = False
    """The cutoff or a seal request has come during validations. The job is sealed when they have ended."""
    excused_holders: tuple[str, ...] = ()
    """The holders that a seal request has allowed the job to start without."""
    minimum_holder_count: int = 1
    warm_start: WarmStart | None = None
    column_digest: str | None = None
    """As `CreateJob.column_digest`."""
    has_linear_checksums: bool = False
    """Whether every validated share of the job has one. Those of a job of release 0.3.0 or earlier may lack it."""
    is_end_estimated: bool = False
    """`ended_at` is the time of a recovery, because an earlier release's last commit lacks it."""
    speculative_ranges: tuple[SegmentRange, ...] = ()
    """The batches of the first pass that had finished at the seal. That pass omits their segments from the others."""
    lane_count: int = 0
    """The lanes at its creation. With `batch_block_limit`, it fixes the batches for which masks are prepared."""
    masked_block_limit: int = 0
    """Unless it is 0, it replaces `batch_block_limit` for the passes of a job with value masks."""
    uses_leader_masks: bool = False
    """Whether its stored masks are leader masks, which also decide its batches."""
    configuration_number: int = 0
    """The configuration at its creation, which fixes its shape."""
    order_time: float = 0.0
    """Above that of every job that existed at the creation. It exceeds `created_at` after a clock was set back."""

    @property
    def order_key(self) -> tuple[float, str]:
        """The order of creation, which names and listings follow."""
        return max(self.order_time, self.created_at), self.job_id

    @property
    def start(self) -> StartKind:
        return "job" if self.warm_start else "file" if self.initial_centers else "k-means++"

    @property
    def is_copying_centers(self) -> bool:
        return self.warm_start is not None and self.warm_start.copy_id is None and self.ended_at is None

    @property
    def accepts_uploads(self) -> bool:
        return self.state == "open" and not self.is_closed

    @property
    def keeps_complete_uploads(self) -> bool:
        """Whether an upload in validation can still be acknowledged, perhaps after a retry."""
        return self.state == "open" or (self.state == "cancelled" and self.is_closed and self.sealed_at is None)

    def describe_closure(self) -> str:
        """Return why the job accepts no uploads."""
        return "sealed" if self.state == "open" or self.sealed_at is not None else self.state

    def add_withdrawal(self, withdrawal: Withdrawal) -> "JobRecord":
        withdrawals = (*self.withdrawals, withdrawal)
        return msgspec.structs.replace(self, withdrawals=withdrawals, state_version=self.state_version + 1)

    def remove_seal(self) -> "JobRecord":
        """Return the record without what the seal and the commits have added, apart from `state`."""
        return msgspec.structs.replace(
            self, batch_sizes=(), speculative_ranges=(), sealed_at=None, committed_iteration=0
        )

    def get_layout(self, cluster: ClusterConfig) -> ShareLayout:
        return ShareLayout(
            cluster.select_shape(self.configuration_number).get_group(self.surplus_count), self.parameters
        )

    @property
    def withdrawn_ids(self) -> set[str]:
        return {withdrawal.upload_id for withdrawal in self.withdrawals}


class Manifest(msgspec.Struct, frozen=True, kw_only=True, dict=True):
    """An acknowledged upload."""

    holder: str
    name: str
    sequence: int
    fingerprint: str
    segments: tuple[Segment, ...]
    version: int = 0
    """The number of withdrawn uploads that had the same holder and name."""
    column_digest: str | None = None
    content_digest: str | None = None
    minimums: HolderMinimums = NO_MINIMUMS
    has_explicit_name: bool = False
    original_sequence: int | None = None
    """The `sequence` of the first acknowledgement, if the upload was stored again or renumbered."""
    key_id: str | None = None

    def get_receipt_order(self) -> int:
        """Return the sort key of a holder's uploads and labels."""
        return self.sequence if self.original_sequence is None else self.original_sequence

    @functools.cached_property
    def upload_id(self) -> str:
        return compute_upload_id(self.holder, self.name, self.version)

    @functools.cached_property
    def row_count(self) -> int:
        return sum(segment.row_count for segment in self.segments)

    @functools.cached_property
    def digest(self) -> str:
        """Stays the same when a reconciliation increases `sequence`."""
        return compute_digest(msgspec.structs.replace(self, sequence=0, original_sequence=self.get_receipt_order()))


class Seal(msgspec.Struct, frozen=True):
    """The content of a sealed job. Workers store it as commit record 0."""

    job: JobRecord
    manifests: tuple[Manifest, ...]
    """Ordered by `sequence`."""

    def list_upload_ids(self) -> set[str]:
        """Return the ids of the uploads that the seal contains or withdraws."""
        return self.job.withdrawn_ids.union(manifest.upload_id for manifest in self.manifests)


class Commit(msgspec.Struct, frozen=True):
    """Decode a stored one with `migrations.decode_commit`."""

    iteration: int
    centers: tuple[str, ...]
    """The object name in each group."""
    labels: tuple[str, ...]
    """The object name for each batch."""
    releases: tuple[str, ...]
    """In each group, the object that holders download in place of the centers."""
    label_groups: tuple[int, ...]
    """The index of the group that holds each of `labels`."""
    release_size: int = 1
    """The `minimum_release_size` whose rule the flags in `releases` satisfy."""
    release_kind: ReleaseKind = "release"
    counts: str | None = None
    """The home group's object with the cluster counts of the final update, for a warm start. It is never served."""
    ended_at: float | None = None
    """The job's `ended_at`, in its last commit."""
    fallback: str | None = None
    """The home group's object with the job's fallback centers, for a warm start. It is never served."""
    statistics: str | None = None
    """The home group's object with the noisy statistics of the clusters, in the last commit of a job with outcomes."""
    history: str | None = None
    """The home group's object with the release history after the final update, for a warm start. It is never served."""

    def get_home_objects(self) -> dict[ShareKind, str | None]:
        """Return the objects that only the home group has. Each kind is also the name of its field."""
        return {
            "counts": self.counts,
            "fallback": self.fallback,
            "statistics": self.statistics,
            "history": self.history,
        }

    @property
    def object_names(self) -> list[str]:
        return list(filter(None, (*self.centers, *self.releases, *self.get_home_objects().values(), *self.labels)))

    def find_flags(self, group_index: int) -> str | None:
        """Return the group's object that has the flags of `centers`, or None if no center is flagged."""
        return self.releases[group_index] if self.release_kind == "release" else None


@dataclass(frozen=True)
class Batch:
    index: int
    group_index: int
    segments: tuple[Segment, ...]
    block_counts: tuple[int, ...]

    @property
    def row_count(self) -> int:
        return sum(segment.row_count for segment in self.segments)

    @property
    def block_count(self) -> int:
        return sum(self.block_counts)

    @property
    def object_names(self) -> tuple[str, ...]:
        return tuple(segment.object_name for segment in self.segments)


def compute_upload_id(holder: str, name: str, version: int) -> str:
    return compute_token(holder, name, version)


def find_column_digest(uploads: Iterable[Manifest | BeginUpload]) -> str | None:
    return next((upload.column_digest for upload in uploads if upload.column_digest), None)


def check_column_digest(source_name: str, column_digest: str | None, expected_digest: str | None) -> None:
    if column_digest and expected_digest and column_digest != expected_digest:
        raise InvalidInputError(
            f"{source_name}: the names or order of the columns differ from an earlier upload to this job or to the job "
            "in initial_centers_from_job or initial_centers, and the job has no feature_names to match them by; "
            "use that upload's header"
        )


def describe_excess_batches(batch_count: int) -> str | None:
    if batch_count <= MAXIMUM_BATCH_COUNT:
        return None
    return (
        f"the job's rows need {batch_count} batches, and the limit is {MAXIMUM_BATCH_COUNT}; "
        "raise the workers' memory budget and create a new job"
    )


def list_group_segments(manifests: Iterable[Manifest], group_index: int) -> list[Segment]:
    return [segment for manifest in manifests for segment in manifest.segments if segment.group_index == group_index]


def list_batches(job: JobRecord, manifests: tuple[Manifest, ...], cluster: ClusterConfig) -> list[Batch]:
    return list_layout_batches(job, manifests, job.get_layout(cluster))


def list_layout_batches(job: JobRecord, manifests: tuple[Manifest, ...], layout: ShareLayout) -> list[Batch]:
    """Return the job's batches with their blocks in `layout`, which may be that of a later shape."""
    batches: list[Batch] = []
    for group_index, sizes in enumerate(job.batch_sizes):
        remaining = iter(list_group_segments(manifests, group_index))
        for size in sizes:
            segments = tuple(islice(remaining, size))
            block_counts = tuple(layout.count_blocks(segment.row_count) for segment in segments)
            batches.append(Batch(len(batches), group_index, segments, block_counts))
    return batches


def format_commit_name(job_id: str, iteration: int) -> str:
    return format_object_name(job_id, "commit", iteration)


def format_job_name(job_id: str, state_version: int) -> str:
    return format_object_name(job_id, "job", state_version)


def format_manifest_name(job_id: str, upload: Manifest | Withdrawal) -> str:
    return format_object_name(job_id, "manifest", upload.upload_id)


def format_generation_name(number: int) -> str:
    return format_object_name(CLUSTER_SCOPE, "generation", number)


def format_ballot_name(generation_number: int) -> str:
    return format_object_name(CLUSTER_SCOPE, "ballot", generation_number)


def format_placement_name(rank: int) -> str:
    return format_object_name(CLUSTER_SCOPE, "placement", rank)


def format_tombstone_name(job_id: str) -> str:
    return format_object_name(CLUSTER_SCOPE, "tombstone", job_id)


def format_revocation_name(revocation_id: str) -> str:
    return format_object_name(CLUSTER_SCOPE, "revocation", revocation_id)


def format_readmission_name(readmission_id: str) -> str:
    return format_object_name(CLUSTER_SCOPE, "readmission", readmission_id)


def list_revocation_ids(names: Iterable[str]) -> list[str]:
    return list_suffixes(names, CLUSTER_SCOPE, "revocation")


def is_record_name(name: str) -> bool:
    """Records are public. They are the only objects that a coordinator may write or read."""
    return _RECORD_NAME_PATTERN.fullmatch(name) is not None


Record = TypeVar("Record")


def compute_digest(value: object) -> str:
    return xxhash.xxh3_128_hexdigest(msgspec.msgpack.encode(value))


def encode_record(record: object) -> bytes:
    return bytes([RECORD_FORMAT_VERSION]) + msgspec.msgpack.encode(record)


def decode_record(data: bytes | memoryview, record_type: type[Record]) -> Record:
    if not 1 <= data[0] <= RECORD_FORMAT_VERSION:
        raise CodedKMeansError(
            f"a record has format version {data[0]}; this release reads 1 to {RECORD_FORMAT_VERSION}"
        )
    if data[0] < 4 and record_type in (JobRecord, Seal):  # These formats predate the field `seeding_version`.
        match fields := msgspec.msgpack.decode(data[1:]):
            case {"parameters": dict(parameters)} | {"job": {"parameters": dict(parameters)}}:
                parameters.setdefault("seeding_version", 1)
        return msgspec.convert(fields, record_type)
    return msgspec.msgpack.decode(data[1:], type=record_type)
