"""What the concurrent attempts of one group know about each other's leaders. Sets of positions are bitmaps."""

import functools
import math
import operator
from collections import defaultdict
from collections.abc import Sequence
from typing import NamedTuple

from coded_kmeans.mpc.runtime.messages import build_bitmap

SLOW_LEADER_SECONDS = 30.0
"""For this long after a later run has overtaken its own, a worker leads only if no other can."""
LATENESS_STEP_COUNT = 2000
"""About the number of steps over which a follower's lateness is averaged."""
SPEED_RUN_COUNT, FORGETTING_RUN_COUNT = 1.0, 50.0
"""About the number of runs over which a leader's speed is averaged, and of batches after which it is tried again."""
MINIMUM_SPEED = 0.1
FAST_STEP_SECONDS = 1.0
"""The timeouts of runs suit steps of up to this duration, and grow in proportion to longer ones."""


class LeaderSite(NamedTuple):
    """Positions that share an uplink."""

    positions: Sequence[int]
    expected_speed: float = 1.0


class LeaderPool:
    """One group's workers as leaders."""

    def __init__(self, has_pending_batches: bool = False) -> None:
        self.loads: list[LeaderLoad] = []
        """Of the running attempts, oldest first."""
        self.has_pending_batches = has_pending_batches
        """Whether further batches wait for the running ones to end."""
        self._lateness = defaultdict[int, float](float)
        self._slow_times: dict[int, float] = {}
        self._speeds: dict[int, float] = {}
        self._sites: Sequence[LeaderSite] = ()
        self._peak_leader_count = 0
        """The most workers that have had runs at once, since none had."""

    def set_sites(self, sites: Sequence[LeaderSite]) -> None:
        """The leaders of a site that is expected to be slow start with that speed, and measurements replace it."""
        self._sites = sites
        for site in sites:
            for position in site.positions if site.expected_speed < 1 else ():
                self._speeds.setdefault(position, max(site.expected_speed, MINIMUM_SPEED))

    def find_site_members(self, positions: int) -> int:
        """Return the positions that share an uplink with any of `positions`."""
        bitmaps = (build_bitmap(site.positions) for site in (self._sites if positions else ()))
        return sum(bitmap for bitmap in bitmaps if bitmap & positions)

    def list_loads(self, lane: int | None) -> list["LeaderLoad"]:
        """Return those of `lane`, or of all lanes. Each lane has its own event loop, and so its own capacity."""
        return [load for load in self.loads if lane in (None, load.lane)]

    def add_run_weights(self, lane: int | None = None) -> defaultdict[int, float]:
        """Return each position's runs in the attempts of `lane`, or of all lanes."""
        weights = defaultdict[int, float](float)
        for load in self.list_loads(lane):
            for position, weight in load.run_weights.items():
                weights[position] += weight
        return weights

    def compute_site_loads(self, lane: int) -> defaultdict[int, float]:
        """Return for each position the runs per member of its site in all lanes, which share the site's uplink.

        Its own runs outside `lane`, which share its link and its cores, are added per lane.
        """
        weights, loads = self.add_run_weights(), defaultdict[int, float](float)
        for positions, _ in self._sites:
            loads |= dict.fromkeys(positions, sum(weights[each] for each in positions) / len(positions))
        if (lane_count := len({load.lane for load in self.loads})) > 1:
            lane_weights = self.add_run_weights(lane)
            for position, weight in weights.items():
                loads[position] += (weight - lane_weights[position]) / lane_count
        return loads

    def record_leader_count(self, leader_count: int) -> None:
        self._peak_leader_count = max(self._peak_leader_count, leader_count) if leader_count else 0

    def is_idle(self, leaders: int, fault_count: int) -> bool:
        """Return whether no slice waits, and under half of the peak or at most `fault_count` of `leaders` have runs.

        Few runs can saturate the followers or the uplinks, so the reference is not the group's size. Blocked runs and
        those of silent leaders count, because overload causes both.
        """
        busy_count = sum(leaders >> each & 1 for each in self.add_run_weights())
        has_few_leaders = busy_count < self._peak_leader_count / 2 or busy_count <= fault_count
        return has_few_leaders and not any(load.awaited_leaders for load in self.loads)

    def get_timeout_factor(self) -> float:
        """Return the factor for the timeouts of runs. On saturated links a healthy step can take many seconds."""
        return max([1.0, *(load.step_seconds / FAST_STEP_SECONDS for load in self.loads)])

    def find_starting_leaders(self, lane: int) -> int:
        return build_bitmap(
            position for load in self.list_loads(lane) if load.is_starting for position in load.run_weights
        )

    def record_steps(self, position: int, late_count: int, timely_count: int) -> None:
        if count := late_count + timely_count:
            weight = count / (count + LATENESS_STEP_COUNT)
            self._lateness[position] += weight * (late_count / count - self._lateness[position])

    def find_late_followers(self, late_fraction: float) -> int:
        return build_bitmap(position for position, lateness in self._lateness.items() if lateness > late_fraction)

    def record_progress(self, runs: Sequence[tuple[int, float]], lane: int = 0) -> None:
        """Compare one batch's `runs` in one interval. Each is a leader and the fraction of the steps that it made.

        A run's rate is about proportional to the leader's speed, divided by one more than the weight of its runs.
        """
        if not any(fraction for _, fraction in runs):
            return
        weights = self.add_run_weights(lane)
        rates = [fraction * (weights[position] + 1) for position, fraction in runs]
        mean_rate, mean_fraction = sum(rates) / len(runs), sum(fraction for _, fraction in runs) / len(runs)
        for position, speed in self._speeds.items():
            self._speeds[position] += (1 - speed) * mean_fraction / FORGETTING_RUN_COUNT
        for (position, _), rate in zip(runs, rates, strict=True):
            speed = self.get_speed(position)
            speed += (rate / mean_rate - speed) * mean_fraction / (mean_fraction + SPEED_RUN_COUNT)
            self._speeds[position] = max(speed, MINIMUM_SPEED)

    def get_speed(self, position: int) -> float:
        """Return how fast the worker leads, relative to the average leader."""
        return self._speeds.get(position, 1.0)

    def record_slow_leader(self, position: int, now: float) -> None:
        self._slow_times[position] = now

    def find_slow_leaders(self, now: float, speed_limit: float) -> int:
        overtaken = build_bitmap(each for each, time in self._slow_times.items() if now < time + SLOW_LEADER_SECONDS)
        return overtaken | build_bitmap(position for position, speed in self._speeds.items() if speed < speed_limit)


class LeaderLoad:
    """One attempt's entry in `pool`, until `close`. Among equally loaded leaders, those from `offset` on come first."""

    def __init__(self, pool: LeaderPool | None = None, offset: int = 0, lane: int = 0) -> None:
        self.pool, self.offset, self.lane = pool or LeaderPool(), offset, lane
        self.pool.loads.append(self)
        self.live = -1
        """The positions that have not left the attempt."""
        self.departed = 0
        """The positions that have left the attempt or were omitted. Unlike an awaited one, they never join it."""
        self.timely = -1
        """The positions that have not missed a heartbeat."""
        self.stall_fraction = 0.0
        """The elapsed part of the timeout after which the attempt is abandoned for lack of progress."""
        self.run_weights = defaultdict[int, float](float)
        self.is_advancing = False
        """Whether any of the attempt's runs is not blocked."""
        self.step_seconds = 0.0
        """How long a step of a healthy leader has recently taken."""
        self.is_starting = False
        """Whether the attempt has runs for at least half of the workers, and most are in their first steps."""
        self.awaited_leaders = 0
        """The positions of which the attempt needs one, as soon as it has capacity."""
        self.unstarted_fraction = 1.0
        """Of the attempt's slices."""
        self.pending_run_count: int | None = None
        """The active runs, and the unfinished slices without one. None before the slices begin."""
        self.spare_epoch_count = 0
        self.lacks_pads = False
        self.has_spare_epoch_memory = True
        """Whether another spare epoch fits the workers' memory budget."""
        self.takeover_time = -math.inf
        """When a slice last got a further run, unless any run has completed a step since."""
        self.silent_senders: dict[int, int] = {}
        """For each position, those whose missing replies or deals block its runs or the open epoch."""

    @property
    def is_queued(self) -> bool:
        """Whether the attempt waits for the leaders or the memory of other attempts. Their own timeouts bound that.

        One whose runs are all blocked, and that waits for leaders itself, does not count: that could be a deadlock.
        """
        others = [load for load in self.pool.loads if load is not self]
        if self.lacks_pads and not self.has_spare_epoch_memory and any(load.is_advancing for load in others):
            return True
        others = [load for load in others if load.lane == self.lane and (load.is_advancing or not load.awaited_leaders)]
        return any(self.awaited_leaders & build_bitmap(load.run_weights) for load in others)

    def find_reserved_leaders(self) -> int:
        """Return the positions that older attempts of the lane wait for."""
        loads = self.pool.list_loads(self.lane)
        older = loads[: loads.index(self)]
        return functools.reduce(operator.or_, (load.awaited_leaders for load in older), 0)

    def clear(self) -> None:
        """Record that the attempt needs no further leader."""
        self.run_weights.clear()
        self.silent_senders.clear()
        self.lacks_pads, self.step_seconds = False, 0.0
        self.is_advancing, self.is_starting, self.pending_run_count = False, False, 0
        self.awaited_leaders, self.unstarted_fraction, self.takeover_time = 0, 0.0, -math.inf

    def close(self) -> None:
        self.pool.loads = [load for load in self.pool.loads if load is not self]
