"""The stripe code, which lets n kings share the work on K stripes and lets any Q of them answer. See also `kings`.

A worker cuts its shares into K stripes. They and the pads at the T anchors determine a polynomial, and king `j` gets
its value at `j`. What a king decodes is therefore uniform. Whatever linear map the kings apply, their answers to one
worker lie on such a polynomial again, of degree `T + K - 1`.

A stripe differs from one king's value by a combination of only T values (`get_stripe_offsets`), so encoding and
decoding take a third of the multiplications of a dense matrix.
"""

import bisect
import functools
from collections.abc import Callable, Iterable, Sequence
from typing import Self

from coded_kmeans.coding.lagrange import Points, Shares, get_code
from coded_kmeans.fields.field import Array, Buffer, split_rows
from coded_kmeans.mpc.primitives.kings import choose_stripe_count, count_kings, select_kings
from coded_kmeans.mpc.runtime.codeword import Codeword, receive_codeword
from coded_kmeans.mpc.runtime.cost import Hop
from coded_kmeans.mpc.runtime.dealing import verify_polynomials
from coded_kmeans.mpc.runtime.pads import PadPool, Pads
from coded_kmeans.mpc.runtime.program import Sharing
from coded_kmeans.mpc.runtime.session import Result, Session, Step

TO_KINGS, FROM_KINGS = 0, 1


class StripeExchange:
    """The hops that carry `values` to the kings and back. Pads have `degree`, which must not be below the values'."""

    def __init__(
        self, values: Sharing, degree: int, pool_type: type[PadPool], bit_transposed: bool, stripe_count: int = 0
    ) -> None:
        """The default `stripe_count` is K. Each stripe fewer gives the receivers a further surplus answer."""
        self._values, self._pool_type, self._bit_transposed = values, pool_type, bit_transposed
        if values.degree > degree:
            raise ValueError(f"pads of degree {degree} cannot mask values of degree {values.degree}")
        self.group, self.degree = values.program.group, degree
        self.code = get_code(values.field, self.group)
        self.stripe_count = stripe_count or self.group.stripe_count
        self.stripe_degree = self.group.privacy_threshold + self.stripe_count - 1
        alignment = 8 // values.field.dtype.itemsize
        self.width = max(-(-values.size // (self.stripe_count * alignment)), 1) * alignment
        self.message_bytes = self.width * values.field.dtype.itemsize
        self.hops: list[Hop] = []
        self.king_count = self.group.size

    @classmethod
    def create_with_fewest_frames(cls, values: Sharing, pool_type: type[PadPool], row_count: int = 1) -> Self:
        """Return an exchange at the product degree with only as many kings as the size of `values` is worth.

        A king's answer to each worker has `row_count` times `width` elements.
        """
        group, byte_count = values.program.group, values.size * values.field.dtype.itemsize
        stripe_count = choose_stripe_count(group, byte_count * (1 + row_count) // 2)
        exchange = cls(values, group.product_degree, pool_type, True, stripe_count)
        exchange.king_count = count_kings(group, stripe_count)
        return exchange

    def _declare_hop(self, sender_count: int, receiver_count: int, degree: int) -> Callable[[], Pads]:
        size = self.group.size
        receiver_count -= self._pool_type.are_anchors_dealers * self.group.privacy_threshold
        self.hops.append(Hop(sender_count / size * receiver_count * (1 - 1 / size), self.message_bytes))
        return self._values.program.deal.reserve_pads(self._pool_type, self.code.field, degree, self.width)

    def declare_padded_hop(self) -> Callable[[], Pads]:
        """Append a hop from every worker to all kings but the dealing anchors. Return the source of its pads."""
        return self._declare_hop(self.group.size, self.king_count, self.degree)

    def declare_answer_hop(self) -> Callable[[], Pads]:
        """Append a hop from every king to all workers but the dealing anchors. Its pads have the stripes' degree."""
        return self._declare_hop(self.king_count, self.group.size, self.stripe_degree)

    def get_kings(self, step: Step, pads: Pads) -> Points:
        """Return the positions of the kings, for the `pads` of the first hop."""
        return select_kings(self.group.size, pads.anchors, self.king_count, step.number + step.first_hop)

    async def send_to_kings(self, session: Session, step: Step, pads: Pads, shares: Array) -> None:
        """Send each king `width` combinations of the stripes of this worker's `shares` and of its pads.

        A king that has answered needs nothing more, so a worker that is behind sends very little.
        """
        answered = session.inboxes[step.get_tag(FROM_KINGS)].messages
        all_kings = self.get_kings(step, pads)
        kings = sorted(set(pads.receivers).intersection(all_kings).difference(answered))

        def encode_stripes() -> list[tuple[int, Array]]:
            code, count = self.code, self.group.privacy_threshold
            stripes = split_rows(shares, self.width, self.stripe_count)
            dense_points = code.worker_points[:count] + all_kings[bisect.bisect_left(all_kings, count + len(stripes)) :]
            multiply = functools.partial(code.field.matmul, bit_transposed=self._bit_transposed)
            encoder = code.get_stripe_encoder(pads.anchors, code.worker_points, len(stripes))
            dense = multiply(encoder[list(dense_points)], [*pads.shares, *stripes])
            rows = [king - count for king in kings if 0 <= king - count < len(stripes)]
            offsets = code.get_stripe_offsets(len(stripes))[rows]
            sums = multiply(offsets, dense[:count], addends=[stripes[row] for row in rows])
            values = dict(zip([*dense_points, *(count + row for row in rows)], [*dense, *sums], strict=True))
            return [(king, values[king]) for king in kings]

        messages = await self.compute(session, encode_stripes) if kings else []
        session.send(step, TO_KINGS, messages)

    async def receive_as_king(self, session: Session, step: Step, pads: Pads, answer_count: int = 0) -> Codeword:
        """Return shares of this king's `width` uniform polynomials. An anchor has dealt them itself."""
        if pads.own_inbox:
            return Codeword(self.code, self.degree, pads.own_inbox, step.stage)
        return await receive_codeword(session, step, TO_KINGS, self.code, self.degree, answer_count=answer_count)

    async def receive_from_kings(
        self, session: Session, step: Step, hop: int = FROM_KINGS, own_inbox: Shares | None = None
    ) -> Array:
        """Return this worker's new shares, in the shape of the values. An anchor of `hop` passes its `own_inbox`."""
        stripes = await self.receive_stripes(session, step, hop, own_inbox)
        return stripes.ravel()[: self._values.size].reshape(self._values.shape)

    async def receive_stripes(
        self, session: Session, step: Step, hop: int = FROM_KINGS, own_inbox: Shares | None = None, row_count: int = 1
    ) -> Array:
        """Return stripes[stripe, :] of the kings' answers, each of `row_count` times `width` elements."""
        code, degree = self.code, self.stripe_degree
        if own_inbox:
            answers = Codeword(code, degree, own_inbox, step.stage)
        else:
            answers = await receive_codeword(session, step, hop, code, degree, bit_transposed=self._bit_transposed)

        def decode_stripes() -> Array:
            count, values = self.group.privacy_threshold, answers.complete(code.worker_points[: degree + 1])
            offsets = code.field.subtract(0, code.get_stripe_offsets(self.stripe_count))
            stripes = code.field.matmul(
                offsets, values[:count], bit_transposed=answers.bit_transposed, addends=values[count:]
            )
            # The kings would have sent an anchor's inbox bit-transposed.
            stripes = code.field.transpose_bits(stripes) if own_inbox else stripes
            session.output_checks.append(functools.partial(self._verify_stripes, session, answers, values, stripes))
            return stripes

        return await session.channel.compute(decode_stripes, row_count * self.group.size * self.message_bytes)

    def _verify_stripes(self, session: Session, answers: Codeword, values: Sequence[Buffer], stripes: Array) -> None:
        """Check on digests that `values` complete the `answers`, and differ from `stripes` by a degree below T.

        The stripes may become factors (leak). Parity checks use none of the matrices that have decoded them.
        """
        code, count = self.code, self.group.privacy_threshold

        def compute_digests(rows: Iterable[Buffer], bit_transposed: bool) -> Array:
            digests = code.field.compute_digest_elements(rows)
            return code.field.transpose_bits(digests) if bit_transposed else digests

        rows = dict(zip(answers.points, answers.answers.values(), strict=True)) | dict(enumerate(values))
        digests = compute_digests(map(rows.__getitem__, points := sorted(rows)), answers.bit_transposed)
        offsets = code.field.subtract(digests[count : len(values)], compute_digests(stripes, self._bit_transposed))
        verify_polynomials(session, code, answers.degree, dict(zip(points, digests, strict=True)), None)
        verify_polynomials(session, code, count - 1, dict(enumerate([*digests[:count], *offsets])), None)

    async def compute(self, session: Session, kernel: Callable[[], Result]) -> Result:
        """Run `kernel`, which touches about one hop's messages."""
        return await session.channel.compute(kernel, self.group.size * self.message_bytes)
