"""Added rows that a center's consecutive releases in a chain still reveal. North knows the clusters' sizes."""

import numpy as np
import pytest

from coded_kmeans.lloyd.reference import Reference
from coded_kmeans.lloyd.reference_history import ReleaseHistory
from tests.starts.support import create_job

PARAMETERS = create_job(2, 2, 16).parameters
NORTH, SOUTH = np.random.default_rng(0).integers(40_000, size=(2, 100, 2))
ADDED_ROW = np.array([1000, 39_000])
CENTERS = np.array([[10_000, 20_000], [30_000, 20_000]])


def recovers_added_row(south=SOUTH, centers=CENTERS, holders=("north", "south")):
    """The second job has these arguments and ADDED_ROW. North adds up the changes of the released clusters."""
    first = Reference(PARAMETERS, CENTERS)
    first.run_iteration([NORTH], [SOUTH], is_final=True)
    history = ReleaseHistory.create(first.history.list_sums(["north", "south"]), holders, 2)
    second = Reference.create_from_state(PARAMETERS, centers, first.is_withheld, 2, None, history)
    second.run_iteration([NORTH], [np.vstack([south, ADDED_ROW])], is_final=True)
    before, after = (each.released_centers * each.cluster_counts[:, None] for each in (first, second))
    return np.linalg.norm(np.nansum(after - before, axis=0) - ADDED_ROW) < 500


def test_added_row_alone_is_not_revealed():
    assert not recovers_added_row()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the release history tests each cluster alone")
def test_rows_that_move_between_two_clusters_do_not_uncover_an_added_row():
    assert not recovers_added_row(centers=CENTERS + np.array([3000, 0]))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an edit of any size counts as two changed rows")
def test_edit_of_one_step_does_not_uncover_an_added_row():
    assert not recovers_added_row(south=SOUTH + (np.arange(100)[:, None] == SOUTH[:, 0].argmin()))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the release history matches holders by name")
def test_holder_with_a_new_name_does_not_recover_an_added_row():
    assert not recovers_added_row(holders=("north-2", "south"))
