"""No coalition of T workers per group learns a dimension of the inputs. test_controls.py shows that these can fail."""

import itertools
from functools import partial

import numpy as np
import pytest

from coded_kmeans.coding.group import GroupParameters
from coded_kmeans.fields.binary import BINARY_FIELD
from coded_kmeans.fields.prime import PRIME_FIELD
from coded_kmeans.lloyd.layout import encode_centers, encode_rows
from coded_kmeans.mpc.conversion.pivot_agreement import NO_OWNER
from tests.privacy.slice_support import Script, list_runs, patch_agreement
from tests.support import scenarios
from tests.support.audit import RankTest
from tests.support.protocol import Faults
from tests.support.sharing import FIELDS

GROUP = GroupParameters(6, 2, 1)
PACKED_GROUP = GroupParameters(8, 2, 1)
SINGLE_COLLUDER_GROUP = GroupParameters(6, 1, 1)
SURPLUS_GROUP = GroupParameters(8, 2, 1, 2)
ALL_COALITIONS = list(itertools.combinations(range(GROUP.size), GROUP.privacy_threshold))
parametrize_fields = pytest.mark.parametrize("field", FIELDS, ids=lambda field: field.name)


def stop_workers(*positions):
    return Faults(max_delay_ticks=2, stopped_positions=frozenset(positions))


@pytest.mark.parametrize("coalition", [(0, 1), (1, 7), (4, 6)], ids=str)
def test_uploaded_shares(coalition):
    def run_scenario(recorder, variant):
        values = np.random.default_rng(variant).integers(2**16, size=(5, 2), dtype=np.uint64)
        for encode in (encode_rows, encode_rows, encode_centers, encode_centers):
            recorder.upload_shares(encode, values, PACKED_GROUP)

    assert RankTest(run_scenario, coalition).measure_leak(PRIME_FIELD) == 0


@parametrize_fields
@pytest.mark.parametrize("is_product", [False, True], ids=["stored", "product"])
@pytest.mark.parametrize(
    ("group", "coalition", "stopped_position"),
    [(PACKED_GROUP, (0, 1), 7), (PACKED_GROUP, (0, 7), 3), (SURPLUS_GROUP, (0, 7), 3)],
    ids=["E0-first", "E0-last", "E2"],
)
def test_extracted_pads_are_uniform_even_if_colluders_dealt(field, is_product, group, coalition, stopped_position):
    degree = group.product_degree if is_product else group.degree
    scenario = scenarios.create_pad_scenario(field, group, coalition, degree, stop_workers(stopped_position))
    assert RankTest(scenario, coalition).measure_leak(field) == 0


@pytest.mark.parametrize("coalition", ALL_COALITIONS, ids=str)
def test_prime_reshare(coalition):
    scenario = scenarios.create_reshare_scenario(PRIME_FIELD, GROUP, coalition)
    assert RankTest(scenario, coalition).measure_leak(PRIME_FIELD) == 0


@pytest.mark.parametrize("group", [PACKED_GROUP, SURPLUS_GROUP], ids=["E0", "E2"])
@pytest.mark.parametrize("coalition", [(0, 1), (2, 7)], ids=str)
def test_consecutive_prime_reshares_with_a_stopped_worker(group, coalition):
    scenario = scenarios.create_reshare_scenario(PRIME_FIELD, group, coalition, stop_workers(4), reshare_count=3)
    assert RankTest(scenario, coalition).measure_leak(PRIME_FIELD) == 0


@pytest.mark.parametrize(
    ("group", "coalition"),
    [(GROUP, (0, 3)), (SINGLE_COLLUDER_GROUP, (5,)), (GroupParameters(5, 1, 0, 2), (4,))],
    ids=["T2", "T1", "E2"],
)
def test_binary_reshare(group, coalition):
    scenario = scenarios.create_reshare_scenario(BINARY_FIELD, group, coalition)
    assert RankTest(scenario, coalition).measure_leak(BINARY_FIELD) == 0


@pytest.mark.parametrize("changes_inputs", [False, True])
@pytest.mark.parametrize(("is_transfer", "coalition"), [(False, (4, 5)), (True, (4, 5, 8, 9))])
def test_repeated_attempt_with_other_dealers(changes_inputs, is_transfer, coalition):
    scenario = scenarios.create_two_attempt_scenario(
        GROUP, coalition, [stop_workers(0), stop_workers(3)], changes_inputs, is_transfer=is_transfer
    )
    assert RankTest(scenario, coalition).measure_leak(PRIME_FIELD) == 0


@pytest.mark.parametrize("coalition", [(0, 1, 8, 9, 16, 17), (0, 5, 6, 7, 14, 15), (2, 3, 10, 11, 12, 13)], ids=str)
def test_transfer_with_colluders_in_the_sending_and_both_receiving_groups(coalition):
    assert RankTest(scenarios.create_transfer_scenario(GROUP, coalition), coalition).measure_leak(PRIME_FIELD) == 0


def test_transfer_with_surplus_answers():
    coalition = (2, 7, 10, 15, 16, 21)
    scenario = scenarios.create_transfer_scenario(SURPLUS_GROUP, coalition)
    assert RankTest(scenario, coalition).measure_leak(PRIME_FIELD) == 0


@pytest.mark.parametrize(
    ("field", "group", "coalition", "targets"),
    [
        (PRIME_FIELD, GroupParameters(9, 2, 2), (0, 1), (4, 8)),
        (PRIME_FIELD, PACKED_GROUP, (3, 4), (5,)),
        (PRIME_FIELD, GroupParameters(9, 2, 2), (0, 8), (4, 8)),
        (PRIME_FIELD, GroupParameters(9, 2, 2), (0, 4), (0, 4)),
        (PRIME_FIELD, SURPLUS_GROUP, (3, 5), (5,)),
        (BINARY_FIELD, GroupParameters(6, 1, 1, 2), (2,), (0,)),
        (BINARY_FIELD, SINGLE_COLLUDER_GROUP, (2,), (0,)),
        (BINARY_FIELD, SINGLE_COLLUDER_GROUP, (2,), (2,)),
    ],
)
def test_repair(field, group, coalition, targets):
    assert (
        RankTest(scenarios.create_repair_scenario(field, group, coalition, targets), coalition).measure_leak(field) == 0
    )


def check_conversion(source_field, group, coalition, **options):
    """The opening is linear in the source field, and the deals in the target field add nothing to it."""
    options |= {"source_field": source_field, "group": group, "coalition": coalition}
    rank_test = RankTest(partial(scenarios.run_conversion, **options), coalition)
    assert rank_test.measure_field_leak(source_field) == 0
    assert rank_test.measure_target_field_leak(BINARY_FIELD if source_field is PRIME_FIELD else PRIME_FIELD) == 0


@parametrize_fields
@pytest.mark.parametrize("coalition", [(0, 1, 4), (5, 6, 7)], ids=str)
def test_conversion_from_field(field, coalition):
    check_conversion(field, GroupParameters(8, 3, 0), coalition)


@parametrize_fields
@pytest.mark.parametrize(
    "group", [SINGLE_COLLUDER_GROUP, GroupParameters(10, 3, 1), GroupParameters(6, 1, 1, 2)], ids=["T1", "T3", "E2"]
)
def test_conversion_with_a_reassigned_pivot(field, group):
    """The coalition has the new owner of pivot 0 and, if T allows, its former owner and the owner of pivot 1."""
    first, second = scenarios.list_pivot_owners(field, group)
    assert second[0] not in (NO_OWNER, first[0])
    check_conversion(field, group, (second[0], first[0], first[1])[: group.privacy_threshold], reassigns_pivot=True)


@pytest.mark.parametrize("group", [PACKED_GROUP, SURPLUS_GROUP], ids=["E0", "E2"])
@pytest.mark.parametrize("coalition", [(0, 1), (3, 7)], ids=str)
def test_count_opening(group, coalition):
    scenario = scenarios.create_count_scenario(group, coalition, is_reshared=True)
    assert RankTest(scenario, coalition).measure_field_leak(PRIME_FIELD) == 0


def test_prime_messages_of_a_whole_iteration():
    """The colluder leads the slices of both computations."""
    scenario = scenarios.create_iteration_scenario(GroupParameters(3, 1, 0), (1,))
    with patch_agreement(Script(list_runs(1, 1), late_positions=(1,))):
        assert RankTest(scenario, (1,)).measure_field_leak(PRIME_FIELD) == 0


def test_binary_reshare_with_shares_longer_than_a_seed():
    scenario = scenarios.create_reshare_scenario(BINARY_FIELD, GroupParameters(3, 1, 0), (2,), stripe_words=5)
    assert RankTest(scenario, (2,)).measure_field_leak(BINARY_FIELD) == 0


def test_transfer_with_shares_longer_than_a_seed():
    coalition = (2, 3, 10, 11, 12, 13)
    scenario = scenarios.create_transfer_scenario(GROUP, coalition, stripe_words=4)
    assert RankTest(scenario, coalition).measure_field_leak(PRIME_FIELD) == 0


def test_repair_with_shares_longer_than_a_seed():
    scenario = scenarios.create_repair_scenario(PRIME_FIELD, PACKED_GROUP, (2, 5), (5,), stripe_words=11)
    assert RankTest(scenario, (2, 5)).measure_field_leak(PRIME_FIELD) == 0


@pytest.mark.parametrize("coalition", [(0,), (5,)], ids=str)
def test_conversion_with_shares_longer_than_a_seed(coalition):
    check_conversion(PRIME_FIELD, SINGLE_COLLUDER_GROUP, coalition, coordinate_units=2)
