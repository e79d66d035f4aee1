"""The program that reshares stored results to a group of another shape, in the layout that a job would have there."""

import functools
import itertools
import math
from collections.abc import Sequence

import numpy as np

from coded_kmeans.api.tasks import ResultPart, ResultTransferTask
from coded_kmeans.coding.group import LANE_COUNT, GroupParameters
from coded_kmeans.coding.rmfe import EMBED, extract_lanes
from coded_kmeans.fields.binary import BINARY_FIELD
from coded_kmeans.fields.field import Array
from coded_kmeans.lloyd.layout import ObjectFormat, ShareLayout
from coded_kmeans.mpc.primitives.opening import verify_shares
from coded_kmeans.mpc.primitives.repacking import count_repacking_stripes, repack, transfer_check_masks
from coded_kmeans.mpc.runtime.program import Program, Sharing, compute
from coded_kmeans.mpc.runtime.session import Session, Step


def get_part_format(layout: ShareLayout, part: ResultPart) -> ObjectFormat:
    return layout.get_format(part.kind, sum(map(layout.count_blocks, part.row_counts)), part.holder_count)


def _repack_lanes(group: GroupParameters, slots: Array) -> Array:
    """Return the slots[slot, block, column] in `group` of the rows whose bits are in another group's `slots`."""
    slot_count, block_count, width = slots.shape
    lanes = extract_lanes(np.arange(256, dtype=np.uint8)).T
    bits = np.empty((block_count, LANE_COUNT, slot_count, width), np.uint8)
    for lane, table in enumerate(lanes):
        bits[:, lane] = BINARY_FIELD.apply_linear_map(table, slots).swapaxes(0, 1)
    bits = bits.reshape(-1, LANE_COUNT, group.slot_count, width)
    embedded: Array = functools.reduce(np.bitwise_xor, (bits[:, lane] * EMBED[1 << lane] for lane in range(LANE_COUNT)))
    return embedded.swapaxes(0, 1)


class _LabelPeriods:
    """A period is the fewest rows that fill whole blocks in both groups. Each segment is padded to whole periods.

    So every period has the same map of slots, and no polynomial mixes holders (leak).
    """

    def __init__(self, source: ShareLayout, target: ShareLayout, parts: Sequence[ResultPart]) -> None:
        self._source, self._target, self._parts = source, target, parts
        self._row_count = math.lcm(source.group.block_row_count, target.group.block_row_count)
        self._bit_count = source.parameters.label_bits
        self._period_count = sum(-(-count // self._row_count) for part in parts for count in part.row_counts)
        self.source_shape, self.target_shape = (
            (each.count_blocks(self._row_count), self._bit_count * self._period_count) for each in (source, target)
        )

    def _list_block_ranges(self, layout: ShareLayout) -> list[list[slice]]:
        """Return for each part the blocks of each of its segments, among those of all periods."""
        ranges: list[list[slice]] = []
        start = 0
        for part in self._parts:
            ranges.append([])
            for row_count in part.row_counts:
                ranges[-1].append(slice(start, start + layout.count_blocks(row_count)))
                start += layout.count_blocks(row_count + -row_count % self._row_count)
        return ranges

    def join_objects(self, shares: Array) -> Array:
        """Return shares[block of a period, bit * period] from the flat concatenation of the source's objects."""
        block_count, offset = self.source_shape[0], 0
        padded = np.zeros((self._bit_count, self._period_count * block_count), np.uint8)
        for part, ranges in zip(self._parts, self._list_block_ranges(self._source), strict=True):
            part_format, start = get_part_format(self._source, part), 0
            labels = shares[offset : offset + part_format.element_count].reshape(part_format.shape)
            offset += labels.size
            for blocks in ranges:
                padded[:, blocks] = labels[:, start : start + blocks.stop - blocks.start]
                start += blocks.stop - blocks.start
        return padded.reshape(-1, block_count).T

    def split_objects(self, shares: Array) -> list[Array]:
        """Return the target's objects from shares[block of a period, bit * period]."""
        padded = shares.T.reshape(self._bit_count, self._period_count * len(shares))
        return [np.hstack([padded[:, each] for each in ranges]) for ranges in self._list_block_ranges(self._target)]


def add_result_transfer(program: Program, task: ResultTransferTask) -> list[Sharing]:
    """Return the checked output of each of `task.parts`. All results but labels have the same value in every slot."""
    source, target = (ShareLayout(each, task.parameters) for each in (program.group, task.receiving_group))
    formats = [get_part_format(target, part) for part in task.parts]
    field, size = formats[0].field, sum(get_part_format(source, part).element_count for part in task.parts)
    values = program.read_objects(task.inputs, field, (size,), is_required=False)
    program.stage = "exchange"
    receiver = program.create_receiver_view(target.group, task.receivers)
    periods = _LabelPeriods(source, target, task.parts) if field is BINARY_FIELD else None
    if periods:
        values = compute(periods.join_objects, values, shape=periods.source_shape)
        received = repack(values, receiver, functools.partial(_repack_lanes, target.group), periods.target_shape[0])
    else:
        slot_count = target.group.slot_count
        received = repack(values.reshape(1, size), receiver, lambda slots: slots[:1].repeat(slot_count, axis=0), 1)
    masks = transfer_check_masks(program, receiver, field)
    receiver.stage = "result check"
    verify_shares([received], masks)

    def split_objects(shares: Array) -> list[Array]:
        ends = list(itertools.accumulate(each.element_count for each in formats))
        arrays = periods.split_objects(shares) if periods else np.split(shares[0], ends[:-1])
        return [array.reshape(each.shape) for array, each in zip(arrays, formats, strict=True)]

    async def run(session: Session, _: Step, shares: Array | None) -> Sequence[Array | None]:
        if shares is None:
            return [None] * len(formats)
        return await session.channel.compute(lambda: split_objects(shares), shares.nbytes)

    outputs = [received.derive(shape=each.shape) for each in formats]
    receiver.add_operation(run, [received], outputs, kind="function")
    return outputs


def predict_part_bytes(source: ShareLayout, target: ShareLayout, part: ResultPart) -> int:
    """Return about the most bytes that one worker sends or receives in one hop for `part`."""
    sizes = [get_part_format(each, part).byte_count for each in (source, target)]
    if part.kind == "labels":
        periods = _LabelPeriods(source, target, [part])
        sizes = [math.prod(periods.source_shape), math.prod(periods.target_shape)]
    return max(source.group.size, target.group.size) * max(sizes) // count_repacking_stripes(source.group)
