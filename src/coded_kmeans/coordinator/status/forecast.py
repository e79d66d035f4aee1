"""Predicts the remaining time of a job from its latest passes, as a pure function of its results and the time.

A pass is followed by an update, and begins when the previous update ends, so no time between tasks is omitted. Passes
differ in their traffic: the last has no totals, and stored masks may last for only some. A pass needs the time of its
bytes on the sites' uplinks, and the workers' time, which is measured per predicted byte and frame. Concurrent runs
overlap the two, so the pass takes their Euclidean norm (journal/site-status.md). The median of three follows a
lasting slowdown, and ignores a single outage. Only the passes with as many absent sites as now count, if there are any.
"""

import bisect
import itertools
import math
import statistics
from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence
from typing import NamedTuple, TypeAlias, TypeVar

from coded_kmeans.coordinator.state.catalog import TaskResult

SAMPLE_COUNT = 3
MINIMUM_SAMPLE_FRACTION = 0.5
"""A pass of which fewer rows ran after the seal is too short to show the rate."""
MAXIMUM_UPDATE_PASS_COUNT = 2
"""An update has under twice the hops of a batch. One that is still running after that many passes' time is paused."""

Sample = TypeVar("Sample", float, "_Rate")


class PassCost(NamedTuple):
    work: float
    """Proportional to the bytes and the price of the frames."""
    uplink_seconds: float = 0.0
    """The time of the bytes at the capacity of the sites' uplinks, if that is known."""


PassCosts: TypeAlias = Mapping[tuple[bool, bool], PassCost]
"""Of a whole pass, by whether it needs totals and whether it uses stored masks."""


def _add_costs(terms: Iterable[tuple[float, PassCost]]) -> PassCost:
    """Each term is a factor and a cost."""
    products = [(factor * cost.work, factor * cost.uplink_seconds) for factor, cost in terms]
    return PassCost(sum(each[0] for each in products), sum(each[1] for each in products))


class _Rate(NamedTuple):
    """A slower one compares as greater."""

    uplink_factor: float
    """Below 1 if the uplinks have exceeded their declared capacity."""
    seconds_per_work: float

    def predict_seconds(self, cost: PassCost) -> float:
        return math.hypot(self.uplink_factor * cost.uplink_seconds, self.seconds_per_work * cost.work)


def _measure_rate(seconds: float, cost: PassCost) -> _Rate:
    if (seconds := max(seconds, 0.0)) < cost.uplink_seconds:
        return _Rate(seconds / cost.uplink_seconds, 0.0)
    return _Rate(1.0, math.sqrt(seconds**2 - cost.uplink_seconds**2) / cost.work)


class _Pass(NamedTuple):
    start_time: float
    end_time: float
    """Of its latest batch."""
    update_end_time: float | None
    remaining_fraction: float
    cost: PassCost
    """That of its batches since the seal."""
    is_sample: bool


class Forecast:
    """Keeps the passes of one sealed job, of which the metadata view has only the latest two."""

    def __init__(self, row_count: int, iteration_count: int, sealed_at: float, costs: PassCosts) -> None:
        self._row_count, self._iteration_count, self._costs = row_count, iteration_count, costs
        self._sealed_at = sealed_at
        self._passes: dict[int, _Pass] = {}
        self._absence_times: list[float] = []
        self._absent_site_counts: list[int] = []
        """From each of `_absence_times` on."""
        self.uses_masks = False
        """Whether the latest batch has used stored masks."""

    def record_absent_sites(self, now: float, site_count: int) -> None:
        if self._absent_site_counts[-1:] != [site_count]:
            self._absence_times.append(now)
            self._absent_site_counts.append(site_count)

    def _select_comparable(self, intervals: list[tuple[float, float]]) -> list[tuple[float, float]]:
        """Return the `intervals` at both of whose ends as many sites were absent as now, or else all."""

        def get_site_counts(time: float) -> list[int]:
            return self._absent_site_counts[max(bisect.bisect(self._absence_times, time) - 1, 0) :][:1]

        current = self._absent_site_counts[-1:]
        return [each for each in intervals if all(get_site_counts(time) == current for time in each)] or intervals

    def record_results(self, results: Iterable[TaskResult]) -> None:
        """`results` has all of the job's results from some pass on."""
        results_by_pass = defaultdict(list)
        for result in results:
            results_by_pass[result.key.pass_index].append(result)
        first_index = min(results_by_pass, default=0)
        self._passes = {index: each for index, each in self._passes.items() if index < first_index}
        for index, pass_results in sorted(results_by_pass.items()):
            if any(result.key.kind == "assign" for result in pass_results):
                self._passes[index] = self._summarize_pass(index, pass_results)

    def _summarize_pass(self, index: int, results: Sequence[TaskResult]) -> _Pass:
        batches = sorted((each for each in results if each.key.kind == "assign"), key=lambda each: each.finished_at)
        timed = [each for each in batches if each.started_at >= self._sealed_at]
        self.uses_masks = batches[-1].used_masks
        remaining_fraction = 1 - sum(each.row_count for each in batches) / self._row_count
        if remaining_fraction:  # Concurrent batches end together, so the first ones understate the rate.
            is_sample = any(each.started_at >= timed[0].finished_at for each in timed)
        else:
            is_sample = sum(each.row_count for each in timed) >= MINIMUM_SAMPLE_FRACTION * self._row_count
        previous, needs_totals = self._passes.get(index - 1), index < self._iteration_count
        # The first prologue also starts the engines and builds the circuits.
        first_start_time = min((each.started_at + each.prologue_seconds for each in timed), default=self._sealed_at)
        updates = [
            each for each in results if each.key.kind in ("update", "scatter") and not each.key.is_partial_update
        ]
        return _Pass(
            min((previous and previous.update_end_time) or first_start_time, first_start_time),
            max(batches[-1].finished_at, self._sealed_at),
            max((each.finished_at for each in updates), default=None),
            remaining_fraction,
            _add_costs(
                (each.row_count / self._row_count, self._costs[needs_totals, each.used_masks]) for each in timed
            ),
            is_sample,
        )

    def _predict_cost(self, index: int, masked_fraction: float) -> PassCost:
        needs_totals, fraction = index < self._iteration_count, min(max(masked_fraction, 0), 1)
        return _add_costs(
            [(fraction, self._costs[needs_totals, True]), (1 - fraction, self._costs[needs_totals, False])]
        )

    def predict_remaining_seconds(self, now: float, masked_pass_count: float) -> float | None:
        """`masked_pass_count` is the number of passes for which masks remain. Return None until a rate is known."""
        passes = list(self._passes.values())
        samples = [each for each in passes if each.is_sample and not each.remaining_fraction]
        if not (samples := samples or [each for each in passes if each.is_sample]):
            return None
        intervals = set(self._select_comparable([(each.start_time, each.end_time) for each in samples]))
        samples = [each for each in samples if (each.start_time, each.end_time) in intervals]
        # The first pass is timed without its prologue, which an update hides only if later batches start early.
        samples = [each for each in samples if each is not self._passes.get(0)] or samples
        rates = [_measure_rate(each.end_time - each.start_time, each.cost) for each in samples]
        updates = [(each.end_time, each.update_end_time) for each in passes if each.update_end_time]
        update_durations = [end_time - start_time for start_time, end_time in self._select_comparable(updates)]
        index, latest = max(self._passes.items())
        if latest.update_end_time:
            index, start_time = index + 1, latest.update_end_time
            latest = _Pass(start_time, start_time, None, 1.0, PassCost(0.0), is_sample=False)
        seconds = 0.0
        if fraction := latest.remaining_fraction:
            remaining_cost = _add_costs([(fraction, self._predict_cost(index, masked_pass_count / fraction))])
            elapsed_seconds, cost = now - latest.start_time, _add_costs([(1, latest.cost), (1, remaining_cost)])
            rate = _select_median(rates, _measure_rate(elapsed_seconds, cost))
            # The rest of an overdue pass grows with its delay, up to the time that its remaining rows need.
            margin_seconds = rate.predict_seconds(cost) - elapsed_seconds
            seconds = min(abs(margin_seconds), rate.predict_seconds(remaining_cost))
            update_seconds, elapsed_update_seconds = _select_median(update_durations, 0.0), 0.0
        else:
            rate, elapsed_update_seconds = _select_median(rates, _Rate(0.0, 0.0)), now - latest.end_time
            limit_seconds = MAXIMUM_UPDATE_PASS_COUNT * rate.predict_seconds(self._costs[True, False])
            update_seconds = _select_median(update_durations, min(elapsed_update_seconds, limit_seconds))
        later_count, masked_pass_count = self._iteration_count - index, masked_pass_count - fraction
        later_costs = (self._predict_cost(index + 1 + each, masked_pass_count - each) for each in range(later_count))
        seconds += sum(map(rate.predict_seconds, later_costs))
        return max(seconds + later_count * update_seconds - min(elapsed_update_seconds, update_seconds), 0)


def _select_median(samples: Sequence[Sample], running: Sample) -> Sample:
    """Return the median of the latest `samples`. The `running` one counts once it has exceeded that."""
    median = statistics.median_low(samples[-SAMPLE_COUNT:] or [running])
    with_running = itertools.chain(samples[1 - SAMPLE_COUNT :], [running])
    return statistics.median_low(with_running) if running > median else median
