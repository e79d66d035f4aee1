"""Rank tests of stored masks. The view is all that a coalition receives in the preparation and in the use."""

import functools

import numpy as np
import pytest

from coded_kmeans.coding.conversion_code import ConversionCode
from coded_kmeans.coding.group import LANE_COUNT, GroupParameters
from coded_kmeans.coding.rmfe import EMBED
from coded_kmeans.fields.binary import BINARY_FIELD
from coded_kmeans.fields.prime import PRIME_FIELD
from coded_kmeans.mpc.conversion.owners import CoordinateDealer
from coded_kmeans.mpc.masks import packing, preparation
from coded_kmeans.mpc.masks.format import MaskFormat
from coded_kmeans.mpc.runtime.dealing import Contribution
from coded_kmeans.mpc.runtime.pads import ExtractedPadPool
from tests.masks.support import bind_conversion, bind_preparation, collect_objects
from tests.support import scenarios
from tests.support.audit import RankTest
from tests.support.protocol import Input, Network, bind_function

GROUP, FORMAT = GroupParameters(4, 1, 1), MaskFormat(1, 1)


@pytest.fixture(autouse=True)
def skip_adders(monkeypatch):
    """They are reshares, which tests/privacy covers, and would only lengthen the executions."""
    monkeypatch.setattr(
        preparation,
        "evaluate_circuit",
        lambda circuit, words: words.reshape(-1, words.shape[-1])[: len(circuit.outputs)],
    )


def measure_opening_leak(group, coalition, use_count=1, mask_count=1):
    """The whole polynomials of the values are secret. The opened polynomials are public: the view has all shares."""
    unit_count = mask_count * FORMAT.count_units(group)

    def run_scenario(recorder, variant):
        objects = collect_objects(recorder.run_attempt(Network(group), bind_preparation(FORMAT, mask_count)))
        for input_variant in range(use_count * variant, use_count * (variant + 1)):
            count, network = unit_count * LANE_COUNT, Network(group)
            shares = scenarios.create_inputs(PRIME_FIELD, group, coalition, group.product_degree, count, input_variant)
            network.objects, network.should_suspend = objects, lambda message: message.conversion_count > 0
            recorder.run_attempt(
                network, bind_conversion(group, shares.reshape(group.size, -1, LANE_COUNT), FORMAT, objects)
            )
            openings = [each for each in network.messages if each.stage == "open to binary" and not each.tag[-1]]
            assert openings
            for message in openings:
                recorder.record_download([message.payload], group.size)

    return RankTest(run_scenario, (*coalition, group.size)).measure_field_leak(PRIME_FIELD)


@pytest.mark.parametrize(
    ("group", "coalition", "mask_count"), [(GROUP, (0,), 2), (GroupParameters(5, 2, 0), (0, 1), 1)], ids=["T1", "T2"]
)
def test_opened_values_reveal_nothing(group, coalition, mask_count):
    """The coalition deals coordinates of the masks."""
    assert measure_opening_leak(group, coalition, mask_count=mask_count) == 0


def test_mask_that_serves_two_attempts_leaks():
    assert measure_opening_leak(GROUP, (3,), use_count=2) > 0


def test_masks_from_the_same_dealings_leak(monkeypatch):
    first_shares, take_shares = {}, Contribution.take_shares

    def repeat_source_shares(contribution, part_index):
        shares = take_shares(contribution, part_index)
        if len(contribution.parts) == 2 and not part_index:
            return first_shares.setdefault(contribution.generate.__self__, shares)
        return shares

    monkeypatch.setattr(Contribution, "take_shares", repeat_source_shares)
    assert measure_opening_leak(GROUP, (3,), mask_count=2) > 0


def test_mask_of_the_stored_degree_leaks(monkeypatch):
    initialize = CoordinateDealer.__init__

    def lower_degree(dealer, program, *arguments):
        initialize(dealer, program, *arguments)
        dealer._parts[0] = dealer._source_part = dealer._source_part._replace(degree=program.group.degree)

    monkeypatch.setattr(CoordinateDealer, "__init__", lower_degree)
    assert measure_opening_leak(GROUP, (3,)) > 0


def test_t_plus_one_dealers_know_a_mask():
    assert measure_opening_leak(GROUP, (0, 1)) > 0


def test_code_of_distance_t_leaks(monkeypatch):
    group = GroupParameters(5, 2, 0)
    code = ConversionCode(GroupParameters(5, 1, 0), is_prime=True)
    monkeypatch.setattr(MaskFormat, "get_code", lambda mask_format, _: code)
    coalition = tuple(np.flatnonzero(code.generator[0]).tolist())
    assert len(coalition) == group.privacy_threshold and measure_opening_leak(group, coalition) > 0


def test_binary_dealings_reveal_a_mask_only_to_more_than_t_workers():
    def run_scenario(recorder, _variant):
        recorder.run_attempt(Network(GROUP), bind_preparation(FORMAT, 1))

    assert RankTest(run_scenario, (3,)).measure_target_field_leak(BINARY_FIELD) == 0
    assert RankTest(run_scenario, (2, 3)).measure_target_field_leak(BINARY_FIELD) > 0


def measure_check_leak():
    def run_scenario(recorder, variant):
        shares = scenarios.create_inputs(PRIME_FIELD, GROUP, (3,), GROUP.product_degree, 3, variant)
        check = bind_function(preparation.verify_product_shares, Input(shares, GROUP.product_degree))
        recorder.run_attempt(Network(GROUP), check)

    return RankTest(run_scenario, (3,)).measure_leak(PRIME_FIELD)


def test_check_of_a_mask_leaks_only_with_pads_of_the_stored_degree(monkeypatch):
    class StoredDegreePadPool(ExtractedPadPool):
        def __init__(self, code, _):
            super().__init__(code, code.group.degree)

    assert measure_check_leak() == 0
    monkeypatch.setattr(preparation, "ExtractedPadPool", StoredDegreePadPool)
    assert measure_check_leak() > 0


@pytest.mark.parametrize("is_zeroed", [False, True])
def test_packing_and_unpacking_leak_only_with_zeroed_pads(is_zeroed):
    group, coalition, mask_format = GroupParameters(3, 1, 0), (2,), MaskFormat(1, 1, is_compact=True)
    count = mask_format.stored_bit_count * mask_format.count_units(group)

    def run_scenario(recorder, variant):
        secrets = EMBED[np.random.default_rng([2, variant]).integers(16, size=count * group.slot_count)]
        shares = scenarios.create_inputs(BINARY_FIELD, group, coalition, group.degree, count, variant, secrets)
        pack, unpack = (
            functools.partial(each, mask_format=mask_format) for each in (packing.pack_bits, packing.unpack_bits)
        )
        recorder.run_attempt(Network(group), bind_function(lambda bits: unpack(pack(bits)), shares[:, None]))

    assert (RankTest(run_scenario, coalition, is_zeroed).measure_leak(BINARY_FIELD) > 0) == is_zeroed
