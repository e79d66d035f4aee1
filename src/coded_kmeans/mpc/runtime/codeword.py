"""Checked decoding: no received element is used before its syndromes are known to be zero.

The answers in one inbox are values of polynomials of a known degree. A decoder waits for `degree + 1 + E` of them, and
computes the syndromes as further rows of the matrix product that decodes them. With E = 2 it detects any two wrong
answers. More, as from a faulty dealer, pass one receiver with probability 2**-16 in GF(2**8) and 2**-122 in F_p; the
receivers have different quorums. A decoder never corrects, because half of all double errors look like a single one.

A group with E < 2 also checks answers that arrive while its next PENDING_CHECK_COUNT inboxes are decoded. With
E = 0, a decoder still awaits one surplus answer below the product degree. `primitives.recomputation` checks the rest.
"""

from collections.abc import Callable
from dataclasses import dataclass

import numpy as np
import xxhash

from coded_kmeans.coding.group import SURPLUS_COUNT
from coded_kmeans.coding.lagrange import LagrangeCode, Points, Shares
from coded_kmeans.fields.field import Array, Buffer
from coded_kmeans.mpc.runtime.session import Payload, ProtocolError, Session, Step

PENDING_CHECK_COUNT = 2
CHECKSUM_BYTES = 8


@dataclass(frozen=True)
class Codeword:
    """At least `degree + 1` equally long `answers`, keyed by position in ascending order. Methods are thread-safe."""

    code: LagrangeCode
    degree: int
    answers: Shares
    stage: str
    bit_transposed: bool = False
    """Whether the polynomials are those of the answers' bit-transposed bytes. Results are transposed back."""
    positions: Points = ()
    """As `Program.positions`."""

    @property
    def points(self) -> Points:
        """The evaluation point of each answer."""
        if self.positions:
            return tuple(map(self.positions.index, self.answers))
        size = self.code.group.size
        return tuple([position % size for position in self.answers])

    def decode(self, get_decoder: Callable[[Points], Array]) -> Array:
        """Return result[row, column]: `get_decoder(points) @ answers` for the first `degree + 1` answers.

        If any answer is inconsistent, raise ProtocolError with the position that the syndromes point at.
        """
        return self._apply_decoder(get_decoder(self.points[: self.degree + 1]))

    def _apply_decoder(self, decoder: Array, cauchy_form: bytes = b"", digests: Array | None = None) -> Array:
        points, field, rows = self.points, self.code.field, tuple(self.answers.values())
        checks = self.code.get_parity_checks(points, len(points) - self.degree - 1)
        matrix = np.zeros((len(decoder) + len(checks), len(points)), field.dtype)
        matrix[: len(decoder), : decoder.shape[1]], matrix[len(decoder) :] = decoder, checks
        result = field.matmul(
            matrix, rows, bit_transposed=self.bit_transposed, digests=digests, cauchy_form=cauchy_form
        )
        if (syndromes := result[len(decoder) :]).any():
            point = self.code.locate_syndromes(
                points, field.transpose_bits(syndromes) if self.bit_transposed else syndromes
            )
            suspect_position = None if point is None else list(self.answers)[points.index(point)]
            raise ProtocolError(f"the answers are inconsistent in stage {self.stage!r}", suspect_position)
        return result[: len(decoder)]

    def evaluate(self, targets: Points | None = None, digests: Array | None = None) -> Array:
        """Return values[target, column] of the polynomials, by default in the slots. `digests` is that of `matmul`."""
        code, points = self.code, (self.points, targets or self.code.slot_points)
        cauchy_form = b"" if self.bit_transposed else code.get_cauchy_form(*points)
        return self._apply_decoder(code.get_interpolation(*points), cauchy_form, digests)

    def verify_own_share(self, session: Session, shares: Array) -> None:
        """Raise ProtocolError unless the answers are consistent, and this worker's `shares` agree with them."""
        point = (self.positions or session.members).index(session.position)
        if not np.array_equal(self.evaluate((point,))[0], shares):
            raise session.create_self_check_error(f"a share in the {self.code.field.name} field")

    def complete(self, targets: Points) -> list[Buffer]:
        """As `evaluate`, but the checked answers themselves stand for their points."""
        values: dict[int, Buffer] = dict(zip(self.points, self.answers.values(), strict=True))
        missing = tuple(point for point in targets if point not in values)
        values |= zip(missing, self.decode(lambda points: self.code.get_interpolation(points, missing)), strict=True)
        return [values[point] for point in targets]


def append_checksum(answer: Buffer) -> Array:
    """Return the bytes of `answer`, followed by their checksum."""
    data = bytes(answer)
    return np.frombuffer(data + xxhash.xxh3_64_digest(data), np.uint8)


def remove_checksum(payload: Payload, sender: int, stage: str) -> memoryview:
    """Invert `append_checksum`, or raise ProtocolError with the position `sender`."""
    answer = memoryview(payload)[:-CHECKSUM_BYTES]
    if xxhash.xxh3_64_digest(answer) != payload[-CHECKSUM_BYTES:]:
        raise ProtocolError(f"an answer differs from its checksum in stage {stage!r}", sender)
    return answer


async def receive_codeword(
    session: Session,
    step: Step,
    hop: int,
    code: LagrangeCode,
    degree: int,
    *,
    bit_transposed: bool = False,
    answer_count: int = 0,
    has_checksums: bool = False,
    positions: Points = (),
) -> Codeword:
    """Return the answers of `hop` once `answer_count` have arrived from anyone.

    The default is `degree + 1 + max(E, 1)`, or Q if that is less. `has_checksums` refers to `append_checksum`.
    """
    inbox, checked_count = session.inboxes[step.get_tag(hop)], max(degree + 1 + SURPLUS_COUNT, answer_count)
    required_count = min(degree + 1 + max(code.group.surplus_count, 1), code.group.quorum)

    def create_codeword(answers: list[tuple[int, Payload]]) -> Codeword:
        if has_checksums:
            answers = [(sender, remove_checksum(payload, sender, step.stage)) for sender, payload in answers]
        return Codeword(code, degree, dict(answers), step.stage, bit_transposed, positions)

    await inbox.wait_for_count(answer_count or required_count)
    codeword = create_codeword(sorted(inbox.messages.items())[:checked_count])

    def check_further_answers() -> None:
        answers = sorted(inbox.close().items())
        if len(answers) > len(codeword.answers):
            create_codeword(answers).evaluate(code.slot_points[:1])

    if len(codeword.answers) < checked_count:
        session.pending_checks.append(check_further_answers)
        run_pending_checks(session, PENDING_CHECK_COUNT)
    else:
        inbox.close()
    return codeword


def run_pending_checks(session: Session, remaining_count: int = 0) -> None:
    """Close and check the inboxes that were open for further answers, except the newest `remaining_count`."""
    while len(session.pending_checks) > remaining_count:
        session.pending_checks.popleft()()
