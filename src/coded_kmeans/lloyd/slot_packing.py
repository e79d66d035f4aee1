"""Circuits on values that are the same in all slots, such as totals.

Spreading the values over the slots makes a circuit small enough for one slice: its steps then cost a worker one frame
each, instead of one per worker (journal/update-slice.md).
"""

from collections.abc import Callable, Sequence

import numpy as np

from coded_kmeans.coding.group import LANE_COUNT
from coded_kmeans.fields.prime import PRIME_FIELD
from coded_kmeans.mpc.conversion.shallow_adders import prefers_shallow_adders
from coded_kmeans.mpc.conversion.to_prime import convert_to_prime
from coded_kmeans.mpc.masks.direct import convert_in_slices
from coded_kmeans.mpc.masks.slicing import plan_slices
from coded_kmeans.mpc.primitives.recomputation import join_copies
from coded_kmeans.mpc.primitives.reshare import reshare_slot_sum
from coded_kmeans.mpc.primitives.sources import encode_public
from coded_kmeans.mpc.runtime.program import Program, Sharing, concatenate, pad_rows
from coded_kmeans.mpc.slices.primitives import get_depth_price, reshare_bits
from coded_kmeans.mpc.slices.program import SliceProgram
from coded_kmeans.mpc.slices.runner import run_slices


def encode_slot_indicators(program: Program) -> Sharing:
    """Return one public polynomial per slot, which is 1 in that slot and 0 in the others."""
    return encode_public(program, PRIME_FIELD, np.eye(program.group.slot_count, dtype=np.uint64))


def pack_slots(words: Sequence[Sharing], indicators: Sharing) -> Sharing:
    """Return packed[word, unit * lane] of equally large `words`, with L consecutive values in each polynomial."""
    padded = concatenate([pad_rows(word, LANE_COUNT * len(indicators)) for word in words])
    return (padded.reshape(-1, len(indicators)) @ indicators[:, None]).reshape(len(words), -1)


def select_slots(packed: Sharing, indicators: Sharing, copy_count: int, value_count: int) -> Sharing:
    """Return values[word, copy, value] of packed[word, copy * column], for `reshare_slot_sum`.

    The other slots of each value are multiplied by zero (leak).
    """
    return (packed[..., None] * indicators).reshape(len(packed), copy_count, -1)[..., :value_count]


def pack_rows(values: Sharing, indicators: Sharing) -> Sharing:
    """Return packed[row, column], with L consecutive rows of values[row, column] in the slots, padded with zeros."""
    rows = pad_rows(values, len(indicators) * values.shape[1]).reshape(-1, len(indicators), values.shape[1])
    return (rows * indicators[:, None]).sum(axis=1)


def unpack_rows(packed: Sharing, indicators: Sharing, row_count: int) -> Sharing:
    """Invert `pack_rows` for a sharing of degree D, in one reshare."""
    return reshare_slot_sum(select_slots(packed.swap_axes(0, 1), indicators, 1, row_count)[:, 0].swap_axes(0, 1))


def evaluate_in_slices(
    compute_bits: Callable[[Sharing], Sharing], bit_count: int, copies: Sequence[Sharing], stage: str
) -> Sharing:
    """Return the F_p outputs[wire, copy * column] of `compute_bits` for each of copies[word, column].

    `compute_bits` takes a slice's bits[word, bit, unit], with `bit_count` bits per word, and returns bits[wire, unit].
    """
    batch, word_count, unit_count = copies[0].program, len(copies[0]), copies[0].shape[1] // LANE_COUNT
    slicing = plan_slices(batch.group, bit_count, unit_count, word_count)
    program = SliceProgram(batch, len(copies) * slicing.slice_count, len(copies))
    values = join_copies(copies, slicing.slice_count * slicing.item_count * LANE_COUNT)
    code, width = slicing.mask_format.get_code(batch.group), slicing.mask_format.coordinate_unit_count
    bits = convert_in_slices(program, values, slicing, prefers_shallow_adders(code, get_depth_price(width)))
    program.stage = stage
    (outputs,) = run_slices(program, [reshare_bits(compute_bits(bits.swap_axes(0, 1)))])
    outputs = outputs.swap_axes(0, 1).reshape(outputs.shape[1], len(copies), -1)[..., :unit_count]
    return convert_to_prime(outputs.reshape(len(outputs), -1))
