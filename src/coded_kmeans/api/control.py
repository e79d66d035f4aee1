"""One-way messages on the connection that a worker keeps to each coordinator.

The connection is the worker's incarnation: when it closes, the worker leaves that coordinator's attempts permanently.
"""

from typing import Literal, TypeAlias

import msgspec

from coded_kmeans.api.requests import Message
from coded_kmeans.lloyd.parameters import JobParameters
from coded_kmeans.mpc.messages import Decision, Report

HEARTBEAT_SECONDS = 0.5


class AssignTask(Message, frozen=True, tag="assign"):
    parameters: JobParameters
    segments: tuple[str, ...]
    block_count: int
    centers: str
    needs_labels: bool
    needs_totals: bool

    @property
    def inputs(self) -> tuple[str, ...]:
        return (self.centers, *self.segments)


class UpdateTask(Message, frozen=True, tag="update"):
    parameters: JobParameters
    row_count: int
    totals: tuple[str, ...]
    centers: str

    @property
    def inputs(self) -> tuple[str, ...]:
        return (self.centers, *self.totals)


class TransferTask(Message, frozen=True, tag="transfer"):
    """Reshares the sum of `inputs` to another group."""

    kind: Literal["totals", "centers"]
    inputs: tuple[str, ...]
    element_count: int
    receiving_group_index: int


class RepairTask(Message, frozen=True, tag="repair"):
    is_binary: bool
    element_counts: dict[str, int]
    targets: tuple[int, ...]


JobTask: TypeAlias = AssignTask | UpdateTask | TransferTask


# From a coordinator.


class Plan(Message, frozen=True, kw_only=True):
    """Starts an attempt. Its outputs are named `<job>/<kind>-<attempt_id>`."""

    attempt_id: bytes
    job_id: str
    """Empty for a repair, which may span jobs."""
    pass_index: int
    group_index: int
    fence: int
    """The revision of the group's lease. A plan supersedes the group's attempts that have a lower one."""
    workers: tuple[int, ...]
    """The worker index at each position: the group, followed by the receiving group of a transfer."""
    incarnations: tuple[bytes, ...]
    """Empty for a position that takes no part."""
    task: JobTask | RepairTask
    late_positions: tuple[int, ...] = ()
    """At most T members that are silent or behind. They get all their dealt shares as seeds."""


class Decided(Message, frozen=True):
    attempt_id: bytes
    decision: Decision


class EndAttempt(Message, frozen=True):
    attempt_id: bytes


class ConnectPeers(Message, frozen=True):
    worker_indexes: tuple[int, ...]


class StoreRecord(Message, frozen=True):
    """The payload is an encoded record."""

    name: str


class ReadRecord(Message, frozen=True):
    """Answered by RecordContent."""

    name: str


class DeleteObjects(Message, frozen=True):
    names: list[str]


CoordinatorMessage: TypeAlias = Plan | Decided | EndAttempt | ConnectPeers | StoreRecord | ReadRecord | DeleteObjects


# From a worker.


class InventoryChange(Message, frozen=True):
    """A new connection starts by adding every stored object."""

    added: list[str] = msgspec.field(default_factory=list)
    removed: list[str] = msgspec.field(default_factory=list)


class Heartbeat(Message, frozen=True):
    """The first one says that the inventory is complete."""

    incarnation: bytes
    free_bytes: int
    connected_peers: bytes
    progress: dict[bytes, int]
    """For each attempt, a counter that grows while the worker receives or computes."""


class Reported(Message, frozen=True):
    attempt_id: bytes
    report: Report


class Finished(Message, frozen=True):
    """The worker's outputs are durable."""

    attempt_id: bytes


class Failed(Message, frozen=True):
    attempt_id: bytes
    reason: str
    is_inconsistent: bool = False
    """The shares failed a check, so no worker's output may be used."""
    suspect_position: int | None = None


class RecordContent(Message, frozen=True):
    """The payload is the record, or empty if the worker lacks it or `name` is not that of a record."""

    name: str


WorkerMessage: TypeAlias = RecordContent | InventoryChange | Heartbeat | Reported | Finished | Failed
