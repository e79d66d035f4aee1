"""The time of one group's attempts, from their traffic and hops and from what a machine can do (journal/cost-model.md).

The slices of concurrent attempts queue for the link, the cores and the threads of the event loops. All three are idle
for a part of both ends, during the local work before the first slice and after the last.
"""

import math
import statistics
from collections import Counter
from collections.abc import Iterator, Mapping
from dataclasses import dataclass, replace
from typing import Literal, TypeAlias

from coded_kmeans.coding.group import GroupParameters
from coded_kmeans.mpc.runtime.cost import Cost
from coded_kmeans.planning import sizing
from coded_kmeans.planning.engines import MINIMUM_ENGINE_ATTEMPT_BYTES

OVERLAP_EXPONENT = 3
"""The time is this norm of the resources' times: near the longest, and more if several resources are equally busy."""
NETWORK_FRAME_BYTES = 2**15
"""Outside the worker's process, a frame costs as much CPU time as this many further bytes."""
IDLE_CPU_FRACTION = 0.45
"""The local work at both ends together, relative to a worker's CPU time for one attempt."""
KING_HOP_FRACTION = 0.22
"""The part of a hop that remains without a worker's own frames: those of the kings (journal/few-kings.md)."""
PAUSE_SLOWDOWN = 0.5
"""The relative extra time while S members of a group are paused. It is proportional to the square of their number."""
RUNS_PER_WORKER = 2.4
"""The runs that each worker leads in the middle of a pass, on average."""
UPLINK_IDLE_RUN_COUNT, UPLINK_PAUSE_RUN_COUNT = 1.0, 3.0
"""An uplink that `r` runs share is busy for `r / (r + c)` of the time. `c` is the first value, plus the second while S
members are absent (journal/site-rates.md)."""
PAUSED_PERCENT = 5
"""Of the workers, unless a prediction is given another number."""
TCP_PAYLOAD_BYTES_PER_MEGABIT = 117_500
"""At an MTU of 1,500."""
TEN_GIGABIT_BYTES_PER_SECOND = 1e4 * TCP_PAYLOAD_BYTES_PER_MEGABIT
TEN_GIGABIT_CORE_SECONDS_PER_BYTE = 1e-9
"""An assumption for the kernel's work with a network card and no tunnel."""

Resource: TypeAlias = Literal["link", "cpu", "event_loop", "latency"]
Attempts: TypeAlias = Mapping[Cost, int]
"""The number of attempts of each cost."""


def count_paused_workers(worker_count: int) -> int:
    return -(-worker_count * PAUSED_PERCENT // 100)


def count_bytes(attempts: Attempts) -> int:
    """Return what one worker sends in `attempts`."""
    return sum(cost.sent_bytes * count for cost, count in attempts.items())


@dataclass(frozen=True)
class Machine:
    """One of a group's machines. CPU times are per byte or frame sent, and include the receipt of another."""

    bytes_per_second: float
    """What it sends, and receives, while all do."""
    hop_seconds: float
    core_count: float
    worker_core_seconds_per_byte: float
    """Of all threads."""
    network_core_seconds_per_byte: float
    """Outside the worker's process, such as in interrupts or a tunnel."""
    loop_seconds_per_byte: float
    """The part of `worker_core_seconds_per_byte` that is on the event loop's thread."""
    loop_seconds_per_frame: float
    """Further time of that thread."""
    lane_count: int = 0
    """The engines, each with an event loop."""
    uplink_bytes_per_second: float = math.inf
    """What it sends while its site's uplink is full."""
    site_worker_count: int = 1
    """The workers that share that uplink."""
    delay_seconds: float = 0.0
    """The part of `hop_seconds` that is the distance between sites."""

    @property
    def maximum_bytes_per_second(self) -> float:
        return min(self.bytes_per_second, self.uplink_bytes_per_second)

    def replace_link(self) -> "Machine":
        """Return this machine on a 10 Gbit/s link."""
        return replace(
            self,
            bytes_per_second=TEN_GIGABIT_BYTES_PER_SECOND,
            uplink_bytes_per_second=math.inf,
            network_core_seconds_per_byte=min(self.network_core_seconds_per_byte, TEN_GIGABIT_CORE_SECONDS_PER_BYTE),
        )

    def predict_worker_core_seconds(self, cost: Cost) -> float:
        return cost.sent_bytes * self.worker_core_seconds_per_byte + cost.message_count * self.loop_seconds_per_frame

    def _compute_lane_fraction(self, attempts: Attempts) -> float:
        """Return the part of `attempts` that the busiest lane runs."""
        if not self.lane_count or all(cost.sent_bytes < MINIMUM_ENGINE_ATTEMPT_BYTES for cost in attempts):
            return 1.0
        attempt_count = sum(attempts.values())
        return -(-attempt_count // self.lane_count) / attempt_count

    def _predict_limits(self, attempts: Attempts) -> dict[Resource, float]:
        """Return the shortest time for `attempts` that each resource allows."""
        byte_count = count_bytes(attempts)
        frame_count = sum(cost.message_count * count for cost, count in attempts.items())
        hop_count = sum(cost.hop_count * count for cost, count in attempts.items())
        worker_seconds = sum(self.predict_worker_core_seconds(cost) * count for cost, count in attempts.items())
        network_seconds = (byte_count + frame_count * NETWORK_FRAME_BYTES) * self.network_core_seconds_per_byte
        loop_seconds = byte_count * self.loop_seconds_per_byte + frame_count * self.loop_seconds_per_frame
        lane_fraction = self._compute_lane_fraction(attempts)
        return {
            "link": byte_count / self.bytes_per_second,
            "cpu": (worker_seconds + network_seconds) / self.core_count,
            "event_loop": lane_fraction * loop_seconds,
            "latency": hop_count * self.hop_seconds * min(lane_fraction, 1 / sizing.BATCHES_IN_FLIGHT),
        }

    def find_bottleneck(self, attempts: Attempts) -> Resource:
        """Return the resource that limits the slices of `attempts`."""
        limits = self._predict_limits(attempts)
        limits["link"] = count_bytes(attempts) / self.maximum_bytes_per_second
        return max(limits, key=limits.__getitem__)

    def predict_seconds(self, attempts: Attempts, pauses: "Pauses | None" = None) -> float:
        """Return the time for `attempts`, which run as slices. Other workers use a paused one's part of an uplink."""
        idle_seconds = max(
            cost.hop_count * self.hop_seconds + IDLE_CPU_FRACTION * self.predict_worker_core_seconds(cost)
            for cost in attempts
        )
        factor, run_count = pauses.predict_factor() if pauses else 1.0, RUNS_PER_WORKER * self.site_worker_count
        limits = [factor * seconds for seconds in self._predict_limits(attempts).values()]
        if math.isfinite(self.uplink_bytes_per_second):
            uplink_factor = pauses.predict_uplink_factor(run_count) if pauses else 1 + UPLINK_IDLE_RUN_COUNT / run_count
            limits.append(uplink_factor * count_bytes(attempts) / self.uplink_bytes_per_second)
        power_sum = sum(seconds**OVERLAP_EXPONENT for seconds in limits)
        return math.pow(power_sum, 1 / OVERLAP_EXPONENT) + factor * idle_seconds

    def predict_lockstep_seconds(self, cost: Cost) -> float:
        """Return the time for one attempt without slices, whose hops, traffic and local work do not overlap."""
        byte_seconds = 1 / self.maximum_bytes_per_second + self.worker_core_seconds_per_byte
        return cost.hop_count * self.hop_seconds + cost.sent_bytes * byte_seconds

    def predict_start_seconds(self, cost: Cost, group: GroupParameters) -> float:
        """As `predict_lockstep_seconds`, for a task whose hops with few kings have fewer frames than `hop_seconds`."""
        full_hop_count = cost.message_count / (group.size - group.privacy_threshold)
        saved_hop_count = (1 - KING_HOP_FRACTION) * max(cost.hop_count - full_hop_count, 0)
        return self.predict_lockstep_seconds(cost) - saved_hop_count * (self.hop_seconds - self.delay_seconds)


@dataclass(frozen=True)
class Pauses:
    """`paused_count` of the members of all groups are paused, a new random set in every period."""

    group: GroupParameters
    group_count: int
    paused_count: int
    down_counts: tuple[int, ...] = ()
    """The members of each group that stay down. The paused ones are among the others."""

    def _iterate_counts(self, down_count: int) -> Iterator[tuple[int, float]]:
        """Yield each number of absent members that a group with `down_count` can have, and its probability."""
        size, running_count = self.group.size - down_count, self.group.size * self.group_count - sum(self.down_counts)
        paused_count, other_count = min(self.paused_count, running_count), running_count - size
        set_count = math.comb(running_count, paused_count)
        for count in range(max(paused_count - other_count, 0), min(paused_count, size) + 1):
            yield down_count + count, math.comb(size, count) * math.comb(other_count, paused_count - count) / set_count

    def predict_factor(self) -> float:
        """Return the time of slices relative to that without pauses. With more than S absent, a group stalls.

        It is infinite if any group always stalls. Otherwise the groups share the batches by their rates.
        """
        fault_threshold = self.group.fault_threshold
        rates = [
            sum(
                probability / (1 + PAUSE_SLOWDOWN * (count / max(fault_threshold, 1)) ** 2)
                for count, probability in self._iterate_counts(down_count)
                if count <= fault_threshold
            )
            for down_count in self.down_counts or (0,)
        ]
        return len(rates) / sum(rates) if all(rates) else math.inf

    def _compute_common_stall_probability(self) -> float:
        """Return the probability that every group has more than S absent members."""
        down_counts = self.down_counts or (0,) * self.group_count
        running_count = self.group.size * self.group_count - sum(down_counts)
        paused_count, set_counts = min(self.paused_count, running_count), Counter({0: 1})
        for down_count in down_counts:
            previous_counts, set_counts = set_counts, Counter()
            for total, set_count in previous_counts.items():
                for count in range(max(self.group.fault_threshold + 1 - down_count, 0), paused_count - total + 1):
                    set_counts[total + count] += set_count * math.comb(self.group.size - down_count, count)
        return set_counts[paused_count] / math.comb(running_count, paused_count)

    def predict_uplink_factor(self, run_count: float) -> float:
        """Return the time of slices over that of their bytes on an uplink that `run_count` runs share.

        A stalled group leaves the uplink to the others. A site that is down removes about as many bytes as capacity.
        """
        absence = statistics.fmean(
            sum(
                probability * min(count / max(self.group.fault_threshold, 1), 1) ** 2
                for count, probability in self._iterate_counts(down_count)
            )
            for down_count in self.down_counts or (0,)
        )
        factor = 1 + (UPLINK_IDLE_RUN_COUNT + UPLINK_PAUSE_RUN_COUNT * absence) / run_count
        stall_probability = self._compute_common_stall_probability()
        return factor / (1 - stall_probability) if stall_probability < 1 else math.inf
