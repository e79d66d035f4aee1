"""Value masks, which convert integers to binary within a slice.

A value mask is a random `r = B z` in F_p, and the top bits of `r` in GF(2**8), which adders compute from those of the
coordinates. B has a distance above T, so `r` is uniform over the polynomials of the product degree, even given T
coordinates (leak). The group opens `m = value * scale + offset + r` to the leader, which deals the top bits of `m`.
A subtraction gives the value's bits.

In units of the lowest kept bit, truncation and reduction modulo p make the mask's word lower than `r` by less than 3.
The offset adds 1, so the two guard bits of the difference absorb the error.
"""

import functools
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from coded_kmeans.circuits.library import build_conversion_circuit
from coded_kmeans.coding.conversion_code import ConversionCode
from coded_kmeans.coding.group import LANE_COUNT
from coded_kmeans.fields.binary import BINARY_FIELD
from coded_kmeans.fields.field import Array
from coded_kmeans.fields.prime import PRIME, PRIME_BITS, PRIME_FIELD
from coded_kmeans.mpc.conversion.to_binary import create_binary_direction
from coded_kmeans.mpc.masks.coordinates import MaskCoordinates
from coded_kmeans.mpc.masks.encoding import EncodedShares, decode_mask_shares, encode_coordinates
from coded_kmeans.mpc.masks.format import STORED_GUARD_BITS, MaskFormat
from coded_kmeans.mpc.runtime.program import Sharing, compute
from coded_kmeans.mpc.slices.primitives import evaluate_circuit, get_slice_program, open_and_translate
from coded_kmeans.mpc.slices.program import SliceProgram


class ValueMasks(NamedTuple):
    """The masks of a batch. Each slice has equally many."""

    format: MaskFormat
    encodings: Sequence[Sharing]
    """The F_p part of each mask, in the batch."""
    bits: Sharing
    """The degree-D bits[bit, mask * unit] of one slice."""


def compute_offsets(code: ConversionCode, bit_count: int) -> Array:
    """Return offsets[row, 1, unit * lane] for one period of `code`: what is added to a value after its scaling."""
    unit = 1 << PRIME_BITS - bit_count - STORED_GUARD_BITS
    offsets = (unit + code.excesses * (2 * unit // code.distance)) % PRIME
    return np.repeat(offsets, LANE_COUNT, axis=1).astype(np.uint64)[:, None]


def compute_value_masks(program: SliceProgram, mask_format: MaskFormat) -> ValueMasks:
    """Return one new mask for each slice."""
    batch, group, code = program.batch, program.group, mask_format.get_code(program.group)
    direction = create_binary_direction(group, mask_format.count_dealt_bits(group))
    width, bit_count = mask_format.coordinate_unit_count, mask_format.stored_bit_count
    shape = (mask_format.estimate_encoding_bytes(group),)
    encodings = [EncodedShares(batch, BINARY_FIELD, 0, shape) for _ in range(program.slice_count)]
    encode = functools.partial(encode_coordinates, mask_format, group)

    batch.stage, program.stage = "coordinates", "adders"
    coordinates = MaskCoordinates(batch, PRIME_FIELD, direction, code, program.slice_count, width, LANE_COUNT)
    words = coordinates.collect_shares(encodings, lambda masks: list(map(encode, masks)))
    circuit = build_conversion_circuit(code, bit_count, group.guard_bits - 1).order_outputs_by_bit(bit_count)
    bits = evaluate_circuit(circuit, program.load_rows(words).reshape(-1, width))
    return ValueMasks(mask_format, encodings, bits.reshape(bit_count, -1))


def open_masked_values(scaled: Sharing, masks: ValueMasks) -> tuple[Sharing, Sharing]:
    """Return the degree-D bits[bit, unit] of the masked values and of their masks, lowest first.

    `scaled` has them times the format's `scale`, in whole units and at most the product degree. It must be the same
    polynomials in all runs of a slice (leak), and `masks` serve nothing else (leak).
    """
    program, group, bit_count = get_slice_program(scaled), scaled.program.group, masks.format.bit_count
    mask_count, unit_count = len(masks.encodings) // program.slice_count, scaled.size // LANE_COUNT
    if unit_count > masks.bits.shape[1]:
        raise ValueError(f"{mask_count} masks of {masks.format} cannot hide {unit_count} units")

    def decode_masks(slice_index: int, *encodings: Array) -> Array:
        offsets = compute_offsets(masks.format.get_code(group), bit_count)
        own = [
            decode_mask_shares(masks.format, group, each) for each in encodings[slice_index * mask_count :][:mask_count]
        ]
        shares = np.reshape(own, (mask_count, len(offsets), -1, offsets.shape[-1]))
        return PRIME_FIELD.add(shares, offsets).reshape(-1, LANE_COUNT)[:unit_count]

    program.stage = "open to binary"
    template = scaled.derive(degree=group.product_degree, shape=(unit_count, LANE_COUNT))
    prime_masks = program.load(decode_masks, masks.encodings, template)
    masked = compute(
        lambda values, shares: PRIME_FIELD.add(values.reshape(shares.shape), shares),
        scaled,
        prime_masks,
        shape=template.shape,
    )
    words = open_and_translate(masked, create_binary_direction(group, masks.format.stored_bit_count))
    return words, masks.bits[:, :unit_count]
