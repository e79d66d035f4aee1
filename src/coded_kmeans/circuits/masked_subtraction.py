"""The subtraction of a mask's bits from those of a masked value, at the lowest depth.

A span of bits has a flag, whether both words are equal in it, and the mask's bit at its highest difference. That bit is
arbitrary in an equal span, so single bits need no gate, and `2**d - 1` bits have depth d.
"""

import functools

from coded_kmeans.circuits.builder import ZERO, CircuitBuilder, Wire
from coded_kmeans.circuits.schedule import Circuit, compile_circuit


@functools.lru_cache(32)
def build_masked_subtraction_circuit(bit_count: int, first_bit: int) -> Circuit:
    """Return the circuit for `masked - mask`, two words of one guard bit and `bit_count` further bits.

    It has three outputs `a`, `b` and `c` for each of those bits from `first_bit` up, and the bit is `a + b c`. The
    caller multiplies them, so that an opening can replace the last reshare.
    """
    builder = CircuitBuilder(2 * (bit_count + 1))
    masked, mask = builder.split_inputs(bit_count + 1)
    differs = list(map(builder.add_xor, masked, mask))
    # Span 0 differs and has no borrow. Span i starts as bit i - 1, and ends as all bits below i.
    is_equal, borrows = [ZERO, *map(builder.add_not, differs[:-1])], [ZERO, *mask[:-1]]
    last_level = bit_count.bit_length() - 1

    def list_factors(index: int, level: int) -> tuple[Wire, Wire]:
        if not index >> level & 1:
            return ZERO, ZERO
        return is_equal[index], builder.add_xor(borrows[index], borrows[(index >> level << level) - 1])

    for level in range(last_level):
        for index in (each for each in range(bit_count + 1) if each >> level & 1):
            borrows[index] = builder.add_xor(borrows[index], builder.add_and(*list_factors(index, level)))
            is_equal[index] = builder.add_and(is_equal[index], is_equal[(index >> level << level) - 1])
    outputs: list[Wire] = []
    for index in range(first_bit + 1, bit_count + 1):
        outputs += builder.add_xor(differs[index], borrows[index]), *list_factors(index, last_level)
    return compile_circuit(builder, outputs)
