"""Compiled circuits, evaluated on plain bits, against integer arithmetic."""

import itertools

import numpy as np
import pytest
from hypothesis import given, settings, strategies

from coded_kmeans.circuits.arithmetic import compare_words, subtract_words
from coded_kmeans.circuits.builder import ONE, ZERO, CircuitBuilder
from coded_kmeans.circuits.library import build_conversion_circuit, build_division_circuit, build_one_or_two_circuit
from coded_kmeans.circuits.schedule import compile_circuit
from coded_kmeans.circuits.shallow_division import MAXIMUM_DIGIT_BITS
from coded_kmeans.circuits.tournament import build_argmin_circuit, plan_tournament
from coded_kmeans.coding.conversion_code import get_conversion_code
from coded_kmeans.coding.group import GroupParameters
from tests.support.circuits import evaluate_bits
from tests.support.sharing import SEEDS


def evaluate_circuit(circuit, words, input_bits, output_bits):
    """Return outputs[word, sample] for words[word, sample]."""
    words = np.array(words, np.int64)
    outputs = evaluate_bits(circuit, words[:, None] >> np.arange(input_bits)[:, None] & 1)
    outputs = outputs.astype(np.int64).reshape(-1, output_bits, words.shape[1])
    return (outputs << np.arange(output_bits)[:, None]).sum(axis=1)


def check_comparison_and_subtraction(left, right, bit_count):
    builder = CircuitBuilder(2 * bit_count)
    words = builder.split_inputs(bit_count)
    difference, is_at_least = subtract_words(builder, *words)
    for outputs, expected in [
        ([compare_words(builder, *words)], left > right),
        ([is_at_least], left >= right),
        (difference, (left - right) % 2**bit_count),
    ]:
        (actual,) = evaluate_circuit(compile_circuit(builder, outputs), [left, right], bit_count, len(outputs))
        np.testing.assert_array_equal(actual, expected)


@pytest.mark.parametrize("bit_count", range(1, 9))
def test_comparison_and_subtraction_of_all_small_words(bit_count):
    check_comparison_and_subtraction(*np.indices([2**bit_count] * 2).reshape(2, -1), bit_count)


@pytest.mark.parametrize("bit_count", range(9, 62))
def test_comparison_and_subtraction_of_words_that_differ_at_every_pair_of_positions(bit_count):
    """Every first differing bit meets every contradicting lower bit, and a borrow crosses every span of equal bits."""
    masks = np.array([0, *(1 << index for index in range(bit_count))])
    flips = np.concatenate([(masks[:, None] | masks).ravel(), 2 * masks[1:] - 1])
    left = np.random.default_rng(bit_count).integers(2**bit_count, size=(16, len(flips)))
    left[0], left[1] = 0, 2**bit_count - 1
    left[2] = np.concatenate([masks.repeat(len(masks)), masks[1:]])
    check_comparison_and_subtraction(left.ravel(), (left ^ flips).ravel(), bit_count)


def check_argmin(scores, score_bits):
    for depth_price in (0, 32, 2**20):
        circuit = build_argmin_circuit(len(scores), score_bits, plan_tournament(len(scores), score_bits, depth_price))
        (labels,) = evaluate_circuit(circuit, scores, score_bits, (len(scores) - 1).bit_length())
        np.testing.assert_array_equal(labels, np.argmin(scores, axis=0))


@pytest.mark.parametrize("score_count", range(2, 8))
def test_argmin_of_all_two_bit_scores(score_count):
    check_argmin(np.indices([4] * score_count).reshape(score_count, -1), 2)


@settings(max_examples=25, deadline=None)
@given(score_count=strategies.integers(2, 70), score_bits=strategies.integers(1, 60), seed=SEEDS)
def test_argmin_of_scores_that_are_equal_or_differ_in_few_bits(score_count, score_bits, seed):
    generator = np.random.default_rng(seed)
    flips = generator.integers(2, size=(score_count, 500)) << generator.integers(score_bits, size=(score_count, 500))
    check_argmin(generator.integers(2**score_bits, size=500) ^ flips, score_bits)


def check_division(numerators, divisors, fallbacks, bit_count, quotient_bits, minimum_divisor=1, flag_divisor=4):
    """The flag is the bit above the quotient's."""
    expected = numerators // np.maximum(divisors, 1) + ((divisors < flag_divisor) << quotient_bits)
    for digit_bits in range(1, MAXIMUM_DIGIT_BITS + 1):
        circuit = build_division_circuit(bit_count, quotient_bits, digit_bits, minimum_divisor, *[flag_divisor] * 2)
        (results,) = evaluate_circuit(circuit, [numerators, divisors, fallbacks], bit_count, quotient_bits + 1)
        np.testing.assert_array_equal(results, np.where(divisors >= minimum_divisor, expected, fallbacks))


def test_any_higher_bit_of_the_fallback_selects_the_other_flag_divisor():
    divisors, fallbacks = np.indices((16, 128)).reshape(2, -1)
    (results,) = evaluate_circuit(build_division_circuit(7, 3, 1, 2, 5, 11), [divisors, divisors, fallbacks], 7, 4)
    flags = divisors < np.where(fallbacks < 16, 5, 11)
    np.testing.assert_array_equal(results, np.where(divisors < 2, fallbacks % 16, 1 + 8 * flags))


@pytest.mark.parametrize("bit_count", [2, 3, 4, 9])
def test_one_or_two(bit_count):
    values = np.arange(2**bit_count)
    (results,) = evaluate_circuit(build_one_or_two_circuit(bit_count), [values], bit_count, 1)
    assert values[results == 1].tolist() == [1, 2]


@pytest.mark.parametrize("minimum_divisor", [*range(1, 18), 32, 2**40])
def test_division_of_all_small_operands(minimum_divisor):
    operands = [(n, d, f) for d, f in itertools.product(range(16), range(16)) for n in range(max(d << 3, 1))]
    for flag_divisor in (2, 7, 15, 16, 2**40):
        check_division(*np.array(operands).T, 7, 3, minimum_divisor, flag_divisor)


@settings(max_examples=25, deadline=None)
@given(divisor_bits=strategies.integers(1, 36), quotient_bits=strategies.integers(1, 24), seed=SEEDS)
def test_division_with_extreme_remainders(divisor_bits, quotient_bits, seed):
    generator = np.random.default_rng(seed)
    divisors = generator.integers(2**divisor_bits, size=600) >> generator.integers(divisor_bits, size=600)
    quotients, fallbacks = generator.integers(2**quotient_bits, size=(2, 600))
    divisors[:10], divisors[10:20], quotients[::2] = 0, 2**divisor_bits - 1, 2**quotient_bits - 1
    numerators = quotients * divisors + np.maximum(divisors - 1, 0) * generator.integers(2, size=600)
    check_division(numerators, divisors, fallbacks, divisor_bits + quotient_bits, quotient_bits)


@pytest.mark.parametrize("group", [(3, 1, 0), (12, 3, 2), (24, 4, 3), (150, 15, 15)])
@pytest.mark.parametrize("bit_count", [1, 37])
def test_conversion_circuit_multiplies_by_the_generator(group, bit_count):
    group = GroupParameters(*group)
    code, total_bits = get_conversion_code(group, is_prime=True), bit_count + group.guard_bits
    coordinates = np.random.default_rng(0).integers(2**total_bits, size=(code.length, 200))
    coordinates[:, 0], coordinates[:, 1] = 0, 2**total_bits - 1
    sums = evaluate_circuit(build_conversion_circuit(code, bit_count), coordinates, total_bits, bit_count)
    np.testing.assert_array_equal(sums, code.generator @ coordinates % 2**total_bits >> group.guard_bits)


@settings(max_examples=200, deadline=None)
@given(seed=SEEDS)
def test_scheduler_preserves_random_circuits(seed):
    generator, builder = np.random.default_rng(seed), CircuitBuilder(4)
    inputs = np.indices([2] * 4).reshape(4, -1)
    values = {ZERO: np.zeros(16, int), ONE: np.ones(16, int), **dict(zip(builder.inputs, inputs, strict=True))}
    for _ in range(40):
        pairs = generator.choice(list(values), (generator.integers(1, 4), 2)).tolist()
        if generator.integers(2):
            wire, value = builder.add_xor(*pairs[0]), values[pairs[0][0]] ^ values[pairs[0][1]]
        else:
            wire, value = builder.add_products(pairs), sum(values[left] & values[right] for left, right in pairs) % 2
        np.testing.assert_array_equal(values.setdefault(wire, value), value)
    outputs = generator.choice(list(values), 6).tolist()
    actual = evaluate_circuit(compile_circuit(builder, outputs), inputs, 1, 1)
    np.testing.assert_array_equal(actual, [values[wire] for wire in outputs])
