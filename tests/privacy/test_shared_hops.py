"""Exchanges that share their hops keep their own pads, and a zero test opens a uniform value."""

import functools

import pytest

from coded_kmeans.fields.prime import PRIME_FIELD
from coded_kmeans.lloyd import slot_packing
from coded_kmeans.mpc.masks import lockstep
from coded_kmeans.mpc.primitives.exchanges import schedule_exchanges
from coded_kmeans.mpc.primitives.reshare import keep_slots, reshare, reshare_slot_sum
from coded_kmeans.mpc.primitives.sources import encode_constant
from coded_kmeans.mpc.runtime import execution
from coded_kmeans.mpc.runtime.pads import PadPool
from tests.privacy import test_flipped_factors as flipped_factors
from tests.privacy.test_seeding import COALITION, GROUP, LowDegreePadPool
from tests.support import scenarios
from tests.support.audit import RankTest
from tests.support.protocol import Input, Network, bind_with_masks


def measure_leak(function, degree=GROUP.product_degree):
    """The input is two whole polynomials."""

    def run_scenario(recorder, variant):
        shares = scenarios.create_inputs(PRIME_FIELD, GROUP, COALITION, degree, 2, variant)
        recorder.run_attempt(Network(GROUP), bind_with_masks(function, Input(shares, degree)))

    return RankTest(run_scenario, COALITION).measure_leak(PRIME_FIELD)


def test_concurrent_exchanges_leak_only_if_they_share_their_pads(monkeypatch):
    def add_exchanges(values):
        return reshare(values[:1]), reshare(values[:1] * 2), reshare_slot_sum(values[1:])

    assert measure_leak(add_exchanges) == 0
    take_pads = functools.cache(PadPool._take_pads)
    # With one reservation per hop and exchange, the second exchange's indexes are those of the first plus 2.
    monkeypatch.setattr(PadPool, "_take_pads", lambda pool, index: take_pads(pool, index % 2 if index > 1 else index))
    assert measure_leak(add_exchanges) > 0


def find_zeros(values):
    return [lockstep.get_mask_pool(values.program).find_zeros(each, 1) for each in (values[:1], values[1:])]


def test_zero_test_leaks_only_without_a_secret_mask(monkeypatch):
    """It also hides values that differ between the slots."""
    assert measure_leak(find_zeros) == 0
    monkeypatch.setattr(lockstep, "sample_polynomials", lambda *arguments: encode_constant(*arguments[:2], 1, 2))
    assert measure_leak(find_zeros) > 0


def test_zero_tests_leak_if_they_share_a_mask(monkeypatch):
    def take_first_masks(pool, *arguments):
        pool.used = pool.used._replace(power_mask_count=0)
        return take_masks(pool, *arguments)

    take_masks = lockstep.MaskPool._take_power_masks
    monkeypatch.setattr(lockstep.MaskPool, "_take_power_masks", take_first_masks)
    assert measure_leak(find_zeros) > 0


def test_unpacking_leaks_only_with_pads_of_a_lower_degree(monkeypatch):
    def unpack_rows(values):
        return slot_packing.unpack_rows(values[None], slot_packing.encode_slot_indicators(values.program), 1)

    assert measure_leak(unpack_rows, GROUP.degree) == 0
    defective_reshare = functools.partial(reshare, slot_map=keep_slots, pool_type=LowDegreePadPool)
    monkeypatch.setattr(slot_packing, "reshare_slot_sum", defective_reshare)
    assert measure_leak(unpack_rows, GROUP.degree) > 0


@pytest.mark.parametrize("distance", [1, 2], ids=["part", "all_results"])
def test_flipped_result_of_a_merged_reshare_leaks_only_without_checksums(monkeypatch, distance):
    def multiply_with_a_fault(values):
        (program := values.program).defers_exchanges = True
        left, right = reshare(values[0]), reshare(values[1])
        schedule_exchanges(program)
        product = right * left
        flipped_factors.flip_input(program, program.operations[-distance], 0)
        return reshare(product)

    flipped_factors.check_leak_is_prevented(*flipped_factors.measure_fault_leak(PRIME_FIELD, multiply_with_a_fault))
    monkeypatch.setattr(execution, "compute_checksum", lambda data: 0)
    flipped_factors.check_leak_and_reports(*flipped_factors.measure_fault_leak(PRIME_FIELD, multiply_with_a_fault))
