"""The agreement of a batch with leader masks, in which each worker leads at most once."""

from coded_kmeans.coding.group import GroupParameters
from coded_kmeans.mpc.masks.format import count_leader_slices
from coded_kmeans.mpc.runtime.leader_load import LeaderPool
from coded_kmeans.mpc.runtime.messages import build_bitmap
from coded_kmeans.mpc.slices.leader_runs import (
    MAXIMUM_CONCURRENT_BATCH_COUNT,
    PAUSED_LEADER_SECONDS,
    SingleEpochAgreement,
)
from tests.slices.test_agreement import TICK_SECONDS, Batch

GROUP = GroupParameters(20, 2, 3, 2)
SLICE_COUNT = count_leader_slices(GROUP)


class SingleEpochBatch(Batch):
    agreement_type = SingleEpochAgreement


def tick_batch(batch, start_seconds, end_seconds, **faults):
    for index in range(int(start_seconds / TICK_SECONDS), int(end_seconds / TICK_SECONDS)):
        batch.tick(index * TICK_SECONDS, **faults)


def test_pauses_leave_the_spare_leaders_to_a_lost_site():
    batch = SingleEpochBatch(GROUP, SLICE_COUNT, step_count=500)
    tick_batch(batch, 0, 2)
    for index in range(3):
        tick_batch(batch, 2 + 30 * index, 32 + 30 * index, paused=[index])
    assert len(batch.slice_indexes) == SLICE_COUNT
    batch.load.departed = build_bitmap(lost := [5, 6])
    batch.load.live = ~batch.load.departed
    tick_batch(batch, 92, 93, paused=lost)
    assert len(batch.slice_indexes) == SLICE_COUNT + len(lost)
    batch.run_until_selection(93, paused=lost)


def test_missed_heartbeats_of_an_overloaded_start_consume_no_spare_leader():
    """All runs wait for their followers' pads, and a third of the leaders miss a heartbeat."""
    batch = SingleEpochBatch(GROUP, SLICE_COUNT, step_count=500)
    tick_batch(batch, 0, 0.5)
    batch.blocked_runs.update(batch.steps)
    tick_batch(batch, 0.5, 3)
    batch.load.timely = build_bitmap(range(6, GROUP.size))
    assert len(batch.steps) == SLICE_COUNT and batch.agreement.decide(3, build_bitmap(range(GROUP.size))) is None


def test_busy_group_takes_over_from_a_leader_that_stays_silent():
    batch = SingleEpochBatch(GROUP, SLICE_COUNT, step_count=500)
    tick_batch(batch, 0, 2)
    tick_batch(batch, 2, 3 + PAUSED_LEADER_SECONDS, paused=[0])
    assert len(batch.slice_indexes) == SLICE_COUNT + 1


def test_all_concurrent_batches_get_leaders_before_the_first_ends():
    pool = LeaderPool(has_pending_batches=True)
    batches = [
        SingleEpochBatch(GROUP, SLICE_COUNT, pool, step_count=100) for _ in range(MAXIMUM_CONCURRENT_BATCH_COUNT)
    ]
    for index in range(90):
        for batch in batches:
            batch.tick(index * TICK_SECONDS)
    assert all(len(batch.list_active_runs()) == SLICE_COUNT for batch in batches)
