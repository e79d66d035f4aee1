"""What the parts of one coordinator process share."""

import functools
from dataclasses import dataclass, field
from typing import NamedTuple

from coded_kmeans.api.config import ClusterConfig
from coded_kmeans.coding.group import GroupParameters
from coded_kmeans.coordinator.state.catalog import Catalog, Placement, TaskKey
from coded_kmeans.coordinator.state.cluster.clock import ClusterClock
from coded_kmeans.coordinator.state.cluster.registry import WorkerRegistry
from coded_kmeans.coordinator.state.cluster.suspects import SuspectTable
from coded_kmeans.coordinator.state.view import MetadataView
from coded_kmeans.mpc.runtime.messages import build_bitmap
from coded_kmeans.planning.engines import choose_lane_count

_build_cached_bitmap = functools.cache(build_bitmap)


class Stall(NamedTuple):
    """Why a task does not advance. Of a job's stalls, clients see the greatest."""

    names_cause: bool
    """Whether `reason` names the links or the workers at fault."""
    reason: str


@dataclass(frozen=True)
class Context:
    cluster: ClusterConfig
    index: int
    catalog: Catalog
    view: MetadataView
    registry: WorkerRegistry
    clock: ClusterClock
    suspects: SuspectTable
    stalls: dict[TaskKey, Stall] = field(default_factory=dict)
    """The stalled tasks of this coordinator."""
    lost_objects: set[str] = field(default_factory=set)
    """The live objects of which too few shares remain for a repair."""
    loss_reporters: dict[str, int] = field(default_factory=dict)
    """For each lost object, the bitmap of the workers whose latest inventory lacked it, even if they are down now."""
    unchecked_senders: dict[str, int] = field(default_factory=dict)
    """By object, the bitmap of the senders that failed its repair for lack of a linear checksum."""
    finish_times: dict[str, float] = field(default_factory=dict)
    """By job id, the predicted time at which a running job succeeds."""

    def get_time(self) -> float:
        """Return seconds since the Unix epoch, for a stamp or a refusal. Decisions need `clock.has_time_passed`."""
        return self.clock.get_time()

    def get_members(self, group_index: int) -> tuple[int, ...]:
        return self.view.placement.groups[group_index]

    def count_members(self, workers: int, placement: Placement | None = None) -> list[int]:
        """Count each group's members in the bitmap `workers`, by default in the view's placement."""
        groups = (placement or self.view.placement).groups
        return [(workers & _build_cached_bitmap(members)).bit_count() for members in groups]

    def contains_quorums(self, workers: int, placement: Placement | None = None) -> bool:
        """Return whether the bitmap `workers` has Q members of each group."""
        return min(self.count_members(workers, placement)) >= self.cluster.group.quorum

    @property
    def read_quorum(self) -> int:
        """2 S + 1 members of a group share one with any Q members, even after S have lost their disks."""
        return 2 * self.cluster.fault_threshold + 1

    def count_lanes(self, group_index: int | None = None) -> int:
        """Return the lanes besides lane 0 that the group uses, or the most of any group."""
        if group_index is None:
            return max(map(self.count_lanes, range(self.cluster.group_count)))
        links = filter(None, map(self.registry.links.get, self.get_members(group_index)))
        return choose_lane_count([link.heartbeat.engine_count for link in links], self.cluster.fault_threshold)

    def get_budgeted_cluster(self, group_index: int | None = None) -> ClusterConfig:
        """Return `cluster` with the lowest memory budget of the connected members of the group, or of all groups."""
        if self.cluster.worker_memory_fraction is None:
            return self.cluster
        group_indexes = range(self.cluster.group_count) if group_index is None else [group_index]
        links = (self.registry.links.get(index) for each in group_indexes for index in self.get_members(each))
        budgets = [link.heartbeat.memory_budget_bytes for link in links if link]
        return self.cluster.raise_memory_budget(min(budgets, default=0))

    def list_usable_workers(self, group_index: int) -> list[int]:
        """Return the members that are responsive and not excluded."""
        responsive = self.registry.get_responsive_workers(self.get_members(group_index))
        return [index for index in responsive if index not in self.suspects.excluded_workers]

    def get_unread_record_bitmap(self) -> int:
        """Return the connected workers that cannot report all of their records."""
        return build_bitmap(index for index, link in self.registry.links.items() if link.heartbeat.has_unread_records)

    def find_reportable_workers(self) -> int:
        """Return the bitmap of the connected workers that can report all of their records."""
        return build_bitmap(self.registry.links) & ~self.get_unread_record_bitmap()

    def get_unreadable_bitmap(self) -> int:
        """Return the workers with read errors or without a volume. The shares that they lack may still exist."""
        return build_bitmap(
            index for index, link in self.registry.links.items() if link.heartbeat.has_unreadable_objects
        )

    def lacks_linear_checksum(self, name: str) -> bool:
        """Return whether a repair has found none on one of the workers that hold object `name` now."""
        senders = self.unchecked_senders.get(name, 0)
        return bool(senders) and not senders & ~self.registry.location_bitmaps.get(name, 0)

    def count_needed_senders(self, name: str, group: GroupParameters) -> int:
        return group.checked_sender_count if self.lacks_linear_checksum(name) else group.minimum_sender_count

    def list_dispensable_workers(self, group_index: int) -> list[int]:
        """Return the usable workers, or none if a quorum needs every one of them."""
        return self.list_usable_workers(group_index) if self.get_quorum_margin(group_index) > 0 else []

    def count_responsive(self, group_index: int) -> int:
        return len(self.list_usable_workers(group_index))

    def get_quorum_margin(self, group_index: int) -> int:
        return self.count_responsive(group_index) - self.cluster.group.quorum

    def has_quorum(self, group_index: int) -> bool:
        return self.get_quorum_margin(group_index) >= 0

    def describe_missing_quorum(self, group_index: int) -> str:
        count, quorum = self.count_responsive(group_index), self.cluster.group.quorum
        reason = f"group {group_index} has {count} responsive workers and needs {quorum}"
        return reason + self.describe_suspects(group_index)

    def describe_write_errors(self, group_index: int) -> str | None:
        """Return None unless failed writes leave fewer than a quorum of usable workers that can store shares."""
        heartbeats = {index: self.registry.links[index].heartbeat for index in self.list_usable_workers(group_index)}
        errors = {index: each.write_error for index, each in heartbeats.items() if each.write_error}
        writable_count, quorum = len(heartbeats) - len(errors), self.cluster.group.quorum
        if not errors or writable_count >= quorum:
            return None
        return (
            f"workers {sorted(errors)} cannot write to their disks ({', '.join(sorted(set(errors.values())))}), "
            f"so group {group_index} has {writable_count} workers that can store shares and needs {quorum}"
        )

    def describe_suspects(self, group_index: int) -> str:
        """Return clauses to append to a pause reason."""
        clauses, members = "", self.get_members(group_index)
        if suspects := sorted(self.suspects.suspect_workers.intersection(members)):
            clauses += f"; workers {suspects} are suspected of computing wrong shares"
        if excluded := sorted(self.suspects.excluded_workers.intersection(members)):
            clauses += f"; workers {excluded} computed wrong shares, and are excluded until replaced or readmitted"
        return clauses
