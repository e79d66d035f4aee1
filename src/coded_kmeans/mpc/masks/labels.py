"""Label masks, which convert bits to F_p within a slice.

A label mask is a random bit `r`, shared in both fields. It is `B z` over F_2, and each coordinate of `z` comes from
another dealer, so it is uniform even given T coordinates (leak). To convert `b`, the group opens `m = b + r` to the
leader, which deals `m` in F_p, and `b = (m - r)**2`.
"""

from typing import NamedTuple

import numpy as np

from coded_kmeans.coding.conversion_code import get_conversion_code
from coded_kmeans.coding.group import LANE_COUNT
from coded_kmeans.fields.binary import BINARY_FIELD
from coded_kmeans.fields.field import Array
from coded_kmeans.mpc.conversion.to_prime import add_coordinate_bits, create_prime_direction
from coded_kmeans.mpc.masks.coordinates import MaskCoordinates, SourceShares
from coded_kmeans.mpc.primitives.opening import verify_shares
from coded_kmeans.mpc.runtime.program import Sharing
from coded_kmeans.mpc.slices.primitives import open_and_translate, reshare
from coded_kmeans.mpc.slices.program import SliceProgram


class LabelMasks(NamedTuple):
    """One slice's random embedded bits[unit], and the same bits[unit * lane] in F_p. Both have degree D."""

    binary: Sharing
    prime: Sharing


def compute_label_masks(program: SliceProgram, unit_count: int) -> LabelMasks:
    """Return new masks of `unit_count` units for each slice."""
    batch, group = program.batch, program.group
    code, direction = get_conversion_code(group, is_prime=False), create_prime_direction(group)
    width = -(-unit_count // len(code.pivots))
    binary = Sharing(batch, BINARY_FIELD, group.degree, (program.slice_count, unit_count))

    def multiply_coordinates(masks: list[list[SourceShares]]) -> list[Array]:
        data = b"".join(reader.read(width).data for sources in masks for reader, _ in sources)
        coordinates = np.frombuffer(data, np.uint8).reshape(len(masks), code.length, width).swapaxes(0, 1)
        return [code.multiply(BINARY_FIELD, list(coordinates)).swapaxes(0, 1).reshape(len(masks), -1)[:, :unit_count]]

    batch.stage, program.stage = "coordinates", "label masks"
    coordinates = MaskCoordinates(batch, BINARY_FIELD, direction, code, program.slice_count, width, 1)
    targets = coordinates.collect_shares([binary], multiply_coordinates)
    verify_shares([binary])
    prime = add_coordinate_bits(code, program.load_rows(targets)[0], reshare)
    return LabelMasks(program.load_rows(binary)[0], prime.reshape(-1)[: unit_count * LANE_COUNT])


def convert_with_label_masks(bits: Sharing, masks: LabelMasks) -> Sharing:
    """Return F_p bits[..., unit * lane] of degree 2 D for embedded bits[..., unit]. `masks` serve only this (leak)."""
    if len(masks.binary) < bits.size:
        raise ValueError(f"{len(masks.binary)} units of label masks cannot hide {bits.size} units")
    bits.program.stage = "convert to prime"
    masked = bits.reshape(-1, 1) + masks.binary[: bits.size, None]
    dealt = open_and_translate(masked, create_prime_direction(bits.program.group))
    differences = dealt - masks.prime[: bits.size * LANE_COUNT]
    return (differences * differences).reshape(*bits.shape[:-1], -1)
