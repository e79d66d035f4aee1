"""The subtraction of a mask's bits from those of a masked value, at the lowest depth."""

import functools

from coded_kmeans.circuits.arithmetic import BorrowSpans
from coded_kmeans.circuits.builder import CircuitBuilder, Wire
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
    spans = BorrowSpans(builder, differs[:-1], mask[:-1])
    spans.merge_spans(last_level := spans.level_count - 1)
    outputs: list[Wire] = []
    for index in range(first_bit + 1, bit_count + 1):
        outputs += builder.add_xor(differs[index], spans.borrows[index]), *spans.list_factors(index, last_level)
    return compile_circuit(builder, outputs)
