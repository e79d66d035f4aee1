"""The two adders of `mpc.conversion.shallow_adders`. Each circuit has one addition, so it is built in milliseconds."""

import functools

from coded_kmeans.circuits.arithmetic import add_carry_save, add_words_in_parallel
from coded_kmeans.circuits.builder import CircuitBuilder
from coded_kmeans.circuits.schedule import Circuit, compile_circuit


@functools.lru_cache(8)
def build_carry_save_circuit(bit_count: int) -> Circuit:
    """Map three words of `bit_count` bits to the two words of `add_carry_save`."""
    builder = CircuitBuilder(3 * bit_count)
    sums, carries = add_carry_save(builder, *builder.split_inputs(bit_count))
    return compile_circuit(builder, [*sums, *carries])


@functools.lru_cache(16)
def build_parallel_adder_circuit(bit_count: int, first_bit: int) -> Circuit:
    """Map two words of `bit_count` bits to the bits of their sum from `first_bit` up, without its last carry."""
    builder = CircuitBuilder(2 * bit_count)
    return compile_circuit(builder, add_words_in_parallel(builder, *builder.split_inputs(bit_count))[first_bit:])
