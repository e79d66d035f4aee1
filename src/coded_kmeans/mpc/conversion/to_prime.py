"""Conversion of GF(2**8) sharings of bits to F_p sharings of the same bits.

The bits are split into the coordinates of a Reed-Muller code over F_2. Owners deal each coordinate's bits in F_p,
where the code's additions are XORs: `(a - b)**2`, one product each. The XORs of one depth share a reshare.
"""

import functools
from collections import defaultdict
from collections.abc import Callable

import numpy as np

from coded_kmeans.coding.conversion_code import ConversionCode, get_conversion_code
from coded_kmeans.coding.group import LANE_COUNT, GroupParameters
from coded_kmeans.coding.rmfe import EMBED, extract_lanes
from coded_kmeans.fields.binary import BINARY_FIELD
from coded_kmeans.fields.field import Array
from coded_kmeans.fields.prime import PRIME_FIELD
from coded_kmeans.fields.random import RandomStream
from coded_kmeans.mpc.conversion.coordinates import exchange_coordinates
from coded_kmeans.mpc.conversion.owners import Direction
from coded_kmeans.mpc.primitives.reshare import reshare
from coded_kmeans.mpc.runtime.program import Sharing, compute

TermIndex = tuple[int, int]
"""A term's depth in the addition network, and its index among the terms of that depth."""


@functools.cache
def _schedule_additions(code: ConversionCode) -> tuple[list[list[tuple[TermIndex, TermIndex]]], list[TermIndex]]:
    """Return the operands of the additions of each depth from 1, and the outputs."""
    levels: defaultdict[int, list[tuple[TermIndex, TermIndex]]] = defaultdict(list)

    def add_terms(left: TermIndex, right: TermIndex) -> TermIndex:
        depth = max(left[0], right[0]) + 1
        levels[depth].append((left, right))
        return depth, len(levels[depth]) - 1

    outputs = code.apply([(0, index) for index in range(code.length)], add_terms)
    return [levels[depth] for depth in sorted(levels)], outputs


def _gather_terms(indexes: list[TermIndex], *levels: Array) -> Array:
    return np.stack([levels[depth][index] for depth, index in indexes])


def _subtract_terms(pairs: list[tuple[TermIndex, TermIndex]], *levels: Array) -> Array:
    return PRIME_FIELD.subtract(*(_gather_terms([pair[side] for pair in pairs], *levels) for side in range(2)))


def create_prime_direction(group: GroupParameters) -> Direction:
    """Return the direction in which owners see embedded bits of degree D, and deal each lane as a polynomial."""

    def sample_secrets(count: int, stream: RandomStream) -> Array:
        return BINARY_FIELD.apply_linear_map(EMBED, BINARY_FIELD.sample(stream, group.slot_count, count))

    def translate(embedded: Array) -> Array:
        return extract_lanes(embedded).astype(np.uint64)

    return Direction(group.degree, PRIME_FIELD, LANE_COUNT, 1, sample_secrets, translate)


def add_coordinate_bits(
    code: ConversionCode, coordinates: Sharing, reduce_degree: Callable[[Sharing], Sharing] = reshare
) -> Sharing:
    """Return bits[row of the code, :], the product over F_2 of B and the F_p bits coordinates[coordinate, :]."""
    levels, width = [coordinates], coordinates.shape[1]
    additions, outputs = _schedule_additions(code)
    for pairs in additions:
        differences = compute(functools.partial(_subtract_terms, pairs), *levels, shape=(len(pairs), width))
        levels.append(reduce_degree(differences * differences))
    return compute(functools.partial(_gather_terms, outputs), *levels, shape=(len(outputs), width))


def convert_to_prime(bits: Sharing, code: ConversionCode | None = None) -> Sharing:
    """Return degree-D F_p bits[..., unit * lane] of the degree-D embedded bits[..., unit].

    `code` must have a distance above T over F_2, which the codes of the other direction lack (leak).
    """
    program, group = bits.program, bits.program.group
    code = code or get_conversion_code(group, is_prime=False)
    program.stage = "convert to prime"
    coordinates = exchange_coordinates(bits.reshape(bits.size, 1), code, create_prime_direction(group))
    rows = add_coordinate_bits(code, coordinates.reshape(code.length, -1))
    return rows.reshape(-1)[: bits.size * LANE_COUNT].reshape(*bits.shape[:-1], -1)
