"""Degree reduction in two hops, from any quorum, with no agreement and no timeout.

Each king decodes its masked slots, applies a linear map, and encodes them at degree D with further pads as the
randomness. All messages lie on one bivariate polynomial, so every quorum yields the same shares. In GF(2**8) the
stripe code runs on bit-transposed bytes, so that it commutes with maps that are only F_2-linear.

Any T workers learn nothing, not even of the input polynomials' high coefficients, and the result is a fresh sharing.
"""

import functools
from collections.abc import Sequence

import numpy as np

from coded_kmeans.fields.field import Array, Field
from coded_kmeans.mpc.primitives.combinations import exchange_with_combinations
from coded_kmeans.mpc.primitives.exchanges import ExchangeKind, Receiver, SlotMap, add_exchange
from coded_kmeans.mpc.primitives.stripes import FROM_KINGS, StripeExchange
from coded_kmeans.mpc.runtime.cost import Hop
from coded_kmeans.mpc.runtime.pads import ExtractedPadPool, PadPool, Pads, SelfDealtPadPool
from coded_kmeans.mpc.runtime.program import Sharing
from coded_kmeans.mpc.runtime.session import Session, Step


def keep_slots(slots: Array) -> Array:
    return slots


def add_slots(field: Field, slots: Array) -> Array:
    return np.broadcast_to(field.sum(slots, axis=0), slots.shape)


@functools.cache
def get_slot_sum(field: Field) -> SlotMap:
    """Return `add_slots` in `field`. Exchanges are merged only if they have the same object."""
    return functools.partial(add_slots, field)


class _DegreeReduction:
    def __init__(self, values: Sharing, slot_map: SlotMap, pool_type: type[PadPool], is_transfer: bool = False) -> None:
        group = values.program.group
        self._exchange = exchange = (
            StripeExchange(values, group.product_degree, pool_type, bit_transposed=True)
            if is_transfer
            else StripeExchange.create_with_fewest_frames(values, pool_type)
        )
        self._pad_sources = [exchange.declare_padded_hop(), exchange.declare_answer_hop()]
        self._slot_map, self._first_receiver = slot_map, is_transfer * group.size
        self.values, self.received = values, values.derive(degree=group.degree)
        self.hops: Sequence[Hop] = exchange.hops

    def arrange_results(self) -> Sharing:
        return self.received

    async def send_shares(self, session: Session, step: Step, shares: Array | None) -> Receiver:
        exchange, own_inbox = self._exchange, None
        if session.position < session.group.size:
            assert shares is not None
            input_pads, output_pads = await exchange.compute(session, lambda: [take() for take in self._pad_sources])
            own_inbox = output_pads.own_inbox
            if session.position in exchange.get_kings(step, input_pads):
                session.start_background_task(self._serve_as_king(session, step, input_pads, output_pads))
            await exchange.send_to_kings(session, step, input_pads, shares)

        async def receive_shares() -> Array | None:
            if self._first_receiver not in session.members:
                return None
            return await exchange.receive_from_kings(session, step, FROM_KINGS, own_inbox)

        return receive_shares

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

    def exchange_values(sent: Sharing) -> Sharing:
        kind = ExchangeKind(_DegreeReduction, sent.field, slot_map, pool_type)
        output = add_exchange(kind, sent, sent.program.group.degree, sent.shape)
        output.program.check_factor(output)
        return output

    if not values.program.verifies_products:
        return exchange_values(values)
    results, differences = exchange_with_combinations(exchange_values, values)
    values.program.differences.append(differences)
    return results


def reduce_degree(values: Sharing, slot_map: SlotMap = keep_slots) -> Sharing:
    """Return `values` if they have at most degree D, and otherwise their `reshare`."""
    return reshare(values, slot_map) if values.degree > values.program.group.degree else values


def reshare_slot_sum(values: Sharing) -> Sharing:
    """Return a fresh degree-D sharing of the same shape that holds, in every slot, the sum of the slots of `values`."""
    return reshare(values, get_slot_sum(values.field))


def transfer(values: Sharing, pool_type: type[PadPool] = ExtractedPadPool) -> Sharing:
    """Return a fresh degree-D sharing of `values`, in the same shape, that only the receiving group holds.

    T workers of each group may collude. Self-dealt pads would tell the sending group T shares of the receiving one,
    and so would pads that are also used for a second receiving group (leak).
    """
    kind = ExchangeKind(functools.partial(_DegreeReduction, is_transfer=True), values.field, keep_slots, pool_type)
    return add_exchange(kind, values, values.program.group.degree, values.shape)
