"""The circuits of the product. Inputs and outputs are words laid end to end."""

import functools

from coded_kmeans.circuits.arithmetic import add_words, compare_words, select_word, subtract_words
from coded_kmeans.circuits.builder import ONE, ZERO, CircuitBuilder, Word
from coded_kmeans.circuits.schedule import Circuit, compile_circuit
from coded_kmeans.coding.conversion_code import get_conversion_code
from coded_kmeans.coding.group import GroupParameters


@functools.lru_cache(8)
def build_conversion_circuit(group: GroupParameters, bit_count: int) -> Circuit:
    """Multiply the coordinates, of `bit_count + g` bits each, by the conversion code and drop the g guard bits."""
    code, total_bits = get_conversion_code(group, is_prime=True), bit_count + group.guard_bits
    builder = CircuitBuilder(code.length * total_bits)
    sums = code.apply(builder.split_inputs(total_bits), functools.partial(add_words, builder))
    return compile_circuit(builder, [bit for word in sums for bit in word[group.guard_bits :]])


@functools.lru_cache(8)
def build_argmin_circuit(score_count: int, score_bits: int) -> Circuit:
    """Return the index of the lowest score, by a tournament. Ties go to the lowest index."""
    builder = CircuitBuilder(score_count * score_bits)
    candidates = builder.split_inputs(score_bits)  # A score, followed by the index bits decided so far.
    while len(candidates) > 1:
        winners: list[Word] = []
        for left, right in zip(candidates[::2], candidates[1::2], strict=False):
            is_right_lower = compare_words(builder, left[:score_bits], right[:score_bits])
            winners.append([*select_word(builder, is_right_lower, right, left), is_right_lower])
        if len(candidates) % 2:
            winners.append([*candidates[-1], ZERO])
        candidates = winners
    return compile_circuit(builder, candidates[0][score_bits:])


@functools.lru_cache(8)
def build_division_circuit(bit_count: int, quotient_bits: int, minimum_divisor: int = 1) -> Circuit:
    """Return `numerator // divisor`, or `fallback` if the divisor is below `minimum_divisor`, by restoring division.

    The three inputs have `bit_count` bits. Requires `numerator < divisor << quotient_bits < 2**bit_count`.
    """
    builder = CircuitBuilder(3 * bit_count)
    numerator, divisor, fallback = builder.split_inputs(bit_count)
    remainder = numerator[quotient_bits:]
    divisor = [*divisor[: len(remainder)], ZERO]
    quotient: list[int] = []
    for bit in reversed(numerator[:quotient_bits]):
        shifted = [bit, *remainder]
        difference, fits = subtract_words(builder, shifted, divisor)
        remainder = select_word(builder, fits, difference, shifted)[:-1]
        quotient.insert(0, fits)
    minimum = min(minimum_divisor, 1 << len(remainder))
    is_small = compare_words(builder, [ONE if minimum >> index & 1 else ZERO for index in range(len(divisor))], divisor)
    return compile_circuit(builder, select_word(builder, is_small, fallback[:quotient_bits], quotient))
