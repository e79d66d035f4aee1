"""The circuit that turns a cluster's exact counts and their noise into a rounded size and a rate."""

import functools

from coded_kmeans.circuits.arithmetic import is_word_zero, select_word, subtract_words
from coded_kmeans.circuits.builder import ZERO, CircuitBuilder, Wire, Word
from coded_kmeans.circuits.schedule import Circuit, compile_circuit
from coded_kmeans.circuits.shallow_division import divide_words

RATE_BITS = 19
"""The fractional bits of a rate. With its integer bit, the division takes ten steps."""
SIZE_CLASS_BITS = 2
"""A small size is rounded down to a power of `2**SIZE_CLASS_BITS` (journal/outcomes.md)."""


def _add_noise(builder: CircuitBuilder, count: Word, added: Word, subtracted: Word) -> Word:
    """Return `max(count + added - subtracted, 0)`. The highest bit of `count` is its sign, and is dropped."""
    difference, is_nonnegative = subtract_words(builder, subtracted, added)
    extension = [builder.add_not(is_nonnegative)] * (len(count) - len(difference))
    (*bits, is_negative), _ = subtract_words(builder, count, [*difference, *extension])
    return [builder.add_and(builder.add_not(is_negative), bit) for bit in bits]


@functools.lru_cache(8)
def build_rate_circuit(bit_count: int, noise_bits: int, size_step_bits: int) -> Circuit:
    """Map the size and the outcome count, and two geometric values for each, to the released size and rate.

    The counts have `bit_count` bits, of which the two highest are zero, and `noise_bits <= bit_count - 2`. The size has
    `bit_count - 1` bits, and the rate RATE_BITS + 1. With `size_step_bits`, the noisy size is rounded down to a
    multiple of `2**size_step_bits`, or below that to its class. The rate then keeps only the fractional bits that the
    rounded size resolves, because the denominator of a finer one could be guessed (leak).
    """
    builder = CircuitBuilder(2 * bit_count + 4 * noise_bits)
    counts = builder.inputs[:bit_count], builder.inputs[bit_count : 2 * bit_count]
    noise = [builder.inputs[2 * bit_count + index * noise_bits :][:noise_bits] for index in range(4)]
    size, outcome_count = _add_noise(builder, counts[0], *noise[:2]), _add_noise(builder, counts[1], *noise[2:])
    outcome_count = select_word(builder, subtract_words(builder, outcome_count, size)[1], size, outcome_count)
    rate = divide_words(builder, [*[ZERO] * RATE_BITS, *outcome_count, ZERO], size, RATE_BITS + 1)

    has_bits_from = functools.cache(lambda index: builder.add_not(is_word_zero(builder, size[index:])))

    def has_size_bits(index: int) -> Wire:
        """Return whether the rounded size is at least `2**index`."""
        return has_bits_from(min(index + -index % SIZE_CLASS_BITS, size_step_bits) if index < size_step_bits else index)

    rounded_size = [
        builder.add_xor(has_size_bits(index), has_size_bits(index + 1)) if index < size_step_bits else bit
        for index, bit in enumerate(size)
    ]
    is_resolved = [has_size_bits(RATE_BITS - index if size_step_bits else 0) for index in range(len(rate))]
    return compile_circuit(builder, [*rounded_size, *map(builder.add_and, is_resolved, rate)])
