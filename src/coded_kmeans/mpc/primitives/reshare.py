"""Degree reduction in two hops, from any quorum, with no agreement and no timeout.

Each king decodes its masked slots, applies a linear map, and encodes them at degree D with further pads as the
randomness. All messages lie on one bivariate polynomial, so every quorum yields the same shares. In GF(2**8) the
stripe code runs on bit-transposed bytes, so that it commutes with maps that are only F_2-linear.

Any T workers learn nothing, not even of the input polynomials' high coefficients, and the result is a fresh sharing.
"""

import functools
from collections.abc import Callable
from typing import TypeAlias

import numpy as np

from coded_kmeans.fields.field import Array, Field
from coded_kmeans.mpc.primitives.combinations import exchange_with_combinations
from coded_kmeans.mpc.primitives.stripes import FROM_KINGS, StripeExchange
from coded_kmeans.mpc.runtime.pads import ExtractedPadPool, PadPool, Pads, SelfDealtPadPool
from coded_kmeans.mpc.runtime.program import Sharing
from coded_kmeans.mpc.runtime.session import Session, Step

SlotMap: TypeAlias = Callable[[Array], Array]
"""A linear map of slots[slot, column] that keeps the shape and treats all columns alike."""


def keep_slots(slots: Array) -> Array:
    return slots


def add_slots(field: Field, slots: Array) -> Array:
    return np.broadcast_to(field.sum(slots, axis=0), slots.shape)


class _DegreeReduction:
    def __init__(self, values: Sharing, slot_map: SlotMap, pool_type: type[PadPool], is_transfer: bool) -> None:
        group = values.program.group
        self._exchange = exchange = (
            StripeExchange(values, group.product_degree, pool_type, bit_transposed=True)
            if is_transfer
            else StripeExchange.create_with_fewest_frames(values, pool_type)
        )
        self._pad_sources = [exchange.declare_padded_hop(), exchange.declare_answer_hop()]
        self._slot_map, self._first_receiver = slot_map, is_transfer * group.size
        self.output = values.derive(degree=group.degree)
        values.program.add_operation(self._run, [values], [self.output], exchange.hops)

    async def _run(self, session: Session, step: Step, shares: Array | None) -> list[Array | None]:
        exchange, own_inbox = self._exchange, None
        if session.position < session.group.size:
            assert shares is not None
            input_pads, output_pads = await exchange.compute(session, lambda: [take() for take in self._pad_sources])
            own_inbox = output_pads.own_inbox
            if session.position in exchange.get_kings(step, input_pads):
                session.start_background_task(self._serve_as_king(session, step, input_pads, output_pads))
            await exchange.send_to_kings(session, step, input_pads, shares)
        if self._first_receiver not in session.members:
            return [None]
        return [await exchange.receive_from_kings(session, step, FROM_KINGS, own_inbox)]

    async def _serve_as_king(self, session: Session, step: Step, input_pads: Pads, pads: Pads) -> None:
        exchange, code = self._exchange, self._exchange.code
        codeword = await exchange.receive_as_king(session, step, input_pads)
        rows = {self._first_receiver + point: row for row, point in enumerate(pads.receivers)}
        rows = {position: row for position, row in rows.items() if not session.has_passed(position, step)}

        def encode_slots() -> Array:
            slots = np.ascontiguousarray(self._slot_map(codeword.evaluate()))
            encoder = code.get_interpolation(code.slot_points + pads.anchors, pads.receivers)
            values = [*slots, *code.field.transpose_bits(np.stack(pads.shares))]
            return code.field.matmul(encoder[list(rows.values())], values)

        session.send(step, FROM_KINGS, zip(rows, await exchange.compute(session, encode_slots), strict=True))


def reshare(values: Sharing, slot_map: SlotMap = keep_slots, pool_type: type[PadPool] = SelfDealtPadPool) -> Sharing:
    """Return a fresh degree-D sharing of `slot_map` of the slots of `values`, in the same shape."""

    def reduce_degree(sent: Sharing) -> Sharing:
        output = _DegreeReduction(sent, slot_map, pool_type, is_transfer=False).output
        output.program.check_factor(output)
        return output

    if not values.program.verifies_products:
        return reduce_degree(values)
    results, differences = exchange_with_combinations(reduce_degree, values)
    values.program.differences.append(differences)
    return results


def reshare_slot_sum(values: Sharing) -> Sharing:
    """Return a fresh degree-D sharing of the same shape that holds, in every slot, the sum of the slots of `values`."""
    return reshare(values, functools.partial(add_slots, values.field))


def transfer(values: Sharing, pool_type: type[PadPool] = ExtractedPadPool) -> Sharing:
    """Return a fresh degree-D sharing of `values`, in the same shape, that only the receiving group holds.

    T workers of each group may collude. Self-dealt pads would tell the sending group T shares of the receiving one,
    and so would pads that are also used for a second receiving group (leak).
    """
    return _DegreeReduction(values, keep_slots, pool_type, is_transfer=True).output
