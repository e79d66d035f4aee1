"""The predicted bytes that the attempts of a group hold on one worker (journal/memory-admission.md).

Each attempt reserves its inputs, results and planned epochs, its opened spare epochs, and a run for every unfinished
slice. An attempt that is alone always fits.
"""

from dataclasses import dataclass

from coded_kmeans.mpc.runtime.cost import Cost
from coded_kmeans.mpc.runtime.leader_load import LeaderLoad
from coded_kmeans.planning.sizing import compute_attempt_memory_limit

FREE_EPOCH_COUNT = 2
"""A new attempt leaves room for this many spare epochs, which any attempt of the group may open."""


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


class GroupMemory:
    def __init__(self, budget_bytes: int) -> None:
        self._limit_bytes = compute_attempt_memory_limit(budget_bytes)
        self.reservations: set[Reservation] = set()

    def _fits(self, reservations: list[Reservation], epoch_bytes: int) -> bool:
        byte_count = sum(each.count_bytes() for each in reservations) + epoch_bytes
        return len(reservations) == 1 or byte_count <= self._limit_bytes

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
