"""Clients' requests and their responses. Every request may be repeated after an UnavailableError.

Times are seconds since the Unix epoch. A position is a worker's index within its group.
"""

from typing import Annotated, Literal, TypeAlias

import msgspec

from coded_kmeans.api.objects import JobId, Token
from coded_kmeans.coding.group import POINT_COUNT
from coded_kmeans.lloyd.parameters import JobParameters

JobState: TypeAlias = Literal["open", "running", "paused", "succeeded", "failed", "cancelled"]
TaskKind: TypeAlias = Literal["assign", "gather", "update", "scatter"]
Name: TypeAlias = Annotated[str, msgspec.Meta(min_length=1, max_length=255)]
IDENTIFIER_PATTERN = r"[A-Za-z0-9][A-Za-z0-9_.-]{0,63}"
IDENTIFIER_RULE = "1 to 64 ASCII letters, digits, '_', '.' or '-', starting with a letter or digit"
HolderName: TypeAlias = Annotated[str, msgspec.Meta(pattern=rf"\A{IDENTIFIER_PATTERN}\Z")]
HolderNames: TypeAlias = Annotated[tuple[HolderName, ...], msgspec.Meta(max_length=1024)]
JobName: TypeAlias = Annotated[str, msgspec.Meta(pattern=rf"\A(?![0-9A-Fa-f]{{16}}\Z){IDENTIFIER_PATTERN}\Z")]
"""Never a job id, so one argument can be either."""
Groups: TypeAlias = tuple[tuple[int, ...], ...]
"""The worker index at each position of each group."""
DEFAULT_WINDOW_SECONDS = 4 * 3600.0
MAXIMUM_WINDOW_SECONDS = 365 * 86400.0


class Message(msgspec.Struct, frozen=True, tag=True):
    pass


class Done(Message, frozen=True):
    pass


class Encoding(Message, frozen=True):
    """One encoding of a segment or of the initial centers, stored under `StoreShare.encoding_id`."""

    encoding_id: Token
    receipts: Annotated[bytes, msgspec.Meta(max_length=POINT_COUNT // 8)]
    """Little-endian bitmap of the positions that confirmed a durable write."""


# Requests to a coordinator, from any client.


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


class GetJobStatus(Message, frozen=True):
    """Answered by JobStatus."""

    job_id: JobId


class UploadReceipt(Message, frozen=True):
    holder: str
    name: str
    """Empty in the JobStatus that another holder receives."""
    row_count: int
    clipped_value_count: int = 0
    """Set by the uploading client in its return value. It is never sent to the service."""


class JobStatus(Message, frozen=True, kw_only=True):
    job_id: str
    state: JobState
    committed_iteration: int
    """0 until the first iteration is committed."""
    reason: str | None
    """Why the job is paused or has failed."""
    parameters: JobParameters
    row_count: int
    uploads: tuple[UploadReceipt, ...]
    completed_row_passes: int
    """Out of `row_count * (iteration_count + 1)`."""
    cutoff: float | None
    created_at: float
    sealed_at: float | None
    ended_at: float | None
    name: str | None = None
    missing_holders: tuple[str, ...] = ()
    """The required holders that have no upload."""
    withdrawal_count: int = 0
    window_seconds: float = DEFAULT_WINDOW_SECONDS
    """The time after the seal by which the job should succeed. It is reported, not enforced."""
    column_digest: str | None = None
    """The `BeginUpload.column_digest` of the job's uploads, if any has one."""


class ListJobs(Message, frozen=True):
    """Answered by JobList."""


class JobList(Message, frozen=True):
    jobs: tuple[JobStatus, ...]
    """Oldest first."""


class LocateResult(Message, frozen=True):
    """Answered by ResultLocation. RefusedError if the iteration is not committed or the caller has no upload."""

    job_id: JobId
    iteration: int | None = None
    """None selects the latest committed iteration."""


class Segment(Message, frozen=True):
    object_name: str
    group_index: int
    row_count: int


class ResultLocation(Message, frozen=True):
    iteration: int
    parameters: JobParameters
    groups: Groups
    uploads: dict[str, tuple[Segment, ...]]
    """The caller's uploads by name, in the order of their acknowledgement, with segments in row order."""
    unverified_workers: tuple[int, ...] = ()
    """Not to be read from: they missed a reconciliation, so their commit records may name other objects."""
    column_digest: str | None = None


# Requests to a coordinator, from a holder.


class BeginUpload(Message, frozen=True):
    """Answered by the stored UploadReceipt if there is one, else by UploadPlan. RefusedError if the job is closed."""

    job_id: JobId
    name: Name
    row_count: Annotated[int, msgspec.Meta(ge=1)]
    fingerprint: Token
    """A MAC of job id, name and quantized rows under a key that only the holder has. It identifies a retry."""
    withdrawal_count: Annotated[int, msgspec.Meta(ge=0)] = 0
    """From a JobStatus read at the start of the upload. A later withdrawal of `name` invalidates the request."""
    column_digest: Token | None = None
    """Of the ordered column names, if the rows are from tables and the job has no `feature_names`."""


class PlannedSegment(Message, frozen=True):
    key: Token
    group_index: int
    row_count: int
    stored: Encoding | None
    """An encoding from an interrupted run that a quorum already holds."""


class UploadPlan(Message, frozen=True):
    groups: Groups
    segments: tuple[PlannedSegment, ...]


class CommitUpload(Message, frozen=True):
    """Answered by UploadReceipt, which is the acknowledgement, or by MissingSegments.

    RefusedError and InvalidInputError mean that the upload is not part of the job.
    """

    upload: BeginUpload
    encodings: tuple[Encoding, ...]


class MissingSegments(Message, frozen=True):
    """Nothing was committed: fewer than Q workers hold these segments, which must be encoded and stored again."""

    indexes: tuple[int, ...]


class ListUploads(Message, frozen=True):
    """Answered by UploadList."""

    job_id: JobId


class StoredUpload(Message, frozen=True):
    upload_id: str
    name: str
    row_count: int
    fingerprint: str


class UploadList(Message, frozen=True):
    uploads: tuple[StoredUpload, ...]
    """The caller's uploads, in the order of their acknowledgement."""


class WithdrawUpload(Message, frozen=True):
    """Answered by Done. RefusedError if the job is closed and still contains the upload."""

    job_id: JobId
    upload_id: Token


# Requests to a coordinator, from an administrator.


class CreateJob(Message, frozen=True):
    """Answered by JobStatus. The client picks a random `job_id` and stores the initial centers first."""

    job_id: JobId
    parameters: JobParameters
    cutoff: float | None
    initial_centers: tuple[Encoding, ...]
    """One independent encoding per group, stored with key INITIAL_CENTERS_KEY."""
    name: JobName | None = None
    required_holders: HolderNames = ()
    window_seconds: Annotated[float, msgspec.Meta(gt=0, le=MAXIMUM_WINDOW_SECONDS)] = DEFAULT_WINDOW_SECONDS


INITIAL_CENTERS_KEY = "0" * 32


class ChangeJob(Message, frozen=True):
    """Answered by Done."""

    job_id: JobId
    action: Literal["seal", "cancel", "retry", "delete"]


class ListTasks(Message, frozen=True):
    """Answered by TaskList."""

    job_id: JobId


class TaskTiming(Message, frozen=True):
    pass_index: int
    kind: TaskKind
    group_index: int
    row_count: int
    started_at: float
    finished_at: float


class TaskList(Message, frozen=True):
    tasks: tuple[TaskTiming, ...]


class ReplaceWorker(Message, frozen=True):
    """Answered by ClusterStatus. Gives the worker's position to a spare, permanently."""

    worker_index: int


class AddRevocations(Message, frozen=True):
    """Answered by Done once the workers have stored the revocations."""

    revocation_ids: Annotated[tuple[Token, ...], msgspec.Meta(max_length=1024)]


CoordinatorRequest: TypeAlias = (
    GetClusterStatus
    | GetJobStatus
    | ListJobs
    | LocateResult
    | BeginUpload
    | CommitUpload
    | ListUploads
    | WithdrawUpload
    | CreateJob
    | ChangeJob
    | ListTasks
    | ReplaceWorker
    | AddRevocations
)


# Requests to a worker.


class StoreShare(Message, frozen=True):
    """The payload is the share. Answered by Done once it is durable. Holders store rows, administrators centers."""

    job_id: JobId
    kind: Literal["rows", "centers"]
    key: Token
    encoding_id: Token
    """Random, and new for every encoding: shares of two encodings must never mix."""


class ReadCenters(Message, frozen=True):
    """Answered by Done with the share as payload, to the job's holders. UnavailableError until the worker has it."""

    job_id: JobId
    iteration: int


class ReadLabels(Message, frozen=True):
    """As ReadCenters, for the caller's segments in this worker's group. The payload is one (bit, block) array."""

    job_id: JobId
    iteration: int
    segment_names: Annotated[tuple[str, ...], msgspec.Meta(min_length=1, max_length=256)]


class GetMetrics(Message, frozen=True):
    """Answered by WorkerMetrics, to administrators only."""


class StageMetrics(msgspec.Struct):
    seconds: float = 0.0
    sent_bytes: int = 0


class WorkerMetrics(Message, frozen=True):
    """Totals since the process started."""

    cpu_seconds: float
    peak_memory_bytes: int
    open_file_count: int
    sent_bytes: int
    """Frame bytes sent to other workers."""
    stages: dict[str, StageMetrics]
    """Wall time and payload bytes, keyed `<task kind>/<stage>`, such as `assign/argmin`."""
    started_at: float = 0.0
    """Differs between two snapshots if the process was restarted."""


WorkerRequest: TypeAlias = StoreShare | ReadCenters | ReadLabels | GetMetrics
