"""One-way messages between a worker process and one of its engine processes. Both run the same release."""

from typing import Literal, TypeAlias

import msgspec

from coded_kmeans.api.config import ClusterConfig
from coded_kmeans.api.control import HEARTBEAT_SECONDS, Decided, EndAttempt, Failed, Finished, Plan, Reported
from coded_kmeans.api.messages import Message
from coded_kmeans.api.worker_requests import StageMetrics
from coded_kmeans.net.mesh import LinkSample

STATUS_SECONDS = HEARTBEAT_SECONDS / 2
OBJECT_PRIORITY = 1
"""Of the messages of store calls. Decisions and reports overtake them."""

StoreMethod: TypeAlias = Literal["read", "read_present", "read_required", "take_masks", "write", "delete"]


# From the worker process.


class Configure(Message, frozen=True):
    """The first message. Its payload is the secret of the worker's `PairKeys`."""

    cluster: ClusterConfig
    worker_index: int
    engine_count: int


class AdoptConfiguration(Message, frozen=True):
    cluster: ClusterConfig
    routes: dict[str, str]


class AddRevocations(Message, frozen=True):
    revocation_ids: list[str]


class SetOtherMemory(Message, frozen=True):
    resident_bytes: int
    """Of the worker's other processes."""


class ObjectContent(Message, frozen=True):
    """The payload is an object that a StoreCall has read. Missing objects have no such message."""

    call_id: int
    name: str


class StoreResult(Message, frozen=True):
    call_id: int
    error: tuple[int | None, str | None] | None = None
    """`errno` and `strerror` of an OSError."""


EngineCommand: TypeAlias = (
    Configure
    | AdoptConfiguration
    | AddRevocations
    | SetOtherMemory
    | Plan
    | Decided
    | EndAttempt
    | ObjectContent
    | StoreResult
)


# From the engine process.


class StoreCall(Message, frozen=True):
    """Answered by StoreResult, unless the attempt ends first. The payload is the data of a write."""

    call_id: int
    attempt_id: bytes
    method: StoreMethod
    names: list[str]


class AttemptStatus(msgspec.Struct, frozen=True):
    """One attempt's part of a Heartbeat."""

    progress: int = 0
    local_progress: int = 0
    is_transmitting: bool = False


class ProcessUsage(msgspec.Struct, frozen=True):
    cpu_seconds: float = 0.0
    resident_bytes: int = 0


class EngineStatus(Message, frozen=True):
    """Sent every STATUS_SECONDS. `stages`, `sent_bytes` and `cpu_seconds` are the increments since the previous one."""

    attempts: dict[bytes, AttemptStatus]
    stages: dict[str, StageMetrics]
    sent_bytes: int
    cpu_seconds: float
    resident_bytes: int
    link_samples: list[LinkSample] = msgspec.field(default_factory=list)
    missing_peers: list[int] = msgspec.field(default_factory=list)


EngineEvent: TypeAlias = StoreCall | EngineStatus | Reported | Finished | Failed
