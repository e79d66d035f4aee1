"""Reshares, openings and Boolean circuits within a slice. Each takes one round trip per hop of limited size."""

import itertools
from collections.abc import Callable, Generator, Sequence
from typing import NamedTuple

import numpy as np

from coded_kmeans.circuits.schedule import Circuit
from coded_kmeans.coding.rmfe import ONES
from coded_kmeans.fields.binary import BINARY_FIELD
from coded_kmeans.fields.field import DIGEST_BYTES, Array
from coded_kmeans.fields.prime import PRIME_FIELD
from coded_kmeans.mpc.conversion.owners import Direction
from coded_kmeans.mpc.primitives.evaluator import Wires, check_circuit_inputs, reembed_slots
from coded_kmeans.mpc.primitives.reshare import add_slots, keep_slots
from coded_kmeans.mpc.runtime.dealing import Part
from coded_kmeans.mpc.runtime.execution import compute_checksum
from coded_kmeans.mpc.runtime.program import Sharing
from coded_kmeans.mpc.runtime.session import Session
from coded_kmeans.mpc.slices.pads import SlotMap
from coded_kmeans.mpc.slices.program import Dealt, Exchange, Retention, SliceProgram, Transcript

MAXIMUM_HOP_BYTES = 2**26
"""Of all replies to a leader in one step. It bounds the leader's memory, and the delay of its link's other frames."""
MAXIMUM_OPENING_HOP_BYTES = 2**25
"""Only the largest batches have reshares above this size, but small ones with little memory have such openings."""
ROUND_TRIP_PRICE_BYTES = 2**15
"""A further step is worthwhile if it shortens each worker's replies by more than this (journal/slices.md)."""


def get_slice_program(values: Sharing) -> SliceProgram:
    assert isinstance(values.program, SliceProgram)
    return values.program


def get_depth_price(unit_count: int) -> float:
    """Return, as a power of two, how many product gates on `unit_count` units cost as much as a level of depth."""
    return 2.0 ** ((ROUND_TRIP_PRICE_BYTES // unit_count).bit_length())


def _split_hops(program: SliceProgram, item_count: int, item_bytes: int, is_opening: bool = True) -> list[slice]:
    """Cut `item_count` items into the fewest equal ranges that fit a hop."""
    hop_bytes = min(MAXIMUM_HOP_BYTES, MAXIMUM_OPENING_HOP_BYTES) if is_opening else MAXIMUM_HOP_BYTES
    hop_count = min(-(-item_count * item_bytes * program.group.size // hop_bytes), item_count) or 1
    boundaries = [index * item_count // hop_count for index in range(hop_count + 1)]
    return list(itertools.starmap(slice, itertools.pairwise(boundaries)))


def _create_slot_map(values: Sharing, function: Callable[[Array], Array]) -> SlotMap:
    return SlotMap(values.field, function, (range(values.program.group.slot_count),))


def _plan_reshare(program: SliceProgram, slot_map: SlotMap, size: int) -> tuple[list[slice], list[Exchange]]:
    group, item_bytes = program.group, slot_map.field.dtype.itemsize * len(slot_map.parts)
    ranges = _split_hops(program, size, item_bytes, is_opening=False)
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


class RetainedValues(NamedTuple):
    """What a leader retains of some units: the units of each hop, and the keys of each hop's arrays, if it has any."""

    ranges: list[slice]
    keys: Sequence[Sequence[int]] = ()


def join_retained_values(parts: Sequence[RetainedValues]) -> RetainedValues:
    """Return one hop of all units, which recalls every array of `parts` in order."""
    keys = [key for part in parts for hop_keys in part.keys for key in hop_keys]
    return RetainedValues([slice(0, parts[0].ranges[-1].stop)], [keys])


def _create_opening_map(masked: Sharing) -> SlotMap:
    return _create_slot_map(masked, reembed_slots if masked.field is BINARY_FIELD else keep_slots)


def _add_opening(
    masked: Sharing,
    direction: Direction | None,
    translate: Callable[[Array], Array],
    hops: dict[tuple[int, int], Retention | None],
    has_pads: bool,
) -> Sharing:
    """`hops` has the first and the end unit of each. Without a `direction`, the leader deals a few zeros."""
    program, group, unit_size = get_slice_program(masked), masked.program.group, masked.shape[1]
    field, row_count = (direction.target_field, direction.target_row_count) if direction else (BINARY_FIELD, 1)

    def start(_: Session, shares: Array) -> Transcript:
        element_ranges = [slice(first * unit_size, end * unit_size) for first, end in hops]
        dealt = yield from _exchange_ranges(np.ascontiguousarray(shares), element_ranges, row_count)
        return [dealt.shares[0].reshape(row_count, -1)]

    def create_exchange(unit_count: int, retention: Retention | None) -> Exchange:
        dealt_count = unit_count * direction.target_unit_size if direction else DIGEST_BYTES
        return Exchange(
            program.stage,
            Part(masked.field, unit_count * unit_size, group.product_degree),
            lambda values: translate(values).reshape(group.slot_count, -1),
            (Part(field, dealt_count, group.degree, has_secrets=True),),
            program.pad_layout.reserve_pads(_create_opening_map(masked), unit_count * unit_size) if has_pads else None,
            is_opening=True,
            retention=retention,
        )

    exchanges = [create_exchange(end - first, retention) for (first, end), retention in hops.items()]
    shape = row_count, sum(each.dealings[0].element_count for each in exchanges) // row_count
    program.add_interaction(start, [masked], [output := Sharing(program, field, group.degree, shape)], exchanges)
    return output


def plan_retention(program: SliceProgram, unit_count: int, unit_bytes: int) -> RetainedValues:
    """Return the hops of a series of openings, none of which has more than `unit_bytes` per unit and worker."""
    return RetainedValues(_split_hops(program, unit_count, unit_bytes))


def open_slots(masked: Sharing, direction: Direction, has_pads: bool = True) -> Sharing:
    """Open masked[unit, :] to the leader, and return its degree-D dealing[target row, unit * :] of the translation.

    A fresh pad of each run hides all but the slots, or in GF(2**8) all but the embedded bits (leak).
    """
    target_bytes = direction.target_unit_size * direction.target_field.dtype.itemsize
    unit_bytes = max(masked.shape[1] * masked.field.dtype.itemsize, target_bytes)
    ranges, map_slots = _split_hops(get_slice_program(masked), len(masked), unit_bytes), _create_opening_map(masked)
    hops = dict.fromkeys((each.start, each.stop) for each in ranges)
    return _add_opening(
        masked, direction, lambda slots: direction.translate(map_slots.function(slots)[:, None]), hops, has_pads
    )


def open_and_translate(masked: Sharing, direction: Direction) -> Sharing:
    """As `open_slots`, but in F_p the leader sees whole polynomials.

    They must be uniform at the product degree, and the same in all runs of the slice (leak).
    """
    return open_slots(masked, direction, has_pads=masked.field is BINARY_FIELD)


def load_retained_values(
    program: SliceProgram, hops: RetainedValues, values: Sharing, first_unit: int
) -> RetainedValues:
    """Return the `hops` with each leader's own values[unit, :] of the batch, from `first_unit` on."""
    keys = list(itertools.islice(program.retention_keys, len(hops.ranges)))
    for key, units in zip(keys, hops.ranges, strict=True):
        program.retained_loads[key] = values, slice(first_unit + units.start, first_unit + units.stop)
    return hops._replace(keys=[[key] for key in keys])


def open_and_retain(
    masked: Sharing,
    recalled: RetainedValues,
    combine: Callable[..., Array],
    direction: Direction | None = None,
    has_pads: bool = True,
    retains: bool = True,
) -> tuple[Sharing, RetainedValues]:
    """As `open_slots`, but the leader translates, and `retains`, `combine` of the slots and of the `recalled` arrays.

    Without pads, `combine` gets the slots as they are, and the polynomials must reveal no more than those (leak).
    """
    program, map_slots = get_slice_program(masked), _create_opening_map(masked).function if has_pads else keep_slots
    keys = list(itertools.islice(program.retention_keys, len(recalled.ranges) * retains))

    def combine_slots(slots: Array, *arrays: Array) -> Array:
        return combine(map_slots(slots), *arrays)

    hops: dict[tuple[int, int], Retention | None] = {
        (units.start, units.stop): Retention(combine_slots, recall_keys or (), key)
        for units, recall_keys, key in itertools.zip_longest(recalled.ranges, recalled.keys, keys)
    }
    zeros_shape = program.group.slot_count, DIGEST_BYTES
    translate = direction.translate if direction else lambda _: np.zeros(zeros_shape, np.uint8)
    return _add_opening(masked, direction, translate, hops, has_pads), recalled._replace(keys=[[key] for key in keys])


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
