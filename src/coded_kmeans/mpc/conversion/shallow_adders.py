"""The adders of the conversion to binary at logarithmic depth, for programs whose time is their hop count.

Carry-save adders evaluate the code, and one parallel prefix adder finishes each sum. At 54 bits and T = 15 that has
depth 12 in place of 57, for more than twice the gates (journal/k-means-plus-plus.md). The code must have no period.
The additions of one depth are the units of one small circuit: a circuit of all of them took 2 s to build.
"""

import functools
from collections import defaultdict
from collections.abc import Callable, Sequence
from typing import TypeAlias

import numpy as np

from coded_kmeans.circuits.schedule import Circuit
from coded_kmeans.circuits.shallow_conversion import build_carry_save_circuit, build_parallel_adder_circuit
from coded_kmeans.coding.conversion_code import ConversionCode
from coded_kmeans.fields.field import Array
from coded_kmeans.mpc.runtime.program import Sharing, compute

WordIndex: TypeAlias = tuple[int, int, int]
"""The depth of an adder, 0 for its sums or 1 for its carries, and its index. The coordinates have depth 0."""
Operands: TypeAlias = Sequence[Sequence[WordIndex]]
"""The words of each addition."""


def prefers_shallow_adders(code: ConversionCode, depth_price: float) -> bool:
    """They save about one level per bit, for one or two further product gates per bit and addition."""
    return code.period == 1 and 2 * code.addition_count <= depth_price


def _schedule_adders(code: ConversionCode) -> tuple[list[Operands], Operands]:
    """Return the operands of the carry-save adders of each depth from 1, and those of the final adders."""
    levels: defaultdict[int, list[list[WordIndex]]] = defaultdict(list)

    def add_terms(left: list[WordIndex], right: list[WordIndex]) -> list[WordIndex]:
        words = left + right
        while len(words := sorted(words)) > 2:
            levels[depth := words[2][0] + 1].append(words[:3])
            words = [*words[3:], *((depth, part, len(levels[depth]) - 1) for part in range(2))]
        return words

    outputs = code.apply([[(0, 0, index)] for index in range(code.length)], add_terms)
    return [levels[depth] for depth in sorted(levels)], outputs


def _gather_words(operands: Operands, depths: list[int], *arrays: Array) -> Array:
    levels, (_, bit_count, _, unit_count) = dict(zip(depths, arrays, strict=True)), arrays[0].shape
    words = np.empty((len(operands[0]), bit_count, len(operands), unit_count), np.uint8)
    for addition_index, word_indexes in enumerate(operands):
        for word, (depth, part, index) in zip(words, word_indexes, strict=True):
            word[:, addition_index] = levels[depth][part, :, index]
    return words.reshape(len(words), bit_count, -1)


def add_coordinates(
    code: ConversionCode, coordinates: Sharing, first_bit: int, evaluate: Callable[[Circuit, Sharing], Sharing]
) -> Sharing:
    """Return bits[bit, row of the code * unit] of the product of `code` and coordinates[coordinate, bit, unit].

    The guard bits and the `first_bit` bits above them are dropped. `evaluate` runs a circuit in lockstep or in a slice.
    """
    (_, bit_count, unit_count), (additions, outputs) = coordinates.shape, _schedule_adders(code)
    levels = [coordinates.swap_axes(0, 1)[None]]

    def gather_operands(operands: Operands) -> Sharing:
        depths = sorted({depth for words in operands for depth, _, _ in words})
        gather = functools.partial(_gather_words, operands, depths)
        shape = len(operands[0]), bit_count, len(operands) * unit_count
        return compute(gather, *(levels[depth] for depth in depths), shape=shape)

    for operands in additions:
        words = evaluate(build_carry_save_circuit(bit_count), gather_operands(operands))
        levels.append(words.reshape(2, bit_count, len(operands), unit_count))
    circuit = build_parallel_adder_circuit(bit_count, code.distance.bit_length() - 1 + first_bit)
    return evaluate(circuit, gather_operands(outputs))
