"""The binary parts of the tournament whose minima stay in F_p (journal/arithmetic-tournament.md)."""

import functools

from coded_kmeans.circuits.arithmetic import compare_candidates, subtract_serially
from coded_kmeans.circuits.builder import ONE, CircuitBuilder, Wire
from coded_kmeans.circuits.schedule import Circuit, compile_circuit

RIPPLE = 0
"""In place of a `first_run_length`: the comparator with the fewest gates, and one level of depth per gate."""


def list_pair_counts(value_count: int) -> list[int]:
    """Return the comparisons of each round. An unpaired last value advances to the next round."""
    return [value_count // 2, *list_pair_counts(-(-value_count // 2))] if value_count > 1 else []


def _add_sign_gates(word_bits: int, first_run_length: int) -> tuple[CircuitBuilder, Wire]:
    builder = CircuitBuilder(2 * word_bits)
    (*minuend, minuend_top), (*subtrahend, subtrahend_top) = builder.split_inputs(word_bits)
    if first_run_length == RIPPLE:
        _, borrow = subtract_serially(builder, minuend, subtrahend)
    else:
        borrow = compare_candidates(builder, [(ONE, subtrahend)], [(ONE, minuend)], first_run_length)
    return builder, builder.add_xor(builder.add_xor(minuend_top, subtrahend_top), borrow)


@functools.lru_cache(16)
def build_sign_circuit(word_bits: int, first_run_length: int) -> Circuit:
    """Return the top bit of the first word less the second, modulo `2**word_bits`."""
    builder, sign = _add_sign_gates(word_bits, first_run_length)
    return compile_circuit(builder, [sign])


@functools.cache
def _measure_sign_circuit(word_bits: int, first_run_length: int) -> tuple[int, int]:
    """Return its product gates and its depth."""
    circuit = build_sign_circuit.__wrapped__(word_bits, first_run_length)
    return sum(layer.product_count for layer in circuit.layers), circuit.depth


def choose_first_run_length(word_bits: int, depth_price: float) -> int:
    """Return the comparator with the fewest product gates plus `depth_price` gates for each level of depth."""

    def compute_price(first_run_length: int) -> float:
        gate_count, depth = _measure_sign_circuit(word_bits, first_run_length)
        return gate_count + depth_price * depth

    return min(range(RIPPLE, word_bits // 2 + 1), key=compute_price)


@functools.lru_cache(8)
def build_index_circuit(value_count: int) -> Circuit:
    """Return the winner's index, from one bit per comparison, round by round: whether its right value won.

    One-hot flags descend from the final. Bit `i` of the index says whether the winner was a right value in round `i`.
    """
    builder, flags, index_bits = CircuitBuilder(value_count - 1), [ONE], list[Wire]()
    remaining_inputs = list(builder.inputs)
    for pair_count in reversed(list_pair_counts(value_count)):
        pairs = list(zip(flags, remaining_inputs[-pair_count:], strict=False))
        del remaining_inputs[-pair_count:]
        if not remaining_inputs:  # No round needs the flags of the first, so one gate adds its products.
            index_bits.append(builder.add_products(pairs))
            break
        right_flags = [builder.add_and(*pair) for pair in pairs]
        index_bits.append(functools.reduce(builder.add_xor, right_flags))
        children = [(builder.add_xor(flag, right), right) for flag, right in zip(flags, right_flags, strict=False)]
        flags = [flag for pair in children for flag in pair] + flags[pair_count:]
    return compile_circuit(builder, index_bits[::-1])
