"""The shared part of leader masks: one stored epoch of the pad code (mpc/slices/pads.py).

Each anchor deals three *tables*: uniform polynomials of degree D in F_p, uniform embedded bits, and uniform polynomials
whose degree is L below the product degree. Times the polynomial that is zero at the slots, the last are pads that hide
all but the slots of a product. A leader's polynomials are the values at its position of the code of each set but its
own (leak), so those of any T leaders are independent, and a worker stores about a seventh of all leaders' shares.
"""

import functools
import math
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from coded_kmeans.coding.group import LANE_COUNT, GroupParameters
from coded_kmeans.coding.lagrange import get_code
from coded_kmeans.coding.rmfe import ONES, REEMBED
from coded_kmeans.fields.binary import BINARY_FIELD
from coded_kmeans.fields.field import Array
from coded_kmeans.fields.prime import PRIME, PRIME_FIELD
from coded_kmeans.fields.random import RandomStream
from coded_kmeans.mpc.conversion.to_prime import create_prime_direction
from coded_kmeans.mpc.masks.format import MaskFormat
from coded_kmeans.mpc.primitives.opening import verify_product_shares, verify_shares
from coded_kmeans.mpc.runtime.dealing import Dealing, DealRound, Part
from coded_kmeans.mpc.runtime.program import Program, Sharing
from coded_kmeans.mpc.runtime.session import Session, Step
from coded_kmeans.mpc.slices.pads import compute_pad_weights, count_anchors


class LeaderPads(NamedTuple):
    """Each leader's polynomials in a batch, or one leader's in a slice, without the first axis."""

    factors: Sharing
    """factors[leader, factor, unit * lane]: `a` and `b`, at degree D."""
    word: Sharing
    """word[leader, bit, unit]: the embedded bits of `w`, lowest first, at degree D."""
    product_pads: Sharing
    """pads[leader, 1, unit * lane]: uniform over the polynomials of the product degree whose slots are zero."""


class PadTables(NamedTuple):
    """For several objects, the public anchors[object, anchor], and the tables[object, anchor, :] of `LeaderPads`."""

    anchors: Sharing
    factors: Sharing
    word: Sharing
    product_pads: Sharing


def declare_tables(batch: Program, mask_format: MaskFormat, object_count: int) -> PadTables:
    """Return the sharings of `object_count` objects, for the operation that provides them."""
    shape = object_count, count_anchors(batch.group)
    parts = mask_format.list_table_parts(batch.group)
    tables = [Sharing(batch, part.field, part.degree, (*shape, part.element_count)) for part in parts]
    return PadTables(Sharing(batch, BINARY_FIELD, 0, shape), *tables)


def _deal_table(part: Part, deal_round: DealRound) -> list[Dealing]:
    if not part.has_secrets:
        deal_round.verify(dealing := deal_round.deal(part))
        return [dealing]
    sample_secrets = create_prime_direction(deal_round.session.group).sample_secrets
    assert sample_secrets is not None
    secrets = sample_secrets(part.element_count, RandomStream())
    dealing = deal_round.deal(part, secrets)
    deal_round.verify(dealing, BINARY_FIELD.apply_linear_map(REEMBED, BINARY_FIELD.multiply(secrets, ONES)))
    return [dealing]


def deal_tables(batch: Program, mask_format: MaskFormat) -> PadTables:
    """Return the tables of one new object. Its anchors are the first of the agreed dealers."""
    group, tables = batch.group, declare_tables(batch, mask_format, 1)
    contributions = [
        batch.deal.reserve_contribution(functools.partial(_deal_table, part), [part])
        for part in mask_format.list_table_parts(group)
    ]

    def read_tables() -> list[Array | None]:
        anchors, all_readers = (
            batch.deal.dealers[: count_anchors(group)],
            [each.take_shares(0) for each in contributions],
        )
        shares = [np.stack([readers[anchor].read() for anchor in anchors])[None] for readers in all_readers]
        return [np.array([anchors], np.uint8), *shares]

    async def run(session: Session, _: Step) -> list[Array | None]:
        return await session.channel.compute(read_tables, tables.word.size)

    batch.add_operation(run, [], tables)
    return tables


def _combine_table(group: GroupParameters, table: Array, anchors: Array, factor: int, output: Array) -> None:
    """Write `factor` times each leader's shares from table[anchor, :] to output[leader, row, :]."""
    field = BINARY_FIELD if table.dtype == np.uint8 else PRIME_FIELD
    weights, skipped_sets = compute_pad_weights(get_code(field, group), tuple(anchors.tolist()))
    sets, skipped = table.reshape(weights.shape[1], group.privacy_threshold, -1), np.array(skipped_sets)
    combined = np.empty((group.size, len(sets) - 1, table.shape[1]), table.dtype)
    for index, rows in enumerate(sets):
        shares = field.matmul(field.multiply(weights[:, index], factor), rows, bit_transposed=True)
        leaders = np.flatnonzero(skipped != index)
        combined[leaders, index - (skipped[leaders] < index)] = shares[leaders]
    output[:] = combined.reshape(group.size, -1)[:, : output[0].size].reshape(output.shape)


def combine_tables(tables: PadTables, mask_format: MaskFormat) -> LeaderPads:
    """Return all leaders' checked polynomials. The units of the objects follow each other."""
    batch, group = tables.anchors.program, tables.anchors.program.group
    unit_count = len(tables.anchors) * mask_format.count_units(group)
    pads = LeaderPads(
        Sharing(batch, PRIME_FIELD, group.degree, (group.size, 2, unit_count * LANE_COUNT)),
        Sharing(batch, BINARY_FIELD, group.degree, (group.size, mask_format.stored_bit_count, unit_count)),
        Sharing(batch, PRIME_FIELD, group.product_degree, (group.size, 1, unit_count * LANE_COUNT)),
    )

    def combine(position: int, anchors: Array, arrays: Sequence[Array]) -> list[Array | None]:
        slot_factor = math.prod(position - slot for slot in get_code(PRIME_FIELD, group).slot_points) % PRIME
        outputs = [np.empty(each.shape, each.field.dtype) for each in pads]
        for output, array, factor in zip(outputs, arrays, (1, 1, slot_factor), strict=True):
            for own_output, table, own_anchors in zip(np.split(output, len(array), 2), array, anchors, strict=True):
                _combine_table(group, table, own_anchors, factor, own_output)
        return list(outputs)

    async def run(session: Session, _: Step, anchors: Array, *arrays: Array) -> list[Array | None]:
        if not all(len(set(each.tolist()) & set(range(group.size))) == len(each) for each in anchors):
            raise session.create_self_check_error("the anchors of a mask")
        return await session.channel.compute(
            functools.partial(combine, session.position, anchors, arrays), pads.word.size
        )

    batch.add_operation(run, tables, pads)
    # A wrong share would become a factor, or leave a product without its pad (leak).
    verify_shares([pads.factors])
    verify_shares([pads.word])
    verify_product_shares(pads.product_pads)
    return pads
