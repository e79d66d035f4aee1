"""Rank tests of the tournament, of the sums as triple products and of a whole pass, in slices that a colluder leads."""

from functools import partial

import numpy as np
import pytest
from msgspec.structs import replace

from coded_kmeans.api.tasks import AssignTask, PrepareTask
from coded_kmeans.circuits.tournament import Round, build_argmin_circuit
from coded_kmeans.coding.group import GroupParameters
from coded_kmeans.coding.rmfe import EMBED
from coded_kmeans.fields.binary import BINARY_FIELD
from coded_kmeans.fields.prime import PRIME_FIELD
from coded_kmeans.lloyd import assignment, sums
from coded_kmeans.mpc.masks.format import MaskFormat
from coded_kmeans.mpc.masks.slicing import Slicing
from coded_kmeans.mpc.runtime.messages import INPUT_STEP, InputDecision
from coded_kmeans.mpc.slices.follower import Follower
from coded_kmeans.mpc.slices.messages import RunSchedule
from coded_kmeans.mpc.slices.primitives import evaluate_circuit, reshare_slot_sum
from tests.privacy.comparison_support import share_slots
from tests.privacy.slice_support import Script, bind_slices, list_runs, patch_agreement, set_pad_degree
from tests.support import scenarios
from tests.support.audit import RankTest
from tests.support.protocol import Input, Network

GROUP = GroupParameters(5, 1, 0)
"""The smallest group with two parts."""
COLUMN_COUNT = 2
parametrize_groups = pytest.mark.parametrize(
    ("group", "coalition"),
    [(GROUP, (4,)), (GroupParameters(7, 1, 0, 2), (1,)), (GroupParameters(9, 2, 0), (3, 8))],
    ids=["T1", "E2", "T2"],
)


def measure_sum_leak(group, coalition, label_bits=2):
    """The variants permute the same labeled rows. The view includes the whole polynomials of the totals."""
    row_count = group.slot_count * COLUMN_COUNT
    labels = np.arange(row_count)[:, None] * 5
    table = np.column_stack([labels >> np.arange(label_bits) & 1, np.arange(row_count) ** 2 + 1])

    def sum_rows(values):
        return reshare_slot_sum(sums.sum_triple_products(values[-1:], values[:-1], 2**label_bits))

    def run_scenario(recorder, variant):
        rows = np.random.default_rng([2, variant]).permutation(table).reshape(group.slot_count, COLUMN_COUNT, -1)
        shares = share_slots(group, coalition, rows.swapaxes(1, 2).astype(object), variant)
        outputs = recorder.run_attempt(Network(group), bind_slices(sum_rows, shares[:, None]))
        recorder.record_download([outputs[position]["0"] for position in range(group.size)], group.size)

    assert len(sums.list_slot_parts(group)) > 1
    with patch_agreement(Script(list_runs(coalition[0]), coalition)):
        return RankTest(run_scenario, (*coalition, group.size)).measure_leak(PRIME_FIELD)


def measure_monomial_leak(group, coalition):
    """Three bits of the product degree take one step each for themselves, their pairs and their triple."""

    def reshare_monomials(bits):
        return sums._reshare_monomials(bits, list(range(1, 8)), sums._load_selectors(bits.program))

    def run_scenario(recorder, variant):
        secrets = np.random.default_rng([2, variant]).integers(2, size=(group.slot_count, 1, 3, 1)).astype(object)
        bits = Input(share_slots(group, coalition, secrets, variant, group.product_degree), group.product_degree)
        recorder.run_attempt(Network(group), bind_slices(reshare_monomials, bits))

    with patch_agreement(Script(list_runs(coalition[0]), coalition)):
        return RankTest(run_scenario, coalition).measure_leak(PRIME_FIELD)


@parametrize_groups
def test_products_of_parts_reveal_nothing(group, coalition):
    assert measure_monomial_leak(group, coalition) == 0


@pytest.mark.parametrize("step", [1, 2], ids=["pairs", "triple"])
def test_products_of_parts_leak_without_their_pads(monkeypatch, step):
    def omit_pads(follower, exchange, shares):
        return shares if follower.step == step else add_pads(follower, exchange, shares)

    add_pads = Follower._add_pads
    monkeypatch.setattr(Follower, "_add_pads", omit_pads)
    assert measure_monomial_leak(GROUP, (4,)) > 0


@parametrize_groups
def test_triple_products_reveal_only_the_totals(group, coalition):
    assert measure_sum_leak(group, coalition) == 0


def test_triple_products_with_a_digit_of_two_bits_reveal_only_the_totals():
    assert measure_sum_leak(GROUP, (4,), label_bits=3) == 0


def test_other_slots_of_a_part_leak_unless_they_are_multiplied_by_zero(monkeypatch):
    encode_public = sums.encode_public
    monkeypatch.setattr(sums, "encode_public", lambda program, field, slots: encode_public(program, field, slots | 1))
    assert measure_sum_leak(GROUP, (4,)) > 0


def test_products_leak_if_their_pads_mask_only_the_slots(monkeypatch):
    set_pad_degree(monkeypatch, GROUP.degree)
    assert measure_sum_leak(GROUP, (4,)) > 0


def test_tournament_on_differences_leaks_only_with_zeroed_pads():
    """Its second round compares flagged entries, without selecting the winners."""
    group, coalition = GroupParameters(3, 1, 0), (2,)
    circuit = build_argmin_circuit(3, 1, (Round(selects_winners=False, first_run_length=1),) * 2)

    def run_scenario(recorder, variant):
        secrets = EMBED[np.random.default_rng([2, variant]).integers(16, size=3)]
        shares = scenarios.create_inputs(BINARY_FIELD, group, coalition, group.degree, 3, variant, secrets)
        recorder.run_attempt(Network(group), bind_slices(partial(evaluate_circuit, circuit), shares[:, None, :, None]))

    with patch_agreement(Script(list_runs(*coalition), coalition)):
        assert RankTest(run_scenario, coalition).measure_leak(BINARY_FIELD) == 0
        assert RankTest(run_scenario, coalition, is_zeroed=True).measure_leak(BINARY_FIELD) > 0


def provide_centers(name, network):
    """Name an early batch's centers once its epochs are agreed."""

    def decide(*arguments):
        decisions = decide_agreements(*arguments)
        is_agreed = any(isinstance(each, RunSchedule) and each.agreed_epochs for each in decisions)
        return decisions + [InputDecision(INPUT_STEP, name)] * is_agreed

    decide_agreements, network._arbiter.decide = network._arbiter.decide, decide


def measure_pass_leak(monkeypatch, has_masks=True, is_early=False):
    """The colluder leads all slices, and each computation's last is padded. Slice 0 also has another leader."""
    group, coalition, slices_per_copy, block_count = GroupParameters(3, 1, 0), (1,), 2, 3
    mask_format = MaskFormat(scenarios.PARAMETERS.score_bits, 4, label_unit_count=2, masks_per_object=2)
    monkeypatch.setattr(assignment, "_plan_copy", lambda *_: Slicing(mask_format, slices_per_copy, 2, 1))

    def patch_runs(slice_count):
        return patch_agreement(Script((*list_runs(*[1] * slice_count), (0, 2, 0)), coalition))

    def run_scenario(recorder, variant):
        runner = scenarios.create_task_runner(recorder, group)
        rows, centers = map(runner.store_shares, scenarios.create_pass_inputs(group, coalition, variant, block_count))
        task = AssignTask(runner.parameters, (rows,), block_count, None if is_early else centers, True, True)
        if has_masks:
            with patch_runs(8):
                masks = tuple(runner.run_task(PrepareTask(mask_format, 2)).values())
            task = replace(task, masks=masks, mask_format=mask_format)
        if is_early:
            runner.configure_network = partial(provide_centers, centers)
        assert runner.run_task(task).keys() == {"labels", "totals"}

    with patch_runs(2 * slices_per_copy):
        return RankTest(run_scenario, coalition).measure_field_leak(PRIME_FIELD)


def test_prime_messages_of_a_pass_with_stored_masks(monkeypatch):
    assert measure_pass_leak(monkeypatch) == 0


@pytest.mark.parametrize("has_masks", [True, False])
def test_prime_messages_of_an_early_batch(monkeypatch, has_masks):
    assert measure_pass_leak(monkeypatch, has_masks, is_early=True) == 0


def test_early_batch_leaks_if_its_pads_mask_only_the_slots(monkeypatch):
    set_pad_degree(monkeypatch, 1)
    assert measure_pass_leak(monkeypatch, has_masks=False, is_early=True) > 0
