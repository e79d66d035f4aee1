"""The cluster's time, from the wall clocks of the group members and of this coordinator.

A majority of all these clocks includes a correct one. So the latest time that a majority has reached is a lower bound
of the true time, and the earliest time that a majority has not exceeded is an upper bound. The bounds are equal, and
are the median, when every clock is known. A seal or a deletion needs the lower bound. Stamps and the refusal of late
uploads use the upper bound, so that a slow clock cannot shorten a retention period. See journal/agreed-time.md.
"""

import asyncio
import logging
from collections.abc import Callable, Sequence

from coded_kmeans.coordinator.state.cluster.registry import WorkerRegistry
from coded_kmeans.errors import UnavailableError

DELAY_SECONDS = 1.0
"""A worker's clock appears slow by the delay of its heartbeat. Up to this lead, the local clock replaces a bound."""
REPORTED_SKEW_SECONDS = 10.0

logger = logging.getLogger(__name__)


class ClusterClock:
    def __init__(
        self,
        registry: WorkerRegistry,
        list_members: Callable[[], Sequence[int]],
        name: str,
        get_local_time: Callable[[], float],
    ) -> None:
        self._registry, self._list_members, self.name = registry, list_members, name
        self.get_local_time = get_local_time
        """This coordinator's own clock, which decides nothing."""
        self._loop = asyncio.get_running_loop()
        self._logged_names: set[str] = set()

    def _read_worker_clocks(self, workers: Sequence[int]) -> dict[int, float]:
        offsets, now = self._registry.clock_offsets, self._loop.time()
        return {index: now + offsets[index] for index in workers if index in offsets}

    def _add_delay(self, worker_index: int, time: float, reference_time: float) -> float:
        """Add the measured delay of the worker's heartbeat, and the unmeasured one up to `reference_time`."""
        time += self._registry.heartbeat_delays.get(worker_index, 0.0)
        return min(max(time, reference_time), time + self._registry.delay_margins.get(worker_index, 0.0))

    def _find_bound(self, workers: Sequence[int], is_upper: bool) -> float | None:
        """Return None if the known clocks of `workers` and the local one are not a majority."""
        local_time, majority = self.get_local_time(), (len(self._list_members()) + 1) // 2 + 1
        worker_times = (
            self._add_delay(index, time, local_time) if is_upper else time
            for index, time in self._read_worker_clocks(workers).items()
        )
        times = sorted([local_time, *worker_times], reverse=not is_upper)
        if len(times) < majority:
            return None
        bound = times[majority - 1]
        return local_time if 0 <= local_time - bound <= DELAY_SECONDS else bound

    def get_time(self) -> float:
        """Return the upper bound. The clock of a worker that has become silent is extrapolated."""
        if (bound := self._find_bound(self._list_members(), is_upper=True)) is None:
            raise UnavailableError("too few workers have reported their clocks to determine the time")
        return bound

    def estimate_time(self) -> float:
        """As `get_time`, for timings and predictions. They use the local clock while too few others are known."""
        return self._find_bound(self._list_members(), is_upper=True) or self.get_local_time()

    def has_time_passed(self, timestamp: float) -> bool:
        """Return whether the lower bound, from the responsive workers only, is known and has reached `timestamp`."""
        bound = self._find_bound(self._registry.get_responsive_workers(self._list_members()), is_upper=False)
        return bound is not None and bound >= timestamp

    def has_extrapolated_time_passed(self, timestamp: float) -> bool:
        """As `has_time_passed`, but it stays true when workers become silent. Only a status may depend on it."""
        bound = self._find_bound(self._list_members(), is_upper=False)
        return bound is not None and bound >= timestamp

    def measure_skews(self) -> dict[str, float]:
        """Return the lead of each clock that is wrong by more than REPORTED_SKEW_SECONDS, by `<role> <name>`."""
        try:
            now = self.get_time()
        except UnavailableError:
            return {}
        workers = self._registry.get_responsive_workers(sorted(self._registry.links))
        clocks = self._read_worker_clocks(workers)
        times = {f"worker {index}": self._add_delay(index, time, now) for index, time in clocks.items()}
        times[self.name] = self.get_local_time()
        return {name: round(time - now) for name, time in times.items() if abs(time - now) > REPORTED_SKEW_SECONDS}

    def log_skews(self) -> None:
        skews = self.measure_skews()
        for name in sorted(skews.keys() - self._logged_names):
            logger.warning("the clock of %s differs from the cluster's time by %+d s", name, skews[name])
        self._logged_names = set(skews)
