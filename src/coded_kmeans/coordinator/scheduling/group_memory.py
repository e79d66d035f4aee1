"""The predicted bytes that the attempts of a group hold on one worker (journal/memory-admission.md).

Each attempt reserves its inputs, results and planned epochs, its opened spare epochs, and a run for every unfinished
slice. An attempt that is alone always fits.
"""

from collections import Counter
from dataclasses import dataclass

from coded_kmeans.mpc.runtime.cost import Cost
from coded_kmeans.mpc.runtime.leader_load import LeaderLoad
from coded_kmeans.planning.engines import MINIMUM_ENGINE_ATTEMPT_BYTES
from coded_kmeans.planning.sizing import FREE_EPOCH_COUNT, compute_attempt_memory_limit


@dataclass(eq=False)
class Reservation:
    cost: Cost
    load: LeaderLoad
    has_succeeded: bool = False
    """Only workers that are behind still run the attempt, and the arbiter no longer follows their runs."""
    is_preemptible: bool = False
    """The attempt ends if another needs its memory."""

    def count_bytes(self) -> int:
        slices, load = self.cost.slices, self.load
        if self.has_succeeded:
            return self.cost.memory_bytes + load.spare_epoch_count * slices.epoch_bytes
        run_count = slices.slice_count if load.pending_run_count is None else load.pending_run_count
        return self.cost.count_held_bytes(run_count, load.spare_epoch_count)

    def count_unsent_bytes(self) -> int:
        """Return the part of the attempt's traffic that corresponds to its unfinished slices."""
        if self.has_succeeded:
            return 0
        if self.load.pending_run_count is None:
            return self.cost.sent_bytes
        return self.cost.sent_bytes * self.load.pending_run_count // max(self.cost.slices.slice_count, 1)


class GroupMemory:
    def __init__(self, budget_bytes: int) -> None:
        self.budget_bytes = budget_bytes
        self.lane_count = 0
        """The lanes besides lane 0. Each needs memory for its engine."""
        self.reservations: set[Reservation] = set()

    def _fits(self, reservations: list[Reservation], epoch_bytes: int) -> bool:
        byte_count = sum(each.count_bytes() for each in reservations) + epoch_bytes
        return len(reservations) == 1 or byte_count <= compute_attempt_memory_limit(self.budget_bytes, self.lane_count)

    def choose_lane(self, cost: Cost) -> int:
        """Return the lane with the least work left, or 0 for a small attempt."""
        if not self.lane_count or cost.sent_bytes < MINIMUM_ENGINE_ATTEMPT_BYTES:
            return 0
        remaining_bytes = Counter[int]()
        for each in self.reservations:
            remaining_bytes[each.load.lane] += each.count_unsent_bytes()
        return min(range(1, self.lane_count + 1), key=remaining_bytes.__getitem__)

    def admits_attempt(self, cost: Cost) -> bool:
        reservations = [each for each in self.reservations if not each.is_preemptible]
        reservations.append(Reservation(cost, LeaderLoad()))
        return self._fits(reservations, FREE_EPOCH_COUNT * max(each.cost.slices.epoch_bytes for each in reservations))

    def admits_spare_epoch(self, reservation: Reservation) -> bool:
        reservations = [each for each in self.reservations if not each.is_preemptible]
        return self._fits(reservations, reservation.cost.slices.epoch_bytes)

    @property
    def is_overcommitted(self) -> bool:
        """Whether the preemptible attempts must end."""
        return not self._fits(list(self.reservations), 0)
