"""Comparisons and bit decompositions of F_p sharings, in a number of hops that is logarithmic in their width.

They use the masks of a program that has a pool, and are direct conversions otherwise.
"""

import functools

import numpy as np

from coded_kmeans.coding.group import LANE_COUNT
from coded_kmeans.coding.rmfe import ONES
from coded_kmeans.lloyd.parameters import JobParameters
from coded_kmeans.mpc.conversion.to_binary import convert_with_shallow_adders
from coded_kmeans.mpc.conversion.to_prime import convert_to_prime
from coded_kmeans.mpc.masks.lockstep import get_mask_pool
from coded_kmeans.mpc.primitives.evaluator import reembed_slots
from coded_kmeans.mpc.primitives.reshare import reduce_degree, reshare
from coded_kmeans.mpc.primitives.sources import encode_constant, generate_constants
from coded_kmeans.mpc.runtime.program import Sharing, concatenate, pad_rows


def _decompose_units(units: Sharing, bit_count: int, first_bit: int) -> Sharing:
    """Return bits[bit, unit] of units[unit, lane]: embedded bits of degree D, or products that map to them."""
    pool = get_mask_pool(units.program)
    if pool and pool.covers_values(len(units), bit_count):
        return pool.decompose_units(units, bit_count, first_bit)
    return convert_with_shallow_adders(units, bit_count, first_bit)


def _convert_to_products(bits: Sharing) -> Sharing:
    """Return the F_p bits[..., unit * lane] of a result of `_decompose_units`, at up to the product degree."""
    if pool := get_mask_pool(bits.program):
        return pool.convert_products(bits if bits.degree > bits.program.group.degree else bits * ONES)
    return convert_to_prime(bits)


def decompose_in_binary(values: Sharing, bit_count: int, first_bit: int = 0) -> Sharing:
    """Return the embedded bits[bit, unit] from `first_bit` up of the flat `values`, each below `2**bit_count - 1`."""
    return reduce_degree(_decompose_units(pad_rows(values, LANE_COUNT), bit_count, first_bit), reembed_slots)


def convert_bits(bits: Sharing) -> Sharing:
    """As `convert_to_prime`."""
    return reduce_degree(_convert_to_products(bits))


def decompose_words(words: Sharing, bit_count: int) -> Sharing:
    """Return the inputs[word, bit, unit] of a circuit that runs once per column of words[word, column]."""
    padding = encode_constant(words.program, words.field, 0, len(words), -words.shape[1] % LANE_COUNT)
    bits = decompose_in_binary(concatenate([words, padding], axis=1), bit_count)
    return bits.reshape(bit_count, len(words), -1).swap_axes(0, 1)


def decompose_values(values: Sharing, bit_count: int, first_bit: int = 0) -> Sharing:
    """As `decompose_in_binary`, but return degree-D F_p bits[bit, ...] in the shape of `values`."""
    bits = convert_bits(_decompose_units(pad_rows(values, LANE_COUNT), bit_count, first_bit))
    return bits[:, : values.size].reshape(len(bits), *values.shape)


def _offset_differences(differences: Sharing, bit_count: int) -> Sharing:
    """Return values whose bit `bit_count` is set where `differences`, of integers of `bit_count` bits, are positive."""
    return differences + ((1 << bit_count) - 1)


def find_positive(differences: Sharing, bit_count: int) -> Sharing:
    """Return a degree-D sharing that is 1 where `differences`, of integers of `bit_count` bits, are positive, or 0."""
    return decompose_values(_offset_differences(differences, bit_count), bit_count + 1, bit_count)[0]


def compare_and_decompose(differences: Sharing, values: Sharing, bit_count: int) -> tuple[Sharing, Sharing]:
    """Return `find_positive` of the flat `differences`, and bits[bit, value] of the flat `values`, in one conversion.

    Both may have the product degree.
    """
    units = pad_rows(_offset_differences(differences, bit_count), LANE_COUNT)
    bits = _decompose_units(concatenate([units, pad_rows(values, LANE_COUNT)]), bit_count + 1, 0)
    products = _convert_to_products(concatenate([bits[-1, : len(units)], bits[:-1, len(units) :].reshape(-1)]))
    return products[: len(differences)], products[units.size :].reshape(bit_count, -1)[:, : len(values)]


def subtract_pairs(keys: Sharing) -> Sharing:
    """Return differences[i, j] that are positive if a stable sort puts keys[i] after keys[j].

    The keys must be below `2**bit_count - 1` for the `bit_count` of the comparison.
    """
    is_later = generate_constants(keys.program, keys.field, functools.partial(np.tri, len(keys), k=-1))
    return keys[:, None] + is_later - keys[None]


def clamp_coordinates(points: Sharing, parameters: JobParameters, dropped_bits: int = 0) -> Sharing:
    """Return the minimum of points[point, feature] and `parameters.coordinate_limits`, both without `dropped_bits`.

    The result is a public function of `points`, so it reveals nothing that they would not.
    """
    if not parameters.has_narrow_features:
        return points
    program = points.program
    limits = generate_constants(program, points.field, lambda: np.array([parameters.coordinate_limits]) >> dropped_bits)
    excesses = points - limits
    is_above, program.stage = find_positive(excesses, parameters.precision_bits - dropped_bits), "clamp"
    return points - reshare(is_above * excesses)
