"""The agreements of slices with leader masks, in which each worker leads at most once (mpc/masks/leader_masks.py)."""

from collections.abc import Sequence

from coded_kmeans.coding.group import GroupParameters
from coded_kmeans.mpc.runtime.leader_load import LeaderLoad
from coded_kmeans.mpc.runtime.messages import Decision, build_bitmap, iterate_bitmap
from coded_kmeans.mpc.slices.agreement import SliceAgreement, SliceReport, _Run
from coded_kmeans.mpc.slices.messages import RunSchedule, RunSelection

MAXIMUM_CONCURRENT_BATCH_COUNT = 8
"""With few workers per site, it takes this many to fill an uplink (journal/full-uplinks.md)."""
MAXIMUM_STALL_FRACTION = 0.75
"""Of the attempt's stall timeout. A preparation then ends without the runs that are still unfinished."""
PAUSED_LEADER_SECONDS = 40.0
"""A busy group waits this long for a silent leader. It is below the attempt's timeout for silent members."""


class SingleEpochReport(SliceReport, frozen=True):
    def create_agreement(self, group: GroupParameters, dealers: Sequence[int], load: LeaderLoad) -> SliceAgreement:
        return SingleEpochAgreement(group, self, load)


class OwnSliceReport(SliceReport, frozen=True):
    def create_agreement(self, group: GroupParameters, dealers: Sequence[int], load: LeaderLoad) -> SliceAgreement:
        return OwnSliceAgreement(group, self, load)


class SingleEpochAgreement(SliceAgreement):
    """Of a batch that uses leader masks. Once all workers have led, an overdue slice waits for its earlier runs."""

    runs_per_leader, stagger_fraction = MAXIMUM_CONCURRENT_BATCH_COUNT, 0.5 / MAXIMUM_CONCURRENT_BATCH_COUNT

    def _open_epoch(self, waiting: list[int], leaders: int, running: int) -> dict[int, tuple[int, ...]]:
        return {} if self._free_leaders else super()._open_epoch([], leaders, running)

    def _is_overdue(self, run: _Run, now: float, is_idle: bool, median_seconds: float) -> bool:
        """Pauses must not consume the spare leaders. A lost site would then cause a repetition of the whole batch."""
        is_paused = run.is_active and (self._load.live & ~self._load.timely) >> run.leader & 1
        if is_paused and not is_idle:
            return now >= run.history[-1][0] + PAUSED_LEADER_SECONDS
        return super()._is_overdue(run, now, is_idle, median_seconds)


class OwnSliceAgreement(SingleEpochAgreement):
    """Of a preparation: worker `i` leads slice `i`, whose only result is what that worker retains.

    Nobody can take over a run. The agreement waits for every worker that may still finish, and needs a quorum of runs.
    """

    def decide(self, now: float, responsive: int) -> Decision | None:
        load = self._load
        self._update_runs(now, responsive)
        finished = build_bitmap(run.leader for run in self._runs.values() if run.is_finished)
        awaited = load.live & build_bitmap(range(self._group.size)) & ~finished
        if finished.bit_count() >= self._group.quorum and (not awaited or load.stall_fraction > MAXIMUM_STALL_FRACTION):
            load.clear()
            return RunSelection(self._step, tuple(iterate_bitmap(finished)))
        self._measure_step_seconds()
        self._publish_runs(now)
        agreed_epochs = self._agree_on_epoch(responsive)
        started_runs = self._start_own_runs(now, awaited & responsive) if self._free_leaders else {}
        opened_epochs = self._open_epoch([], responsive, responsive & load.timely)
        return self._complete_schedule(RunSchedule(self._step, opened_epochs, agreed_epochs, started_runs, ()))

    def _start_own_runs(self, now: float, workers: int) -> dict[int, int]:
        load, started = self._load, {}
        weights, unstarted = load.pool.add_run_weights(load.lane), workers & self._free_leaders[0]
        load.awaited_leaders = 0
        for leader in iterate_bitmap(unstarted & self._input_locations):
            if self._has_capacity(weights[leader]):
                self._free_leaders[0] ^= 1 << leader
                self._runs[leader] = _Run(leader, leader, [(now, 0)])
                self._slices[leader].append(self._runs[leader])
                load.run_weights[leader] += 1
                started[leader] = leader
            else:
                load.awaited_leaders |= 1 << leader
        load.unstarted_fraction = (unstarted.bit_count() - len(started)) / self._group.size
        return started
