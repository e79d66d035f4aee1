"""The time of one group's attempts, from their traffic and hops and from what a machine can do (journal/cost-model.md).

The slices of concurrent attempts keep one resource busy: the link, the cores, or the thread of the event loop. That
resource is idle at both ends, during the local work before the first slice and after the last.
"""

import math
from collections.abc import Iterator, Mapping
from dataclasses import dataclass, replace
from typing import Literal, TypeAlias

from coded_kmeans.coding.group import GroupParameters
from coded_kmeans.mpc.runtime.cost import Cost
from coded_kmeans.planning import sizing

UTILIZATION = 0.9
"""Of the link or the cores, if they are the limit."""
IDLE_CPU_FRACTION = 0.35
"""The local work at both ends together, relative to a worker's CPU time for one attempt."""
PAUSE_SLOWDOWN = 1.0
"""The relative extra time while S members of a group are paused. It is proportional to the square of their number."""
TEN_GIGABIT_BYTES_PER_SECOND = 1.175e9
"""TCP payload at an MTU of 1,500."""
TEN_GIGABIT_CORE_SECONDS_PER_BYTE = 1e-9
"""An assumption for the kernel's work with a network card and no tunnel."""

Resource: TypeAlias = Literal["link", "cpu", "event_loop", "latency"]
Attempts: TypeAlias = Mapping[Cost, int]
"""The number of attempts of each cost."""


def count_bytes(attempts: Attempts) -> int:
    """Return what one worker sends in `attempts`."""
    return sum(cost.sent_bytes * count for cost, count in attempts.items())


@dataclass(frozen=True)
class Machine:
    """One of a group's slower machines. Times are per byte or frame sent, and include the receipt of another."""

    bytes_per_second: float
    """What it sends, and receives, while all do."""
    hop_seconds: float
    core_count: float
    worker_core_seconds_per_byte: float
    network_core_seconds_per_byte: float
    """Outside the worker's process, such as in interrupts or a tunnel."""
    loop_seconds_per_byte: float
    loop_seconds_per_frame: float
    """Both are elapsed times of the event loop's thread, including its waits for a core and the interpreter lock."""

    def replace_link(self) -> "Machine":
        """Return this machine on a 10 Gbit/s link."""
        return replace(
            self,
            bytes_per_second=TEN_GIGABIT_BYTES_PER_SECOND,
            network_core_seconds_per_byte=min(self.network_core_seconds_per_byte, TEN_GIGABIT_CORE_SECONDS_PER_BYTE),
        )

    def _predict_limits(self, attempts: Attempts) -> dict[Resource, float]:
        """Return the shortest time for `attempts` that each resource allows."""
        byte_count = count_bytes(attempts)
        frame_count = sum(cost.message_count * count for cost, count in attempts.items())
        hop_count = sum(cost.hop_count * count for cost, count in attempts.items())
        core_seconds = byte_count * (self.worker_core_seconds_per_byte + self.network_core_seconds_per_byte)
        return {
            "link": byte_count / (UTILIZATION * self.bytes_per_second),
            "cpu": core_seconds / (UTILIZATION * self.core_count),
            "event_loop": byte_count * self.loop_seconds_per_byte + frame_count * self.loop_seconds_per_frame,
            "latency": hop_count * self.hop_seconds / sizing.BATCHES_IN_FLIGHT,
        }

    def find_bottleneck(self, attempts: Attempts) -> Resource:
        """Return the resource that limits the slices of `attempts`."""
        limits = self._predict_limits(attempts)
        return max(limits, key=limits.__getitem__)

    def predict_seconds(self, attempts: Attempts) -> float:
        """Return the time for `attempts`, which run as slices, without pauses."""
        idle_seconds = max(
            cost.hop_count * self.hop_seconds + IDLE_CPU_FRACTION * cost.sent_bytes * self.worker_core_seconds_per_byte
            for cost in attempts
        )
        return max(self._predict_limits(attempts).values()) + idle_seconds

    def predict_lockstep_seconds(self, cost: Cost) -> float:
        """Return the time for one attempt without slices, whose hops, traffic and local work do not overlap."""
        byte_seconds = 1 / (UTILIZATION * self.bytes_per_second) + self.worker_core_seconds_per_byte
        return cost.hop_count * self.hop_seconds + cost.sent_bytes * byte_seconds


@dataclass(frozen=True)
class Pauses:
    """`paused_count` of the members of all groups are paused, a new random set in every period."""

    group: GroupParameters
    group_count: int
    paused_count: int

    def _iterate_counts(self) -> Iterator[tuple[int, float]]:
        """Yield each number of paused members that one group can have, and its probability."""
        size, other_count = self.group.size, self.group.size * (self.group_count - 1)
        set_count = math.comb(size + other_count, self.paused_count)
        for count in range(max(self.paused_count - other_count, 0), min(self.paused_count, size) + 1):
            yield count, math.comb(size, count) * math.comb(other_count, self.paused_count - count) / set_count

    def predict_factor(self) -> float:
        """Return the time of slices relative to that without pauses. With more than S paused, a group stalls."""
        fault_threshold = self.group.fault_threshold
        return 1 / sum(
            probability / (1 + PAUSE_SLOWDOWN * (count / max(fault_threshold, 1)) ** 2)
            for count, probability in self._iterate_counts()
            if count <= fault_threshold
        )
