"""The steps of a comparison in F_p, from which `leader_masks.py` builds its tournament and its preparation.

A *word* is the top bits of a value in F_p. With `unit` the weight of its lowest bit, a centered output of the
conversion code exceeds its word by more than `-unit / 2` and less than `3 * unit / 2`.
"""

import numpy as np

from coded_kmeans.circuits.comparators import (
    build_sign_circuit,
    choose_first_run_length,
)
from coded_kmeans.circuits.library import build_conversion_circuit
from coded_kmeans.coding.conversion_code import ConversionCode
from coded_kmeans.coding.group import LANE_COUNT, GroupParameters
from coded_kmeans.coding.rmfe import extract_lanes
from coded_kmeans.fields.field import Array
from coded_kmeans.fields.prime import PRIME, PRIME_BITS, PRIME_FIELD
from coded_kmeans.mpc.conversion.owners import Direction
from coded_kmeans.mpc.conversion.to_binary import create_binary_direction
from coded_kmeans.mpc.masks.coordinates import MaskCoordinates, SourceShares
from coded_kmeans.mpc.masks.format import MaskFormat
from coded_kmeans.mpc.runtime.program import Sharing, compute
from coded_kmeans.mpc.runtime.session import ProtocolError
from coded_kmeans.mpc.slices.primitives import (
    evaluate_circuit,
)
from coded_kmeans.mpc.slices.program import SliceProgram

HALF = (PRIME + 1) // 2
ROUND_TRIP_PRICE_BYTES = 2**11
"""A comparator takes a further step if that shortens each worker's replies by more than this. With 0 all are ripples.

It is a sixteenth of the other circuits' price, since these masks are for passes that the uplinks limit.
"""


def compute_centering(code: ConversionCode, word_bits: int) -> Array:
    """Return offsets[row, 1, unit * lane] for one period of `code`, after which negating `B z` complements its word."""
    unit = 1 << PRIME_BITS - word_bits
    dealt_unit = unit // code.distance
    offsets = (code.excesses * dealt_unit - (unit - dealt_unit) // 2) % PRIME
    return np.repeat(offsets, LANE_COUNT, axis=1).astype(np.uint64)[:, None]


def compute_sign(masked_word: Sharing, mask_word: Sharing) -> Sharing:
    """Return bits[1, unit], the top bit of the difference of two words[bit, unit]."""
    word_bits, unit_count = masked_word.shape
    first_run_length = choose_first_run_length(word_bits, ROUND_TRIP_PRICE_BYTES / unit_count)
    return evaluate_circuit(build_sign_circuit(word_bits, first_run_length), masked_word, mask_word)


def sample_words(program: SliceProgram, mask_format: MaskFormat, word_bits: int) -> tuple[Sharing, Sharing]:
    """Return uniform centered values[slice, unit * lane] of the product degree, and a slice's word[bit, unit]."""
    batch, group, width = program.batch, program.group, mask_format.coordinate_unit_count
    code, shape = mask_format.get_code(group), (program.slice_count, mask_format.count_units(group) * LANE_COUNT)
    direction = create_binary_direction(group, word_bits + group.guard_bits)

    def multiply_coordinates(masks: list[list[SourceShares]]) -> list[Array]:
        offsets, values = compute_centering(code, word_bits), np.empty(shape, np.uint64)
        for own_values, sources in zip(values, masks, strict=True):
            shares = code.multiply(PRIME_FIELD, [reader.read(width * LANE_COUNT) for reader, _ in sources])
            own_values[:] = PRIME_FIELD.add(shares.reshape(len(offsets), -1, offsets.shape[-1]), offsets).ravel()
        return [values]

    batch.stage, program.stage = "coordinates", "adders"
    coordinates = MaskCoordinates(batch, PRIME_FIELD, direction, code, program.slice_count, width, LANE_COUNT)
    values = Sharing(batch, PRIME_FIELD, group.product_degree, shape)
    words = coordinates.collect_shares([values], multiply_coordinates)
    circuit = build_conversion_circuit(code, word_bits).order_outputs_by_bit(word_bits)
    return values, evaluate_circuit(circuit, program.load_rows(words).reshape(-1, width)).reshape(word_bits, -1)


def invert_square_roots(squares: Array) -> Array:
    """Return the inverse of the root that is itself a square. Raise ProtocolError if one of `squares` is zero."""
    if not squares.all():
        raise ProtocolError("the random value of a flip is zero")
    roots = squares
    for _ in range(PRIME_BITS - 2):  # The exponent is (p + 1) / 4.
        roots = PRIME_FIELD.multiply(roots, roots)
    return PRIME_FIELD.invert(roots)


def create_sign_direction(group: GroupParameters) -> Direction:
    """Return the direction in which a leader deals the two rows of secrets[slot, row, unit * lane] as they are."""
    return Direction(group.degree, PRIME_FIELD, 2 * LANE_COUNT, 2, None, lambda secrets: secrets)


def extract_signs(embedded_bits: Array, further_bits: Array) -> Array:
    """Return signs[slot, unit * lane], which are -1 where embedded_bits[slot, unit] and `further_bits` differ."""
    is_negative = extract_lanes(embedded_bits).reshape(len(embedded_bits), -1).astype(np.uint64) ^ further_bits
    return PRIME_FIELD.subtract(1, 2 * is_negative)


def _subtract_products(dealt: Array, factors: Array) -> Array:
    return PRIME_FIELD.subtract(*PRIME_FIELD.multiply(dealt, factors))


def select_minima(left: Sharing, right: Sharing, dealt: Sharing, factors: Sharing) -> Sharing:
    """Return the minima, if the first row of `dealt * factors` less the second is `abs(right - left)`."""
    magnitudes = compute(_subtract_products, dealt, factors, shape=left.shape, is_product=True)
    return (left + right - magnitudes) * HALF
