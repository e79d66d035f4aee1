"""Clients' requests to a worker, and their responses."""

from typing import Annotated, Literal, TypeAlias

import msgspec

from coded_kmeans.api.messages import Message
from coded_kmeans.api.objects import EncodingId, JobId, RevocationId, Token, TransferId
from coded_kmeans.api.reconfiguration_requests import GetConfiguration, StoreConfiguration


class StoreShare(Message, frozen=True):
    """The payload is the share. Answered by Done once it is durable. Holders stage rows, administrators centers."""

    job_id: JobId
    kind: Literal["upload", "centers"]
    key: Token
    encoding_id: EncodingId
    """New for every encoding: shares of two encodings must never mix."""
    commitment: bytes = b""
    """The salt and the digests of a segment's share. They are stored after the payload."""
    trailer: bytes = b""
    """Has the linear checksum of a share of centers, in a group that stores those."""


class ReadCenters(Message, frozen=True):
    """Answered by Done with the share as payload, to the job's holders. UnavailableError until the worker has it."""

    job_id: JobId
    iteration: int
    transfer_id: TransferId | None = None
    """As `ResultLocation.transfer_id`. All workers thus answer from one sharing, whichever shape they are in."""


class ReadStatistics(Message, frozen=True):
    """As ReadCenters, for the final iteration of a job with outcomes. Only the workers of group 0 have a share."""

    job_id: JobId
    iteration: int
    transfer_id: TransferId | None = None


class ReadLabels(Message, frozen=True):
    """As ReadCenters, for the caller's segments in this worker's group. The payload is one (bit, block) array."""

    job_id: JobId
    iteration: int
    segment_names: Annotated[tuple[str, ...], msgspec.Meta(min_length=1, max_length=256)]
    transfer_id: TransferId | None = None


class ConfirmRevocations(Message, frozen=True):
    """Answered by Done, to administrators only. UnavailableError until the worker has stored all of them."""

    revocation_ids: Annotated[tuple[RevocationId, ...], msgspec.Meta(max_length=1024)]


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
    started_at: float
    """Differs between two snapshots if the process was restarted."""


WorkerRequest: TypeAlias = (
    StoreShare
    | ReadCenters
    | ReadStatistics
    | ReadLabels
    | ConfirmRevocations
    | GetMetrics
    | GetConfiguration
    | StoreConfiguration
)
