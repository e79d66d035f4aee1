"""The adders of the conversion to binary at logarithmic depth, for programs whose time is their hop count.

Carry-save adders evaluate the code, and one parallel prefix adder finishes each sum. At 54 bits and T = 15 that has
depth 12 in place of 57, for more than twice the gates (journal/k-means-plus-plus.md). The code must have no period.
"""

import functools

from coded_kmeans.circuits.arithmetic import subtract_words
from coded_kmeans.circuits.builder import ZERO, CircuitBuilder, Wire, Word
from coded_kmeans.circuits.schedule import Circuit, compile_circuit
from coded_kmeans.coding.conversion_code import ConversionCode


def _add_carry_save(builder: CircuitBuilder, left: list[Word], right: list[Word]) -> list[Word]:
    """Return at most two words whose sum, without its last carry, is that of all words of `left` and `right`."""
    words = left + right
    while len(words) > 2:
        sums, carries = [], [ZERO]
        for first, second, third in zip(*words[:3], strict=True):
            differs = builder.add_xor(first, third)
            sums.append(builder.add_xor(differs, second))
            carries.append(builder.add_xor(third, builder.add_and(differs, builder.add_xor(second, third))))
        words = [*words[3:], sums, carries[:-1]]
    return words


@functools.lru_cache(8)
def build_shallow_conversion_circuit(code: ConversionCode, bit_count: int, first_bit: int) -> Circuit:
    """As `build_conversion_circuit`, but output only the bits of each value from `first_bit` upwards."""
    guard_bits = code.distance.bit_length() - 1
    builder = CircuitBuilder(code.length * (bit_count + guard_bits))
    coordinates = [[word] for word in builder.split_inputs(bit_count + guard_bits)]
    outputs: list[Wire] = []
    for left, right in code.apply(coordinates, functools.partial(_add_carry_save, builder)):
        inverted, _ = subtract_words(builder, list(map(builder.add_not, left)), right)
        outputs += map(builder.add_not, inverted[guard_bits + first_bit :])
    return compile_circuit(builder, outputs)
