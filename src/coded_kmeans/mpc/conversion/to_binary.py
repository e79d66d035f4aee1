"""Conversion of F_p sharings of integers to GF(2**8) sharings of their bits.

A value `s` of `w` bits is moved to the top of the field element, as `(s + 1) * 2**(61 - w) - 1`, and split into the
coordinates of a code. Owners deal only the top `w + g` bits of a coordinate, and ripple adders evaluate the code on
those. Truncation and reduction modulo p lower a sum of 2**g coordinates by less than 2**g units of the lowest dealt
bit, which the g guard bits, all ones, absorb.

In binary, a code negates a word by NOT, which is the exact negation of a 61-bit coordinate modulo p. The NOT of a
partial sum is too high by a public amount, which is subtracted from the value beforehand.
"""

from dataclasses import replace

import numpy as np

from coded_kmeans.circuits.library import build_conversion_circuit
from coded_kmeans.coding.conversion_code import ConversionCode, get_conversion_code
from coded_kmeans.coding.group import LANE_COUNT, GroupParameters
from coded_kmeans.coding.rmfe import EMBED
from coded_kmeans.coding.rotation_code import MAXIMUM_BIT_COUNT, get_rotation_code
from coded_kmeans.fields.binary import BINARY_FIELD
from coded_kmeans.fields.field import Array
from coded_kmeans.fields.prime import PRIME_BITS, PRIME_FIELD, pack_lanes
from coded_kmeans.mpc.conversion.coordinates import exchange_coordinates
from coded_kmeans.mpc.conversion.owners import Direction
from coded_kmeans.mpc.conversion.shallow_adders import add_coordinates
from coded_kmeans.mpc.primitives.evaluator import evaluate_circuit
from coded_kmeans.mpc.runtime.program import Sharing, rearrange


def choose_code(group: GroupParameters, unit_count: int, bit_count: int) -> ConversionCode:
    """Return the code with the least traffic for `unit_count` units. The rotation code pads them to many more."""

    def estimate_traffic(code: ConversionCode) -> float:
        dealing_count = 1 + code.instance_count * len(code.pivots) / group.size
        return code.count_coordinate_units(unit_count) * (
            2 * code.instance_count * code.addition_count / group.stripe_count + dealing_count
        )

    rotation_code = get_rotation_code(group) if bit_count <= MAXIMUM_BIT_COUNT else None
    return min(filter(None, [get_conversion_code(group, is_prime=True), rotation_code]), key=estimate_traffic)


def compute_offsets(code: ConversionCode, bit_count: int) -> Array:
    """Return offsets[row, unit * lane] for one period of `code`: what is added to a value after its scaling."""
    scale = 1 << PRIME_BITS - bit_count
    return np.repeat(scale - 1 - code.excesses * (scale // code.distance), LANE_COUNT, axis=1).astype(np.uint64)


def create_binary_direction(group: GroupParameters, word_bits: int) -> Direction:
    """Return the direction in which owners see whole polynomials of the product degree and deal the top `word_bits`."""

    def translate(secrets: Array) -> Array:
        nibbles = pack_lanes(secrets.reshape(*secrets.shape[:2], -1, LANE_COUNT), PRIME_BITS - word_bits, word_bits)
        return BINARY_FIELD.apply_linear_map(EMBED, nibbles)

    return Direction(group.product_degree, BINARY_FIELD, word_bits, word_bits, None, translate)


def create_scaling_direction(group: GroupParameters, code: ConversionCode, bit_count: int) -> Direction:
    """Return the direction that first moves values of `bit_count` bits to the top of the field element."""
    if bit_count + group.guard_bits > PRIME_BITS:
        raise ValueError(f"bit_count {bit_count} and {group.guard_bits} guard bits exceed the {PRIME_BITS}-bit field")
    scale, offsets = 1 << PRIME_BITS - bit_count, compute_offsets(code, bit_count)[:, None]

    def scale_rows(shares: Array) -> Array:
        periods = PRIME_FIELD.multiply(shares, scale).reshape(len(shares), -1, offsets.shape[-1])
        return PRIME_FIELD.add(periods, offsets).reshape(shares.shape)

    return replace(create_binary_direction(group, bit_count + group.guard_bits), prepare_rows=scale_rows)


def _exchange_words(values: Sharing, bit_count: int, code: ConversionCode) -> Sharing:
    program = values.program
    program.stage = "open to binary"
    coordinates = exchange_coordinates(values, code, create_scaling_direction(program.group, code, bit_count))
    program.stage = "adders"
    return coordinates


def convert_to_binary(values: Sharing, bit_count: int, code: ConversionCode | None = None) -> Sharing:
    """Return degree-D bits[bit, unit], lowest first, of F_p values[unit, lane] of at most the product degree.

    The result is exact for values below `2**bit_count - 1`. The conversion is private for all values, if `code` has
    a distance above T over F_p (leak). By default `choose_code` picks it.
    """
    code = code or choose_code(values.program.group, len(values), bit_count)
    coordinates = _exchange_words(values, bit_count, code)
    sums = evaluate_circuit(build_conversion_circuit(code, bit_count).order_outputs_by_bit(bit_count), coordinates)
    return rearrange(lambda shares: shares.reshape(bit_count, -1)[:, : len(values)], sums)


def convert_with_shallow_adders(values: Sharing, bit_count: int, first_bit: int = 0) -> Sharing:
    """As `convert_to_binary`, in fewer hops and with more traffic. Return only the bits from `first_bit` up."""
    code = get_conversion_code(values.program.group, is_prime=True)
    coordinates = _exchange_words(values, bit_count, code)
    return add_coordinates(code, coordinates, first_bit, evaluate_circuit)[:, : len(values)]
