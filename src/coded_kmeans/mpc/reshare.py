"""Degree reduction in two hops, from any quorum, with no agreement and no timeout.

Each king decodes its masked slots, applies a linear map, and encodes them at degree D with further pads as the
randomness. All messages lie on one bivariate polynomial, so every quorum yields the same shares. In GF(2**8) the
stripe code runs on bit-transposed bytes, so that it commutes with maps that are only F_2-linear.
"""

from collections.abc import Callable

import numpy as np

from coded_kmeans.fields.field import Array, Field
from coded_kmeans.mpc.pads import ExtractedPadPool, PadPool, Pads, SelfDealtPadPool
from coded_kmeans.mpc.preprocessing import Preprocessing
from coded_kmeans.mpc.runtime.session import Session, Step
from coded_kmeans.mpc.stripes import FROM_KINGS, StripeExchange


class _DegreeReduction:
    _pool_type: type[PadPool]

    def __init__(
        self,
        preprocessing: Preprocessing,
        field: Field,
        count: int,
        transform: Callable[[Array], Array] = lambda slots: slots,
    ) -> None:
        """Reserve for `count` shares of degree below Q. The result has degree D, and `transform` of their slots."""
        degree = preprocessing.group.product_degree
        self._exchange = StripeExchange(preprocessing, field, count, degree, self._pool_type, bit_transposed=True)
        self._take_output_pads = self._exchange.reserve_hop(preprocessing, self._pool_type)
        self._transform = transform

    async def _send(self, session: Session, step: Step, shares: Array, first_receiver: int) -> Pads:
        """Send the first hop, begin to serve as a king, and return the pads of the second hop."""
        exchange, code = self._exchange, self._exchange.code
        input_pads, output_pads = await exchange.compute(
            session, lambda: (exchange.take_pads(), self._take_output_pads())
        )

        async def serve_as_king() -> None:
            inbox = await exchange.receive_as_king(session, step, input_pads)

            receivers = {
                first_receiver + point: row
                for row, point in enumerate(output_pads.receivers)
                if not session.has_passed(first_receiver + point, step)
            }

            def encode_slots() -> Array:
                slots = self._transform(code.decode(inbox, exchange.degree))
                rows = [*np.ascontiguousarray(slots), *code.field.transpose_bits(np.stack(output_pads.shares))]
                encoder = code.get_interpolation(code.slot_points + output_pads.anchors, output_pads.receivers)
                return code.field.matmul(encoder[list(receivers.values())], rows)

            session.send(step, FROM_KINGS, zip(receivers, await exchange.compute(session, encode_slots), strict=True))

        session.start_duty(serve_as_king())
        await exchange.send_to_kings(session, step, input_pads, shares)
        return output_pads


class Reshare(_DegreeReduction):
    """Within one group."""

    _pool_type = SelfDealtPadPool

    async def run(self, session: Session, shares: Array) -> Array:
        step = session.begin_step(self._exchange.step_index)
        own_inbox = (await self._send(session, step, shares, first_receiver=0)).own_inbox
        return (await self._exchange.receive_from_kings(session, step, own_inbox)).reshape(shares.shape)


class Transfer(_DegreeReduction):
    """To one other group. Self-dealt pads would tell the sending group T shares of the receiving one."""

    _pool_type = ExtractedPadPool

    async def send(self, session: Session, shares: Array) -> None:
        step = session.begin_step(self._exchange.step_index)
        await self._send(session, step, shares, first_receiver=session.group.size)

    async def receive(self, session: Session) -> Array:
        return await self._exchange.receive_from_kings(session, session.begin_step(self._exchange.step_index))
