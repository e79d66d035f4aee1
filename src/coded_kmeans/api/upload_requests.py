"""A holder's requests to a coordinator about its uploads, and their responses."""

from typing import Annotated, TypeAlias

import msgspec

from coded_kmeans.api.messages import Encoding, Groups, Message
from coded_kmeans.api.objects import JobId, Token

Name: TypeAlias = Annotated[str, msgspec.Meta(min_length=1, max_length=255)]


class UploadReceipt(Message, frozen=True):
    holder: str
    name: str
    """Empty in the JobStatus that another holder receives."""
    row_count: int
    clipped_value_count: int = 0
    """Set by the uploading client in its return value. It is never sent to the service."""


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


UploadRequest: TypeAlias = BeginUpload | CommitUpload | ListUploads | WithdrawUpload
