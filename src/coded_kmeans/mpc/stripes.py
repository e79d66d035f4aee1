"""The stripe code, which lets n kings share the work on K stripes and lets any Q of them answer.

A worker cuts its shares into K stripes. They are the high coefficients of a polynomial whose values at the T anchors
are pads, and king `j` gets the value at `j`. What a king decodes is therefore uniform. Whatever linear map the kings
apply, their answers to one worker lie on such a polynomial again.
"""

from collections.abc import Callable

from coded_kmeans.coding.lagrange import Shares, get_code
from coded_kmeans.fields.field import Array, Field, split_rows
from coded_kmeans.mpc.pads import PadPool, Pads
from coded_kmeans.mpc.preprocessing import Preprocessing
from coded_kmeans.mpc.runtime.session import Result, Session, Step

TO_KINGS, FROM_KINGS = 0, 1


class StripeExchange:
    def __init__(
        self,
        preprocessing: Preprocessing,
        field: Field,
        count: int,
        degree: int,
        pool_type: type[PadPool],
        bit_transposed: bool,
    ) -> None:
        """Reserve the first hop for `count` shares of at most `degree`."""
        self.group = group = preprocessing.group
        self.code = get_code(field, group)
        self.count, self.degree, self._bit_transposed = count, degree, bit_transposed
        alignment = 8 // field.dtype.itemsize
        self.width = max(-(-count // (group.stripe_count * alignment)), 1) * alignment
        self.message_bytes = self.width * field.dtype.itemsize
        self.step_index = preprocessing.reserve_step()
        self.take_pads = self.reserve_hop(preprocessing, pool_type)

    def reserve_hop(self, preprocessing: Preprocessing, pool_type: type[PadPool]) -> Callable[[], Pads]:
        receiver_count = self.group.size - pool_type.are_anchors_dealers * self.group.privacy_threshold
        preprocessing.record_messages(receiver_count * (1 - 1 / self.group.size), self.message_bytes)
        return preprocessing.reserve_pads(pool_type, self.code.field, self.degree, self.width)

    async def send_to_kings(self, session: Session, step: Step, pads: Pads, shares: Array) -> None:
        """A king that has answered needs nothing more, so a worker that is catching up sends very little."""
        answered = session.inboxes[step.get_tag(FROM_KINGS)].messages
        kings = {king: row for row, king in enumerate(pads.receivers) if king not in answered}

        def encode_stripes() -> Array:
            rows = [*pads.shares, *split_rows(shares.reshape(self.count), self.width, self.group.stripe_count)]
            encoder = self.code.get_stripe_encoder(pads.anchors, pads.receivers)[list(kings.values())]
            return self.code.field.matmul(encoder, rows, bit_transposed=self._bit_transposed)

        session.send(step, TO_KINGS, zip(kings, await self.compute(session, encode_stripes), strict=True))

    async def receive_as_king(self, session: Session, step: Step, pads: Pads) -> Shares:
        return pads.own_inbox or await session.receive_codeword(step, TO_KINGS, self.code, self.degree)

    async def receive_from_kings(self, session: Session, step: Step, own_inbox: Shares | None = None) -> Array:
        code, degree = self.code, self.group.product_degree
        answers = own_inbox or await session.receive_codeword(step, FROM_KINGS, code, degree, self._bit_transposed)

        def decode_stripes() -> Array:
            decoder, rows = code.get_stripe_decoder(tuple(answers)), list(answers.values())
            if own_inbox:  # The kings would have sent these bit-transposed.
                return code.field.transpose_bits(code.field.matmul(decoder, rows))
            return code.field.matmul(decoder, rows, bit_transposed=self._bit_transposed)

        return (await self.compute(session, decode_stripes)).ravel()[: self.count]

    async def compute(self, session: Session, kernel: Callable[[], Result]) -> Result:
        return await session.channel.compute(kernel, self.group.size * self.message_bytes)
