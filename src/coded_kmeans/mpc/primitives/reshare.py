"""Degree reduction in two hops, from any quorum, with no agreement and no timeout.

Each king decodes its masked slots, applies a linear map, and encodes them at degree D with further pads as the
randomness. All messages lie on one bivariate polynomial, so every quorum yields the same shares. In GF(2**8) the
stripe code runs on bit-transposed bytes, so that it commutes with maps that are only F_2-linear.

Any T workers learn nothing, not even of the input polynomials' high coefficients, and the result is a fresh sharing.
"""

import functools
from collections.abc import Callable, Sequence
from typing import TypeAlias

import numpy as np

from coded_kmeans.fields.field import Array, Field
from coded_kmeans.mpc.primitives.stripes import FROM_KINGS, StripeExchange
from coded_kmeans.mpc.runtime.pads import ExtractedPadPool, PadPool, Pads, SelfDealtPadPool
from coded_kmeans.mpc.runtime.program import Sharing
from coded_kmeans.mpc.runtime.session import Session, Step

SlotMap: TypeAlias = Callable[[Array], Array]
"""A linear map of slots[slot, column] that keeps the shape and treats all columns alike."""


def _keep_slots(slots: Array) -> Array:
    return slots


def _add_slots(field: Field, slots: Array) -> Array:
    return np.broadcast_to(field.sum(slots, axis=0), slots.shape)


class _DegreeReduction:
    """One first hop, and one second hop for each range of slots in `parts`."""

    def __init__(
        self, values: Sharing, slot_map: SlotMap, parts: Sequence[range], pool_type: type[PadPool], is_transfer: bool
    ) -> None:
        group = values.program.group
        self._exchange = exchange = StripeExchange(values, group.product_degree, pool_type, bit_transposed=True)
        self._pad_sources = [exchange.declare_padded_hop() for _ in range(1 + len(parts))]
        self._slot_map, self._parts, self._first_receiver = slot_map, parts, is_transfer * group.size
        self.outputs = [values.derive(degree=len(part) + group.privacy_threshold - 1) for part in parts]
        values.program.add_operation(self._run, [values], self.outputs, exchange.hops)

    async def _run(self, session: Session, step: Step, shares: Array | None) -> list[Array | None]:
        exchange, output_pads = self._exchange, []
        if session.position < session.group.size:
            assert shares is not None
            input_pads, *output_pads = await exchange.compute(session, lambda: [take() for take in self._pad_sources])
            session.start_background_task(self._serve_as_king(session, step, input_pads, output_pads))
            await exchange.send_to_kings(session, step, input_pads, shares)
        if self._first_receiver not in session.members:
            return [None] * len(self._parts)
        own_inboxes = [pads.own_inbox for pads in output_pads] or [None] * len(self._parts)
        return [
            await exchange.receive_from_kings(session, step, hop, own_inbox)
            for hop, own_inbox in enumerate(own_inboxes, FROM_KINGS)
        ]

    async def _serve_as_king(self, session: Session, step: Step, input_pads: Pads, output_pads: list[Pads]) -> None:
        exchange, code = self._exchange, self._exchange.code
        codeword = await exchange.receive_as_king(session, step, input_pads)
        waiting = {point for point in code.worker_points if not session.has_passed(self._first_receiver + point, step)}

        def encode_slots() -> list[list[tuple[int, Array]]]:
            slots, hops = np.ascontiguousarray(self._slot_map(codeword.evaluate())), []
            for part, pads in zip(self._parts, output_pads, strict=True):
                rows = {
                    self._first_receiver + point: row for row, point in enumerate(pads.receivers) if point in waiting
                }
                encoder = code.get_interpolation(
                    code.slot_points[part.start : part.stop] + pads.anchors, pads.receivers
                )
                values = [*slots[part.start : part.stop], *code.field.transpose_bits(np.stack(pads.shares))]
                hops.append(list(zip(rows, code.field.matmul(encoder[list(rows.values())], values), strict=True)))
            return hops

        for hop, messages in enumerate(await exchange.compute(session, encode_slots), FROM_KINGS):
            session.send(step, hop, messages)


def reshare(values: Sharing, slot_map: SlotMap = _keep_slots, pool_type: type[PadPool] = SelfDealtPadPool) -> Sharing:
    """Return a fresh degree-D sharing of `slot_map` of the slots of `values`, in the same shape."""
    slots = range(values.program.group.slot_count)
    return _DegreeReduction(values, slot_map, [slots], pool_type, is_transfer=False).outputs[0]


def reshare_in_parts(
    values: Sharing, parts: Sequence[range], pool_type: type[PadPool] = SelfDealtPadPool
) -> list[Sharing]:
    """Return for each range of slots a fresh sharing of degree `len(part) + T - 1` that equals `values` in those slots.

    The parts share the first hop. Each second hop has its own pads (leak). A part's other slots are meaningless.
    """
    return _DegreeReduction(values, _keep_slots, parts, pool_type, is_transfer=False).outputs


def reshare_slot_sum(values: Sharing) -> Sharing:
    """Return a fresh degree-D sharing of the same shape that holds, in every slot, the sum of the slots of `values`."""
    return reshare(values, functools.partial(_add_slots, values.field))


def transfer(values: Sharing, pool_type: type[PadPool] = ExtractedPadPool) -> Sharing:
    """Return a fresh degree-D sharing of `values`, in the same shape, that only the receiving group holds.

    T workers of each group may collude. Self-dealt pads would tell the sending group T shares of the receiving one,
    and so would pads that are also used for a second receiving group (leak).
    """
    slots = range(values.program.group.slot_count)
    return _DegreeReduction(values, _keep_slots, [slots], pool_type, is_transfer=True).outputs[0]
