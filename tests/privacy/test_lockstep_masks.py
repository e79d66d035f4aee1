"""An opening reveals only its mapped slots, and a mask of a lockstep program makes those uniform."""

import functools

import numpy as np
import pytest

from coded_kmeans.coding.conversion_code import get_conversion_code
from coded_kmeans.coding.group import LANE_COUNT, GroupParameters
from coded_kmeans.coding.lagrange import LagrangeCode
from coded_kmeans.coding.rmfe import REEMBED
from coded_kmeans.fields.binary import BINARY_FIELD
from coded_kmeans.fields.prime import PRIME_FIELD
from coded_kmeans.mpc.masks import lockstep
from coded_kmeans.mpc.primitives import slot_opening
from coded_kmeans.mpc.primitives.evaluator import reembed_slots
from coded_kmeans.mpc.primitives.reshare import keep_slots, reshare
from coded_kmeans.mpc.primitives.sources import encode_constant
from tests.privacy import test_flipped_factors as flipped_factors
from tests.privacy.test_rank import parametrize_fields, stop_workers
from tests.support import scenarios
from tests.support.audit import RankTest
from tests.support.protocol import CURRENT_POSITION, NO_FAULTS, Input, Network, bind_function, bind_with_masks

GROUP = GroupParameters(8, 2, 1, 2)
PACKED_GROUP = GroupParameters(9, 2, 0, 2)
"""It has two slots."""
SMALL_GROUP = GroupParameters(5, 1, 1, 1)


def create_opening_scenario(field, group, coalition, slot_map, faults=NO_FAULTS):
    """The variants have the same slots in F_p, and in GF(2**8) the same image under REEMBED."""
    count = scenarios.count_stripe_values(field, group, 1)

    def run_scenario(recorder, variant):
        secrets = np.ones(group.slot_count * count, field.dtype)
        if field is BINARY_FIELD:
            secrets ^= (
                np.random.default_rng(variant).choice(np.flatnonzero(REEMBED == 0), len(secrets)).astype(np.uint8)
            )
        shares = scenarios.create_inputs(field, group, coalition, group.product_degree, count, variant, secrets)
        open_slots = functools.partial(slot_opening.open_slots, slot_map=slot_map)
        recorder.run_attempt(
            Network(group, faults=faults), bind_function(open_slots, Input(shares, group.product_degree))
        )

    return run_scenario


@pytest.mark.parametrize(
    ("group", "coalition", "faults"),
    [(GROUP, (0, 7), stop_workers(3)), (PACKED_GROUP, (0, 1), NO_FAULTS), (PACKED_GROUP, (4, 8), NO_FAULTS)],
    ids=["one_anchor", "anchors", "kings"],
)
def test_opening_reveals_other_coefficients_only_with_zeroed_pads(group, coalition, faults):
    scenario = create_opening_scenario(PRIME_FIELD, group, coalition, keep_slots, faults)
    assert RankTest(scenario, coalition).measure_leak(PRIME_FIELD) == 0
    if coalition != (0, 1):  # Anchors receive nothing in the first hop.
        assert RankTest(scenario, coalition, is_zeroed=True).measure_leak(PRIME_FIELD) > 0


def test_opening_of_products_reveals_more_than_their_bits_only_without_its_map():
    def measure_leak(slot_map):
        return RankTest(create_opening_scenario(BINARY_FIELD, SMALL_GROUP, (3,), slot_map), (3,)).measure_leak(
            BINARY_FIELD
        )

    assert measure_leak(reembed_slots) == 0
    assert measure_leak(keep_slots) > 0


class ConversionRankTest(RankTest):
    def _list_field_messages(self, field):
        """A king's bits can look like an element of F_p, if a colluder's constant pad determines their last byte."""
        stage = "open to binary" if field is PRIME_FIELD else "convert to prime"
        openings = {key for key, message in self._baseline.messages.items() if message.stage == stage}
        return super()._list_field_messages(field) | openings


def create_conversion_test(field, group, coalition, conversion_count=1, last_stage=None):
    """The conversions use all masks of one tile."""
    unit_count = len(get_conversion_code(group, is_prime=field is PRIME_FIELD).pivots) // conversion_count
    shape = (conversion_count, unit_count, *[LANE_COUNT] * (field is PRIME_FIELD))

    def open_masked_values(values):
        if field is PRIME_FIELD:
            return [lockstep.get_mask_pool(values.program).decompose_units(each, 1, 0) for each in split_rows(values)]
        return [lockstep.get_mask_pool(values.program).convert_products(each) for each in split_rows(values)]

    def split_rows(values):
        return [values[index] for index in range(conversion_count)]

    def run_scenario(recorder, variant):
        shares = scenarios.create_inputs(field, group, coalition, group.product_degree, np.prod(shape), variant)
        values, network = Input(shares.reshape(group.size, *shape), group.product_degree), Network(group)
        network.should_suspend = lambda message: message.stage == last_stage
        recorder.run_attempt(network, bind_with_masks(open_masked_values, values))

    return ConversionRankTest(run_scenario, coalition)


@pytest.fixture
def omit_other_field(monkeypatch):
    """The rank test of one field ignores the messages of the other, so its products need no reshare."""
    monkeypatch.setattr(lockstep, "add_coordinate_bits", lambda code, coordinates: coordinates[: len(code.pivots)])

    def select_wires(circuit, inputs):
        return inputs.reshape(-1, inputs.shape[-1])[[0] * len(circuit.outputs)]

    monkeypatch.setattr(lockstep, "evaluate_circuit", select_wires)


@pytest.mark.parametrize(
    ("field", "group", "coalition"),
    [(PRIME_FIELD, GroupParameters(6, 2, 0, 1), (0, 3)), (BINARY_FIELD, SMALL_GROUP, (1,))],
    ids=["values", "bits"],
)
def test_conversion_leaks_only_if_a_colluder_knows_a_mask(monkeypatch, omit_other_field, field, group, coalition):
    """The control has a code of distance 1."""
    assert create_conversion_test(field, group, coalition).measure_field_leak(field) == 0
    code = get_conversion_code(group, is_prime=field is PRIME_FIELD)
    monkeypatch.setattr(code, "multiply", lambda _, coordinates: np.stack(coordinates[: len(code.pivots)]))
    assert create_conversion_test(field, group, coalition).measure_field_leak(field) > 0


@parametrize_fields
def test_conversions_leak_only_if_they_share_a_mask(monkeypatch, omit_other_field, field):
    def take_first_masks(pool, *arguments):
        pool.used = pool.used._replace(value_unit_count=0, bit_unit_count=0)
        return take_masks(pool, *arguments)

    assert create_conversion_test(field, SMALL_GROUP, (1,), 2).measure_field_leak(field) == 0
    take_masks = getattr(lockstep.MaskPool, name := "_take_value_masks" if field is PRIME_FIELD else "_take_bit_masks")
    monkeypatch.setattr(lockstep.MaskPool, name, take_first_masks)
    assert create_conversion_test(field, SMALL_GROUP, (1,), 2).measure_field_leak(field) > 0


@pytest.mark.parametrize(
    ("field", "target_field", "last_stage"),
    [(PRIME_FIELD, BINARY_FIELD, "adders"), (BINARY_FIELD, PRIME_FIELD, "label masks")],
    ids=["values", "bits"],
)
def test_dealings_in_the_target_field_reveal_nothing_of_a_mask(field, target_field, last_stage):
    assert create_conversion_test(field, SMALL_GROUP, (1,), 1, last_stage).measure_target_field_leak(target_field) == 0


def test_wrong_interpolation_of_opened_slots_leaks_only_without_its_parity_check(monkeypatch):
    def evaluate_with_a_fault(code, source_points, targets, *arguments):
        is_faulty = (CURRENT_POSITION.get(), source_points) == (flipped_factors.FAULTY_POSITION, code.slot_points)
        values = evaluate(code, source_points, targets, *arguments)
        return PRIME_FIELD.multiply(values, 3) if is_faulty else values

    def multiply_by_slots(values):
        slots = encode_constant(values.program, PRIME_FIELD, 1, 1, 1)
        return reshare(values * slot_opening.encode_slots(slots, keep_slots, PRIME_FIELD, 1))

    evaluate = LagrangeCode.evaluate
    monkeypatch.setattr(LagrangeCode, "evaluate", evaluate_with_a_fault)
    flipped_factors.check_leak_is_prevented(*flipped_factors.measure_fault_leak(PRIME_FIELD, multiply_by_slots))
    monkeypatch.setattr(slot_opening, "verify_polynomials", lambda *_: None)
    flipped_factors.check_leak_and_reports(*flipped_factors.measure_fault_leak(PRIME_FIELD, multiply_by_slots))
