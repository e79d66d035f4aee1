"""One-way messages on the connection that a worker keeps to each coordinator.

The connection is the worker's incarnation: when it closes, the worker leaves that coordinator's attempts permanently.
"""

from typing import TypeAlias

import msgspec

from coded_kmeans.api.messages import Message
from coded_kmeans.api.tasks import Task
from coded_kmeans.mpc.agreements import AnyDecision, AnyReport

HEARTBEAT_SECONDS = 0.5
KEEP_ALIVE_SECONDS = 4.0
"""With a heartbeat's period, it is below the lifetime of a lease. So it delays no takeover from a paused process."""
RESERVED_DISK_BYTES = 24 * 2**20
"""Admission leaves this much of a heartbeat's `free_bytes`, beside the 8 MiB that a worker allocates for records."""


# From a coordinator.

STORE_FAILURE_MESSAGE = "cannot store an object"
HUNG_MESSAGE = "Disk does not respond"
"""The `write_error` of a heartbeat whose worker may be unable to read too."""


class Plan(Message, frozen=True, kw_only=True):
    """Starts an attempt. Its outputs are named `<job>/<kind>-<attempt_id>`."""

    attempt_id: bytes
    job_id: str
    """Empty for a repair, which may span jobs."""
    pass_index: int
    group_index: int
    fence: int
    """The revision of the group's lease. A plan supersedes the group's attempts of a lower `rank`."""
    workers: tuple[int, ...]
    """The worker index at each position: the group, followed by the receiving group of a transfer."""
    incarnations: tuple[bytes, ...]
    """Empty for a position that takes no part."""
    task: Task
    surplus_count: int
    """E of the shares that `task` reads."""
    late_positions: tuple[int, ...] = ()
    """At most T members that are silent or behind. They get all their dealt shares as seeds."""
    follows_failure: bool = False
    """An earlier attempt of the task failed a check, perhaps because of a corrupted cache."""
    ignored_senders: tuple[int, ...] = ()
    """Positions that take part in a repair as if they lacked its objects, because their shares may be wrong."""
    term: int = 0
    """Increases with each reconciliation of the metadata."""
    is_urgent: bool = False
    """A task waits for this repair, so its frames precede the backlog of older attempts."""
    lane: int = 0
    """The connections that carry the frames. A worker process runs lane 0, and its engines share the others."""

    @property
    def rank(self) -> tuple[int, int]:
        """Revisions restart when the store loses writes, so `term` takes precedence over `fence`."""
        return self.term, self.fence


class JoinAttempt(Message, frozen=True):
    """Starts an attempt that was planned before the worker's first connection. Its earlier decisions follow.

    The connection adopts the incarnation that the coordinator chose. No position gets a plan twice (leak).
    """

    plan: Plan


class Decided(Message, frozen=True):
    attempt_id: bytes
    decision: AnyDecision


class EndAttempt(Message, frozen=True):
    attempt_id: bytes


class ConnectPeers(Message, frozen=True):
    worker_indexes: tuple[int, ...]


class KeepAlive(Message, frozen=True):
    """The coordinator drives its leased groups and jobs, even if the metadata store has expired its record."""


class StoreRecord(Message, frozen=True):
    """The payload is an encoded record."""

    name: str
    generation_number: int
    """A worker that knows a later generation refuses the message."""
    digest_message_count: int = 0
    """The RecordDigests received on this connection. A worker that has sent more does not store a generation."""
    audit_entries: dict[str, bytes] = msgspec.field(default_factory=dict)
    """Pending entries by object name. The worker stores the record only after them."""
    replaces_job: bool = False
    """Whether a job record or a seal need not extend the worker's job record. It needs the same count too."""


class StoreAuditEntries(Message, frozen=True):
    entries: dict[str, bytes]
    """As `StoreRecord.audit_entries`."""


class MergeAuditSegment(Message, frozen=True):
    """The payload has settled entries whose keys start with `prefix`. The worker stores the union with its own."""

    prefix: str
    first_key: str
    """The entries with lower keys have expired."""


class ReadRecord(Message, frozen=True):
    """Answered by RecordContent. `name` may also be that of an audit object."""

    name: str


class DeleteObjects(Message, frozen=True):
    names: list[str]
    deleted_job_ids: tuple[str, ...] = ()
    """The jobs that have a tombstone. A worker keeps the committed results of any other."""
    is_for_repair: bool = False
    """The shares may be wrong, and enough other workers hold theirs. Committed results are then deleted too."""
    generation_number: int | None = None
    """Set if records release the objects. A worker that knows a later generation refuses the message."""


class DeleteRecords(Message, frozen=True):
    """Deletes unconfirmed copies."""

    digests: dict[str, str]
    """By name. A copy with another digest is kept."""
    generation_number: int
    includes_unreadable: bool = False
    """Whether the worker also deletes every record that it cannot read."""


CoordinatorMessage: TypeAlias = (
    Plan
    | JoinAttempt
    | Decided
    | EndAttempt
    | ConnectPeers
    | KeepAlive
    | StoreRecord
    | ReadRecord
    | DeleteObjects
    | DeleteRecords
    | StoreAuditEntries
    | MergeAuditSegment
)


# From a worker.


class InventoryChange(Message, frozen=True):
    """A new connection starts by adding every stored object."""

    added: list[str] = msgspec.field(default_factory=list)
    removed: list[str] = msgspec.field(default_factory=list)
    store_times: dict[str, float] = msgspec.field(default_factory=dict)
    """For the staged objects among `added`, a `Heartbeat.monotonic_time` at which they had been stored."""


class RecordDigests(Message, frozen=True):
    """The digests of stored records by name. Each holds until an InventoryChange removes its name."""

    digests: dict[str, str]


class Heartbeat(Message, frozen=True):
    """The first one says that the inventory is complete."""

    incarnation: bytes
    free_bytes: int
    connected_peers: bytes
    progress: dict[bytes, int]
    """For each attempt, a counter that grows while the worker receives or computes."""
    wall_time: float
    """The worker's clock, in seconds since the Unix epoch."""
    free_mask_bytes: int = 0
    """The unused part of the disk budget for masks. Masks count as free in `free_bytes`, since they yield."""
    write_error: str | None = None
    """Why the worker cannot store shares: its disk is hung, or a write has failed and no probe has succeeded since."""
    local_progress: dict[bytes, int] = msgspec.field(default_factory=dict)
    """For each attempt, a count of kernels and disk operations. It defers a stall, but shows no use of the links."""
    transmitting_attempts: tuple[bytes, ...] = ()
    """The attempts whose queued frames, or those ahead of them, have advanced since the previous heartbeat."""
    monotonic_time: float = 0.0
    """The worker's monotonic clock. It distinguishes a delayed heartbeat from a wall clock that was set back."""
    highest_rank: tuple[int, int] = (0, 0)
    """Of the plans that the worker runs for any coordinator."""
    has_unreadable_objects: bool = False
    """Its volume is absent, or some files cannot be read. They may return, so its inventory proves no loss."""
    has_unread_records: bool = False
    """Its disk may hold records whose digests it has not sent, so it does not count as having reported."""
    engine_count: int = 0
    """The engine processes that it runs, or would start for a plan."""
    memory_budget_bytes: int = 0
    """At least that of its cluster file."""
    missing_lane_peers: bytes = b""
    """The bitmap of the peers that a recent attempt outside lane 0 has needed, and its lane has no connection to."""
    silent_peers: bytes = b""
    """The bitmap of the peers to which some lane has failed to connect, or has delivered nothing for about 10 s."""
    link_report: bytes = b""
    """An array of `SITE_TRAFFIC`. Only a request for the status decodes it."""
    live_coordinators: tuple[int, ...] = ()
    """The indexes of the connected coordinators whose latest KeepAlive arrived within KEEP_ALIVE_SECONDS."""


class Reported(Message, frozen=True):
    attempt_id: bytes
    report: AnyReport


class Finished(Message, frozen=True):
    """The worker's outputs are durable."""

    attempt_id: bytes


class Failed(Message, frozen=True):
    attempt_id: bytes
    reason: str
    is_inconsistent: bool = False
    """The shares failed a check, so no worker's output may be used."""
    suspect_position: int | None = None
    """The sender that the syndromes point at. Another worker's fault, or the reporter's own, can look the same."""
    is_invalid_upload: bool = False
    """The checked verdict of a ValidateTask: a value, a weight or a padding row is wrong."""
    is_worker_fault: bool = False
    """A check of a task with staged inputs failed that no holder's shares can fail."""


class RecordContent(Message, frozen=True):
    """The payload is the record, or empty if the worker lacks it or `name` is not that of a record."""

    name: str


WorkerMessage: TypeAlias = RecordContent | RecordDigests | InventoryChange | Heartbeat | Reported | Finished | Failed
