"""A holder's requests to a coordinator about its uploads, and their responses."""

from typing import Annotated, Literal, TypeAlias

import msgspec

from coded_kmeans.api.holder_minimums import NO_MINIMUMS, HolderMinimums
from coded_kmeans.api.messages import Encoding, Groups, Message, Revision
from coded_kmeans.api.objects import JobId, Token
from coded_kmeans.lloyd.parameters import JobParameters

LOST_SHARES_REASON = "lost, because too few shares remain on the workers"
"""Part of `JobStatus.reason`. `participate` then stores its rows again."""
FULL_DISKS_CAUSE = "of free disk, which workers"
"""Part of the message of a RefusedError. `participate` then repeats its upload."""
MAXIMUM_NAME_LENGTH = 255
Name: TypeAlias = Annotated[str, msgspec.Meta(min_length=1, max_length=MAXIMUM_NAME_LENGTH)]
ContentDigest: TypeAlias = Annotated[str, msgspec.Meta(pattern=r"\A([0-9a-f]{32}){1,2}\Z")]
"""A MAC of the features. In a job with outcomes, a MAC of the whole rows follows, except in release 0.5.0."""


def get_feature_digest(content_digest: str | None) -> str | None:
    """Return the part that identifies duplicates: a holder's records must not count twice under other outcomes."""
    return content_digest and content_digest[:32]


class UploadReceipt(Message, frozen=True):
    holder: str
    name: str
    """Empty in the JobStatus that another holder receives."""
    row_count: int
    clipped_value_count: int = 0
    """Set by the uploading client in its return value. It is never sent to the service."""
    null_value_count: int = 0
    """The nulls that the job's `null_value` replaced. Set like `clipped_value_count`."""


class StoredUpload(Message, frozen=True):
    upload_id: str
    name: str
    row_count: int
    fingerprint: str
    content_digest: str | None = None
    has_explicit_name: bool = False


class GetUploadSettings(Message, frozen=True):
    """Answered by UploadSettings, whose size does not grow with further uploads."""

    job_id: JobId


class UploadSettings(Message, frozen=True):
    parameters: JobParameters
    surplus_count: int
    withdrawal_count: int
    uploads_without_digest: tuple[StoredUpload, ...] = ()
    """The caller's uploads from release 0.1.0. They have no `content_digest`, so only the caller can compare rows."""
    configuration_number: int = 0
    """The job's."""


class BeginUpload(Message, frozen=True):
    """Answered by the stored UploadReceipt unless its shares are lost, else by UploadPlan or RefusedError."""

    job_id: JobId
    name: Name
    row_count: Annotated[int, msgspec.Meta(ge=1)]
    fingerprint: Token
    """A MAC of job id, name and quantized rows under a key that only the holder has. It identifies a retry."""
    withdrawal_count: Annotated[int, msgspec.Meta(ge=0)] = 0
    """From UploadSettings read at the start of the upload. A later withdrawal of `name` invalidates the request."""
    column_digest: Token | None = None
    """Of the ordered column names, if the rows are from tables and the job has no `feature_names`."""
    content_digest: ContentDigest | None = None
    """As `fingerprint`, without name and row order. It shows only whether a holder's uploads to a job are equal."""
    allow_duplicate: bool = False
    minimums: HolderMinimums = NO_MINIMUMS
    has_explicit_name: bool = False
    """Whether the holder chose `name`, instead of using the default."""
    is_exclusive: bool = False
    """Refuse to begin if the holder has a saved or unfinished upload under another name."""
    revision: Revision | None = None
    key_id: Token | None = None
    """A MAC of the job id alone. Uploads with different ones have incomparable digests."""

    def describe_duplicate(self, other_name: str) -> str:
        return (
            f"upload {self.name!r} has the same rows as upload {other_name!r} to job {self.job_id}; "
            "pass --allow-duplicate (allow_duplicate=True) if they should count twice"
        )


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
    """Starts the validation. Answered by UploadReceipt (the acknowledgement), ValidationPending or MissingSegments.

    RefusedError and InvalidInputError mean that the upload is not part of the job.
    """

    upload: BeginUpload
    encodings: tuple[Encoding, ...]


class MissingSegments(Message, frozen=True):
    """Nothing was committed: fewer than Q workers hold these segments, which must be encoded and stored again."""

    indexes: tuple[int, ...]


class ValidationPending(Message, frozen=True):
    """The upload is complete, so the job waits for its verdict. Repeat the request.

    It also answers a seal request that depends on such an upload.
    """

    blocked_indexes: tuple[int, ...]
    """The segments that too few responsive workers hold, if the job is not closed. They may get new encodings."""


class ListUploads(Message, frozen=True):
    """Answered by UploadList."""

    job_id: JobId


class UnfinishedUpload(Message, frozen=True):
    upload_id: str
    holder: str
    name: str
    row_count: int
    state: Literal["storing", "validating"]


class UploadList(Message, frozen=True):
    uploads: tuple[StoredUpload, ...]
    """The caller's uploads, in the order of their acknowledgement."""
    unfinished: tuple[UnfinishedUpload, ...] = ()
    pending: tuple[StoredUpload, ...] = ()
    """Those of `unfinished` that can still be saved, as `uploads` would then list them."""
    withdrawn_digests: tuple[str, ...] = ()
    """The `content_digest` of each upload that the caller has withdrawn, or else its `fingerprint`."""
    excluded_digests: tuple[str, ...] = ()
    """The same for the caller's uploads that the seal has removed."""
    keyed_row_counts: tuple[tuple[str, int], ...] = ()
    """The `key_id` and the row count of the caller's saved and removed uploads."""


class WithdrawUpload(Message, frozen=True):
    """Answered by Done. RefusedError if the job is closed and still contains the upload."""

    job_id: JobId
    upload_id: Token
    revision: Revision | None = None


UploadRequest: TypeAlias = GetUploadSettings | BeginUpload | CommitUpload | ListUploads | WithdrawUpload
