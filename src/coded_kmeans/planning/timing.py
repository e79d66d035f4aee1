"""The time of one group's attempts, from their traffic and hops and from what a machine can do (journal/cost-model.md).

An attempt that runs alone takes the sum of its link time, its hops and most of its CPU time. With several in flight,
one finishes in the time that the busier of link and CPU needs for it. A pass takes that interval per batch, and at its
two ends together the rest of one batch's time alone. Only a few are in flight, which is a third limit.
"""

import itertools
import math
from collections import defaultdict
from collections.abc import Iterator, Mapping
from dataclasses import dataclass, replace
from typing import Literal, NamedTuple, TypeAlias

from coded_kmeans.coding.group import GroupParameters
from coded_kmeans.mpc.runtime.cost import Cost
from coded_kmeans.planning import sizing

UTILIZATION = 0.9
"""Of the busiest resource, in the middle of a pass."""
SERIAL_CPU_FRACTION = 0.65
"""The part of a worker's CPU time for an attempt that overlaps neither that attempt's traffic nor itself."""
SPEED_RANK_EXPONENT = 0.15
"""The speed of a group's r-th slowest machine is proportional to r to this power, as measured with plain TCP."""
REPLAY_FRACTION = 0.6
"""The time until all resumed workers have caught up, relative to the time that the group took for the same steps."""
TEN_GIGABIT_BYTES_PER_SECOND = 1.175e9
"""TCP payload at an MTU of 1,500."""
TEN_GIGABIT_CORE_SECONDS_PER_BYTE = 1e-9
"""An assumption for the kernel's work with a network card and no tunnel."""

Resource: TypeAlias = Literal["link", "cpu", "latency"]
Attempts: TypeAlias = Mapping[Cost, int]
"""The number of attempts of each cost. The smallest run first and last."""


class _Demand(NamedTuple):
    """Of one attempt."""

    link_seconds: float
    cpu_seconds: float
    alone_seconds: float


@dataclass(frozen=True)
class Machine:
    """The slowest machine that a hop waits for while none is paused. CPU times are per byte sent."""

    bytes_per_second: float
    """What it sends, and receives, while all do."""
    hop_seconds: float
    core_count: float
    worker_core_seconds_per_byte: float
    network_core_seconds_per_byte: float
    """Outside the worker's process, such as in interrupts or a tunnel."""

    def replace_link(self) -> "Machine":
        """Return this machine on a 10 Gbit/s link."""
        return replace(
            self,
            bytes_per_second=TEN_GIGABIT_BYTES_PER_SECOND,
            network_core_seconds_per_byte=min(self.network_core_seconds_per_byte, TEN_GIGABIT_CORE_SECONDS_PER_BYTE),
        )

    def _predict_demand(self, cost: Cost, byte_factor: float) -> _Demand:
        byte_count = byte_factor * cost.sent_bytes
        core_seconds = byte_count * (self.worker_core_seconds_per_byte + self.network_core_seconds_per_byte)
        link_seconds = byte_count / (UTILIZATION * self.bytes_per_second)
        cpu_seconds = core_seconds / (UTILIZATION * self.core_count)
        serial_seconds = link_seconds + SERIAL_CPU_FRACTION * byte_count * self.worker_core_seconds_per_byte
        return _Demand(link_seconds, cpu_seconds, max(serial_seconds, cpu_seconds) + cost.hop_count * self.hop_seconds)

    def predict_limits(self, attempts: Attempts, byte_factor: float = 1.0) -> dict[Resource, float]:
        """Return the shortest time for `attempts` that each resource allows, at `byte_factor` times their bytes."""
        demands = sorted((self._predict_demand(cost, byte_factor), count) for cost, count in attempts.items())
        link, cpu, alone = (sum(demand[index] * count for demand, count in demands) for index in range(3))
        smallest, largest = demands[0][0], demands[-1][0]
        return {
            "link": link + smallest.alone_seconds - smallest.link_seconds,
            "cpu": cpu + smallest.alone_seconds - smallest.cpu_seconds,
            "latency": max(alone / sizing.BATCHES_IN_FLIGHT, largest.alone_seconds),
        }

    def find_bottleneck(self, attempts: Attempts) -> Resource:
        """Return the resource that limits `attempts`. For a single attempt it is the latency."""
        limits = self.predict_limits(attempts)
        return "latency" if sum(attempts.values()) == 1 else max(limits, key=limits.__getitem__)

    def predict_seconds(self, attempts: Attempts, byte_factor: float = 1.0) -> float:
        """Return the time for `attempts` without pauses."""
        return max(self.predict_limits(attempts, byte_factor).values())


class _Slowdown(NamedTuple):
    byte_factor: float
    stall_factor: float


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

    def _predict_slowdown(self, resumed_count: int, paused_count: int) -> _Slowdown:
        """Hops wait for a slower machine. If the resumed and the paused workers are more than S, the attempts also
        stall until enough have caught up. The first do so sooner than the last.
        """
        group = self.group
        rank_factor = ((group.fault_threshold + 1) / (group.fault_threshold + 1 - paused_count)) ** SPEED_RANK_EXPONENT
        needed_count = max(resumed_count + paused_count - group.fault_threshold, 0)
        return _Slowdown(rank_factor, 1 + REPLAY_FRACTION * math.sqrt(needed_count / max(resumed_count, 1)))

    def predict_seconds(self, machine: Machine, attempts: Attempts) -> float:
        """Return the time at the mean rate of all periods. One with more than S paused members makes no progress."""
        counts, probabilities = list(self._iterate_counts()), defaultdict[_Slowdown, float](float)
        for (resumed_count, resumed_probability), (paused_count, probability) in itertools.product(counts, repeat=2):
            if paused_count <= self.group.fault_threshold:
                probabilities[self._predict_slowdown(resumed_count, paused_count)] += probability * resumed_probability
        return 1 / sum(
            probability / (slowdown.stall_factor * machine.predict_seconds(attempts, slowdown.byte_factor))
            for slowdown, probability in probabilities.items()
        )
