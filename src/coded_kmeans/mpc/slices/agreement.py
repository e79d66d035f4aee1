"""The arbiter's side of a batch's slices, as a state machine without a clock or I/O: reports in, decisions out.

Theory of operation
-------------------
An epoch is *opened*, and *agreed* once a quorum holds the deals of enough anchors. Each worker may then lead one run
with it. A batch plans fewer runs than that, so slow and absent workers can skip theirs, and some remain for takeovers.

A slice *waits* if it has no run, or if all its runs are overdue. It goes to the timely worker that would finish it
first, by its runs in all attempts of the lane, those of its site, and its speed (`LeaderPool`). While further
batches wait for admission, the large ones of a lane start in turn. If they started together they would end
together, and the links would idle through their successors' prologues (journal/slice-scheduling.md).

    The run's leader            Overdue in a busy group       Overdue in an idle group
    has left the attempt        at once                       at once
    has missed a heartbeat      after two grace periods,      after the run's grace period
                                or BUSY_WINDOW_SECONDS
    makes no progress           after BUSY_WINDOW_SECONDS     after STALL_SECONDS
    would need, of a median     more than BUSY_RUN_FACTOR     more than IDLE_RUN_FACTOR
    run's time

The last rule takes a timely leader's recent rate, and the mean rate of any run that has exceeded the median time.
A group is idle once under half of its peak number of leaders have runs, or at most S. In an idle group a further run
has its leader to itself. So there the grace period, and the median time for a run that has exceeded it, are divided by
the runs that share the earlier leader in all lanes (journal/pass-tails.md).
The last two rules apply only if the leaders can be the cause: see `_can_judge_timely_leaders`. Until then, a timely
leader's run is overdue if it *lags* the batch's other runs: see `_find_lagging_runs`.
A further run costs a busy group as much as it gains, so there it only keeps a batch from holding its memory for long,
and of two advancing runs only the one that is ahead continues. On saturated links, all windows and timeouts grow with
the duration of the healthy leaders' steps (journal/site-rates.md).
The agreement ends with a selection of one run per slice whose results one responsive quorum holds.
"""

import bisect
import functools
import math
import operator
import statistics
from collections import Counter, defaultdict
from collections.abc import Sequence
from dataclasses import dataclass

from msgspec.structs import replace

from coded_kmeans.coding.group import GroupParameters
from coded_kmeans.mpc.runtime.arbiter import ReceiptTable
from coded_kmeans.mpc.runtime.leader_load import LeaderLoad
from coded_kmeans.mpc.runtime.messages import Decision, Report, build_bitmap, decode_bitmap, iterate_bitmap
from coded_kmeans.mpc.slices.messages import RunSchedule, RunSelection
from coded_kmeans.mpc.slices.pads import count_anchor_sets

PLANNED_LEADER_FRACTION = 0.8
RUNS_PER_LEADER = 3
BLOCKED_RUN_WEIGHT = 0.7
"""The load of a run without progress for IDLE_WINDOW_SECONDS. It needs memory, but no link."""
LATE_FACTOR = 2.0
"""A worker that gets seeds this much more often than the average one cannot keep up, and leads only if no other can."""
SLOW_SPEED = 0.8
"""The same applies to a worker whose runs have advanced at less than this fraction of the average speed."""
SPEED_INTERVAL_SECONDS = 2.0
ARRIVAL_TIMEOUT_SECONDS = 1.5
"""Once a batch's runs can start, a slice waits this long for a timely worker's inputs rather than use a slow leader."""
STAGGER_FRACTION = 0.25
"""Of the steps, which the median run of a large batch completes before the next large batch starts."""
STAGGER_TIMEOUT_SECONDS = 7.5
"""A run without progress for this long delays no other batch."""
SPARE_EPOCH_COUNT = 2
IDLE_WINDOW_SECONDS, BUSY_WINDOW_SECONDS = 1.5, 6.0
"""The time over which a run's rate is measured."""
GRACE_FRACTION, MAXIMUM_GRACE_SECONDS = 0.25, 15.0
"""A takeover repeats the run, so a pause or a low rate is tolerated for this fraction of the time that it has taken."""
IDLE_RUN_FACTOR, BUSY_RUN_FACTOR = 1.0, 2.0
STALL_SECONDS = 4.0
FINISHED_FRACTION = 0.75
"""Of the slices, before a timely leader's run can be overdue in an advancing group. Overload must not cause more."""
RESULT_TIMEOUT_SECONDS = 2.0
"""Once no worker has obtained a result for this long, finished runs that too few hold are repeated."""


def count_epoch_slices(group: GroupParameters) -> int:
    """Return the number of slices for which a batch plans one epoch."""
    return min(math.ceil(PLANNED_LEADER_FRACTION * group.size), group.quorum)


def count_planned_epochs(group: GroupParameters, slice_count: int, copy_count: int = 1) -> int:
    return copy_count * -(-slice_count // (copy_count * count_epoch_slices(group)))


class SliceReport(Report, frozen=True):
    """The first report says that the worker has reached the slices."""

    slice_count: int
    step_count: int
    dealers: dict[int, bytes]
    """For each epoch that is not agreed, the bitmap of the dealers from whom the worker has received every part."""
    led_steps: dict[int, int]
    """The completed steps of each run that the worker leads."""
    results: bytes
    """The bitmap of the run ids whose result the worker holds."""
    silent_followers: bytes = b""
    """The bitmap of the followers whose replies a blocked run of this leader lacks."""
    seeded_step_count: int = 0
    explicit_step_count: int = 0
    """The dealings that the worker has received as seeds, because it was among the T latest, and as shares."""
    has_inputs: bool = True
    """False while the worker only deals pads, before a deferred input."""
    copy_count: int = 1
    """That of the `SliceProgram`. Copy `c` runs only in the epochs that equal `c` modulo this count."""

    def create_agreement(self, group: GroupParameters, dealers: Sequence[int], load: LeaderLoad) -> "SliceAgreement":
        return SliceAgreement(group, self, load)


@dataclass
class _Run:
    run_id: int
    leader: int
    history: list[tuple[float, int]]
    """The start, and then the time at which each new step count was known."""
    reported_step: int = 0
    is_active: bool = True
    is_finished: bool = False
    last_pause_time: float = -math.inf
    """When the leader last lacked a heartbeat."""
    weight: float = 1.0
    """Its leader's runs in all lanes, this one included. `peak_weight` is their maximum so far."""
    peak_weight: float = 1.0
    running_seconds: float = 0.0
    """Its time with a timely leader, while any run of the batch advanced."""
    is_slow: bool = False
    """Whether a further run started although this one's leader was timely."""
    is_redundant: bool = False
    """Whether it was cancelled because another unfinished run was ahead."""

    @property
    def grace_seconds(self) -> float:
        return min(GRACE_FRACTION * (self.history[-1][0] - self.history[0][0]), MAXIMUM_GRACE_SECONDS)

    @property
    def has_paused(self) -> bool:
        return math.isfinite(self.last_pause_time)

    @property
    def last_step_seconds(self) -> float:
        return self.history[-1][0] - self.history[-2:][0][0]

    def count_steps_since(self, time: float) -> int:
        return self.reported_step - self.history[max(bisect.bisect(self.history, (time, 0)) - 1, 0)][1]


class SliceAgreement:
    """The `Agreement` of one batch's slices."""

    runs_per_leader, stagger_fraction = RUNS_PER_LEADER, STAGGER_FRACTION

    def __init__(self, group: GroupParameters, first_report: SliceReport, load: LeaderLoad) -> None:
        self._group, self._load = group, load
        self._step, self._step_count = first_report.step, first_report.step_count
        self._slices: list[list[_Run]] = [[] for _ in range(first_report.slice_count)]
        self._copy_count = first_report.copy_count
        self._runs: dict[int, _Run] = {}
        self._free_leaders: list[int] = []
        """For each agreed epoch, the bitmap of the workers that have not led with it."""
        self._deals: ReceiptTable[int] | None = None
        """Of the open epoch. There is at most one."""
        self._results = ReceiptTable[int](group.quorum)
        self._reported_deals, self._reported_results = Counter[int](), Counter[int]()
        self._step_counts: dict[int, tuple[int, int]] = {}
        self._silent_followers: dict[int, int] = {}
        self._input_locations = 0
        self._judges_timely_leaders, self._timeout_factor, self._departed = True, 1.0, 0
        self._interval_start, self._interval_leaders = -math.inf, 0
        """Of the current measurement of speeds: its start, and the workers that have been timely since."""
        self._run_durations: list[float] = []
        self._completion_seconds = defaultdict[int, list[float]](list)
        """For each step, the sorted `running_seconds` at which runs have completed it."""
        self._lagging_runs: set[int] = set()
        self._update_time, self._arrival_deadline = 0.0, math.inf
        self._has_new_results, self._last_result_time = False, 0.0

    def record_report(self, position: int, report: SliceReport) -> None:
        self._input_locations |= report.has_inputs << position
        if self._deals is not None:
            dealers = decode_bitmap(report.dealers.get(len(self._free_leaders), b""))
            self._deals.record_items(position, iterate_bitmap(dealers & ~self._reported_deals[position]))
            self._reported_deals[position] |= dealers
        new_results = decode_bitmap(report.results) & ~self._reported_results[position]
        self._results.record_items(position, iterate_bitmap(new_results))
        self._reported_results[position] |= new_results
        self._has_new_results |= bool(new_results)
        seeded_count, explicit_count = self._step_counts.get(position, (0, 0))
        self._step_counts[position] = report.seeded_step_count, report.explicit_step_count
        self._load.pool.record_steps(
            position, report.seeded_step_count - seeded_count, report.explicit_step_count - explicit_count
        )
        self._silent_followers[position] = decode_bitmap(report.silent_followers)
        for run_id, step in report.led_steps.items():
            self._runs[run_id].reported_step = step

    def decide(self, now: float, responsive: int) -> Decision | None:
        cancelled_runs = self._update_runs(now, responsive) + self._cancel_redundant_runs(now)
        best_ids = [self._find_best_run(runs, responsive) for runs in self._slices]
        locations = [0 if run_id is None else self._results.bitmaps[run_id] for run_id in best_ids]
        common_locations = functools.reduce(operator.and_, locations, responsive)
        is_complete = common_locations.bit_count() >= self._group.quorum
        separated = self._list_separated_slices(now, best_ids, responsive & ~common_locations) if is_complete else []
        if is_complete and not separated:
            self._load.clear()
            return RunSelection(self._step, tuple(run_id or 0 for run_id in best_ids))
        self._measure_step_seconds()
        self._publish_runs(now)
        self._measure_speeds(now)
        agreed_epochs = self._agree_on_epoch(responsive)
        has_quorum = min(responsive.bit_count(), self._input_locations.bit_count()) >= self._group.quorum
        if None in best_ids:
            waiting = self._list_waiting_slices(now) if has_quorum else []
        else:
            is_late = has_quorum and now > self._last_result_time + self._timeout_factor * RESULT_TIMEOUT_SECONDS
            repeatable = [index for index in separated if self._needs_run(self._slices[index], now, True, math.inf)]
            waiting = (repeatable or self._list_lost_slices(now, locations, responsive)) if is_late else []
        arrived = (common_locations if separated else responsive) & self._input_locations
        leaders = arrived & self._load.timely or arrived
        started_runs = self._start_runs(now, waiting, leaders)
        opened_epochs = self._open_epoch(waiting[len(started_runs) :], leaders, responsive & self._load.timely)
        return self._complete_schedule(
            RunSchedule(self._step, opened_epochs, agreed_epochs, started_runs, cancelled_runs)
        )

    def _complete_schedule(self, schedule: RunSchedule) -> RunSchedule | None:
        """Add the newly departed positions. Return None if nothing has changed."""
        departed, self._departed = self._load.departed & ~self._departed, self._load.departed
        schedule = replace(schedule, departed_positions=tuple(iterate_bitmap(departed)))
        return None if schedule == RunSchedule(self._step, {}, {}, {}, ()) else schedule

    def _update_runs(self, now: float, responsive: int) -> tuple[int, ...]:
        """Record the reported progress. Cancel and return the runs of slices whose result a quorum holds."""
        if self._has_new_results:
            self._has_new_results, self._last_result_time = False, now
        cancelled, advancing_seconds = [], (now - self._update_time) * self._load.is_advancing
        self._update_time = now
        for runs in self._slices:
            for run in runs:
                run.running_seconds += advancing_seconds * (self._load.timely >> run.leader & 1)
                if run.is_active and run.reported_step > run.history[-1][1]:
                    for step in range(run.history[-1][1], run.reported_step):
                        bisect.insort(self._completion_seconds[step], run.running_seconds)
                    run.history.append((now, run.reported_step))
                    self._load.takeover_time = -math.inf
                    if run.reported_step == self._step_count:
                        run.is_active, run.is_finished, self._last_result_time = False, True, now
                        self._run_durations.append(now - run.history[0][0])
            if len(runs) > 1 and (best_id := self._find_best_run(runs, responsive)) is not None:
                best = self._runs[best_id]
                has_quorum = self._results.count_locations(best_id, responsive) >= self._group.quorum
                for run in runs:  # A run that started after the best had finished replaces lost results.
                    if has_quorum and run.is_active and run.history[0][0] < best.history[-1][0]:
                        run.is_active = False
                        cancelled.append(run.run_id)
                        is_overtaken = run.history[0][0] < best.history[0][0]
                        if is_overtaken and not run.has_paused and self._load.timely >> run.leader & 1:
                            self._load.pool.record_slow_leader(run.leader, now)
        return tuple(cancelled)

    def _is_idle(self) -> bool:
        return self._load.pool.is_idle(self._load.live, self._group.fault_threshold)

    def _cancel_redundant_runs(self, now: float) -> tuple[int, ...]:
        """In a busy group, cancel and return the second run of each slice or its first, once the other is ahead.

        A cancelled run has used its pads, so a slice gives up only one, and only while pads remain for another.
        """
        cancelled = []
        for runs in self._slices if any(self._free_leaders) else ():
            if len(runs) == 2 and all(run.is_active for run in runs):
                ahead, behind = sorted(runs, key=lambda run: -run.reported_step)
                has_advanced = ahead.history[-1][0] == now and ahead.reported_step > behind.reported_step
                if has_advanced and not ahead.is_slow and self._load.timely >> ahead.leader & 1 and not self._is_idle():
                    behind.is_active, behind.is_redundant = False, True
                    cancelled.append(behind.run_id)
                    if behind.is_slow:
                        self._load.pool.record_slow_leader(behind.leader, now)
        return tuple(cancelled)

    def _find_best_run(self, runs: list[_Run], responsive: int) -> int | None:
        if len(runs) == 1:
            return runs[0].run_id if runs[0].is_finished else None
        run_ids = [run.run_id for run in runs if run.is_finished]
        return max(run_ids, key=lambda run_id: self._results.count_locations(run_id, responsive), default=None)

    def _measure_step_seconds(self) -> None:
        """Take the longest latest step without the S slowest leaders, or the mean step of a median finished run."""
        durations = defaultdict[int, float](float)
        for run in self._runs.values():
            if run.is_active:
                durations[run.leader] = max(durations[run.leader], run.last_step_seconds)
        mean_seconds = statistics.median(self._run_durations or [0.0]) / self._step_count
        self._load.step_seconds = max([mean_seconds, *sorted(durations.values())[::-1][self._group.fault_threshold :]])
        self._timeout_factor = self._load.pool.get_timeout_factor()

    def _publish_runs(self, now: float) -> None:
        load = self._load
        load.run_weights.clear()
        load.pending_run_count = sum(sum(run.is_active for run in runs) if runs else 1 for runs in self._slices)
        missing_deals = {each: ~self._reported_deals[each] for each in self._silent_followers} if self._deals else None
        load.silent_senders = missing_deals or self._silent_followers
        load.is_advancing, steps = False, []
        for run in self._runs.values():
            if run.is_active:
                is_blocked = now > run.history[-1][0] + self._timeout_factor * IDLE_WINDOW_SECONDS
                load.run_weights[run.leader] += BLOCKED_RUN_WEIGHT if is_blocked else 1
                if not load.timely >> run.leader & 1:
                    run.last_pause_time = now
                load.is_advancing |= not is_blocked
                if now < run.history[-1][0] + self._timeout_factor * STAGGER_TIMEOUT_SECONDS:
                    steps.append(run.reported_step)
        weights = load.pool.add_run_weights()
        load.pool.record_leader_count(len(weights))
        for run in self._runs.values():
            if run.is_active:
                run.weight = max(weights[run.leader], 1.0)
                run.peak_weight = max(run.peak_weight, run.weight)
        load.is_starting = (
            len(steps) >= self._group.size / 2 and statistics.median(steps) < self.stagger_fraction * self._step_count
        )

    def _measure_speeds(self, now: float) -> None:
        self._interval_leaders &= self._load.timely
        if now < (start := self._interval_start) + SPEED_INTERVAL_SECONDS:
            return
        self._load.pool.record_progress(
            [
                (run.leader, run.count_steps_since(start) / self._step_count)
                for run in self._runs.values()
                if run.is_active and run.history[0][0] < start and self._interval_leaders >> run.leader & 1
            ],
            self._load.lane,
        )
        self._interval_start, self._interval_leaders = now, self._load.timely

    def _agree_on_epoch(self, responsive: int) -> dict[int, tuple[int, ...]]:
        """All sets are complete, or the epoch is never used (leak)."""
        group, count = self._group, count_anchor_sets(self._group) * self._group.privacy_threshold
        if self._deals is None or len(dealers := self._deals.select_common(range(group.size), responsive, int)) < count:
            return {}
        self._deals = None
        self._free_leaders.append(build_bitmap(range(group.size)))
        return {len(self._free_leaders) - 1: tuple(sorted(dealers[:count]))}

    def _list_epochs(self, slice_index: int) -> range:
        """Return the agreed epochs that the slice may use. One wrong pad share affects all runs of its epoch alike."""
        return range(slice_index * self._copy_count // len(self._slices), len(self._free_leaders), self._copy_count)

    def _open_epoch(self, waiting: list[int], leaders: int, running: int) -> dict[int, tuple[int, ...]]:
        group, epoch = self._group, len(self._free_leaders)
        lacks_pads = any(
            count > sum((self._free_leaders[each] & leaders).bit_count() for each in epochs)
            for epochs, count in Counter(map(self._list_epochs, waiting)).items()
        )
        self._load.lacks_pads = lacks_pads and self._deals is None
        spare_count = epoch + 1 - count_planned_epochs(group, len(self._slices), self._copy_count)
        spare_limit = SPARE_EPOCH_COUNT * self._copy_count if lacks_pads and self._load.has_spare_epoch_memory else 0
        if self._deals is not None or spare_count > spare_limit:
            return {}
        self._load.spare_epoch_count = max(spare_count, 0)
        self._deals, self._reported_deals = ReceiptTable(group.quorum), Counter()
        arrivals = [each for each in range(group.size) if each not in self._reported_results]
        latest_first = sorted(
            [*arrivals, *reversed(self._reported_results)],
            key=lambda each: (self._load.departed >> each & 1, running >> each & 1),
        )
        return {epoch: tuple(latest_first[: group.privacy_threshold])}

    def _is_overdue(self, run: _Run, now: float, is_idle: bool, median_seconds: float) -> bool:
        if not run.is_active or not self._load.live >> run.leader & 1 or run.run_id in self._lagging_runs:
            return True
        short_window_seconds, long_window_seconds, stall_seconds = (
            self._timeout_factor * each for each in (IDLE_WINDOW_SECONDS, BUSY_WINDOW_SECONDS, STALL_SECONDS)
        )
        # A leader behind a congested link also misses heartbeats, so the other rules take its long steps for pauses.
        if self._judges_timely_leaders and (age := now - run.history[0][0]) > max(median_seconds, long_window_seconds):
            limit_seconds = (IDLE_RUN_FACTOR if is_idle else BUSY_RUN_FACTOR) * median_seconds
            if age * (self._step_count - run.reported_step) > limit_seconds * run.reported_step:
                return True
        if not self._load.timely >> run.leader & 1:
            idle_timeout_seconds = run.grace_seconds / run.peak_weight
            timeout_seconds = idle_timeout_seconds if is_idle else max(2 * run.grace_seconds, long_window_seconds)
            return now >= run.history[-1][0] + timeout_seconds
        window_seconds = short_window_seconds if is_idle else long_window_seconds
        if not self._judges_timely_leaders or now < run.history[0][0] + window_seconds:
            return False
        if not run.count_steps_since(now - window_seconds):
            return now > max(run.history[-1][0], run.last_pause_time) + stall_seconds
        if now > run.history[-1][0] + short_window_seconds or run.history[-1][0] > run.history[-2][0] + stall_seconds:
            return False  # The rate of a window with a pause says nothing about the time after it.
        windows = short_window_seconds, window_seconds, max(window_seconds, run.grace_seconds)
        rate = max(run.count_steps_since(now - seconds) / seconds for seconds in windows)
        weight = run.weight if now > run.history[0][0] + median_seconds else 1.0
        factor = IDLE_RUN_FACTOR / weight if is_idle else BUSY_RUN_FACTOR
        is_old = now > run.history[0][0] + factor * median_seconds / 2
        return is_old and self._step_count - run.reported_step > rate * factor * median_seconds

    def _needs_run(self, runs: list[_Run], now: float, is_idle: bool, median_seconds: float) -> bool:
        """Of S + 1 leaders, one is up. One more run makes up for lost frames."""
        is_below_limit = sum(not run.is_redundant for run in runs) < self._group.fault_threshold + 2
        return is_below_limit and all(self._is_overdue(run, now, is_idle, median_seconds) for run in runs)

    def _can_judge_timely_leaders(self) -> bool:
        """At most S leaders are faulty. If more are late, the cause is usually the followers' load or their pads."""
        runs = [run for run in self._runs.values() if run.is_active and self._load.timely >> run.leader & 1]
        fault_count = self._group.fault_threshold
        if len(self._run_durations) >= FINISHED_FRACTION * len(self._slices):
            return True
        if any(load.is_advancing for load in self._load.pool.loads):
            return len({run.leader for run in runs}) <= fault_count
        return len({run.leader for run in runs if not run.reported_step}) <= fault_count + 1

    def _find_lagging_runs(self) -> list[_Run]:
        """Return the runs of timely leaders that are far behind the median run at a step that most have completed.

        Steps differ in size, so only the same step is comparable. More than S such leaders indicate an overload.
        """
        runs, window_seconds = [], self._timeout_factor * BUSY_WINDOW_SECONDS
        for run in self._runs.values():
            durations = self._completion_seconds[run.reported_step]
            if run.is_active and len(durations) >= FINISHED_FRACTION * len(self._slices):
                median_seconds = durations[len(durations) // 2]
                if run.running_seconds - median_seconds > max(BUSY_RUN_FACTOR * median_seconds, window_seconds):
                    runs.append(run)
        runs = [run for run in runs if self._load.timely >> run.leader & 1]
        return runs if len({run.leader for run in runs}) <= self._group.fault_threshold else []

    def _list_waiting_slices(self, now: float) -> list[int]:
        is_idle = self._is_idle()
        self._judges_timely_leaders = self._can_judge_timely_leaders()
        median_seconds = statistics.median(self._run_durations or [math.inf])
        lagging_runs = [] if self._judges_timely_leaders else self._find_lagging_runs()
        self._lagging_runs = {run.run_id for run in lagging_runs}
        exempt_leaders = 0 if self._judges_timely_leaders else self._load.timely & self._load.live
        exempt_leaders &= ~build_bitmap(run.leader for run in lagging_runs)
        return [
            index
            for index, runs in enumerate(self._slices)
            if not (runs and (runs[-1].is_finished or (runs[-1].is_active and exempt_leaders >> runs[-1].leader & 1)))
            and not any(run.is_finished for run in runs)
            and self._needs_run(runs, now, is_idle, median_seconds)
        ]

    def _list_lost_slices(self, now: float, locations: list[int], responsive: int) -> list[int]:
        """Return the slices of which the quorum with the most results lacks one."""
        ranking = sorted(iterate_bitmap(responsive), key=lambda each: -self._reported_results[each].bit_count())
        quorum = build_bitmap(ranking[: self._group.quorum])
        return [
            index
            for index, runs in enumerate(self._slices)
            if quorum & ~locations[index] and self._needs_run(runs, now, True, math.inf)
        ]

    def _list_separated_slices(self, now: float, run_ids: Sequence[int | None], excluded: int) -> list[int]:
        """Return one slice of each two whose timely leaders, both in the bitmap `excluded`, lack each other's result.

        Their link has probably failed. A selection would lose both its ends, and leave no margin for another link.
        """
        if now > self._last_result_time + 2 * self._timeout_factor * RESULT_TIMEOUT_SECONDS:
            return []
        runs = {index: self._runs[run_id] for index, run_id in enumerate(run_ids) if run_id is not None}
        runs = {index: run for index, run in runs.items() if (excluded & self._load.timely) >> run.leader & 1}
        bitmaps = self._results.bitmaps
        return [
            index
            for index, run in runs.items()
            if any(
                not (bitmaps[run.run_id] >> other.leader | bitmaps[other.run_id] >> run.leader) & 1
                for other in runs.values()
                if other.leader < run.leader
            )
        ]

    def _has_capacity(self, weight: float) -> bool:
        """RUNS_PER_LEADER runs weigh more than this limit even if all are blocked."""
        return weight <= self.runs_per_leader - 1

    def _rank_leader(self, position: int, weight: float, site_excess: float) -> float:
        """Return the relative duration of a further run. A slice waits for a full worker rather than use a slow one.

        The speed is squared because following takes a fixed part of each link. Idle workers tie, so their sites
        decide, and then `offset`. `site_excess` is the runs per member by which the site exceeds the least loaded one.
        """
        speed = self._load.pool.get_speed(position) if self._has_capacity(weight) else 1.0
        return (weight + site_excess + 2) / speed**2 if weight or speed < SLOW_SPEED else site_excess

    def _choose_leader(self, candidates: int, weights: dict[int, float]) -> int | None:
        """Return the best of the bitmap `candidates`, or None if it has no capacity."""
        load, positions = self._load, list(iterate_bitmap(candidates))
        if not positions:
            return None
        site_loads = load.pool.compute_site_loads(load.lane)
        least_load = min(site_loads[each] for each in positions)
        leader = min(
            positions,
            key=lambda each: (
                self._rank_leader(each, weights[each], site_loads[each] - least_load),
                (each - load.offset) % self._group.size,
            ),
        )
        return leader if self._has_capacity(weights[leader]) else None

    def _start_runs(self, now: float, waiting: list[int], leaders: int) -> dict[int, int]:
        load, size, started = self._load, self._group.size, {}
        weights, reserved = load.pool.add_run_weights(load.lane), load.find_reserved_leaders()
        late_limit = LATE_FACTOR * self._group.privacy_threshold / size
        slow_leaders = (
            load.pool.find_slow_leaders(now, SLOW_SPEED) | load.pool.find_late_followers(late_limit) if waiting else 0
        )
        # The first quorum with inputs can include slow workers, while faster leaders are about to report theirs.
        if waiting and self._free_leaders:
            self._arrival_deadline = min(self._arrival_deadline, now + ARRIVAL_TIMEOUT_SECONDS)
        arriving = load.live & load.timely & ~self._input_locations if now < self._arrival_deadline else 0
        load.awaited_leaders = 0
        if len(waiting) >= size / 2 and self._free_leaders and not self._runs and load.pool.has_pending_batches:
            load.awaited_leaders = load.pool.find_starting_leaders(load.lane)
        for index in () if load.awaited_leaders else waiting:
            free_leaders = {epoch: self._free_leaders[epoch] for epoch in self._list_epochs(index)}
            active_leaders = build_bitmap(run.leader for run in self._slices[index] if run.is_active)
            eligible = functools.reduce(operator.or_, free_leaders.values(), 0) & ~active_leaders
            candidates = leaders & eligible & ~slow_leaders
            if not candidates and not (eligible & arriving & ~slow_leaders):
                candidates = leaders & eligible
            candidates = candidates & ~load.pool.find_site_members(active_leaders & load.timely) or candidates
            if (leader := self._choose_leader(candidates & ~reserved, weights)) is None:
                load.awaited_leaders = candidates
                break
            epoch = next(epoch for epoch, free in free_leaders.items() if free >> leader & 1)
            self._free_leaders[epoch] ^= 1 << leader
            run = self._runs[epoch * size + leader] = _Run(epoch * size + leader, leader, [(now, 0)])
            for earlier in self._slices[index]:
                load.takeover_time = now
                earlier.is_slow |= bool(earlier.is_active and load.timely >> earlier.leader & 1)
            self._slices[index].append(run)
            started[run.run_id] = index
            weights[leader] += 1
            load.run_weights[leader] += 1
        load.is_starting |= len(started) >= size / 2
        load.unstarted_fraction = sum(not runs for runs in self._slices) / len(self._slices)
        return started
