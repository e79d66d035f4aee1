"""Stored masks: their preparation as objects, and the use of those objects by a batch.

An object holds `masks_per_object` masks: the bits of all, their label masks in GF(2**8) and in F_p, and then the
encoding of each value mask.
"""

import functools
import itertools
from collections.abc import Sequence

import numpy as np

from coded_kmeans.coding.group import LANE_COUNT
from coded_kmeans.fields.binary import BINARY_FIELD
from coded_kmeans.fields.field import Array
from coded_kmeans.fields.prime import PRIME_FIELD
from coded_kmeans.mpc.masks.encoding import EncodedShares, decode_mask_shares, measure_encoding
from coded_kmeans.mpc.masks.format import MaskFormat
from coded_kmeans.mpc.masks.labels import LabelMasks, compute_label_masks
from coded_kmeans.mpc.masks.leader_masks import LeaderMasks
from coded_kmeans.mpc.masks.leader_storage import load_leader_masks, prepare_leader_masks
from coded_kmeans.mpc.masks.packing import pack_bits, unpack_bits
from coded_kmeans.mpc.masks.values import ValueMasks, compute_value_masks
from coded_kmeans.mpc.primitives.opening import verify_differences, verify_product_shares, verify_shares
from coded_kmeans.mpc.primitives.recomputation import merge_stacked_copies
from coded_kmeans.mpc.runtime.program import Program, Sharing
from coded_kmeans.mpc.runtime.session import Payload, Session, Step
from coded_kmeans.mpc.slices.program import SliceProgram
from coded_kmeans.mpc.slices.runner import run_slices


def _verify_encodings(batch: Program, masks: ValueMasks) -> None:
    """Check the sum of the masks' F_p parts. A wrong share would otherwise fail the batch that uses it."""

    def add_masks(encodings: Sequence[Array]) -> list[Array]:
        shares = (decode_mask_shares(masks.format, batch.group, each) for each in encodings)
        return [functools.reduce(PRIME_FIELD.add, shares).ravel()]

    async def run(session: Session, _: Step, *encodings: Array) -> list[Array]:
        return await session.channel.compute(functools.partial(add_masks, encodings), len(encodings) * total.size)

    total = Sharing(batch, PRIME_FIELD, batch.group.product_degree, (masks.bits.shape[1] * LANE_COUNT,))
    batch.add_operation(run, masks.encodings, [total])
    verify_product_shares(total)


def prepare_masks(batch: Program, mask_format: MaskFormat, object_count: int) -> Sequence[Sharing]:
    """Return `object_count` objects of independent masks. All their shares are checked against the others'."""
    if mask_format.serves_one_leader:
        if object_count != 1:
            raise ValueError(f"a preparation makes one object of leader masks, got object_count {object_count}")
        return [prepare_leader_masks(batch, mask_format)]
    count = mask_format.masks_per_object
    program = SliceProgram(batch, object_count * count)
    masks = compute_value_masks(program, mask_format)
    _verify_encodings(batch, masks)
    bits, encodings = masks.bits.reshape(-1), masks.encodings
    label_masks = compute_label_masks(program, mask_format.label_unit_count) if mask_format.label_unit_count else ()
    if batch.verifies_products:
        program.duplicate_slices()
    parts = list(map(merge_stacked_copies, run_slices(program, [bits, *label_masks])))
    batch.stage = "result check"
    for part in parts:
        verify_shares([part])
    if mask_format.is_compact:
        batch.stage = "pack"
        parts[0] = pack_bits(parts[0], mask_format)
        verify_product_shares(parts[0])
    verify_differences(batch)

    def join_parts(arrays: Sequence[Array], start: int) -> Array:
        own_parts = [np.ascontiguousarray(part[start:][:count]).view(np.uint8).ravel() for part in arrays[: len(parts)]]
        return np.concatenate([*own_parts, *arrays[len(parts) + start :][:count]])

    async def run(session: Session, _: Step, *arrays: Array) -> Sequence[Array]:
        starts = range(0, object_count * count, count)
        return await session.channel.compute(lambda: [join_parts(arrays, start) for start in starts], parts[0].size)

    shape = (mask_format.estimate_bytes(batch.group),)
    objects = [EncodedShares(batch, BINARY_FIELD, 0, shape) for _ in range(object_count)]
    batch.add_operation(run, [*parts, *encodings], objects, kind="function")
    return objects


def _read_masks(
    batch: Program, mask_format: MaskFormat, names: Sequence[str]
) -> tuple[list[Sharing], Sequence[Sharing]]:
    """Return the bits and both label masks as sharings[mask, :], and each value mask's encoding."""
    group, count, label_count = batch.group, mask_format.masks_per_object, mask_format.label_unit_count
    mask_count, degree = len(names) * count, group.product_degree if mask_format.is_compact else group.degree
    parts = [
        Sharing(batch, BINARY_FIELD, degree, (mask_count, mask_format.count_binary_bytes(group))),
        Sharing(batch, BINARY_FIELD, group.degree, (mask_count, label_count)),
        Sharing(batch, PRIME_FIELD, group.degree, (mask_count, label_count * LANE_COUNT)),
    ]
    shape = (mask_format.estimate_encoding_bytes(group),)
    encodings = [EncodedShares(batch, BINARY_FIELD, 0, shape) for _ in range(mask_count)]

    def split_objects(objects: list[Payload | None]) -> list[Array]:
        arrays = [np.empty(part.shape, part.field.dtype) for part in parts]
        for start in range(0, mask_count, count):
            data = np.frombuffer(objects.pop(0) or b"", np.uint8)
            for array in arrays[: len(parts)]:
                own = array[start:][:count].view(np.uint8).reshape(-1)
                own[:], data = np.split(data, [len(own)])
            for _ in range(count):
                encoding, data = np.split(data, [measure_encoding(mask_format, group, data)])
                arrays.append(encoding.copy())
        return arrays

    async def run(session: Session, _: Step) -> list[Array]:
        objects = list(await session.channel.read_objects(names, is_required=True))
        return await session.channel.compute(functools.partial(split_objects, objects), parts[0].size)

    batch.add_operation(run, [], list(itertools.chain(parts, encodings)))
    return parts, encodings


def _load_mask_rows(program: SliceProgram, part: Sharing, mask_count: int, row_count: int) -> Sharing:
    """Return rows[row, mask * :] of each slice's own `mask_count` masks of part[mask, row * :]."""
    shape = row_count, mask_count * part.shape[1] // row_count

    def select_rows(slice_index: int, shares: Array) -> Array:
        own = shares[slice_index * mask_count :][:mask_count]
        return own.reshape(mask_count, row_count, -1).swapaxes(0, 1).reshape(shape)

    return program.load(select_rows, [part], part.derive(shape=shape))


def load_stored_masks(
    program: SliceProgram, mask_format: MaskFormat, names: Sequence[str], mask_count: int, needs_label_masks: bool
) -> tuple[ValueMasks | LeaderMasks, LabelMasks | None]:
    """Give each slice `mask_count` masks of its own. `names` are objects that no other attempt reads (leak)."""
    if mask_format.serves_one_leader:
        return load_leader_masks(program, mask_format, names, mask_count, needs_label_masks)
    batch, total_count = program.batch, program.slice_count * mask_count
    if not len(names) == len(set(names)) == mask_format.count_objects(total_count):
        raise ValueError(f"{len(set(names))} distinct objects of {mask_format} do not fit {total_count} masks")
    batch.stage = "read"
    (bits, binary_labels, prime_labels), encodings = _read_masks(batch, mask_format, names)
    if mask_format.is_compact:
        batch.stage = "unpack"
        bits = unpack_bits(bits, mask_format)
    batch.stage = "mask check"
    verify_shares([bits])  # A wrong stored share would become a factor (leak).
    own_bits = _load_mask_rows(program, bits, mask_count, mask_format.stored_bit_count)
    value_masks = ValueMasks(mask_format, encodings[:total_count], own_bits)
    if not (needs_label_masks and mask_format.label_unit_count):
        return value_masks, None
    verify_shares([prime_labels])
    label_masks = (program.load_rows(each, mask_count).reshape(-1) for each in (binary_labels, prime_labels))
    return value_masks, LabelMasks(*label_masks)
