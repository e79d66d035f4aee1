"""What the workers open in checks: `verify_shares`, `require_zero`, and the validation of an upload."""

import contextlib
from functools import partial

import numpy as np
import pytest

from coded_kmeans.api.tasks import RepairTask, TransferPart, TransferTask
from coded_kmeans.coding.conversion_code import get_conversion_code
from coded_kmeans.coding.group import LANE_COUNT, GroupParameters
from coded_kmeans.fields.binary import BINARY_FIELD
from coded_kmeans.fields.prime import PRIME_FIELD
from coded_kmeans.lloyd import validation
from coded_kmeans.mpc.conversion.to_binary import convert_to_binary
from coded_kmeans.mpc.primitives import opening
from coded_kmeans.mpc.primitives.opening import require_zero, sample_check_masks, verify_shares
from coded_kmeans.mpc.primitives.sources import sample_challenge
from coded_kmeans.mpc.runtime.pads import ExtractedPadPool
from coded_kmeans.mpc.runtime.program import Sharing
from coded_kmeans.mpc.runtime.session import ProtocolError
from coded_kmeans.planning import programs
from tests.privacy.slice_support import Script, list_runs, patch_agreement
from tests.support import scenarios
from tests.support.audit import RankTest
from tests.support.protocol import Input, Network, bind_function
from tests.support.sharing import sample_elements

GROUP = GroupParameters(8, 2, 1, 2)
PACKED_GROUP = GroupParameters(5, 1, 0)
"""The smallest group with two slots."""
parametrize_cases = pytest.mark.parametrize(
    ("field", "group", "coalition"),
    [(PRIME_FIELD, GROUP, (6, 7)), (PRIME_FIELD, PACKED_GROUP, (4,)), (BINARY_FIELD, GroupParameters(3, 1, 0), (2,))],
    ids=["prime-E2", "prime-E0", "binary"],
)


def measure_check_leak(field, check, group, coalition):
    def run_scenario(recorder, variant):
        shares = scenarios.create_inputs(field, group, coalition, group.degree, 6, variant)
        recorder.run_attempt(Network(group), bind_function(check, shares[:, :3], shares[:, 3:]))

    return RankTest(run_scenario, coalition).measure_leak(field)


def verify_each(*arrays, masks=None):
    for values in arrays:
        verify_shares([values], masks)


@parametrize_cases
def test_checks_of_shares_leak_only_if_they_share_their_masks(field, group, coalition):
    def verify_with_the_same_masks(*arrays):
        verify_each(*arrays, masks=sample_check_masks(arrays[0]))

    assert measure_check_leak(field, verify_each, group, coalition) == 0
    assert measure_check_leak(field, verify_with_the_same_masks, group, coalition) > 0


def sample_masks_of_lower_degree(values):
    """Return masks that claim degree D, and leave the highest coefficient open."""
    program, count = values.program, opening.count_combinations(values.field)
    take_pads = program.deal.reserve_pads(ExtractedPadPool, values.field, program.group.degree - 1, count)

    async def run(session, _):
        return [take_pads().shares[0] if session.position < program.group.size else None]

    program.add_operation(run, [], [masks := Sharing(program, values.field, program.group.degree, (count,))])
    return masks


def use_masks_of_lower_degree(monkeypatch):
    for module in (opening, programs):
        monkeypatch.setattr(module, "sample_check_masks", sample_masks_of_lower_degree)


@parametrize_cases
def test_masks_of_a_lower_degree_leak(monkeypatch, field, group, coalition):
    use_masks_of_lower_degree(monkeypatch)
    assert measure_check_leak(field, verify_each, group, coalition) > 0


@pytest.mark.parametrize(
    "check", [lambda values: verify_shares([values]), lambda values: opening.open_and_compare(values, 0, ValueError)]
)
def test_products_cannot_be_opened(check):
    with pytest.raises(ValueError, match="high coefficients"):
        bind_function(lambda values: check(values * values), np.zeros((GROUP.size, 1), np.uint64))(GROUP)


def measure_task_leak(create_task, coalition, missing_positions=(), group_count=1):
    def run_scenario(recorder, variant):
        runner = scenarios.create_task_runner(recorder, GROUP)
        name = runner.store_shares(scenarios.create_inputs(PRIME_FIELD, GROUP, coalition, GROUP.degree, 2, variant))
        for position in missing_positions:
            del runner.objects[name][position]
        assert runner.run_task(create_task(name), group_count)
        assert runner.networks[0].messages[-1].stage == programs.CHECK_STAGE

    return RankTest(run_scenario, coalition).measure_leak(PRIME_FIELD)


def test_transfer_task_leaks_only_without_uniform_masks(monkeypatch):
    """The sending group deals the masks, and the receiving group opens them. T workers of each collude."""

    def create_task(name):
        return TransferTask(scenarios.PARAMETERS, (TransferPart("centers", (name,)),), 1)

    measure_leak = partial(measure_task_leak, create_task, (2, 7, 11, 12), group_count=2)
    assert measure_leak() == 0
    use_masks_of_lower_degree(monkeypatch)
    assert measure_leak() > 0


@pytest.mark.parametrize("target", [2, 5], ids=["colluding_target", "honest_target"])
def test_repair_task_leaks_only_without_uniform_masks(monkeypatch, target):
    def create_task(name):
        return RepairTask(False, {name: 2}, (target,), GROUP.surplus_count)

    assert measure_task_leak(create_task, (2, 7), [target]) == 0
    use_masks_of_lower_degree(monkeypatch)
    assert measure_task_leak(create_task, (2, 7), [target]) > 0


def use_public_factors(monkeypatch):
    """Replace the secret matrices of `require_zero`, and keep the masks of `verify_shares`."""
    sample_polynomials = opening.sample_polynomials

    def sample_factors(program, field, *shape):
        return (sample_challenge if len(shape) == 2 else sample_polynomials)(program, field, *shape)

    monkeypatch.setattr(opening, "sample_polynomials", sample_factors)


def measure_verdict_leak(field, group, coalition, is_zero):
    """All variants have the same verdict. If it is negative, variant 0 has one wrong slot, and the others have many."""

    def run_scenario(recorder, variant):
        secrets = sample_elements(field, np.random.default_rng([2, variant]), group.slot_count, 2) * (not is_zero)
        secrets.flat[1:] *= bool(variant)
        shares = scenarios.create_inputs(field, group, coalition, group.product_degree, 2, variant, secrets)
        program = bind_function(lambda values: require_zero([values], LookupError), Input(shares, group.product_degree))
        with contextlib.nullcontext() if is_zero else pytest.raises(LookupError):
            recorder.run_attempt(Network(group), program)

    return RankTest(run_scenario, coalition).measure_leak(field)


@pytest.mark.parametrize("is_zero", [True, False], ids=["valid", "invalid"])
@parametrize_cases
def test_zero_test_reveals_only_its_verdict(field, group, coalition, is_zero):
    assert measure_verdict_leak(field, group, coalition, is_zero) == 0


@parametrize_cases
def test_zero_test_with_public_factors_leaks_invalid_values(monkeypatch, field, group, coalition):
    use_public_factors(monkeypatch)
    assert measure_verdict_leak(field, group, coalition, is_zero=False) > 0


def test_zero_test_without_the_slot_sum_leaks_which_slots_are_wrong(monkeypatch):
    monkeypatch.setattr(opening, "reshare_slot_sum", opening.reshare)
    assert measure_verdict_leak(PRIME_FIELD, PACKED_GROUP, (4,), is_zero=False) > 0


def test_degree_check_that_verifies_its_mask_first_leaks_only_with_masks_of_a_lower_degree(monkeypatch):
    def check_degrees(*arrays):
        for values in arrays:
            validation._check_degree(values)

    assert measure_check_leak(PRIME_FIELD, check_degrees, GROUP, (6, 7)) == 0
    use_masks_of_lower_degree(monkeypatch)
    assert measure_check_leak(PRIME_FIELD, check_degrees, GROUP, (6, 7)) > 0


@pytest.mark.parametrize(
    ("group", "coalition"), [(GroupParameters(4, 1, 1), (1,)), (GroupParameters(5, 2, 0), (1, 3))], ids=str
)
def test_checked_conversion_of_stored_values_leaks_only_if_they_exceed_their_degree(group, coalition):
    """With E = 0, the free coordinates have the degree of the values. A colluder owns a pivot."""

    def convert_with_checks(values):
        values.program.verifies_products = True
        return convert_to_binary(values, bit_count=1, code=code)

    def run_scenario(degree, recorder, variant):
        element_count = code.instance_count * len(code.pivots) * LANE_COUNT
        shares = scenarios.create_inputs(PRIME_FIELD, group, coalition, degree, element_count, variant)
        values, network = Input(shares.reshape(group.size, -1, LANE_COUNT), group.degree), Network(group)
        network.should_suspend = lambda message: message.conversion_count > 0
        with pytest.raises(ProtocolError) if degree > group.degree else contextlib.nullcontext():
            recorder.run_attempt(network, bind_function(convert_with_checks, values))

    code = get_conversion_code(group, is_prime=True)
    rank_test = RankTest(partial(run_scenario, group.degree), coalition)
    assert rank_test.measure_field_leak(PRIME_FIELD) == 0
    assert rank_test.measure_target_field_leak(BINARY_FIELD) == 0
    assert RankTest(partial(run_scenario, group.degree + 1), coalition).measure_field_leak(PRIME_FIELD) > 0


def create_validation_scenario(group, coalition):
    """One segment with a padding row. Its values are valid, and differ between the variants."""

    def run_scenario(recorder, variant):
        rows = np.ones((group.slot_count, 2, LANE_COUNT), np.uint64)
        rows[:, 0] = np.random.default_rng([2, variant]).integers(4, size=(group.slot_count, LANE_COUNT))
        rows[-1, :, -1] = 0
        shares = scenarios.create_inputs(PRIME_FIELD, group, coalition, group.degree, 2 * LANE_COUNT, variant, rows)
        scenarios.run_validation(recorder, group, shares, group.block_row_count - 1)

    return run_scenario


def test_prime_messages_of_a_whole_validation_leak_only_without_masks(monkeypatch):
    """The colluder leads the slice. test_distribution.py covers the binary messages."""
    scenario = create_validation_scenario(GroupParameters(3, 1, 0), (1,))
    with patch_agreement(Script(list_runs(1), late_positions=(1,))):
        assert RankTest(scenario, (1,)).measure_field_leak(PRIME_FIELD) == 0
        use_masks_of_lower_degree(monkeypatch)
        assert RankTest(scenario, (1,)).measure_field_leak(PRIME_FIELD) > 0
