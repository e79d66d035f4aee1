"""Rank tests of exchanges with few kings, for each role of a coalition. The controls have T + 1 workers or no pads."""

import functools

import pytest

from coded_kmeans.coding.group import GroupParameters
from coded_kmeans.fields.binary import BINARY_FIELD
from coded_kmeans.fields.prime import PRIME_FIELD
from coded_kmeans.mpc.primitives.evaluator import reembed_slots
from coded_kmeans.mpc.primitives.reshare import keep_slots
from coded_kmeans.mpc.primitives.stripes import FROM_KINGS
from tests.privacy.test_lockstep_masks import create_opening_scenario
from tests.support import scenarios
from tests.support.audit import RankTest, record_execution

GROUP = GroupParameters(9, 2, 0, 2)
KINGS = {0, 1, 4, 6, 8}
"""Workers 0 and 1 are the anchors of both hops, because the second hop's pads have their own pool."""
BINARY_GROUP = GroupParameters(6, 1, 0, 2)
parametrize_coalitions = pytest.mark.parametrize(
    "coalition",
    [(0, 1), (0, 4), (6, 8), (4, 5), (3, 7)],
    ids=["anchors", "anchor_and_king", "kings", "king_and_other", "others"],
)


@pytest.fixture(autouse=True)
def use_one_stripe():
    """Groups in which fewer stripes save half of the kings are too large for one execution per dimension."""
    with scenarios.fix_stripe_count(1):
        yield


def list_kings(scenario):
    messages = record_execution(scenario).messages.values()
    return {each.sender for each in messages if each.stage != "deal" and each.tag[-1] == FROM_KINGS}


@parametrize_coalitions
def test_prime_reshare(coalition):
    scenario = scenarios.create_reshare_scenario(PRIME_FIELD, GROUP, coalition)
    assert list_kings(scenario) == KINGS
    assert RankTest(scenario, coalition).measure_leak(PRIME_FIELD) == 0


@pytest.mark.parametrize("coalition", [(4, 6, 8), (3, 5, 7)], ids=["kings", "others"])
def test_prime_reshare_leaks_to_one_further_worker(coalition):
    assert RankTest(scenarios.create_reshare_scenario(PRIME_FIELD, GROUP, coalition), coalition).measure_leak(
        PRIME_FIELD
    )


@parametrize_coalitions
def test_opening_reveals_other_coefficients_to_kings_only_with_zeroed_pads(coalition):
    scenario = create_opening_scenario(PRIME_FIELD, GROUP, coalition, keep_slots)
    assert list_kings(scenario) == KINGS
    assert RankTest(scenario, coalition).measure_leak(PRIME_FIELD) == 0
    if coalition == (6, 8):
        assert RankTest(scenario, coalition, is_zeroed=True).measure_leak(PRIME_FIELD) > 0


@pytest.mark.parametrize(
    "create_scenario",
    [scenarios.create_reshare_scenario, functools.partial(create_opening_scenario, slot_map=reembed_slots)],
    ids=["reshare", "opening"],
)
def test_binary_exchange_leaks_only_with_zeroed_pads(create_scenario):
    scenario = create_scenario(BINARY_FIELD, BINARY_GROUP, (3,))
    assert list_kings(scenario) == {0, 1, 3, 4}
    assert RankTest(scenario, (3,)).measure_leak(BINARY_FIELD) == 0
    assert RankTest(scenario, (3,), is_zeroed=True).measure_leak(BINARY_FIELD) > 0
