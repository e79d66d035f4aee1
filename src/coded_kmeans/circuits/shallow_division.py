"""Division by several bits per step, for programs whose time is their hop count (journal/update-slice.md)."""

import functools
import itertools

from coded_kmeans.circuits.arithmetic import add_carry_save, add_words_in_parallel, subtract_words
from coded_kmeans.circuits.builder import ONE, ZERO, CircuitBuilder, Wire, Word
from coded_kmeans.circuits.schedule import Circuit, compile_circuit

MAXIMUM_DIGIT_BITS = 4
"""A fifth bit saves at most one step, and doubles the time to build the circuit."""


def choose_digit_bits(bit_count: int, quotient_bits: int, depth_price: float) -> int:
    """Return the `digit_bits` with the lowest sum of product gates and `depth_price` times the depth."""

    def estimate_price(digit_bits: int) -> float:
        width = bit_count - quotient_bits + digit_bits
        step_count = -(-quotient_bits // digit_bits) + (digit_bits > 1)
        gate_count = ((1 << digit_bits) - 1) * width * width.bit_length()
        return step_count * (gate_count + depth_price * (width.bit_length() + 1))

    return min(range(1, MAXIMUM_DIGIT_BITS + 1), key=estimate_price)


def _list_multiples(builder: CircuitBuilder, divisor: Word, digit_bits: int) -> list[Word]:
    """Return the products of `divisor` with 1 to `2**digit_bits - 1`, each with `digit_bits` further bits."""
    multiples: list[Word] = [[*divisor, *[ZERO] * digit_bits]]

    def shift_word(word: Word, count: int) -> Word:
        return [*[ZERO] * count, *word][: len(word)]

    for factor in range(2, 1 << digit_bits):
        if factor % 2 == 0:
            multiples.append(shift_word(multiples[factor // 2 - 1], 1))
        elif factor & factor + 1 == 0:
            multiples.append(subtract_words(builder, shift_word(multiples[0], factor.bit_length()), multiples[0])[0])
        else:
            terms = [shift_word(multiples[0], bit) for bit in range(digit_bits) if factor >> bit & 1]
            multiples.append(add_words_in_parallel(builder, *(add_carry_save(builder, *terms) if terms[2:] else terms)))
    return multiples


def divide_words(
    builder: CircuitBuilder, numerator: Word, divisor: Word, quotient_bits: int, digit_bits: int = 2
) -> Word:
    """Return `numerator // divisor`, or all ones if the divisor is 0.

    Other divisors need `numerator < divisor << quotient_bits < 2**len(numerator)`.
    Each step subtracts the `2**digit_bits - 1` multiples of the divisor side by side, and keeps the lowest remainder.
    """
    width = len(numerator) - quotient_bits
    multiples, remainder = _list_multiples(builder, divisor[:width], digit_bits), numerator[quotient_bits:]
    quotient: list[Wire] = []
    for start in reversed(range(0, quotient_bits, digit_bits)):
        bit_count = min(digit_bits, quotient_bits - start)
        shifted = [*numerator[start : start + bit_count], *remainder]
        results = [subtract_words(builder, shifted, each[: len(shifted)]) for each in multiples[: (1 << bit_count) - 1]]
        differences, fits = zip(*results, strict=True)
        is_digit = list(itertools.starmap(builder.add_xor, itertools.pairwise([ONE, *fits, ZERO])))
        candidates = list(zip(is_digit, [shifted, *differences], strict=True))
        remainder = [builder.add_products((flag, word[bit]) for flag, word in candidates) for bit in range(width)]
        quotient[:0] = (functools.reduce(builder.add_xor, fits[(1 << bit) - 1 :: 1 << bit]) for bit in range(bit_count))
    return quotient


@functools.lru_cache(8)
def build_shallow_division_circuit(bit_count: int, quotient_bits: int, digit_bits: int) -> Circuit:
    """Return `divide_words` of a numerator and a divisor of `bit_count` bits."""
    builder = CircuitBuilder(2 * bit_count)
    numerator, divisor = builder.split_inputs(bit_count)
    return compile_circuit(builder, divide_words(builder, numerator, divisor, quotient_bits, digit_bits))
