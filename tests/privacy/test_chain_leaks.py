"""A holder that applies the estimators of experiments/chain_leaks.py to consecutive nights recovers no foreign row.

Each negative control is the same chain in seeding version 3, which has no release history.
"""

import pytest

from experiments.chain_leaks import CASES, measure_chain


@pytest.mark.parametrize(("case", "seed"), [("identical rows, 2 holders", 0), ("1 added row per holder, 2 holders", 0)])
@pytest.mark.slow
def test_chain_reveals_no_row_and_keeps_its_progress_and_indexes(case, seed):
    (control, control_inertia), (counts, inertia) = (measure_chain(version, *CASES[case], seed) for version in (3, 4))
    assert control["recovered"] > 0 and control["exposing"] > 0
    assert counts["recovered"] == counts["exposing"] == 0
    assert counts["exchanged"] <= control["exchanged"] and inertia < 1.005 * control_inertia
