"""The circuits of the conversion and the update. Inputs and outputs are words laid end to end."""

import functools

from coded_kmeans.circuits.arithmetic import add_words, compare_words, is_word_zero, select_word
from coded_kmeans.circuits.builder import ONE, ZERO, CircuitBuilder, Wire, Word
from coded_kmeans.circuits.schedule import Circuit, compile_circuit
from coded_kmeans.circuits.shallow_division import divide_words
from coded_kmeans.coding.conversion_code import ConversionCode


@functools.lru_cache(8)
def build_conversion_circuit(code: ConversionCode, bit_count: int, guard_bits: int | None = None) -> Circuit:
    """Multiply the coordinates by the conversion code, and drop their `guard_bits`, by default g, lowest bits."""
    guard_bits = code.distance.bit_length() - 1 if guard_bits is None else guard_bits
    total_bits = bit_count + guard_bits
    builder = CircuitBuilder(code.length * total_bits)

    def rotate_word(word: Word, delay: int) -> Word:
        return [builder.add_rotation(bit, delay) for bit in word]

    sums = code.apply(builder.split_inputs(total_bits), functools.partial(add_words, builder), rotate_word)
    return compile_circuit(builder, [bit for word in sums for bit in word[guard_bits:]])


@functools.lru_cache(8)
def build_one_or_two_circuit(bit_count: int) -> Circuit:
    """Return whether a word of `bit_count >= 2` bits is 1 or 2."""
    builder = CircuitBuilder(bit_count)
    first, second, *higher = builder.inputs
    return compile_circuit(builder, [builder.add_and(builder.add_xor(first, second), is_word_zero(builder, higher))])


@functools.lru_cache(8)
def build_first_nonzero_circuit(word_count: int, bit_count: int) -> Circuit:
    """Return for each word whether it is the first that is not zero."""
    builder = CircuitBuilder(word_count * bit_count)
    is_zero = [is_word_zero(builder, word) for word in builder.split_inputs(bit_count)]
    is_nonzero = list(map(builder.add_not, is_zero))
    is_first = [is_word_zero(builder, [*is_nonzero[:index], is_zero[index]]) for index in range(word_count)]
    return compile_circuit(builder, is_first)


@functools.lru_cache(8)
def build_division_circuit(
    bit_count: int,
    quotient_bits: int,
    digit_bits: int,
    minimum_divisor: int,
    flag_divisor: int,
    marked_flag_divisor: int,
) -> Circuit:
    """Return `numerator // divisor`, or `fallback` if the divisor is below `minimum_divisor`, by `divide_words`.

    One more output is a flag: whether the divisor is below `flag_divisor`, or that bit of `fallback`. If a higher
    bit of `fallback` is set, `marked_flag_divisor` replaces `flag_divisor`.
    The three inputs have `bit_count` bits. Requires `numerator < divisor << quotient_bits < 2**bit_count`.
    """
    builder = CircuitBuilder(3 * bit_count)
    numerator, divisor, fallback = builder.split_inputs(bit_count)
    quotient, width = divide_words(builder, numerator, divisor, quotient_bits, digit_bits), bit_count - quotient_bits
    divisor = [*divisor[:width], ZERO]

    def is_divisor_below(limit: int) -> Wire:
        limit = min(limit, 1 << width)
        return compare_words(builder, [ONE if limit >> index & 1 else ZERO for index in range(len(divisor))], divisor)

    flag: Word = [is_divisor_below(flag_divisor)]
    if marked_flag_divisor != flag_divisor:
        is_unmarked = is_word_zero(builder, fallback[quotient_bits + 1 :])
        flag = select_word(builder, is_unmarked, flag, [is_divisor_below(marked_flag_divisor)])
    result = [*quotient, *flag]
    return compile_circuit(
        builder, select_word(builder, is_divisor_below(minimum_divisor), fallback[: len(result)], result)
    )
