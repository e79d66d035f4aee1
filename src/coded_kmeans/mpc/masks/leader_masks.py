"""Leader masks: with them, one run finds the lowest of its F_p values without converting those to binary.

A leader's mask has uniform sharings `a` and `b` in F_p and the bits of a uniform word `w` (leader_pads.py), and two
*corrections* that only this leader has: `1 / root` for `root = sqrt(a * a)`, and an offset. With the secret flip
`f = a / root`, which is 1 or -1,

    a * b + offset = w * unit + (2**60 if f = -1) + an error in [0, 2 * unit).

To compare, the group opens `m = (right - left) + a * b`, and the leader deals the word of `m + offset`. That word less
`w` has the difference, its sign, and in the top bit `s = sign * f`, which the group opens. The leader deals
`s * m / root` and `s * root`, and

    abs(right - left) = (s * m / root) * a - (s * root) * b.

A preparation computes the offset through a value `v = B z` with known bits: it opens `v - a * b` less the flip's term,
and the word of `v` less `w`. For given values, `(a, b, v, w)` and the five opened values determine each other, so those
are uniform. Only T leaders' masks are independent, so no correction or opened value may reach another worker (leak),
and a worker leads one run with a mask (leak).
"""

import functools
from dataclasses import replace
from typing import NamedTuple

import numpy as np

from coded_kmeans.circuits.comparators import build_index_circuit, list_pair_counts
from coded_kmeans.coding.group import LANE_COUNT, GroupParameters
from coded_kmeans.coding.rmfe import ONES, extract_lanes
from coded_kmeans.fields.binary import BINARY_FIELD
from coded_kmeans.fields.field import Array
from coded_kmeans.fields.prime import PRIME_BITS, PRIME_FIELD
from coded_kmeans.mpc.conversion.owners import Direction
from coded_kmeans.mpc.conversion.to_binary import create_binary_direction
from coded_kmeans.mpc.masks.comparisons import (
    compute_sign,
    create_sign_direction,
    extract_signs,
    invert_square_roots,
    sample_words,
    select_minima,
)
from coded_kmeans.mpc.masks.format import WORD_BYTES, MaskFormat
from coded_kmeans.mpc.masks.leader_pads import LeaderPads
from coded_kmeans.mpc.primitives.reshare import keep_slots
from coded_kmeans.mpc.runtime.program import Sharing, concatenate
from coded_kmeans.mpc.slices.primitives import (
    RetainedValues,
    evaluate_circuit,
    get_slice_program,
    join_retained_values,
    load_retained_values,
    open_and_retain,
    plan_retention,
)
from coded_kmeans.mpc.slices.program import SliceProgram

INVERSE_OF_ONES = int(BINARY_FIELD.invert(ONES))
"""An opening multiplies embedded bits by ONES, which a product of embedded bits needs no more."""


def _count_dropped_bits(offset_bytes: int) -> int:
    return max(PRIME_BITS - 8 * offset_bytes, 0)


def _encode_corrections(inverse_roots: Array, offsets: Array, offset_bytes: int) -> Array:
    """Return bytes[unit, :] of two arrays[slot, unit * lane]. An offset loses its lowest bits."""
    roots, offsets = (
        each.reshape(len(each), -1, LANE_COUNT).swapaxes(0, 1).copy()[..., None].view(np.uint8)
        for each in (inverse_roots, offsets >> _count_dropped_bits(offset_bytes))
    )
    return np.concatenate([roots, offsets[..., :offset_bytes]], axis=-1).reshape(len(roots), -1)


def _decode_corrections(corrections: Array, slot_count: int) -> tuple[Array, Array]:
    """Invert `_encode_corrections`."""
    data = corrections.reshape(len(corrections), slot_count, LANE_COUNT, -1).swapaxes(0, 1)
    words = np.zeros((*data.shape[:-1], 2 * WORD_BYTES), np.uint8)
    words[..., : data.shape[-1]] = data
    inverse_roots, offsets = np.moveaxis(words.view(np.uint64).reshape(slot_count, -1, 2), -1, 0)
    return inverse_roots, offsets << _count_dropped_bits(data.shape[-1] - WORD_BYTES)


def _combine_word(word_bits: int, offset_bytes: int, top_bit: Array, *retained: Array) -> Array:
    """Return the corrections. `retained` has the lower bits[slot, unit] of the opened word, and an array for each hop
    in F_p: the inverse roots and the opened differences.
    """
    bits, unit, start, corrections = [*retained[: word_bits - 1], top_bit], 1 << PRIME_BITS - word_bits, 0, []
    for inverse_roots, differences in retained[word_bits - 1 :]:
        words = np.zeros(differences.shape, np.uint64)
        units = slice(start, start := start + words.shape[1] // LANE_COUNT)
        for index, embedded_bits in enumerate(bits):
            words |= extract_lanes(embedded_bits[:, units]).reshape(words.shape).astype(np.uint64) << index
        offsets = PRIME_FIELD.subtract(PRIME_FIELD.add(differences, unit // 2), words * np.uint64(unit))
        corrections.append(_encode_corrections(inverse_roots, offsets, offset_bytes))
    return np.concatenate(corrections)


def _open_lower_bits(minuend: Sharing, subtrahend: Sharing) -> tuple[Sharing, list[RetainedValues]]:
    """Return the top bit[unit, 1] of the difference of two words[bit, unit], and the others, which the leader retains.

    An opened bit determines the borrow into it. So each step of the ripple opens its bit instead of resharing a borrow.
    """
    direction = Direction(minuend.degree, BINARY_FIELD, 1, 1, None, keep_slots)
    hop, all_retained = RetainedValues([slice(0, minuend.shape[1])]), []
    sums = minuend + subtrahend
    equalities, linear_terms, bit = (sums[:-1] + ONES) * INVERSE_OF_ONES, sums[1:] + subtrahend[:-1], sums[:1]
    for index in range(len(equalities)):
        dealt, retained = open_and_retain(bit.reshape(-1, 1), hop, keep_slots, direction)
        bit = linear_terms[index] + equalities[index] * (dealt + subtrahend[index])
        all_retained.append(retained)
    return bit.reshape(-1, 1), all_retained


def compute_corrections(program: SliceProgram, mask_format: MaskFormat, pads: LeaderPads) -> None:
    """Make each slice's leader retain the corrections[unit, :] of its own `pads`."""
    group, word_bits, unit_count = program.group, mask_format.stored_bit_count, mask_format.count_units(program.group)
    values, value_word = sample_words(program, mask_format, word_bits)
    factors, word = (program.load_rows(each)[0] for each in (pads.factors, pads.word))

    program.stage = "corrections"
    root_direction = Direction(group.product_degree, PRIME_FIELD, LANE_COUNT, 1, None, lambda roots: roots)
    squares = (factors[0] * factors[0]).reshape(-1, LANE_COUNT)
    retained = plan_retention(program, unit_count, LANE_COUNT * WORD_BYTES)
    inverse_roots, retained = open_and_retain(squares, retained, invert_square_roots, root_direction)
    half_flip = 1 << PRIME_BITS - 2
    masked = program.load_rows(values) - half_flip - factors[0] * (factors[1] - inverse_roots * half_flip)
    # `values` are uniform polynomials of the product degree, and hide the whole product (leak).
    _, retained = open_and_retain(
        masked.reshape(-1, LANE_COUNT), retained, lambda slots, roots: np.stack([roots, slots]), has_pads=False
    )
    top_bit, lower_bits = _open_lower_bits(value_word, word)
    combine = functools.partial(_combine_word, word_bits, mask_format.count_offset_bytes(group))
    open_and_retain(top_bit, join_retained_values([*lower_bits, retained]), combine)


def _combine_difference(masked: Array, corrections: Array) -> Array:
    """Return values[:, slot, unit * lane]: `m + offset`, `m` and the inverse root."""
    inverse_roots, offsets = _decode_corrections(corrections, len(masked))
    return np.stack([PRIME_FIELD.add(masked, offsets), masked, inverse_roots])


def _create_word_direction(group: GroupParameters, word_bits: int) -> Direction:
    """Return the direction that deals all but the top bit of a word. The leader adds that one itself."""
    direction = create_binary_direction(group, word_bits - 1)
    return replace(direction, translate=lambda retained: direction.translate(retained[0, :, None] << 1))


def _combine_sign(embedded_bits: Array, retained: Array) -> Array:
    """Return secrets[slot, row, unit * lane], whose rows are `s * m / root` and `s * root`."""
    corrected, masked, inverse_roots = retained
    signs = extract_signs(embedded_bits, corrected >> PRIME_BITS - 1)
    signed_roots = PRIME_FIELD.multiply(signs, inverse_roots)
    return np.stack([PRIME_FIELD.multiply(signed_roots, masked), PRIME_FIELD.invert(signed_roots)], axis=1)


class LeaderMasks(NamedTuple):
    """The masks of a run's leader, from `first_unit` on."""

    pads: LeaderPads
    corrections: Sharing
    """In the batch: each worker's own bytes[unit, :]. They are no shares."""
    first_unit: int = 0

    @property
    def unit_count(self) -> int:
        return self.pads.word.shape[1]

    def select_units(self, start: int, stop: int) -> "LeaderMasks":
        columns = slice(start * LANE_COUNT, stop * LANE_COUNT)
        factors, word, product_pads = self.pads
        pads = LeaderPads(factors[:, columns], word[:, start:stop], product_pads[:, columns])
        return LeaderMasks(pads, self.corrections, self.first_unit + start)

    def compare_values(self, left: Sharing, right: Sharing, needs_minima: bool) -> tuple[Sharing, Sharing | None]:
        """Return the degree-D bits[1, unit] of `right < left`, and with `needs_minima` the product-degree minima.

        `left` and `right` are values[unit * lane] times the format's `scale`. The masks serve nothing else (leak).
        """
        program, (factors, word, product_pads) = get_slice_program(left), self.pads
        sign_direction = create_sign_direction(program.group)
        program.stage = "open to binary"
        masked = (right - left + factors[0] * factors[1] + product_pads[0]).reshape(-1, LANE_COUNT)
        hops = plan_retention(program, self.unit_count, sign_direction.target_unit_size * WORD_BYTES)
        corrections = load_retained_values(program, hops, self.corrections, self.first_unit)
        word_direction = _create_word_direction(program.group, len(word))
        masked_word, retained = open_and_retain(
            masked, corrections, _combine_difference, word_direction, has_pads=False, retains=needs_minima
        )
        program.stage = "argmin"
        is_right_lower = compute_sign(masked_word, word[:-1])
        if not needs_minima:
            return is_right_lower, None
        program.stage = "minima"
        # The borrow into the top bit is the majority of the lower one and of the subtraction's last two inputs.
        borrow = (masked_word[-1:] + word[-2:-1] + ONES) * (is_right_lower + masked_word[-1:]) * INVERSE_OF_ONES
        top_bit = (borrow + word[-2:-1] + word[-1:]).reshape(-1, 1)
        dealt, _ = open_and_retain(top_bit, retained, _combine_sign, sign_direction, retains=False)
        return is_right_lower, select_minima(left, right, dealt, factors)


def find_minimum_index(scaled: Sharing, masks: LeaderMasks) -> Sharing:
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
