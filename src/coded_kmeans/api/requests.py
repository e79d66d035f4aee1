"""Clients' requests to a coordinator, and their responses. Every request may be repeated after an UnavailableError.

Times are seconds since the Unix epoch. A position is a worker's index within its group.
"""

from typing import Annotated, Literal, TypeAlias

import msgspec

from coded_kmeans.api.audit import ListAuditEntries
from coded_kmeans.api.cluster_requests import AddRevocations, GetClusterStatus, ReadmitWorker, ReplaceWorker
from coded_kmeans.api.holder_minimums import MAXIMUM_HOLDER_COUNT, HolderCount
from coded_kmeans.api.job_references import IDENTIFIER_PATTERN, JobAction, JobName
from coded_kmeans.api.messages import Encoding, GetRevision, Groups, Message, Revision
from coded_kmeans.api.objects import JobId, Token
from coded_kmeans.api.reconfiguration_requests import GetConfiguration, GetReconfigurationStatus, StoreConfiguration
from coded_kmeans.api.upload_requests import UnfinishedUpload, UploadReceipt, UploadRequest
from coded_kmeans.lloyd.layout import ReleaseKind
from coded_kmeans.lloyd.parameters import JobParameters

JobState: TypeAlias = Literal["open", "running", "paused", "succeeded", "failed", "cancelled"]
TaskKind: TypeAlias = Literal[
    "assign",
    "speculate",
    "part",
    "join",
    "gather",
    "update",
    "scatter",
    "statistics",
    "validate",
    "sample",
    "compare",
    "order",
    "pack",
    "trial",
    "seed",
    "reseed",
    "start",
    "copy",
]
StartKind: TypeAlias = Literal["file", "k-means++", "job"]
HolderName: TypeAlias = Annotated[str, msgspec.Meta(pattern=rf"\A{IDENTIFIER_PATTERN}\Z")]
HolderNames: TypeAlias = Annotated[tuple[HolderName, ...], msgspec.Meta(max_length=MAXIMUM_HOLDER_COUNT)]
JobCursor: TypeAlias = tuple[float, str]
"""The `JobRecord.order_key` of a job. It remains valid if that job is deleted."""
DEFAULT_WINDOW_SECONDS = 4 * 3600.0
MAXIMUM_WINDOW_SECONDS = 365 * 86400.0
MAXIMUM_CUTOFF_DAYS = 365
"""The limit for the time until a new cutoff. It refuses a mistyped year."""


# Requests to a coordinator, from any client.


class GetJobStatus(Message, frozen=True):
    """Answered by JobStatus."""

    job_id: JobId


class MaskStatus(msgspec.Struct, frozen=True):
    coverage: float
    """The fraction of all passes for which a quorum stores masks."""
    maximum_coverage: float
    """What the disk budgets allow. The preparation has ended when `coverage` equals it and none is degraded."""
    worker_bytes: int
    """The mean size of the ready masks on one worker, in the group that has the most."""
    degraded_coverage: float = 0.0
    """The part of `coverage` whose masks more than S / 3 workers lack. They are being replaced."""
    cutoff_coverage: float | None = None
    """The predicted `coverage` at the cutoff, at the rate of the last ten minutes. None without a cutoff."""


class StartProgress(msgspec.Struct, frozen=True):
    """The steps towards the initial centers run in this order. A job has either `choosing` or `reseeding`."""

    step: Literal["sampling", "choosing", "reseeding", "perturbing"]
    completed_count: int
    total_count: int


class JobStatus(Message, frozen=True, kw_only=True):
    job_id: str
    state: JobState
    committed_iteration: int
    """0 until the first iteration is committed."""
    reason: str | None
    """Why the job is paused, has failed or has not started, or which of its shares are lost."""
    parameters: JobParameters
    row_count: int
    uploads: tuple[UploadReceipt, ...]
    completed_row_passes: int
    """Out of `row_count * (iteration_count + 1)`. Before the seal, the rows whose first pass has already run."""
    cutoff: float | None
    created_at: float
    sealed_at: float | None
    """None until the job starts. A job is already running while it waits for the validation of its last uploads."""
    ended_at: float | None
    original_cutoff: float | None = None
    """The cutoff before the first extension, or None without one. It fixes the job's date."""
    name: str | None = None
    missing_holders: tuple[str, ...] = ()
    """The required holders that have no upload or are among `excluded_holders`, and are not excused."""
    excused_holders: tuple[str, ...] = ()
    """The required holders that have no upload, and without which an administrator has sealed the job."""
    withdrawal_count: int = 0
    window_seconds: float = DEFAULT_WINDOW_SECONDS
    """The time after the seal by which the job should succeed. It is reported, not enforced."""
    column_digest: str | None = None
    """The `BeginUpload.column_digest` of the job's uploads, if any has one."""
    surplus_count: int = 0
    """E of the job's shares."""
    unfinished_uploads: tuple[UnfinishedUpload, ...] = ()
    """The first 1,024 of the caller's, or of all holders' for an administrator."""
    masks: MaskStatus | None = None
    """None unless the job is open and has an `expected_row_count`."""
    start: StartKind = "file"
    """Where the initial centers come from."""
    source_job_id: str | None = None
    is_copying_centers: bool = False
    """Whether the job still needs its source job."""
    chosen_center_count: int | None = None
    """None unless k-means++ is running."""
    minimum_holder_count: int = 1
    excluded_holders: tuple[str, ...] = ()
    """The holders whose own minimums the job does not meet. The seal removes their uploads."""
    is_caller_excluded: bool = False
    start_progress: StartProgress | None = None
    """None unless the job has been sealed and lacks its initial centers."""
    estimated_finish: float | None = None
    """From the rate of the latest passes. None unless the job runs, and enough batches have finished."""


class FindJob(Message, frozen=True):
    """Answered by JobSummary."""

    reference: Annotated[str, msgspec.Meta(max_length=128)]
    """A job id, a bare name or NAME@YYYY-MM-DD."""
    action: JobAction | None = None
    """What the caller intends. A name is refused if that could be meant for another job."""


class JobSummary(Message, frozen=True, kw_only=True):
    """The fields of JobStatus that identify a job."""

    job_id: JobId
    name: JobName | None
    state: JobState
    cutoff: float | None
    created_at: float
    sealed_at: float | None
    ended_at: float | None
    original_cutoff: float | None = None


class ListJobs(Message, frozen=True):
    """Answered by JobList."""

    after: JobCursor | None = None
    """The `next_cursor` of the previous page."""


class JobList(Message, frozen=True):
    jobs: tuple[JobStatus, ...]
    """One page, oldest first."""
    next_cursor: JobCursor | None = None
    """None on the last page."""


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
    surplus_count: int = 0
    release_kind: ReleaseKind = "release"
    """The kind of the object with which the workers answer ReadCenters."""
    job: JobSummary | None = None
    shape_number: int = 0
    """That of `groups`."""
    transfer_id: str | None = None
    """Of the `ResultTransfer` that names the objects, if the job had another shape."""
    size_step_bits: int = 0
    """Of the rounding of the sizes in the job's statistics."""


# Requests to a coordinator, from an administrator.


class CreateJob(Message, frozen=True):
    """Answered by JobStatus. The client picks a random `job_id` and stores the initial centers first."""

    job_id: JobId
    parameters: JobParameters
    cutoff: float | None
    initial_centers: tuple[Encoding, ...]
    """One independent encoding per group, stored with key INITIAL_CENTERS_KEY. Empty for k-means++ or a source job."""
    name: JobName | None = None
    required_holders: HolderNames = ()
    window_seconds: Annotated[float, msgspec.Meta(gt=0, le=MAXIMUM_WINDOW_SECONDS)] = DEFAULT_WINDOW_SECONDS
    initial_centers_from_job: str | None = None
    """A job id, a bare name or NAME@YYYY-MM-DD."""
    requires_source_job: bool = True
    """Otherwise the job uses k-means++ if no such job has succeeded."""
    minimum_holder_count: HolderCount = 1
    column_digest: Token | None = None
    """The `BeginUpload.column_digest` that `initial_centers` require, if they come from a table or a download."""
    shape_number: int = 0
    """That of the shares in `initial_centers`."""
    revision: Revision | None = None


INITIAL_CENTERS_KEY = "0" * 32


class ChangeJob(Message, frozen=True):
    """Answered by Done."""

    job_id: JobId
    action: Literal["seal", "cancel", "retry", "delete"]
    excused_holders: HolderNames = ()
    """For a seal: the required or excluded holders to start without. The job may have failed for their lack."""
    revision: Revision | None = None


class ExtendJob(Message, frozen=True):
    """Answered by Done. Postpones a cutoff that has not passed."""

    job_id: JobId
    cutoff: float
    revision: Revision | None = None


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
    used_masks: bool = False
    repeated_run_count: int = 0


class TaskList(Message, frozen=True):
    tasks: tuple[TaskTiming, ...]


JobQuery: TypeAlias = GetJobStatus | FindJob | ListJobs | LocateResult | ListTasks
CoordinatorRequest: TypeAlias = (
    JobQuery
    | UploadRequest
    | GetRevision
    | CreateJob
    | ChangeJob
    | ExtendJob
    | ListAuditEntries
    | GetClusterStatus
    | ReplaceWorker
    | ReadmitWorker
    | AddRevocations
    | GetConfiguration
    | StoreConfiguration
    | GetReconfigurationStatus
)
