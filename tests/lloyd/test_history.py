"""Which final centers a release history withholds, on shares and in the reference, against stated expectations."""

import itertools
from collections import Counter

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from coded_kmeans.api.tasks import HistoryUpdate
from coded_kmeans.coding.group import GroupParameters
from coded_kmeans.lloyd.layout import WITHHELD, encode_centers, encode_rows
from coded_kmeans.lloyd.reference import Reference
from coded_kmeans.lloyd.reference_history import MODULUS, sum_powers
from coded_kmeans.lloyd.release import choose_release_rule
from tests.lloyd.test_coded import GROUP
from tests.starts.support import create_job
from tests.support.protocol import ALL_FAULTS
from tests.support.tasks import TaskRunner

CLUSTER_WIDTH = 16
"""Cluster j has the rows whose first feature is from `j * CLUSTER_WIDTH` to 7 more. The second one is below 8."""
BASE_ROWS = [(0, 0), (1, 3), (2, 5), (3, 1), (4, 7), (5, 2)]
NEW_ROWS = [(6, 6), (7, 0), (1, 1), (6, 1)]


def change_rows(added_count=0, removed_count=0):
    return BASE_ROWS[removed_count:] + NEW_ROWS[:added_count]


def list_holder_rows(clusters):
    """Return one array per holder, for the rows of clusters[cluster][holder]."""
    return [
        np.array([(index * CLUSTER_WIDTH + x, y) for index, rows in enumerate(own_clusters) for x, y in rows])
        for own_clusters in zip(*clusters, strict=True)
    ]


def create_reference(parameters, holder_count, history):
    centers = np.array([(index * CLUSTER_WIDTH + 4, 4) for index in range(parameters.cluster_count)])
    return Reference.create_from_state(parameters, centers, np.zeros(len(centers), bool), holder_count, None, history)


def run_chain(nights, group=GROUP, **options):
    """Return whether each center is withheld in each job of one iteration, for nights[job][cluster][holder]."""
    parameters = create_job(len(nights[0]), 2, 8, iteration_count=1, **options).parameters
    runner, indexes = TaskRunner(group, parameters, faults=ALL_FAULTS), tuple(range(len(nights[0][0])))
    history, update, results = None, HistoryUpdate(len(indexes), indexes), []
    for holder_rows in map(list_holder_rows, nights):
        reference = create_reference(parameters, len(indexes), history)
        centers = runner.store_shares(encode_centers(reference.quantized_centers, group))
        segments = tuple(runner.store_shares(encode_rows(rows, group)) for rows in holder_rows)
        ends = itertools.accumulate((runner.layout.count_blocks(len(rows)) for rows in holder_rows), initial=0)
        totals = runner.run_pass(segments, centers, count_ranges=tuple(zip(itertools.pairwise(ends))))["totals"]
        rule = choose_release_rule(parameters, len(indexes), 1)
        names = runner.run_update(totals, centers, None, sum(map(len, holder_rows)), rule, history=update)
        reference.run_iteration(*([rows] for rows in holder_rows), is_final=True)
        history, update = reference.history, HistoryUpdate(len(indexes), indexes, names["history"], indexes)
        release = runner.layout.decode_release(runner.objects[names["release"]])
        np.testing.assert_array_equal(release, reference.released_quantized_centers)
        stored = runner.layout.decode_centers(runner.objects[names["history"]])
        assert stored.ravel().tolist() == history.foreign_sums.transpose(1, 2, 0).ravel().tolist()
        results.append((release[:, 0] == WITHHELD).tolist())
    return results


@pytest.mark.parametrize("group", [GROUP, GroupParameters(4, 1, 1)], ids=["E2", "E0"])
def test_center_is_withheld_if_it_differs_in_one_or_two_rows_for_any_holder(group):
    """Each case has the added and the removed rows of three holders."""
    withheld = [[(1, 0), (), ()], [(), (0, 1), ()], [(), (), (2, 0)], [(0, 2), (), ()], [(1, 1), (), ()]]
    withheld += [[(1, 0), (0, 1), ()], [(4, 3), (), (1, 0)], [(1, 0), (0, 1), (0, 1)]]
    released = [[(), (), ()], [(3, 0), (), ()], [(2, 1), (), ()], [(2, 2), (), ()], [(3, 0), (0, 3), (1, 1)]]
    second = [[change_rows(*each) for each in changes] for changes in withheld + released]
    results = run_chain([[[BASE_ROWS] * 3] * len(second), second], group)
    assert results == [[False] * len(second), [True] * len(withheld) + [False] * len(released)]


def test_changes_add_up_from_the_latest_release():
    nights = [[[BASE_ROWS, change_rows(count)]] for count in (0, 1, 2, 2, 3, 4, 3)]
    assert run_chain(nights) == [[each] for each in (False, True, True, True, False, True, False)]


def test_cluster_that_keeps_its_center_keeps_its_history():
    nights = [[[rows, rows], [BASE_ROWS] * 2] for rows in (BASE_ROWS, BASE_ROWS[:5], BASE_ROWS)]
    nights[2][0] = [BASE_ROWS, change_rows(3)]
    assert run_chain(nights, minimum_cluster_size=11) == [[False, False]] * 3


def test_equal_rows_count_separately():
    """A cluster of categorical data may have only one distinct row."""
    nights = [[[[(1, 1)] * 7, [(1, 1)] * count] for count in counts] for counts in ((6, 6, 6), (8, 9, 3))]
    assert run_chain(nights)[1] == [True, False, False]


def test_cluster_with_the_margin_is_released_after_any_change():
    parameters, history = create_job(1, 2, 4, iteration_count=1).parameters, None
    for row_count, expected in ((1022, False), (1023, True), (1024, False), (1025, False)):
        reference = create_reference(parameters, 2, history)
        reference.run_iteration([np.ones((500, 2))], [np.ones((row_count - 500, 2))], is_final=True)
        history = reference.history
        assert reference.is_withheld.tolist() == [expected]


@settings(deadline=None)
@given(st.lists(st.tuples(st.integers(0, 2), st.booleans(), st.integers(0, 9)), max_size=7, unique_by=lambda x: x[2]))
def test_reference_withholds_exactly_the_differences_of_one_or_two_rows(changes):
    """A change has the holder, whether it adds or removes, and the index of the row."""
    parameters, rows = create_job(1, 3, 16).parameters, np.random.default_rng(0).integers(2**16, size=(3, 20, 3))
    is_present = np.tile(np.arange(20) < 10, (3, 1))
    reference = Reference(parameters, np.zeros((1, 3)), holder_count=3)
    for night_changes in ((), changes):
        for holder, is_added, index in night_changes:
            is_present[holder, index + 10 * is_added] = is_added
        reference.run_iteration(*([each[mask]] for each, mask in zip(rows, is_present, strict=True)), is_final=True)
    counts = Counter(holder for holder, _, _ in changes)
    assert reference.is_withheld[0] == any(len(changes) - counts[holder] in (1, 2) for holder in range(3))


def test_power_sums_of_the_reference_are_exact():
    values = [0, 1, 2**31 - 1, 2**31, 2**60 - 1, *np.random.default_rng(0).integers(2**60, size=100).tolist()]
    sums = sum_powers(np.array(values, np.uint64), np.zeros(len(values), np.intp), 1)[0] % MODULUS
    assert sums.tolist() == [sum(value**exponent for value in values) % MODULUS for exponent in range(5)]
