"""Rank tests in which late positions, which get a seed from every dealer, are inside and outside the coalition."""

from functools import partial

import pytest

from coded_kmeans.coding.group import GroupParameters
from coded_kmeans.fields.binary import BINARY_FIELD
from coded_kmeans.fields.prime import PRIME_FIELD
from coded_kmeans.worker.pair_keys import PairKeys
from tests.support import scenarios
from tests.support.audit import RankTest
from tests.support.protocol import Faults
from tests.support.sharing import FIELDS

GROUP = GroupParameters(6, 2, 1)
COALITION = (1, 4)
parametrize_fields = pytest.mark.parametrize("field", FIELDS, ids=lambda field: field.name)
parametrize_late_positions = pytest.mark.parametrize(
    "faults",
    [Faults(late_positions=positions) for positions in [(4, 1), (4, 0), (2, 3), (3,)]],
    ids=["inside", "one_inside", "outside", "fewer_than_t"],
)


@parametrize_fields
@parametrize_late_positions
def test_reshare(field, faults):
    scenario = scenarios.create_reshare_scenario(field, GROUP, COALITION, faults)
    assert RankTest(scenario, COALITION).measure_leak(field) == 0


@parametrize_late_positions
def test_transfer(faults):
    coalition = (*COALITION, 8, 9, 12, 17)
    scenario = scenarios.create_transfer_scenario(GROUP, coalition, faults=faults)
    assert RankTest(scenario, coalition).measure_leak(PRIME_FIELD) == 0


@parametrize_late_positions
def test_repair(faults):
    scenario = scenarios.create_repair_scenario(PRIME_FIELD, GROUP, COALITION, (4,), faults=faults)
    assert RankTest(scenario, COALITION).measure_leak(PRIME_FIELD) == 0


def measure_conversion_leaks(source_field, faults):
    options = {"source_field": source_field, "group": GroupParameters(5, 2, 0), "coalition": COALITION}
    rank_test = RankTest(partial(scenarios.run_conversion, **options, faults=faults), COALITION)
    target_field = BINARY_FIELD if source_field is PRIME_FIELD else PRIME_FIELD
    return rank_test.measure_field_leak(source_field), rank_test.measure_target_field_leak(target_field)


@parametrize_fields
@parametrize_late_positions
def test_conversion(field, faults):
    assert measure_conversion_leaks(field, faults) == (0, 0)


@parametrize_fields
def test_conversion_leaks_if_the_late_positions_share_their_seeds(monkeypatch, field):
    """Colluder 4 then knows the seed-derived shares of worker 0 too."""
    create_seed = PairKeys.create_seed

    def create_shared_seed(keys, plan, position, receiver, tag):
        return create_seed(keys, plan, position, receiver or 4, tag)

    monkeypatch.setattr(PairKeys, "create_seed", create_shared_seed)
    assert measure_conversion_leaks(field, Faults(late_positions=(4, 0)))[1] > 0
