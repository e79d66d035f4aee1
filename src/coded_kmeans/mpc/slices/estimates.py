"""One worker's predicted messages and memory for a batch's slices."""

from collections.abc import Sequence

from coded_kmeans.coding.group import GroupParameters
from coded_kmeans.fields.field import DIGEST_BYTES
from coded_kmeans.fields.random import SEED_BYTES
from coded_kmeans.mpc.runtime.codeword import CHECKSUM_BYTES
from coded_kmeans.mpc.runtime.cost import Hop, SliceMemory
from coded_kmeans.mpc.runtime.dealing import Part
from coded_kmeans.mpc.runtime.execution import count_operand_bytes
from coded_kmeans.mpc.runtime.program import Sharing
from coded_kmeans.mpc.slices.agreement import count_planned_epochs
from coded_kmeans.mpc.slices.program import SliceProgram
from coded_kmeans.mpc.slices.standby import count_deferred_bytes
from coded_kmeans.mpc.slices.wire_format import count_saved_bytes


def _list_pad_hops(group: GroupParameters, part: Part) -> list[Hop]:
    """The late positions take all T seeds of a sharing of secrets, so most anchors keep shares instead of a seed."""
    if not part.has_secrets:
        return part.list_hops(group)
    seed_count = group.privacy_threshold * (group.size - 1) / group.size
    return [Hop(group.size - 1 - seed_count, part.byte_count), Hop(seed_count, SEED_BYTES)]


def _count_epochs(program: SliceProgram) -> int:
    if program.schedule != "any leader":
        return 1
    return count_planned_epochs(program.group, program.slice_count, program.copy_count)


def list_hops(program: SliceProgram) -> list[Hop]:
    """Return one worker's mean messages if each slice has one run, and no follower is silent or on standby."""
    group, hops = program.group, []
    for slot_map in program.pad_layout.row_boundaries:
        epoch_hops = [hop for part in program.pad_layout.list_parts(slot_map) for hop in _list_pad_hops(group, part)]
        epoch_hops += [Hop(group.size - 1, count * DIGEST_BYTES) for count in (1 + len(slot_map.parts), 2)]
        hops += [Hop(count * _count_epochs(program), size) for count, size in epoch_hops]
    run_count, seed_count = program.slice_count / group.size, group.privacy_threshold
    checksum_bytes = CHECKSUM_BYTES * program.batch.verifies_products
    for exchange in program.exchanges:
        dealt_bytes = sum(part.byte_count + DIGEST_BYTES for part in exchange.dealings)
        dealt_bytes -= count_saved_bytes(program, *exchange.dealings)
        reply_bytes = exchange.reply.byte_count - count_saved_bytes(program, exchange.reply)
        hops += [
            Hop(run_count * (group.size - 1), reply_bytes + checksum_bytes),
            Hop(run_count * (group.size - 1 - seed_count), dealt_bytes),
            Hop(run_count * seed_count, len(exchange.dealings) * (SEED_BYTES + DIGEST_BYTES)),
        ]
    return hops


def estimate_fixed_bytes(program: SliceProgram, sharings: Sequence[Sharing]) -> int:
    """Count `sharings`, the planned epochs, and the frames that a leader keeps for its standby followers."""
    pad_bytes = _count_epochs(program) * program.pad_layout.count_epoch_bytes()
    return sum(each.size * each.field.dtype.itemsize for each in sharings) + pad_bytes + count_deferred_bytes(program)


def estimate_slice_memory(program: SliceProgram) -> SliceMemory:
    layout, run_bytes = program.pad_layout, max(count_operand_bytes([operation]) for operation in program.operations)
    return SliceMemory(program.slice_count, run_bytes, layout.count_lookahead_bytes(), layout.count_epoch_bytes())
