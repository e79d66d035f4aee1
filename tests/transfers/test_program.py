"""A transfer between any two groups keeps every value, with S workers of each down."""

import random

import pytest
from hypothesis import given, settings, strategies

from coded_kmeans.coding.group import GroupParameters
from coded_kmeans.mpc.runtime.session import ProtocolError
from tests.support.protocol import Faults
from tests.support.sharing import SEEDS, draw_groups
from tests.transfers.support import StoredResults, list_receivers

BATCH_ROW_COUNTS = strategies.lists(strategies.lists(strategies.integers(1, 300), min_size=1, max_size=3), max_size=3)


@settings(max_examples=150, deadline=None)
@given(draw_groups(16), draw_groups(16), BATCH_ROW_COUNTS, SEEDS)
def test_values_are_unchanged_with_faults_in_both_groups(source, target, batch_row_counts, seed):
    generator = random.Random(seed)
    common_positions = generator.sample(range(source.size), generator.randint(0, min(source.size, target.size)))
    receivers, stopped_positions = list_receivers(source, target, common_positions), set()
    for position in generator.sample(range(source.size + target.size), source.size + target.size):
        candidates = stopped_positions | {position}
        counts = len(candidates.intersection(range(source.size))), len(candidates.intersection(receivers))
        if counts[0] <= source.fault_threshold and counts[1] <= target.fault_threshold:
            stopped_positions = candidates
    results = StoredResults(source, target, receivers, batch_row_counts, seed)
    running_positions = sorted(set(range(source.size)) - stopped_positions)
    for position in generator.sample(running_positions, len(running_positions) - source.decoding_count):
        del results.objects[generator.choice(list(results.objects))][position]
    faults = Faults(max_delay_ticks=4, duplicate_probability=0.1, stopped_positions=frozenset(stopped_positions))
    for name, shares in results.run_transfer(seed, faults).items():
        assert len(shares) == len(set(receivers) - stopped_positions)
        assert results.has_plaintext(name, shares)


def test_two_attempts_give_different_shares():
    group = GroupParameters(8, 1, 1, 2)
    results = StoredResults(group, group, tuple(range(group.size)), [[500]])
    (first,), (second,), (old,) = (
        results.run_transfer().values(),
        results.run_transfer().values(),
        results.objects.values(),
    )
    assert all(len({first[point], second[point], old[point]}) == 3 for point in range(group.size))


@pytest.mark.parametrize(
    "source", [GroupParameters(4, 1, 1, 0), GroupParameters(10, 2, 1, 0), GroupParameters(9, 2, 1, 2)]
)
@pytest.mark.parametrize("batch_row_counts", [(), [[30, 7]]], ids=["centers", "labels"])
def test_wrong_stored_share_is_detected_with_s_workers_down(source, batch_row_counts):
    target = GroupParameters(7, 2, 1, 1)
    results = StoredResults(source, target, list_receivers(source, target), batch_row_counts)
    shares = next(iter(results.objects.values()))
    shares[1] = bytes([shares[1][0] ^ 1]) + shares[1][1:]
    with pytest.raises(ProtocolError, match="inconsistent"):
        results.run_transfer(faults=Faults(stopped_positions=frozenset({0})))


def test_labels_move_between_large_groups():
    source, target = GroupParameters(150, 15, 15, 2), GroupParameters(140, 16, 23, 2)
    results = StoredResults(source, target, list_receivers(source, target, range(149, 29, -1)), [[20_000, 1], [9_000]])
    faults = Faults(stopped_positions=frozenset(range(25, 40)))
    assert all(results.has_plaintext(*each) for each in results.run_transfer(faults=faults).items())
