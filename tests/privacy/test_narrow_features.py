"""The workers learn neither which coordinates of a center are clamped, nor how a valid value relates to its limit."""

import functools

import numpy as np
import pytest

from coded_kmeans.api.tasks import CopyTask
from coded_kmeans.coding.group import LANE_COUNT, GroupParameters
from coded_kmeans.fields.prime import PRIME_FIELD
from coded_kmeans.lloyd import validation
from coded_kmeans.lloyd.layout import encode_centers, encode_rows
from coded_kmeans.lloyd.seeding import comparison
from coded_kmeans.mpc.primitives.reshare import reshare
from tests.privacy.test_distribution import find_distinguishable_stages
from tests.privacy.test_fallback import LowDegreePadPool
from tests.privacy.test_seeding import SMALLEST_GROUP, open_results
from tests.starts.support import create_job
from tests.support import scenarios
from tests.support.audit import RankTest, Recorder
from tests.support.protocol import Network, bind_function
from tests.support.randomness import IdealRandomness

PARAMETERS = create_job(1, 2, 2, upper_bounds=[3, 1]).parameters


def record_copy(value, key):
    recorder = Recorder(IdealRandomness((value, key)))
    runner = scenarios.create_task_runner(recorder, SMALLEST_GROUP, parameters=PARAMETERS)
    name = runner.store_shares(recorder.upload_shares(encode_centers, np.array([[0, value]]), SMALLEST_GROUP))
    runner.run_task(CopyTask(PARAMETERS, name, None))
    return recorder


def test_clamp_leaks_only_if_its_comparison_is_opened(monkeypatch):
    """Both centers are clamped to the same one."""

    def find_stages():
        executions = [record_copy(value, key) for value in (1, 3) for key in range(40)]
        return find_distinguishable_stages(executions, (0,), SMALLEST_GROUP)

    assert find_stages() == set()
    open_results(monkeypatch, comparison, {"find_positive"})
    assert find_stages() == {"find_positive"}


def test_product_of_the_clamp_leaks_only_with_pads_of_a_lower_degree(monkeypatch):
    """The whole polynomials of the coordinates and of the comparison's results are secret."""
    group, coalition = GroupParameters(7, 2, 0, 2), (5, 6)

    def clamp_coordinates(points, is_above):
        monkeypatch.setattr(comparison, "find_positive", lambda *_: is_above)
        return comparison.clamp_coordinates(points, PARAMETERS)

    def run_scenario(recorder, variant):
        shares = scenarios.create_inputs(PRIME_FIELD, group, coalition, group.degree, 4, variant)
        operands = np.split(shares.reshape(group.size, 1, 4), 2, axis=2)
        recorder.run_attempt(Network(group), bind_function(clamp_coordinates, *operands))

    assert RankTest(run_scenario, coalition).measure_leak(PRIME_FIELD) == 0
    monkeypatch.setattr(comparison, "reshare", functools.partial(reshare, pool_type=LowDegreePadPool))
    assert RankTest(run_scenario, coalition).measure_leak(PRIME_FIELD) > 0


@pytest.mark.parametrize("is_zeroed", [False, True])
def test_comparison_with_the_limits_distinguishes_valid_uploads_only_with_zeroed_pads(monkeypatch, is_zeroed):
    """The comparator's gates are binary reshares in a slice, whose rank tests are in test_slice_pads.py."""
    monkeypatch.setattr(validation, "SUBSET_SUM_COUNT", LANE_COUNT)

    def record_validation(row, key):
        recorder = Recorder(IdealRandomness((*row, key), is_zeroed=is_zeroed))
        runner = scenarios.create_task_runner(recorder, SMALLEST_GROUP, parameters=PARAMETERS)
        shares = recorder.upload_shares(encode_rows, np.tile(row, (4, 1)), SMALLEST_GROUP)
        assert runner.run_validation([runner.store_shares(shares)], [4])
        return recorder

    executions = [record_validation(row, key) for row in ((0, 0), (3, 1)) for key in range(40)]
    stages = set().union(*(find_distinguishable_stages(executions, (each,), SMALLEST_GROUP) for each in range(3)))
    assert "range check" in stages if is_zeroed else not stages
