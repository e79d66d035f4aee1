"""Rank tests of the tournament with comparison masks, in both fields. comparison_support.py has the method."""

from dataclasses import replace

import numpy as np
import pytest

from coded_kmeans.circuits.comparators import RIPPLE, list_pair_counts
from coded_kmeans.coding.group import LANE_COUNT, GroupParameters
from coded_kmeans.fields.binary import BINARY_FIELD
from coded_kmeans.fields.prime import PRIME, PRIME_FIELD
from coded_kmeans.mpc.masks import comparisons
from coded_kmeans.mpc.masks.comparisons import EXTRA_WORD_BITS, ComparisonMasks
from coded_kmeans.mpc.masks.format import MaskFormat
from coded_kmeans.mpc.runtime.program import Program
from coded_kmeans.mpc.slices.follower import Follower
from coded_kmeans.mpc.slices.pads import PadTable
from coded_kmeans.mpc.slices.program import SliceProgram
from coded_kmeans.mpc.slices.runner import run_slices
from tests.privacy.comparison_support import (
    bind_slice_rows,
    embed_top_bits,
    omit_binary_checks,
    sample_constants,
    share_slots,
)
from tests.privacy.slice_support import Script, list_runs, patch_agreement, reshare_product
from tests.support.audit import RankTest
from tests.support.protocol import Input, Network, add_input, bind_function
from tests.support.sharing import embed_bits, extract_bits, open_shares

GROUP, PACKED_GROUP, PAIR_GROUP = GroupParameters(3, 1, 0), GroupParameters(5, 1, 0), GroupParameters(5, 2, 0)
BIT_COUNT, VALUE_COUNT = 1, 3
TWO_RUNS = ((0, 0, 0), (1, 0, 0))
parametrize_fields = pytest.mark.parametrize("field", [PRIME_FIELD, BINARY_FIELD], ids=["prime", "binary"])


def get_difference_scale(bit_count):
    return MaskFormat(bit_count, 1, hides_comparisons=True).scale


def derive_masks(values, bit_count):
    """Return bits[slot, bit, unit] and factors[slot, factor, :] with which values[slot, value, lane] open constants."""
    bits, factors = [], []
    for index, pair_count in enumerate(list_pair_counts(values.shape[1])):
        left, right = (values[:, side : 2 * pair_count : 2].reshape(len(values), -1) for side in range(2))
        masked, opened_sign = sample_constants(index, 2, *left.shape)
        is_flipped = (right < left) ^ (opened_sign % 2 == 1)
        flips, mask = (1 - 2 * is_flipped).astype(object), masked - (right - left) * get_difference_scale(bit_count)
        flip_bits = embed_bits(is_flipped.reshape(len(values), 1, -1, LANE_COUNT))
        bits.append(np.hstack([embed_top_bits(mask, bit_count + EXTRA_WORD_BITS), flip_bits]))
        factors.append(np.stack([flips, flips * mask], axis=1))
        minima = np.minimum(left, right).reshape(len(values), pair_count, -1)
        values = np.hstack([minima, values[:, 2 * pair_count :]])
    return np.concatenate(bits, axis=2), np.concatenate(factors, axis=2)


def measure_tournament_leak(field, group=GROUP, coalition=(0,), runs=((0, 0, 0),), bit_count=BIT_COUNT, is_exact=True):
    def find_index(scaled, bits, factors):
        return [comparisons.find_minimum_index(scaled, ComparisonMasks(bits, factors))]

    def run_scenario(recorder, variant):
        shape = group.slot_count, VALUE_COUNT, LANE_COUNT
        values = np.random.default_rng([2, variant]).integers(2**bit_count, size=shape).astype(object)
        scaled = share_slots(group, coalition, values * get_difference_scale(bit_count), variant, group.product_degree)
        masks = [share_slots(group, coalition, slots, variant)[:, None] for slots in derive_masks(values, bit_count)]
        build_program = bind_slice_rows(find_index, Input(scaled[:, None], group.product_degree), *masks)
        outputs = recorder.run_attempt(Network(group), build_program)
        bits = extract_bits(open_shares(BINARY_FIELD, group, {key: each["0"] for key, each in outputs.items()}))
        assert not is_exact or (bits[:, 0, 0, 0] + 2 * bits[:, 0, 1, 0] == values.argmin(axis=1)).all()

    with patch_agreement(Script(runs, coalition)), omit_binary_checks(field):
        return RankTest(run_scenario, coalition).measure_field_leak(field)


@parametrize_fields
@pytest.mark.parametrize(
    ("group", "coalition", "runs"),
    [(GROUP, (0,), TWO_RUNS), (PACKED_GROUP, (4,), list_runs(4)), (PAIR_GROUP, (0, 4), ((0, 0, 0), (0, 4, 0)))],
    ids=["two_epochs", "two_slots", "two_leaders"],
)
def test_tournament_reveals_nothing_to_the_leaders_of_all_runs(monkeypatch, field, group, coalition, runs):
    monkeypatch.setattr(comparisons, "choose_first_run_length", lambda *_: RIPPLE)
    assert measure_tournament_leak(field, group, coalition, runs) == 0


def test_shallow_comparator_reveals_nothing(monkeypatch):
    monkeypatch.setattr(comparisons, "choose_first_run_length", lambda *_: 2)
    assert measure_tournament_leak(BINARY_FIELD, bit_count=3) == 0


def test_masked_difference_leaks_without_its_pad(monkeypatch):
    def omit_pads(follower, exchange, shares):
        return shares if exchange.reply.field is PRIME_FIELD else add_pads(follower, exchange, shares)

    add_pads = Follower._add_pads
    monkeypatch.setattr(Follower, "_add_pads", omit_pads)
    assert measure_tournament_leak(PRIME_FIELD) > 0


def test_gates_of_a_comparator_leak_without_their_pads(monkeypatch):
    def omit_pads(follower, exchange, shares):
        return add_pads(follower, exchange, shares) if exchange.is_opening else shares

    add_pads = Follower._add_pads
    monkeypatch.setattr(Follower, "_add_pads", omit_pads)
    assert measure_tournament_leak(BINARY_FIELD, is_exact=False) > 0


def test_openings_of_two_runs_leak_only_if_they_share_their_pads(monkeypatch):
    """The minima of the two runs are different polynomials, so a stored pad would not do."""

    def use_first_pad(table, leader, pads, shares):
        if table.field is not PRIME_FIELD:
            return add_pads(table, leader, pads, shares)
        return add_pads(table, 0, pads, shares)

    def subtract_first_pad(table, leader, *arguments):
        return subtract_mapped_pads(table, 0 if table.field is PRIME_FIELD else leader, *arguments)

    add_pads, subtract_mapped_pads = PadTable.add_pads, PadTable.subtract_mapped_pads
    monkeypatch.setattr(PadTable, "add_pads", use_first_pad)
    monkeypatch.setattr(PadTable, "subtract_mapped_pads", subtract_first_pad)
    assert measure_tournament_leak(PRIME_FIELD, PAIR_GROUP, (0, 4), ((0, 0, 0),)) == 0
    assert measure_tournament_leak(PRIME_FIELD, PAIR_GROUP, (0, 4), ((0, 0, 0), (0, 4, 0))) > 0


def test_sign_leaks_without_its_flip(monkeypatch):
    def compare_without_flip(masks, left, right, needs_minima):
        bits = comparisons.concatenate([masks.bits[:-1], masks.bits[-1:] * 0])
        return compare_values(masks._replace(bits=bits), left, right, needs_minima)

    compare_values = ComparisonMasks.compare_values
    monkeypatch.setattr(ComparisonMasks, "compare_values", compare_without_flip)
    assert measure_tournament_leak(BINARY_FIELD, is_exact=False) > 0


def test_mask_that_serves_two_rounds_leaks(monkeypatch):
    select_units = ComparisonMasks.select_units
    monkeypatch.setattr(
        ComparisonMasks, "select_units", lambda masks, start, stop: select_units(masks, 0, stop - start)
    )
    assert measure_tournament_leak(PRIME_FIELD) > 0


def select_wires(circuit, words, *_):
    """Stands for a circuit, whose reshares would only lengthen the executions. A slice needs one step with pads."""
    reshare_product(words[:1, :1] * 0)
    return words.reshape(-1, words.shape[-1])[: len(circuit.outputs)]


def measure_preparation_leak(monkeypatch, coalition):
    """The flips are the secrets, for constant squares. The coalition leads, and also sees a secret plus each `b`."""
    group, mask_format = GroupParameters(4, 1, 0, 1), MaskFormat(1, 1, hides_comparisons=True)
    size = mask_format.count_units(group) * LANE_COUNT

    def run_scenario(recorder, variant):
        def prepare_mask(secrets):
            masks = comparisons.compute_comparison_masks(program := SliceProgram(secrets.program, 1), mask_format)
            return run_slices(program, [masks.factors[1] + program.load_whole(secrets)])

        signs = np.random.default_rng([2, variant]).choice([1, -1], (group.slot_count, 1, size))
        roots = share_slots(group, coalition[:1], signs * sample_constants(0, group.slot_count, 1, size), variant)
        monkeypatch.setattr(comparisons, "sample_polynomials", lambda batch, *_: add_input(batch, roots))
        secrets = share_slots(group, coalition[:1], sample_constants(1 + variant, group.slot_count, size), variant)
        outputs = recorder.run_attempt(Network(group), bind_function(prepare_mask, secrets))
        for each in outputs.values():
            recorder.record_publication(each["0"].tobytes(), group.size)

    monkeypatch.setattr(comparisons, "evaluate_circuit", select_wires)
    with patch_agreement(Script(list_runs(coalition[0]), coalition[:1])):
        return RankTest(run_scenario, (*coalition, group.size)).measure_field_leak(PRIME_FIELD)


def test_preparation_reveals_the_factors_only_to_more_than_t_workers(monkeypatch):
    assert measure_preparation_leak(monkeypatch, (0,)) == 0
    assert measure_preparation_leak(monkeypatch, (0, 1)) > 0


@pytest.mark.parametrize("word_bits", [EXTRA_WORD_BITS, 1 + EXTRA_WORD_BITS], ids=["flip_mask", "second_factor"])
def test_preparation_leaks_with_a_known_output_of_the_code(monkeypatch, word_bits):
    def sample_known_words(program, mask_format, bit_count, degree):
        values, word = sample_words(program, mask_format, bit_count, degree)
        return values * (PRIME if bit_count == word_bits else 1), word

    sample_words = comparisons.sample_words
    monkeypatch.setattr(comparisons, "sample_words", sample_known_words)
    assert measure_preparation_leak(monkeypatch, (0,)) > 0


def measure_binary_preparation_leak(coalition, leader):
    """Return what the binary messages, with the adders and the flips' comparator, reveal of all values in F_p."""
    group, mask_format = GroupParameters(4, 1, 0, 1), MaskFormat(1, 1, hides_comparisons=True)

    def prepare_mask(batch):
        masks = comparisons.compute_comparison_masks(program := SliceProgram(batch, 1), mask_format)
        run_slices(program, [masks.bits])
        return batch

    def run_scenario(recorder, _variant):
        recorder.run_attempt(Network(group), lambda group: prepare_mask(Program(group)))

    with patch_agreement(Script(list_runs(leader), coalition[-1:])), omit_binary_checks(BINARY_FIELD):
        return RankTest(run_scenario, coalition).measure_target_field_leak(BINARY_FIELD)


def test_binary_messages_of_a_preparation_reveal_the_words_only_to_more_than_t_followers(monkeypatch):
    assert measure_binary_preparation_leak((3,), leader=1) == 0
    monkeypatch.setattr(comparisons, "evaluate_circuit", select_wires)
    assert measure_binary_preparation_leak((2, 3), leader=1) > 0


def test_binary_messages_of_a_preparation_reveal_to_its_leader_only_the_word_that_it_deals(monkeypatch):
    """It decodes that word in F_p, and its own shares of the word enter the polynomials of the replies."""

    def create_constant_direction(group, word_bits):
        direction = create_word_direction(group, word_bits)
        return replace(direction, translate=lambda slots: direction.translate(slots * 0))

    create_word_direction = comparisons.create_word_direction
    monkeypatch.setattr(comparisons, "create_word_direction", create_constant_direction)
    assert measure_binary_preparation_leak((3,), leader=3) == 0
