"""Stored leader masks: their preparation as an object, and the use of objects by a batch.

An object has one mask for every leader: the anchors and the tables of `leader_pads.py`, the label masks of each
slice in GF(2**8) and in F_p, and then this worker's own corrections and their checksum. A worker whose run has not
finished stores no object, so the workers that store one can all lead with it.
"""

import functools
from collections.abc import Sequence

import numpy as np

from coded_kmeans.coding.group import LANE_COUNT
from coded_kmeans.fields.binary import BINARY_FIELD
from coded_kmeans.fields.field import Array
from coded_kmeans.fields.prime import PRIME_FIELD
from coded_kmeans.mpc.masks.format import WORD_BYTES, MaskFormat, count_leader_slices
from coded_kmeans.mpc.masks.labels import LabelMasks, compute_label_masks
from coded_kmeans.mpc.masks.leader_masks import LeaderMasks, compute_corrections
from coded_kmeans.mpc.masks.leader_pads import LeaderPads, combine_tables, deal_tables, declare_tables
from coded_kmeans.mpc.primitives.opening import verify_shares
from coded_kmeans.mpc.runtime.execution import compute_checksum
from coded_kmeans.mpc.runtime.program import Program, Sharing
from coded_kmeans.mpc.runtime.session import Payload, Session, Step
from coded_kmeans.mpc.slices.program import SliceProgram
from coded_kmeans.mpc.slices.runner import run_own_slices, run_slices


def _verify_corrections(corrections: Sharing, checksums: Sharing) -> None:
    """Compare corrections[object * unit, :] with checksums[object, byte]. No other worker can check them."""

    def has_errors(arrays: Array, expected: Array) -> bool:
        actual = [compute_checksum(each) for each in np.split(arrays, len(expected))]
        return actual != expected.view(np.uint64).ravel().tolist()

    async def run(session: Session, _: Step, arrays: Array | None, expected: Array) -> list[Array | None]:
        if arrays is not None and await session.channel.compute(lambda: has_errors(arrays, expected), arrays.size):
            raise session.create_self_check_error("the corrections of a mask")
        return []

    corrections.program.add_operation(run, [corrections, checksums], [])


def _join_parts(*parts: Array) -> Array:
    return np.concatenate([np.ascontiguousarray(part).view(np.uint8).ravel() for part in parts])


def prepare_leader_masks(batch: Program, mask_format: MaskFormat) -> Sharing:
    """Return one object. The runs come last, because the group cannot wait for each of their leaders twice."""
    group, label_masks = batch.group, []
    mask_format.validate(group)
    if mask_format.label_unit_count:
        program = SliceProgram(batch, count_leader_slices(group))
        label_masks = run_slices(program, compute_label_masks(program, mask_format.label_unit_count))
        batch.stage = "result check"
        for each in label_masks:
            verify_shares([each])
    batch.stage = "tables"
    tables = deal_tables(batch, mask_format)
    program = SliceProgram(batch, group.size, schedule="own slices")
    compute_corrections(program, mask_format, combine_tables(tables, mask_format))
    corrections, checksum = run_own_slices(program, mask_format.get_correction_shape(group))
    batch.stage = "result check"
    _verify_corrections(corrections, checksum)
    output, parts = corrections.derive(shape=(mask_format.estimate_bytes(group),)), [*tables, *label_masks]

    async def run(session: Session, _: Step, *arrays: Array) -> list[Array | None]:
        if any(each is None for each in arrays):
            return [None]
        return [await session.channel.compute(functools.partial(_join_parts, *arrays), output.size)]

    batch.add_operation(run, [*parts, corrections, checksum], [output], kind="function")
    return output


def _read_parts(batch: Program, names: Sequence[str], parts: Sequence[Sharing]) -> None:
    """Provide `parts`. Each object has an equal range of the first axis of each."""

    def split_objects(objects: list[Payload | None]) -> list[Array | None]:
        arrays = [np.empty(part.shape, part.field.dtype) for part in parts]
        for index in range(len(names)):
            data = np.frombuffer(objects.pop(0) or b"", np.uint8)
            for array in arrays:
                own = array.reshape(len(names), array.size // len(names))[index].view(np.uint8)
                own[:], data = np.split(data, [len(own)])
        return list(arrays)

    async def run(session: Session, _: Step) -> list[Array | None]:
        objects = list(await session.channel.read_objects(names, is_required=True))
        return await session.channel.compute(functools.partial(split_objects, objects), parts[-2].size)

    batch.add_operation(run, [], parts)


def load_leader_masks(
    program: SliceProgram, mask_format: MaskFormat, names: Sequence[str], count: int, needs_label_masks: bool
) -> tuple[LeaderMasks, LabelMasks | None]:
    """Give each run the masks of its leader in the `count` objects `names`, which no other attempt reads (leak)."""
    batch, group = program.batch, program.group
    if not len(names) == len(set(names)) == count:
        raise ValueError(f"{len(set(names))} distinct objects of {mask_format} do not fit {count} masks per leader")
    tables, (unit_count, unit_bytes) = (
        declare_tables(batch, mask_format, count),
        mask_format.get_correction_shape(group),
    )
    label_shape, label_count = (count, count_leader_slices(group)), mask_format.label_unit_count
    labels = [
        Sharing(batch, BINARY_FIELD, group.degree, (*label_shape, label_count)),
        Sharing(batch, PRIME_FIELD, group.degree, (*label_shape, label_count * LANE_COUNT)),
    ]
    corrections = Sharing(batch, BINARY_FIELD, 0, (count * unit_count, unit_bytes))
    checksums = corrections.derive(shape=(count, WORD_BYTES))
    batch.stage = "read"
    _read_parts(batch, names, [*tables, *labels, corrections, checksums])
    batch.stage = "mask check"
    _verify_corrections(corrections, checksums)
    pads = LeaderPads(*map(program.load_leader_row, combine_tables(tables, mask_format)))
    if not (needs_label_masks and label_count):
        return LeaderMasks(pads, corrections), None
    for each in labels:
        verify_shares([each])
    label_masks = (program.load_rows(each.swap_axes(0, 1)).reshape(-1) for each in labels)
    return LeaderMasks(pads, corrections), LabelMasks(*label_masks)
