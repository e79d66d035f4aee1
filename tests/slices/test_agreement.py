"""The `SliceAgreement` state machine, against a model of workers that send only reports."""

import math
from collections import Counter

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from coded_kmeans.coding.group import GroupParameters
from coded_kmeans.mpc.runtime.leader_load import LATENESS_STEP_COUNT, LeaderLoad, LeaderPool
from coded_kmeans.mpc.runtime.messages import build_mask, encode_mask
from coded_kmeans.mpc.slices import agreement
from coded_kmeans.mpc.slices.agreement import SliceAgreement, SliceReport, count_planned_epochs
from coded_kmeans.mpc.slices.messages import RunSelection
from coded_kmeans.mpc.slices.pads import count_anchor_sets

GROUPS = [GroupParameters(*sizes).add_surplus() for sizes in [(3, 1, 0), (4, 1, 1), (6, 1, 1), (9, 2, 2), (14, 2, 3)]]
STEP_COUNT = 5
TICK_SECONDS = 0.25
TIMEOUT_TICKS = 1000


class Batch:
    """Each `tick` completes the open epoch's deal and one step of each run. It asserts the rules of every decision."""

    def __init__(self, group, slice_count, pool=None, offset=0):
        self.group, self.slice_count, self.load = group, slice_count, LeaderLoad(pool, offset)
        self.deals, self.agreed_epochs, self.slice_indexes, self.steps = {}, set(), {}, {}
        self.cancelled_runs, self.blocked_runs, self.selection = set(), set(), None
        self.results = [set() for _ in range(group.size)]
        self.lost_results = set()
        """Pairs of a position and a run id."""
        self.step_counts = [(0, 0)] * group.size
        """Each position's seeded and explicit steps."""
        self.agreement = SliceAgreement(group, self._create_report(0), self.load)

    def list_active_runs(self):
        return [each for each, step in self.steps.items() if step < STEP_COUNT and each not in self.cancelled_runs]

    def _create_report(self, position):
        return SliceReport(
            1,
            self.slice_count,
            STEP_COUNT,
            {
                epoch: encode_mask(each[position])
                for epoch, each in self.deals.items()
                if epoch not in self.agreed_epochs
            },
            {run_id: step for run_id, step in self.steps.items() if run_id % self.group.size == position},
            encode_mask(build_mask(self.results[position])),
            b"",
            *self.step_counts[position],
        )

    def tick(self, now, paused=(), isolated=(), delayed=()):
        """`isolated` workers reach only the arbiter. `delayed` ones are timely, but have not reached the slices."""
        group = self.group
        running = [position for position in range(group.size) if position not in paused]
        connected = [position for position in running if position not in (*isolated, *delayed)]
        for run_id in self.list_active_runs() if len(connected) >= group.quorum else ():
            self.steps[run_id] += run_id % group.size in connected and run_id not in self.blocked_runs
        finished = [each for each, step in self.steps.items() if step == STEP_COUNT and each % group.size in connected]
        for position in connected:
            self.results[position].update(each for each in finished if (position, each) not in self.lost_results)
            for deals in self.deals.values():
                deals[position] |= build_mask(connected)
        for position in running:
            if position not in delayed:
                self.agreement.record_report(position, self._create_report(position))
        self.load.timely = build_mask(running)
        if isinstance(decision := self.agreement.decide(now, build_mask(running)), RunSelection):
            self._apply_selection(decision, running)
        elif decision:
            self._apply_epochs(decision, running)
            self._apply_runs(decision, running)

    def run_until_selection(self, start_time=0.0, **faults):
        for index in range(TIMEOUT_TICKS):
            if self.selection:
                return
            self.tick(start_time + index * TICK_SECONDS, **faults)
        pytest.fail("no selection was made")

    def _apply_selection(self, selection, running):
        self.selection = run_ids = selection.run_ids
        assert [self.slice_indexes[run_id] for run_id in run_ids] == list(range(self.slice_count))
        assert self.cancelled_runs.isdisjoint(run_ids)
        assert sum(self.results[position].issuperset(run_ids) for position in running) >= self.group.quorum
        assert not self.load.run_weights and not self.load.awaited_leaders

    def _apply_epochs(self, schedule, running):
        group = self.group
        for epoch, anchors in schedule.agreed_epochs.items():
            assert epoch not in self.agreed_epochs
            assert len(set(anchors)) == count_anchor_sets(group) * group.privacy_threshold
            assert sum(not build_mask(anchors) & ~self.deals[epoch][position] for position in running) >= group.quorum
            self.agreed_epochs.add(epoch)
        for epoch, late_positions in schedule.opened_epochs.items():
            assert epoch == len(self.deals) and len(set(late_positions)) == group.privacy_threshold
            assert epoch < count_planned_epochs(group, self.slice_count) + agreement.SPARE_EPOCH_COUNT
            paused_count = min(group.size - len(running), group.privacy_threshold)
            assert len(set(late_positions).difference(running)) == paused_count
            self.deals[epoch] = Counter()

    def _apply_runs(self, schedule, running):
        for run_id in schedule.cancelled_runs:
            others = [each for each, index in self.slice_indexes.items() if index == self.slice_indexes[run_id]]
            self.cancelled_runs.add(run_id)
            assert any(self.steps[each] == STEP_COUNT for each in others if each not in self.cancelled_runs)
        for run_id, slice_index in schedule.started_runs.items():
            epoch, leader = divmod(run_id, self.group.size)
            assert run_id not in self.slice_indexes and epoch in self.agreed_epochs and leader in running
            self.slice_indexes[run_id], self.steps[run_id] = slice_index, 0


def create_batches(group, random):
    pool, count = LeaderPool(), random.randint(1, 3)
    return [Batch(group, random.randint(1, 3 * group.size), pool, random.randrange(group.size)) for _ in range(count)]


def run_batches(batches, get_faults):
    """Tick until all `batches` have a selection. No worker may ever lead more runs than its memory is planned for."""
    run_limit = math.ceil(agreement.RUNS_PER_LEADER / agreement.BLOCKED_RUN_WEIGHT)
    for index in range(TIMEOUT_TICKS):
        faults = get_faults(index)
        for batch in batches:
            batch.tick(index * TICK_SECONDS, **faults)
        if not (batches := [batch for batch in batches if not batch.selection]):
            return
        run_counts = Counter(each % batch.group.size for batch in batches for each in batch.list_active_runs())
        assert max(run_counts.values(), default=0) <= run_limit
    pytest.fail("no selection was made")


@pytest.mark.parametrize("group", GROUPS, ids=str)
@pytest.mark.parametrize("slice_count", [1, 2, 7, 40])
def test_batch_without_faults_has_one_run_per_slice_and_no_spare_epoch(group, slice_count):
    (batch := Batch(group, slice_count)).run_until_selection()
    assert len(batch.steps) == slice_count and len(batch.deals) <= count_planned_epochs(group, slice_count)


@settings(deadline=None, max_examples=150, derandomize=True)
@given(st.sampled_from(GROUPS), st.sampled_from([1, 4, 20, 120]), st.randoms(use_true_random=True))
def test_batches_finish_under_rotating_pauses(group, period_ticks, random):
    paused_sets = [random.sample(range(group.size), group.fault_threshold) for _ in range(TIMEOUT_TICKS)]
    offset = random.randrange(period_ticks)
    run_batches(create_batches(group, random), lambda index: {"paused": paused_sets[(index + offset) // period_ticks]})


@settings(deadline=None, max_examples=400, derandomize=True)
@given(st.sampled_from(GROUPS), st.randoms(use_true_random=True))
def test_batches_finish_if_s_workers_fail_for_ever_at_any_times(group, random):
    kinds = "paused", "isolated"
    failures = [
        (position, random.choice(kinds), random.randrange(4 * STEP_COUNT))
        for position in random.sample(range(group.size), group.fault_threshold)
    ]

    def get_faults(index):
        return {kind: [each for each, own, start in failures if own == kind and index >= start] for kind in kinds}

    run_batches(create_batches(group, random), get_faults)


@settings(deadline=None, max_examples=100, derandomize=True)
@given(st.sampled_from(GROUPS), st.randoms(use_true_random=True))
def test_batches_finish_after_any_number_of_workers_was_absent(group, random):
    def draw_positions():
        return random.sample(range(group.size), random.randint(0, group.fault_threshold + 1))

    periods = [{"paused": draw_positions(), "isolated": draw_positions()} for _ in range(8)]
    faults = [each for each in periods for _ in range(random.choice([1, 3, 30]))]
    run_batches(create_batches(group, random), lambda index: faults[index] if index < len(faults) else {})


def test_finished_run_is_repeated_if_too_few_workers_hold_its_result():
    group = GROUPS[2]
    batch = Batch(group, 3)
    batch.tick(0.0)
    batch.tick(TICK_SECONDS)
    lost_run = next(iter(batch.steps))
    batch.lost_results = {(position, lost_run) for position in range(group.fault_threshold + 1)}
    batch.run_until_selection(2 * TICK_SECONDS)
    assert lost_run not in batch.selection and len(batch.steps) == 4


def test_one_quorum_must_hold_the_results_of_all_slices():
    """Each result has a quorum of its own."""
    batch = Batch(GROUPS[2], 3)
    batch.tick(0.0)
    batch.tick(TICK_SECONDS)
    batch.lost_results = set(enumerate(batch.steps))
    batch.run_until_selection(2 * TICK_SECONDS)
    assert len(batch.steps) == 5


def test_worker_that_has_not_reached_the_slices_leads_no_run():
    """It may wait for the repair of its rows, or catch up after a pause."""
    group = GROUPS[2]
    (batch := Batch(group, 2 * group.size)).run_until_selection(delayed=[0])
    assert len(batch.steps) == batch.slice_count


def test_blocked_batches_do_not_all_wait_for_each_other():
    """A queued attempt has no timeout."""
    group, pool = GROUPS[2], LeaderPool()
    batches = [Batch(group, group.size, pool) for _ in range(math.ceil(agreement.RUNS_PER_LEADER) + 1)]
    for index in range(TIMEOUT_TICKS):
        for batch in batches:
            batch.tick(index * TICK_SECONDS)
            batch.blocked_runs.update(batch.steps)
        assert index != 1 or batches[-1].load.is_queued
    assert not all(batch.load.is_queued for batch in batches)


def list_leaders(pool, slice_count, step_counts=(0, 0), **faults):
    """Run a batch in which position 0 reports `step_counts`."""
    batch = Batch(GROUPS[3], slice_count, pool)
    batch.step_counts[0] = step_counts
    batch.run_until_selection(**faults)
    batch.load.close()
    return [run_id % batch.group.size for run_id in batch.steps]


def test_late_follower_leads_in_no_attempt_until_it_keeps_up_again():
    pool, group, count = LeaderPool(), GROUPS[3], LATENESS_STEP_COUNT
    average_counts = group.privacy_threshold * count, (group.size - group.privacy_threshold) * count
    assert 0 in list_leaders(pool, 6, average_counts)
    assert 0 not in list_leaders(pool, 6, (3 * count, 0)) + list_leaders(pool, 6)
    assert 0 in list_leaders(pool, 6, (0, 3 * count))


def test_short_pause_makes_no_follower_late_however_often_its_steps_are_reported():
    batch = Batch(GROUPS[3], 40)
    batch.step_counts[0] = LATENESS_STEP_COUNT // 9, 0
    batch.run_until_selection()
    assert [batch.load.pool.find_late_followers(fraction) for fraction in (0.09, 0.11)] == [0b1, 0]


def test_late_followers_lead_if_no_other_worker_can():
    pool = LeaderPool()
    for position in range(2, GROUPS[3].size):
        pool.record_steps(position, 9 * LATENESS_STEP_COUNT, 0)
    leaders = list_leaders(pool, 6, paused=[0])
    assert leaders[0] == 1 and len(leaders) == 6


@pytest.mark.parametrize(
    ("slice_count", "fault", "is_repeated"), [(3, "isolated", False), (4, "isolated", True), (3, "paused", True)]
)
def test_takeover_of_a_timely_leader_waits_for_the_finished_fraction_or_an_idle_group(slice_count, fault, is_repeated):
    other_load = LeaderLoad()
    other_load.is_advancing, batch = True, Batch(GROUPS[3], slice_count, other_load.pool)
    assert ((slice_count - 1) / slice_count >= agreement.FINISHED_FRACTION) == (slice_count == 4)
    for index in range(100):
        if not batch.selection:
            batch.tick(index * TICK_SECONDS, **{fault: [0] if batch.steps else []})
    assert len(batch.steps) == slice_count + is_repeated
    other_load.clear()
    batch.run_until_selection(100 * TICK_SECONDS, **{fault: [0]})
    assert len(batch.steps) == slice_count + 1
