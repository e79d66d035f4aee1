"""The `SliceAgreement` state machine, against a model of workers that send only reports."""

from collections import Counter

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from coded_kmeans.coding.group import GroupParameters
from coded_kmeans.mpc.runtime.leader_load import (
    FORGETTING_RUN_COUNT,
    LATENESS_STEP_COUNT,
    LeaderLoad,
    LeaderPool,
    LeaderSite,
)
from coded_kmeans.mpc.runtime.messages import build_bitmap, encode_bitmap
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

    agreement_type = SliceAgreement

    def __init__(self, group, slice_count, pool=None, offset=0, step_count=STEP_COUNT):
        self.step_count = step_count
        self.group, self.slice_count, self.load = group, slice_count, LeaderLoad(pool, offset)
        self.deals, self.agreed_epochs, self.slice_indexes, self.steps = {}, set(), {}, {}
        self.cancelled_runs, self.blocked_runs, self.selection = set(), set(), None
        self.results = [set() for _ in range(group.size)]
        self.lost_results = set()
        """Pairs of a position and a run id."""
        self.step_counts = [(0, 0)] * group.size
        """Each position's seeded and explicit steps."""
        self.agreement = self.agreement_type(group, self._create_report(0), self.load)

    def list_active_runs(self):
        return [each for each, step in self.steps.items() if step < self.step_count and each not in self.cancelled_runs]

    def _create_report(self, position):
        return SliceReport(
            1,
            self.slice_count,
            self.step_count,
            {
                epoch: encode_bitmap(each[position])
                for epoch, each in self.deals.items()
                if epoch not in self.agreed_epochs
            },
            {run_id: step for run_id, step in self.steps.items() if run_id % self.group.size == position},
            encode_bitmap(build_bitmap(self.results[position])),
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
        finished = [
            each for each, step in self.steps.items() if step == self.step_count and each % group.size in connected
        ]
        for position in connected:
            self.results[position].update(each for each in finished if (position, each) not in self.lost_results)
            for deals in self.deals.values():
                deals[position] |= build_bitmap(connected)
        for position in running:
            if position not in delayed:
                self.agreement.record_report(position, self._create_report(position))
        self.load.timely = build_bitmap(running)
        if isinstance(decision := self.agreement.decide(now, build_bitmap(running)), RunSelection):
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
            assert sum(not build_bitmap(anchors) & ~self.deals[epoch][position] for position in running) >= group.quorum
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
            best_step = max(self.steps[each] for each in others if each not in self.cancelled_runs)
            assert best_step == self.step_count or (best_step > self.steps[run_id] and len(others) == 2)
        for run_id, slice_index in schedule.started_runs.items():
            epoch, leader = divmod(run_id, self.group.size)
            assert run_id not in self.slice_indexes and epoch in self.agreed_epochs and leader in running
            self.slice_indexes[run_id], self.steps[run_id] = slice_index, 0


def create_batches(group, random):
    pool, count = LeaderPool(), random.randint(1, 3)
    return [Batch(group, random.randint(1, 3 * group.size), pool, random.randrange(group.size)) for _ in range(count)]


def run_batches(batches, get_faults):
    """Tick until all `batches` have a selection. No worker may ever lead more runs than its memory is planned for."""
    for index in range(TIMEOUT_TICKS):
        faults = get_faults(index)
        for batch in batches:
            batch.tick(index * TICK_SECONDS, **faults)
        if not (batches := [batch for batch in batches if not batch.selection]):
            return
        run_counts = Counter(each % batch.group.size for batch in batches for each in batch.list_active_runs())
        assert max(run_counts.values(), default=0) <= agreement.RUNS_PER_LEADER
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
    batches = [Batch(group, group.size, pool) for _ in range(agreement.RUNS_PER_LEADER + 1)]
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


def advance_batches(batches, start_time, end_time, **faults):
    for index in range(round(start_time / TICK_SECONDS), round(end_time / TICK_SECONDS)):
        for batch in batches:
            if not batch.selection:
                batch.tick(index * TICK_SECONDS, **faults)


def start_batch(slice_count, pool=None, step_count=STEP_COUNT):
    """The next tick is at 0.5 s, and no run has completed a step."""
    advance_batches([batch := Batch(GROUPS[3], slice_count, pool, step_count=step_count)], 0, 0.5)
    return batch


def create_advancing_load():
    (load := LeaderLoad()).is_advancing = True
    return load


@pytest.mark.parametrize("fault", ["isolated", "paused"])
@pytest.mark.parametrize(("slice_count", "fault_count"), [(1, 1), (2, 1), (3, 1), (4, 1), (1, 2), (3, 2), (7, 2)])
def test_faulty_leaders_are_replaced_while_another_attempt_advances(slice_count, fault_count, fault):
    batch = start_batch(slice_count, create_advancing_load().pool)
    advance_batches([batch], 0.5, 25, **{fault: range(fault_count)})
    assert batch.selection and slice_count < len(batch.steps) <= slice_count + fault_count


def test_more_than_s_blocked_timely_leaders_are_replaced_only_once_no_attempt_advances():
    batch = start_batch(7, (other_load := create_advancing_load()).pool)
    batch.tick(0.5)
    batch.blocked_runs.update(range(batch.group.fault_threshold + 2))
    advance_batches([batch], 0.75, 25)
    assert len(batch.steps) == 7
    other_load.clear()
    batch.run_until_selection(25)
    assert len(batch.steps) == 7 + len(batch.blocked_runs)


def test_runs_that_all_wait_for_their_followers_pads_are_not_repeated():
    batch = start_batch(7)
    batch.blocked_runs.update(batch.steps)
    advance_batches([batch], 0.5, 25)
    batch.blocked_runs.clear()
    batch.run_until_selection(25)
    assert len(batch.steps) == 7


@pytest.mark.parametrize(
    ("pause_time", "pause_seconds", "run_count"), [(1, 1, 2), (40, 8, 1), (40, 12, 2), (100, 14, 1), (100, 16, 2)]
)
def test_paused_leader_has_a_grace_period_that_grows_with_its_run(pause_time, pause_seconds, run_count):
    batch = start_batch(1, step_count=500)
    advance_batches([batch], 0.5, pause_time)
    advance_batches([batch], pause_time, resume_time := pause_time + pause_seconds, paused=[0])
    advance_batches([batch], resume_time, resume_time + 2, isolated=[0])  # Its heartbeat precedes its next step.
    batch.run_until_selection(resume_time + 2)
    assert len(batch.steps) == run_count


@pytest.mark.parametrize(
    ("has_pending_batches", "slice_counts", "is_delayed"),
    [(True, (7, 7), True), (False, (7, 7), False), (True, (7, 4), False), (True, (4, 7), False)],
)
def test_large_batches_start_in_turn_while_further_ones_are_pending(has_pending_batches, slice_counts, is_delayed):
    pool = LeaderPool(has_pending_batches)
    batches = [start_batch(count, pool, step_count=100) for count in slice_counts]
    start_time = 100 * agreement.STAGGER_FRACTION * TICK_SECONDS
    advance_batches(batches, 0.5, start_time)
    assert (not batches[1].steps) == batches[1].load.is_queued == is_delayed
    advance_batches(batches, start_time, start_time + 1)
    assert len(batches[1].steps) == slice_counts[1]


def test_blocked_batch_delays_the_next_only_until_the_stagger_timeout():
    pool = LeaderPool(has_pending_batches=True)
    first, second = batches = [start_batch(7, pool) for _ in range(2)]
    first.blocked_runs.update(first.steps)
    advance_batches(batches, 0.5, 0.5 + agreement.STAGGER_TIMEOUT_SECONDS)
    assert len(second.steps) == 7


@pytest.mark.parametrize(("fault", "is_slow"), [("isolated", True), ("paused", False)])
def test_slow_leader_is_avoided_until_its_speed_is_forgotten_but_a_paused_one_is_not(fault, is_slow):
    batch = start_batch(7, pool := LeaderPool(), step_count=100)
    for index in range(2, TIMEOUT_TICKS):
        if not batch.selection:
            batch.tick(index * TICK_SECONDS, **{fault: [0] * (index % 3 > 0)})
    batch.load.close()
    assert (pool.get_speed(0) < agreement.SLOW_SPEED) == is_slow
    advance_batches([later_batch := Batch(batch.group, 7, pool)], 1000, 1001)
    assert (0 not in later_batch.steps) == is_slow
    for _ in range(2 * round(FORGETTING_RUN_COUNT)):
        pool.record_progress([(1, 1.0), (2, 1.0)])
    assert pool.get_speed(0) > agreement.SLOW_SPEED


def run_slow_steps(batch, step_seconds, get_faults=lambda now: {}):
    """Each run completes a step every `step_seconds[leader]`. Return the number of steps of all runs."""
    for index in range(20 * TIMEOUT_TICKS):
        if batch.selection:
            return sum(batch.steps.values())
        now, size = index * TICK_SECONDS, batch.group.size
        batch.blocked_runs = {
            each for each in batch.steps if (index + 3 * each) % round(step_seconds[each % size] / TICK_SECONDS)
        }
        batch.tick(now, **get_faults(now))
    pytest.fail("no selection was made")


def test_runs_on_saturated_links_are_not_repeated_however_long_their_steps_take():
    """The last third of the slices waits for leaders, and is at its first steps when the others finish."""
    pool, group = create_advancing_load().pool, GROUPS[4]
    batch = Batch(group, 3 * group.size + group.size // 2, pool, step_count=20)
    run_slow_steps(batch, [7 + position / 4 for position in range(group.size)])
    assert len(batch.steps) == batch.slice_count


def test_isolated_leader_is_replaced_on_saturated_links():
    batch = Batch(GROUPS[4], 11, create_advancing_load().pool, step_count=20)
    run_slow_steps(batch, [7] * batch.group.size, lambda now: {"isolated": [0] * (now > 30)})
    assert len(batch.steps) == 12


@pytest.mark.parametrize(("pause_time", "pause_seconds", "keeps_first_run"), [(20, 12, True), (2, 12, False)])
def test_busy_group_continues_only_one_run_after_a_paused_leader_resumes(pause_time, pause_seconds, keeps_first_run):
    batch = Batch(GROUPS[4], 11, step_count=200)
    step_count = run_slow_steps(
        batch, [TICK_SECONDS] * 14, lambda now: {"paused": [0] * (0 <= now - pause_time < pause_seconds)}
    )
    assert len(batch.steps) == 12 and (0 in batch.selection) == keeps_first_run
    assert step_count < 11.1 * batch.step_count


def test_short_pause_repeats_no_run_while_most_runs_of_a_small_pass_are_active():
    """Under half of the workers lead, but every run occupies all followers."""
    batch = Batch(GroupParameters(30, 2, 3, 2), 12, step_count=100)
    run_slow_steps(batch, [TICK_SECONDS] * 30, lambda now: {"paused": [0] * (5 <= now < 10)})
    assert len(batch.steps) == 12


def test_slow_leader_that_misses_some_heartbeats_is_replaced():
    """Behind a congested uplink a step takes 5 s, which is below every timeout of a leader that was just silent."""
    batch = Batch(GROUPS[4], 11, step_count=120)
    run_slow_steps(batch, [5] + [TICK_SECONDS] * 13, lambda now: {"paused": [0] * (now % 2.5 == 2)})
    assert len(batch.steps) == 12 and batch.steps[0] < 15


def create_site_pool(group):
    (pool := LeaderPool()).set_sites([LeaderSite((start, start + 1)) for start in range(0, group.size, 2)])
    return pool


def test_lagging_leader_is_replaced_early_by_one_of_another_site():
    """Worker 1 shares the uplink of worker 0, and is the first spare leader by position."""
    batch = Batch(GROUPS[4], 7, create_site_pool(GROUPS[4]), step_count=200)
    run_slow_steps(batch, [2.5] * 2 + [TICK_SECONDS] * 12)
    assert len(batch.steps) == 8 and 1 not in batch.steps and batch.steps[0] < 6
    assert batch.load.pool.find_slow_leaders(0, speed_limit=0) == 1


def test_more_than_s_lagging_leaders_are_not_replaced_early():
    group = GroupParameters(30, 2, 3, 2)
    batch = Batch(group, 24, step_count=200)
    advance_batches([batch], 0, 1)
    batch.blocked_runs = set(range(group.fault_threshold + 1))
    advance_batches([batch], 1, 40)
    assert len(batch.steps) == 24


def test_run_does_not_lag_by_the_time_that_all_runs_were_blocked():
    batch = Batch(GROUPS[4], 11, create_advancing_load().pool, step_count=200)
    advance_batches([batch], 0, 1)
    batch.blocked_runs = {0}
    advance_batches([batch], 1, 2)
    advance_batches([batch], 2, 30, isolated=range(batch.group.fault_threshold + 1))
    batch.blocked_runs.clear()
    batch.run_until_selection(30)
    assert len(batch.steps) == 11


@pytest.mark.parametrize(("delay_seconds", "uses_slow_leader"), [(1.0, False), (5.0, True)])
def test_slice_waits_briefly_for_a_delayed_worker_rather_than_use_a_slow_leader(delay_seconds, uses_slow_leader):
    group, pool = GROUPS[4], LeaderPool()
    pool.record_slow_leader(0, 0.0)
    batch = Batch(group, group.quorum, pool, step_count=100)
    advance_batches([batch], 0, delay_seconds, delayed=range(group.quorum, group.size))
    advance_batches([batch], delay_seconds, delay_seconds + TICK_SECONDS)
    assert len(batch.steps) == batch.slice_count and (0 in batch.steps) == uses_slow_leader


def test_slow_leaders_start_the_first_runs_if_the_only_fast_worker_never_has_its_inputs():
    group, pool = GROUPS[4], LeaderPool()
    for position in range(1, group.size):
        pool.record_slow_leader(position, 0.0)
    advance_batches([batch := Batch(group, 3, pool)], 0, 5, delayed=[0])
    assert batch.selection


@pytest.mark.parametrize("slice_counts", [(7,), (3, 4), (11, 10), (11, 11, 6)])
def test_runs_of_all_lanes_spread_evenly_over_the_sites(slice_counts):
    pool = create_site_pool(GROUPS[4])
    batches = [Batch(GROUPS[4], count, pool, step_count=100) for count in slice_counts]
    for lane, batch in enumerate(batches):
        batch.load.lane = lane
    advance_batches(batches, 0, 1)
    counts = Counter(run_id % 14 // 2 for batch in batches for run_id in batch.steps)
    assert counts == dict.fromkeys(range(7), sum(slice_counts) // 7)


def test_site_with_a_small_uplink_leads_nothing_while_others_can():
    (pool := LeaderPool()).set_sites([LeaderSite((0, 1), 0.1), LeaderSite(range(2, 9))])
    assert sorted(list_leaders(pool, 7)) == list(range(2, 9))


def create_lane_batches(group, slice_count, lane_count, step_count):
    pool = LeaderPool()
    batches = [Batch(group, slice_count, pool, step_count=step_count) for _ in range(lane_count)]
    for lane, batch in enumerate(batches, 1):
        batch.load.lane = lane
    return batches


def test_runs_of_all_lanes_spread_evenly_over_the_workers():
    advance_batches(batches := create_lane_batches(GROUPS[4], 11, 7, 100), 0, 1)
    counts = Counter(run_id % 14 for batch in batches for run_id in batch.steps)
    assert len(counts) == 14 and set(counts.values()) == {5, 6}


@pytest.mark.parametrize(("lane_count", "is_repeated"), [(1, False), (4, True)])
def test_grace_period_in_an_idle_group_is_divided_by_the_runs_of_the_leader(lane_count, is_repeated):
    """Leader 0 pauses at its last steps. Its runs have taken 20 s, so the undivided grace period is 5 s."""
    batches = create_lane_batches(GROUPS[4], 11, lane_count, 84)
    advance_batches(batches, 0, 20.5)
    advance_batches(batches, 20.5, 24, paused=[0])
    affected_batches = [batch for batch in batches if 0 in batch.steps]
    assert affected_batches and all(len(batch.steps) == 11 + is_repeated for batch in affected_batches)


def test_leader_that_is_overtaken_after_a_pause_is_not_avoided():
    batch = start_batch(1, pool := LeaderPool(), step_count=20)
    advance_batches([batch], 0.5, 4, paused=[0])
    batch.run_until_selection(4)
    assert 0 not in batch.selection and not pool.find_slow_leaders(10, agreement.SLOW_SPEED)


def test_runs_of_a_leader_that_is_behind_in_all_lanes_are_repeated_once_the_others_have_finished():
    """Leader 0 advances at 0.6 of the others' rate, so its runs need less than a median run's time to finish."""
    batches = create_lane_batches(GROUPS[4], 11, 4, 100)
    for index in range(135):
        for batch in batches:
            batch.blocked_runs = {0} if index % 5 < 2 else set()
            batch.tick(index * TICK_SECONDS)
        if index == 95:
            assert all(len(batch.steps) == 11 for batch in batches)
    affected_batches = [batch for batch in batches if 0 in batch.steps]
    assert affected_batches and all(len(batch.steps) == 12 for batch in affected_batches)
