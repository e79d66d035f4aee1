"""Degree reduction in two hops, from any quorum, with no agreement and no timeout.

1. Each worker cuts its shares into K stripes, the high coefficients of a polynomial whose T low coefficients are
   pads, and sends the value at `j` to king `j`.
2. Each king decodes the slots, which the pads make uniform, applies a linear map and encodes at degree D.
3. Each receiver recovers its K stripes from any Q kings.

All messages lie on one bivariate polynomial, so every quorum yields the same shares. In GF(2**8) the stripe code
runs on bit-transposed bytes, so that it commutes with maps that are only F_2-linear.
"""

from collections.abc import Callable

import numpy as np

from coded_kmeans.coding.lagrange import get_code
from coded_kmeans.fields.field import Array, Field
from coded_kmeans.mpc.preprocessing import Preprocessing
from coded_kmeans.mpc.session import Session, Step

TO_KINGS, FROM_KINGS = 0, 1


class StripeExchange:
    """Steps 1 and 3, which resharing and repair have in common."""

    def __init__(self, preprocessing: Preprocessing, field: Field, count: int, degree: int, transposed: bool) -> None:
        """Reserve the exchange of `count` shares of at most `degree`."""
        self.group = group = preprocessing.group
        self.code = get_code(field, group)
        self.count, self.degree, self.transposed = count, degree, transposed
        alignment = 8 // field.dtype.itemsize
        self.width = max(-(-count // (group.stripe_count * alignment)), 1) * alignment
        self.message_bytes = self.width * field.dtype.itemsize
        self.step_index = preprocessing.reserve_step()
        self._take_pads = preprocessing.reserve_pads(field, degree, group.privacy_threshold * self.width)
        preprocessing.record_messages(group.size - 1, self.message_bytes)

    async def send_to_kings(self, session: Session, step: Step, shares: Array) -> None:
        def encode_stripes() -> Array:
            pads = self._take_pads()
            padding = np.zeros(self.group.stripe_count * self.width - self.count, pads.dtype)
            coefficients = np.concatenate([pads, shares.reshape(self.count), padding]).reshape(-1, self.width)
            return self.code.field.matmul(self.code.vandermonde, coefficients, bit_transposed=self.transposed)

        session.send(step, TO_KINGS, enumerate(await self.compute(session, encode_stripes)))

    async def receive_from_kings(self, session: Session, step: Step) -> Array:
        answers = await session.receive_codeword(step, FROM_KINGS, self.code, self.group.quorum - 1, self.transposed)

        def decode_stripes() -> Array:
            decoder = self.code.get_stripe_decoder(tuple(answers))
            return self.code.field.matmul(decoder, list(answers.values()), bit_transposed=self.transposed)

        return (await self.compute(session, decode_stripes)).ravel()[: self.count]

    async def compute(self, session: Session, kernel: Callable[[], Array]) -> Array:
        return await session.channel.compute(kernel, self.group.size * self.message_bytes)


class Reshare:
    """Turns `count` shares of degree below Q into fresh degree-D shares of `transform` of their slots."""

    def __init__(
        self,
        preprocessing: Preprocessing,
        field: Field,
        count: int,
        transform: Callable[[Array], Array] = lambda slots: slots,
    ) -> None:
        group = preprocessing.group
        self._exchange = exchange = StripeExchange(preprocessing, field, count, group.quorum - 1, transposed=True)
        self._transform = transform
        self._take_pads = preprocessing.reserve_pads(field, exchange.degree, group.privacy_threshold * exchange.width)
        preprocessing.record_messages(group.size - 1, exchange.message_bytes)

    async def run(self, session: Session, shares: Array) -> Array:
        await self.send(session, shares, first_receiver=0)
        return (await self.receive(session)).reshape(shares.shape)

    async def send(self, session: Session, shares: Array, first_receiver: int) -> None:
        """Send to one group, whose positions start at `first_receiver`. Another group needs another Reshare."""
        step = session.begin_step(self._exchange.step_index)
        session.start_duty(self._serve_as_king(session, step, first_receiver))
        await self._exchange.send_to_kings(session, step, shares)

    async def receive(self, session: Session) -> Array:
        return await self._exchange.receive_from_kings(session, session.begin_step(self._exchange.step_index))

    async def _serve_as_king(self, session: Session, step: Step, first_receiver: int) -> None:
        exchange, code = self._exchange, self._exchange.code
        shares = await session.receive_codeword(step, TO_KINGS, code, exchange.degree)

        def encode_slots() -> Array:
            pads = code.field.transpose_bits(self._take_pads().reshape(-1, exchange.width))
            return code.encode_with_pads(self._transform(code.decode(shares, exchange.degree)), pads)

        session.send(step, FROM_KINGS, enumerate(await exchange.compute(session, encode_slots), first_receiver))
