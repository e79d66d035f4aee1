"""Division by two bits per step, for programs whose time is their hop count."""

import functools
import itertools

from coded_kmeans.circuits.arithmetic import subtract_words
from coded_kmeans.circuits.builder import ONE, ZERO, CircuitBuilder, Wire, Word
from coded_kmeans.circuits.schedule import Circuit, compile_circuit


def divide_words(builder: CircuitBuilder, numerator: Word, divisor: Word, quotient_bits: int) -> Word:
    """Return `numerator // divisor`, or all ones if the divisor is 0.

    Other divisors need `numerator < divisor << quotient_bits < 2**len(numerator)`.
    Each step subtracts one, two and three times the divisor side by side, and keeps the lowest remainder.
    """
    width, end = len(numerator) - quotient_bits, quotient_bits + quotient_bits % 2
    single, double = [*divisor[:width], ZERO, ZERO], [ZERO, *divisor[:width], ZERO]
    inverted_triple, _ = subtract_words(builder, list(map(builder.add_not, single)), double)
    multiples = single, double, list(map(builder.add_not, inverted_triple))
    remainder: Word = [*numerator[end:], ZERO][:width]
    quotient: list[Wire] = []
    for start in reversed(range(0, end, 2)):
        shifted = [*numerator[start : start + 2], *remainder]
        differences, fits = zip(*(subtract_words(builder, shifted, each) for each in multiples), strict=True)
        is_digit = list(itertools.starmap(builder.add_xor, itertools.pairwise([ONE, *fits, ZERO])))
        candidates = list(zip(is_digit, [shifted, *differences], strict=True))
        remainder = [builder.add_products((flag, word[bit]) for flag, word in candidates) for bit in range(width)]
        quotient[:0] = builder.add_xor(is_digit[1], is_digit[3]), fits[1]
    return quotient[:quotient_bits]


@functools.lru_cache(8)
def build_shallow_division_circuit(bit_count: int, quotient_bits: int) -> Circuit:
    """Return `divide_words` of a numerator and a divisor of `bit_count` bits."""
    builder = CircuitBuilder(2 * bit_count)
    numerator, divisor = builder.split_inputs(bit_count)
    return compile_circuit(builder, divide_words(builder, numerator, divisor, quotient_bits))
