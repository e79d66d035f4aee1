"""Comparison masks, with which a slice finds the lowest of its F_p values without converting them to binary.

A mask has two factors of degree D: a secret *flip* of 1 or -1, and a uniform `b = B z`. Their product `r` is uniform
and independent of the flip. The mask also has the top bits of `r`, and the bit that says whether the flip is -1.

To compare, the group opens `m = (right - left) + r` to the leader, which deals the top bits of `m`. A comparator gives
the sign of the difference. The group opens `s = sign * flip`, and the leader deals `s * m` and `s`. Then

    abs(right - left) = (s * m) * flip - s * b,

so the minimum is a local product. `m` and `s` are uniform, and the same in all runs of a slice (leak). The polynomials
that hold them are neither, so every opening has a fresh pad (leak).

With `unit` the weight of a word's lowest bit, a centered `b` or `-b` exceeds its word by more than `-unit / 2` and less
than `3 * unit / 2`. The leader adds `unit / 2`, and values are multiples of `2 * unit`, so one guard bit suffices.
"""

from dataclasses import replace
from typing import NamedTuple, Protocol, Self

import numpy as np

from coded_kmeans.circuits.comparators import (
    build_index_circuit,
    build_sign_circuit,
    choose_first_run_length,
    list_pair_counts,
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
from coded_kmeans.mpc.masks.format import WORD_BYTES, MaskFormat
from coded_kmeans.mpc.primitives.opening import verify_shares
from coded_kmeans.mpc.primitives.sources import sample_polynomials
from coded_kmeans.mpc.runtime.program import Sharing, compute, concatenate
from coded_kmeans.mpc.runtime.session import ProtocolError
from coded_kmeans.mpc.slices.primitives import (
    evaluate_circuit,
    get_slice_program,
    open_and_retain,
    open_slots,
    plan_retention,
    reshare,
)
from coded_kmeans.mpc.slices.program import SliceProgram

EXTRA_WORD_BITS = 2
"""A guard bit below the magnitude of a difference, and a sign bit above it."""
HALF = (PRIME + 1) // 2
ROUND_TRIP_PRICE_BYTES = 2**11
"""A comparator takes a further step if that shortens each worker's replies by more than this. With 0 all are ripples.

It is a sixteenth of the other circuits' price, since these masks are for passes that the uplinks limit.
"""


class Comparator(Protocol):
    """The masks of some units of one run: shared ones, or its leader's."""

    @property
    def unit_count(self) -> int: ...

    def select_units(self, start: int, stop: int) -> Self: ...

    def compare_values(self, left: Sharing, right: Sharing, needs_minima: bool) -> tuple[Sharing, Sharing | None]:
        """Return the degree-D bits[1, unit] of `right < left`, and with `needs_minima` the product-degree minima.

        `left` and `right` are values[unit * lane] times the format's `scale`. The masks serve nothing else (leak).
        """


class ComparisonMasks(NamedTuple):
    """One slice's shared masks, at degree D."""

    bits: Sharing
    """bits[bit, unit]: the word of `r`, lowest bit first, and then whether the flip is -1."""
    factors: Sharing
    """factors[factor, unit * lane]: the flip and `b`."""

    @property
    def unit_count(self) -> int:
        return self.bits.shape[1]

    def select_units(self, start: int, stop: int) -> "ComparisonMasks":
        return ComparisonMasks(self.bits[:, start:stop], self.factors[:, start * LANE_COUNT : stop * LANE_COUNT])

    def compare_values(self, left: Sharing, right: Sharing, needs_minima: bool) -> tuple[Sharing, Sharing | None]:
        program, group = get_slice_program(left), left.program.group
        word_direction, sign_direction = create_word_direction(group, len(self.bits) - 1), create_sign_direction(group)
        program.stage = "open to binary"
        masked = (right - left + self.factors[0] * self.factors[1]).reshape(-1, LANE_COUNT)
        hops = plan_retention(program, self.unit_count, sign_direction.target_unit_size * WORD_BYTES)
        masked_word, retained = open_and_retain(
            masked, hops, lambda slots: slots[:, None], word_direction, retains=needs_minima
        )
        program.stage = "argmin"
        is_right_lower = compute_sign(masked_word, self.bits[:-1])
        if not needs_minima:
            return is_right_lower, None
        program.stage = "minima"
        flipped_sign = (is_right_lower + self.bits[-1:]).reshape(-1, 1)
        dealt, _ = open_and_retain(flipped_sign, retained, _combine_sign, sign_direction, retains=False)
        return is_right_lower, select_minima(left, right, dealt, self.factors)


def compute_centering(code: ConversionCode, word_bits: int) -> Array:
    """Return offsets[row, 1, unit * lane] for one period of `code`, after which negating `B z` complements its word."""
    unit = 1 << PRIME_BITS - word_bits
    dealt_unit = unit // code.distance
    offsets = (code.excesses * dealt_unit - (unit - dealt_unit) // 2) % PRIME
    return np.repeat(offsets, LANE_COUNT, axis=1).astype(np.uint64)[:, None]


def create_word_direction(group: GroupParameters, word_bits: int) -> Direction:
    """Return the direction in which a leader deals the top `word_bits` of a value that a centered mask hides."""
    direction, offset = create_binary_direction(group, word_bits), 1 << PRIME_BITS - word_bits - 1
    return replace(direction, translate=lambda slots: direction.translate(PRIME_FIELD.add(slots, offset)))


def compute_sign(masked_word: Sharing, mask_word: Sharing) -> Sharing:
    """Return bits[1, unit], the top bit of the difference of two words[bit, unit]."""
    word_bits, unit_count = masked_word.shape
    first_run_length = choose_first_run_length(word_bits, ROUND_TRIP_PRICE_BYTES / unit_count)
    return evaluate_circuit(build_sign_circuit(word_bits, first_run_length), masked_word, mask_word)


def sample_words(
    program: SliceProgram, mask_format: MaskFormat, word_bits: int, degree: int
) -> tuple[Sharing, Sharing]:
    """Return uniform centered values[slice, unit * lane] of `degree` in the batch, and a slice's word[bit, unit]."""
    batch, group, width = program.batch, program.group, mask_format.coordinate_unit_count
    code, shape = mask_format.get_code(group), (program.slice_count, mask_format.count_units(group) * LANE_COUNT)
    direction = replace(create_binary_direction(group, word_bits + group.guard_bits), source_degree=degree)

    def multiply_coordinates(masks: list[list[SourceShares]]) -> list[Array]:
        offsets, values = compute_centering(code, word_bits), np.empty(shape, np.uint64)
        for own_values, sources in zip(values, masks, strict=True):
            shares = code.multiply(PRIME_FIELD, [reader.read(width * LANE_COUNT) for reader, _ in sources])
            own_values[:] = PRIME_FIELD.add(shares.reshape(len(offsets), -1, offsets.shape[-1]), offsets).ravel()
        return [values]

    batch.stage, program.stage = "coordinates", "adders"
    coordinates = MaskCoordinates(batch, PRIME_FIELD, direction, code, program.slice_count, width, LANE_COUNT)
    words = coordinates.collect_shares([values := Sharing(batch, PRIME_FIELD, degree, shape)], multiply_coordinates)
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


def _compute_flips(uniform_values: Sharing) -> Sharing:
    """Return the quadratic characters of the degree-D uniform_values[unit, lane]. The leader learns their squares."""
    direction = Direction(
        uniform_values.program.group.product_degree, PRIME_FIELD, LANE_COUNT, 1, None, invert_square_roots
    )
    return reshare(uniform_values.reshape(1, -1) * open_slots(uniform_values * uniform_values, direction))


def compute_comparison_masks(program: SliceProgram, mask_format: MaskFormat) -> ComparisonMasks:
    """Return one new mask for each slice. A further output of the code, of two bits, converts the flips to binary."""
    batch, group = program.batch, program.group
    mask_format.validate(group)
    values, word = sample_words(program, mask_format, mask_format.bit_count + EXTRA_WORD_BITS, group.degree)
    flip_masks, flip_word = sample_words(program, mask_format, EXTRA_WORD_BITS, group.product_degree)
    uniform_values = sample_polynomials(batch, PRIME_FIELD, *values.shape)
    for each in (values, uniform_values):
        verify_shares([each])  # A wrong share would become a factor (leak).

    program.stage = "flips"
    flips = _compute_flips(program.load_rows(uniform_values).reshape(-1, LANE_COUNT))
    masked = (1 - flips) * (1 << PRIME_BITS - EXTRA_WORD_BITS) + program.load_rows(flip_masks)
    masked_word = open_slots(masked.reshape(-1, LANE_COUNT), create_word_direction(group, EXTRA_WORD_BITS))
    flip_bits = compute_sign(masked_word, flip_word)
    return ComparisonMasks(concatenate([word + flip_bits, flip_bits]), concatenate([flips, program.load_rows(values)]))


def create_sign_direction(group: GroupParameters) -> Direction:
    """Return the direction in which a leader deals the two rows of secrets[slot, row, unit * lane] as they are."""
    return Direction(group.degree, PRIME_FIELD, 2 * LANE_COUNT, 2, None, lambda secrets: secrets)


def extract_signs(embedded_bits: Array, further_bits: Array | int = 0) -> Array:
    """Return signs[slot, unit * lane], which are -1 where embedded_bits[slot, unit] and `further_bits` differ."""
    is_negative = extract_lanes(embedded_bits).reshape(len(embedded_bits), -1).astype(np.uint64) ^ further_bits
    return PRIME_FIELD.subtract(1, 2 * is_negative)


def _combine_sign(embedded_bits: Array, masked_differences: Array) -> Array:
    """Return secrets[slot, row, unit * lane], whose rows are `s * m` and `s`."""
    signs = extract_signs(embedded_bits)
    return np.stack([PRIME_FIELD.multiply(signs, masked_differences[:, 0]), signs], axis=1)


def _subtract_products(dealt: Array, factors: Array) -> Array:
    return PRIME_FIELD.subtract(*PRIME_FIELD.multiply(dealt, factors))


def select_minima(left: Sharing, right: Sharing, dealt: Sharing, factors: Sharing) -> Sharing:
    """Return the minima, if the first row of `dealt * factors` less the second is `abs(right - left)`."""
    magnitudes = compute(_subtract_products, dealt, factors, shape=left.shape, is_product=True)
    return (left + right - magnitudes) * HALF


def find_minimum_index(scaled: Sharing, masks: Comparator) -> Sharing:
    """Return the degree-D index[bit, block] of the lowest of scaled[value, block * lane]. Ties go to the lowest index.

    `scaled` has the values times the format's `scale`. Each comparison takes its own units of `masks` (leak).
    """
    value_count, block_count = len(scaled), scaled.shape[1] // LANE_COUNT
    if (value_count - 1) * block_count > masks.unit_count:
        raise ValueError(f"{masks.unit_count} units cannot hide {(value_count - 1) * block_count} comparisons")
    results, start = [], 0
    for pair_count in list_pair_counts(value_count):
        left, right = (scaled[side : 2 * pair_count : 2].reshape(-1) for side in range(2))
        own_masks = masks.select_units(start, start := start + pair_count * block_count)
        is_right_lower, minima = own_masks.compare_values(left, right, needs_minima=len(scaled) > 2)
        results.append(is_right_lower.reshape(pair_count, block_count))
        if minima is not None:
            minima = minima.reshape(pair_count, -1)
            scaled = concatenate([minima, scaled[-1:]]) if len(scaled) % 2 else minima
    scaled.program.stage = "argmin"
    return evaluate_circuit(build_index_circuit(value_count), *results)
