"""Short runs of the bounded search. `python -m tests.simulation.search` runs longer ones."""

import itertools
import logging

import pytest

from tests.simulation.search.explorer import Explorer


@pytest.fixture(autouse=True)
def disable_logging():
    """Pytest would keep the warnings of thousands of recoveries."""
    logging.disable(logging.CRITICAL)
    yield
    logging.disable(logging.NOTSET)


@pytest.mark.parametrize(
    ("group_count", "requests", "faults", "depth", "step_limit"),
    [
        pytest.param(1, ("none", "withdraw"), ("empty",), 2, None, id="losses"),
        pytest.param(1, ("create", "delete"), ("standby", "rollback"), 2, 16, id="fences"),
        pytest.param(2, ("delete",), ("restart",), 1, None, id="groups"),
    ],
)
def test_no_crash_point_loses_a_confirmed_or_shown_change(group_count, requests, faults, depth, step_limit):
    explorer = Explorer(group_count, requests=requests, faults=faults)
    for _ in itertools.islice(explorer.iterate_histories(depth), step_limit):
        assert not explorer.violations, str(explorer.violations[0])
    assert explorer.counts["recoveries"] > 50
