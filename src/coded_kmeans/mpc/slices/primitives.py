"""Reshares, openings and Boolean circuits within a slice. Each takes one round trip per hop of limited size."""

import itertools
from collections.abc import Callable, Generator, Sequence
from typing import NamedTuple

import numpy as np

from coded_kmeans.circuits.schedule import Circuit
from coded_kmeans.coding.rmfe import ONES
from coded_kmeans.fields.binary import BINARY_FIELD
from coded_kmeans.fields.field import Array
from coded_kmeans.fields.prime import PRIME_FIELD
from coded_kmeans.mpc.conversion.owners import Direction
from coded_kmeans.mpc.primitives.evaluator import Wires, check_circuit_inputs, reembed_slots
from coded_kmeans.mpc.primitives.reshare import add_slots, keep_slots
from coded_kmeans.mpc.runtime.dealing import Part
from coded_kmeans.mpc.runtime.execution import compute_checksum
from coded_kmeans.mpc.runtime.program import Sharing
from coded_kmeans.mpc.runtime.session import Session
from coded_kmeans.mpc.slices.pads import SlotMap
from coded_kmeans.mpc.slices.program import Dealt, Exchange, SliceProgram, Transcript

MAXIMUM_HOP_BYTES = 2**25
"""Of all replies to a leader in one step. It bounds the leader's memory, and the delay of its link's other frames."""
ROUND_TRIP_PRICE_BYTES = 2**15
"""A further step is worthwhile if it shortens each worker's replies by more than this (journal/slices.md)."""


def get_slice_program(values: Sharing) -> SliceProgram:
    assert isinstance(values.program, SliceProgram)
    return values.program


def get_depth_price(unit_count: int) -> float:
    """Return, as a power of two, how many product gates on `unit_count` units cost as much as a level of depth."""
    return 2.0 ** ((ROUND_TRIP_PRICE_BYTES // unit_count).bit_length())


def _split_hops(program: SliceProgram, item_count: int, item_bytes: int) -> list[slice]:
    """Cut `item_count` items into the fewest equal ranges that fit a hop."""
    hop_count = min(-(-item_count * item_bytes * program.group.size // MAXIMUM_HOP_BYTES), item_count) or 1
    boundaries = [index * item_count // hop_count for index in range(hop_count + 1)]
    return list(itertools.starmap(slice, itertools.pairwise(boundaries)))


def _create_slot_map(values: Sharing, function: Callable[[Array], Array]) -> SlotMap:
    return SlotMap(values.field, function, (range(values.program.group.slot_count),))


def _plan_reshare(program: SliceProgram, slot_map: SlotMap, size: int) -> tuple[list[slice], list[Exchange]]:
    group, ranges = program.group, _split_hops(program, size, slot_map.field.dtype.itemsize * len(slot_map.parts))
    return ranges, [
        Exchange(
            program.stage,
            Part(slot_map.field, count, group.product_degree),
            slot_map.function,
            slot_map.list_dealings(group, count),
            program.pad_layout.reserve_pads(slot_map, count),
        )
        for count in (each.stop - each.start for each in ranges)
    ]


def _exchange_ranges(shares: Array, ranges: list[slice], row_count: int = 1) -> Generator[Array, Dealt, Dealt]:
    """Exchange each range of the flat `shares`. Return each dealing's results, joined within their `row_count` rows.

    A result waits for the later hops and then becomes a factor, so its joined copy keeps its checksum (leak).
    """
    if len(ranges) == 1:
        return (yield shares.reshape(-1))
    flat, dealt, checksums = shares.reshape(-1), [], list[int]()
    for each in ranges:
        hop = yield flat[each]
        dealt.append(hop.shares)
        checksums += map(compute_checksum, dealt[-1])
    results = [np.hstack([each.reshape(row_count, -1) for each in part]) for part in zip(*dealt, strict=True)]
    boundaries = itertools.accumulate((len(parts[0]) // row_count for parts in dealt), initial=0)
    copies = [result[:, start:end] for start, end in itertools.pairwise(boundaries) for result in results]
    hop.guarded_copies.extend(zip(copies, checksums, strict=True))
    return hop._replace(shares=results)


def _add_reshare(values: Sharing, slot_map: SlotMap) -> tuple[list[Sharing], range]:
    program = get_slice_program(values)
    ranges, exchanges = _plan_reshare(program, slot_map, values.size)

    def start(_: Session, shares: Array) -> Transcript:
        dealt = yield from _exchange_ranges(np.ascontiguousarray(shares), ranges)
        return [part.reshape(values.shape) for part in dealt.shares]

    outputs = [values.derive(degree=part.degree) for part in exchanges[0].dealings]
    return outputs, program.add_interaction(start, [values], outputs, exchanges)


def reshare(values: Sharing, function: Callable[[Array], Array] = keep_slots) -> Sharing:
    """Return a fresh degree-D sharing of the linear `function` of the slots of `values`, in the same shape."""
    (output,), steps = _add_reshare(values, _create_slot_map(values, function))
    get_slice_program(values).reshare_steps[output] = steps
    return output


def reshare_bits(bits: Sharing) -> Sharing:
    """Return a fresh sharing of embedded `bits`. It takes its pads from the same table as the gates."""
    return reshare(bits * ONES, reembed_slots)


def reshare_in_parts(values: Sharing, parts: Sequence[range]) -> list[Sharing]:
    """Return for each range of slots a fresh sharing of degree `len(part) + T - 1` that equals `values` in those slots.

    Each part has its own seeds and its own sharing of the pad's slots (leak). Its other slots are meaningless.
    """
    return _add_reshare(values, SlotMap(values.field, keep_slots, tuple(parts)))[0]


def _add_prime_slots(slots: Array) -> Array:
    return add_slots(PRIME_FIELD, slots)


def reshare_slot_sum(values: Sharing) -> Sharing:
    """Return a fresh degree-D sharing that holds, in every slot, the sum of the slots of `values` in F_p."""
    return reshare(values, _add_prime_slots)


class RetainedOpening(NamedTuple):
    """The hops of an opening whose slots its leader retains: the units of each, and their key."""

    ranges: list[slice]
    keys: range


def _count_unit_bytes(masked: Sharing, direction: Direction) -> int:
    target_bytes = direction.target_unit_size * direction.target_field.dtype.itemsize
    return max(masked.shape[1] * masked.field.dtype.itemsize, target_bytes)


def _add_opening(
    masked: Sharing,
    direction: Direction,
    ranges: list[slice],
    has_pads: bool,
    retention_keys: Sequence[int] = (),
    recall_keys: Sequence[int] = (),
) -> Sharing:
    program, group, row_count = get_slice_program(masked), masked.program.group, direction.target_row_count
    map_slots = reembed_slots if masked.field is BINARY_FIELD else keep_slots
    slot_map, target_field, unit_size = _create_slot_map(masked, map_slots), direction.target_field, masked.shape[1]

    def translate(*arrays: Array) -> Array:
        *retained_slots, slots = arrays
        return direction.translate(map_slots(slots)[:, None], *retained_slots).reshape(len(slots), -1)

    def start(_: Session, shares: Array) -> Transcript:
        element_ranges = [slice(each.start * unit_size, each.stop * unit_size) for each in ranges]
        dealt = yield from _exchange_ranges(np.ascontiguousarray(shares), element_ranges, row_count)
        return [dealt.shares[0].reshape(row_count, -1)]

    counts = [each.stop - each.start for each in ranges]
    exchanges = [
        Exchange(
            program.stage,
            Part(masked.field, count * unit_size, group.product_degree),
            translate,
            (Part(target_field, count * direction.target_unit_size, group.degree, has_secrets=True),),
            program.pad_layout.reserve_pads(slot_map, count * unit_size) if has_pads else None,
            is_opening=True,
            retention_key=retention_keys[index] if retention_keys else None,
            recall_key=recall_keys[index] if recall_keys else None,
        )
        for index, count in enumerate(counts)
    ]
    shape = row_count, len(masked) * direction.target_unit_size // row_count
    program.add_interaction(start, [masked], [output := Sharing(program, target_field, group.degree, shape)], exchanges)
    return output


def open_and_translate(masked: Sharing, direction: Direction) -> Sharing:
    """Open masked[unit, :] to the leader, and return its degree-D dealing[target row, unit * :] of the translation.

    In F_p the leader sees whole polynomials. They must be uniform at the product degree, and the same in all runs of
    the slice (leak). In GF(2**8) they may differ between runs: a fresh pad hides all but the embedded bits (leak).
    """
    ranges = _split_hops(get_slice_program(masked), len(masked), _count_unit_bytes(masked, direction))
    return _add_opening(masked, direction, ranges, has_pads=masked.field is BINARY_FIELD)


def open_slots(masked: Sharing, direction: Direction) -> Sharing:
    """As `open_and_translate`, but in both fields a fresh pad of each run hides all but the slots (leak)."""
    ranges = _split_hops(get_slice_program(masked), len(masked), _count_unit_bytes(masked, direction))
    return _add_opening(masked, direction, ranges, has_pads=True)


def open_and_retain_slots(
    masked: Sharing, direction: Direction, recalling_direction: Direction
) -> tuple[Sharing, RetainedOpening]:
    """As `open_slots`. The leader retains the slots for one `open_and_recall_slots` in `recalling_direction`."""
    program = get_slice_program(masked)
    unit_bytes = max(_count_unit_bytes(masked, each) for each in (direction, recalling_direction))
    ranges = _split_hops(program, len(masked), unit_bytes)
    keys = range(len(program.exchanges), len(program.exchanges) + len(ranges))
    return _add_opening(masked, direction, ranges, has_pads=True, retention_keys=keys), RetainedOpening(ranges, keys)


def open_and_recall_slots(masked: Sharing, direction: Direction, retained: RetainedOpening) -> Sharing:
    """As `open_slots`. `direction.translate` also gets the `retained` slots[slot, unit * :] of the same units."""
    return _add_opening(masked, direction, retained.ranges, has_pads=True, recall_keys=retained.keys)


def evaluate_circuit(circuit: Circuit, *inputs: Sharing) -> Sharing:
    """As `primitives.evaluator.evaluate_circuit`, for input wires that are those of all `inputs` in turn."""
    program, width = get_slice_program(inputs[0]), check_circuit_inputs(circuit, inputs)
    slot_map = _create_slot_map(inputs[0], reembed_slots)
    layers = [_plan_reshare(program, slot_map, layer.product_count * width) for layer in circuit.layers[:-1]]

    def exchange_layers(wires: Wires, values: Array) -> Transcript:
        for (ranges, _), (next_ranges, _) in itertools.pairwise([*layers, ([], [])]):
            (products,), missed_step_count, _ = yield from _exchange_ranges(values, ranges)
            values = wires.run_layer(products, needs_products=missed_step_count < len(next_ranges))
        return [values]

    def start(session: Session, *shares: Array) -> Transcript:
        wires = Wires(session, circuit, shares)
        return exchange_layers(wires, wires.run_layer())

    output = inputs[0].derive(degree=program.group.degree, shape=(len(circuit.outputs), width))
    exchanges = [exchange for _, each in layers for exchange in each]
    program.add_interaction(start, inputs, [output], exchanges, kind="gates")
    return output
