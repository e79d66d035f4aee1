"""Repair: rebuilds lost degree-D shares exactly, from any D + 1 senders, without decoding them anywhere."""

from coded_kmeans.fields.field import Array, Field
from coded_kmeans.mpc.pads import ExtractedPadPool, Pads
from coded_kmeans.mpc.preprocessing import Preprocessing
from coded_kmeans.mpc.runtime.session import Session, Step
from coded_kmeans.mpc.stripes import FROM_KINGS, StripeExchange


class Repair:
    def __init__(self, preprocessing: Preprocessing, field: Field, count: int, targets: tuple[int, ...]) -> None:
        # Kings see whole polynomials, so the pads must be uniform over all polynomials of degree at most D.
        degree = preprocessing.group.degree
        self._exchange = StripeExchange(preprocessing, field, count, degree, ExtractedPadPool, bit_transposed=False)
        self._targets = targets
        preprocessing.record_messages(len(targets), self._exchange.message_bytes)

    async def run(self, session: Session, shares: Array | None) -> Array | None:
        """Contribute `shares` if this worker has them. Return its shares if it is one of the targets."""
        session.enter_stage("exchange")
        step, pads = session.begin_step(self._exchange.step_index), self._exchange.take_pads()
        session.start_duty(self._serve_as_king(session, step, pads))
        if shares is not None:
            await self._exchange.send_to_kings(session, step, pads, shares)
        return await self._exchange.receive_from_kings(session, step) if session.position in self._targets else None

    async def _serve_as_king(self, session: Session, step: Step, pads: Pads) -> None:
        exchange = self._exchange
        shares = await exchange.receive_as_king(session, step, pads)
        values = await exchange.compute(session, lambda: exchange.code.decode(shares, exchange.degree, self._targets))
        session.send(step, FROM_KINGS, zip(self._targets, values, strict=True))
