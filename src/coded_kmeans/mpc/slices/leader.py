"""One run from its leader's side, as a state machine without a clock or I/O, and the computation of one step.

What a leader decodes is uniform only for a coalition that includes no further value of the pad code. So neither it nor
a digest of it may reach another worker, the coordinator or a log (leak). A follower gets the digest of its own share.
"""

from collections.abc import Callable, Sequence, Set

import numpy as np

from coded_kmeans.coding.group import SURPLUS_COUNT, GroupParameters
from coded_kmeans.coding.lagrange import Points, Shares, get_code
from coded_kmeans.fields.field import DIGEST_BYTES, LINE_BYTES, Array, Field
from coded_kmeans.mpc.runtime.codeword import PENDING_CHECK_COUNT, Codeword
from coded_kmeans.mpc.runtime.dealing import Part, ShareReader, compute_shares, verify_polynomials
from coded_kmeans.mpc.runtime.session import Payload, ProtocolError, Session
from coded_kmeans.mpc.slices.messages import REQUEST, SEEDS, SHARES, Frames, encode_digests
from coded_kmeans.mpc.slices.program import Exchange

REQUEST_WINDOW = 2
"""A follower with this many unanswered requests gets the next only after a reply, so a slow link has no backlog."""


def _decode_replies(session: Session, replies: Codeword, digests: Array) -> Array:
    try:
        return replies.evaluate(digests=digests)
    except ProtocolError:
        if replies.code.is_consistent(replies.answers, replies.degree):
            raise session.create_self_check_error("a decoding") from None
        raise


def _allocate_digests(field: Field, count: int) -> Array:
    return np.zeros((count, 1), np.uint64).view(field.dtype)


class _Messages:
    """For each dealing, a receiver's shares or seed and then the shares' digest. The shares are computed in place."""

    def __init__(self, group: GroupParameters, parts: Sequence[Part]) -> None:
        self._group, self._row_count, self._size = group, group.size - group.privacy_threshold, 0
        # An odd number of cache lines spreads the rows over all cache sets.
        self._stride = (-(-sum(part.byte_count + DIGEST_BYTES for part in parts) // LINE_BYTES) | 1) * LINE_BYTES
        self._buffer = np.empty((self._row_count + 1) * self._stride, np.uint8)
        self._seeded: dict[int, bytes] = {}

    def add_dealing(self, part: Part, seeds: dict[int, bytes], secrets: Array) -> Array:
        """Return digests[receiver, :], for which the seeds are expanded anew. All `seeds` must have the same keys."""
        field, seeded_positions = part.field, list(seeds)
        rows = self._buffer[self._size :][: self._row_count * self._stride].reshape(-1, self._stride)
        computed = _allocate_digests(field, part.degree + 1 + len(rows))
        compute_shares(self._group, part, seeds, secrets, rows, computed)
        digests, has_shares = _allocate_digests(field, self._group.size), np.ones(self._group.size, bool)
        has_shares[seeded_positions] = False
        digests[has_shares] = computed[part.degree + 1 :]
        seeded_shares = [ShareReader(part, seed, is_seed=True).read() for seed in seeds.values()]
        digests[seeded_positions] = field.compute_digest_elements(seeded_shares)
        encoded = encode_digests(field, digests)
        rows[:, part.byte_count :][:, :DIGEST_BYTES] = encoded[has_shares]
        for position, seed in seeds.items():
            self._seeded[position] = (self._seeded[position] if self._size else b"") + seed + bytes(encoded[position])
        self._size += part.byte_count + DIGEST_BYTES
        return digests

    def list_payloads(self) -> list[Payload]:
        view, size, seeded = self._buffer.data, self._size, self._seeded
        rows = iter([view[start : start + size] for start in range(0, self._row_count * self._stride, self._stride)])
        return [seeded.get(position) or next(rows) for position in range(self._group.size)]


def _verify_digests(session: Session, part: Part, share_digests: Shares, slot_digests: Array) -> None:
    code, slots = get_code(part.field, session.group), part.get_slots(session.group)
    verify_polynomials(session, code, part.degree, share_digests, slot_digests, slots)


def deal_answers(
    session: Session, exchange: Exchange, replies: Codeword, create_seeds: Callable[[int], dict[int, bytes]]
) -> Sequence[Payload]:
    """Return each worker's message. `create_seeds` gives T secret seeds for the dealing with that index (leak).

    A dealing has no redundancy, so the leader checks itself on digests, which commute with every linear step: those of
    the slots against those of the replies, and those of the outgoing shares against a second translation.
    """
    group, field, reply_count = session.group, exchange.reply.field, len(replies.answers)
    syndrome_count = reply_count - replies.degree - 1
    decoded = _allocate_digests(field, reply_count + group.slot_count + syndrome_count)
    slots = _decode_replies(session, replies, decoded)
    secrets, messages = exchange.translate(slots), _Messages(group, exchange.dealings)
    dealt = [messages.add_dealing(part, create_seeds(index), secrets) for index, part in enumerate(exchange.dealings)]
    # The second translation of an opening reads the slots again, so their digests must follow the first.
    slot_digests = field.compute_digest_elements(slots) if exchange.is_opening else decoded[reply_count:][: len(slots)]
    _verify_digests(session, exchange.reply, dict(zip(replies.answers, decoded, strict=False)), slot_digests)
    if exchange.is_opening:
        secret_digests = exchange.dealings[0].field.compute_digest_elements(exchange.translate(slots))
    else:
        secret_digests = exchange.translate(slot_digests)
    for part, digests in zip(exchange.dealings, dealt, strict=True):
        _verify_digests(session, part, dict(enumerate(digests)), secret_digests)
    return messages.list_payloads()


class Leader:
    """Collects replies until `has_quorum`. Then `get_replies`, `deal_answers` and `advance` begin the next step."""

    def __init__(self, group: GroupParameters, position: int, exchanges: list[Exchange]) -> None:
        self._group, self._position, self._exchanges = group, position, exchanges
        self._quorum, self._checked_count = group.quorum, group.product_degree + 1 + SURPLUS_COUNT
        self.step = 0
        self._followers = [(position + offset) % group.size for offset in range(1, group.size + 1)]
        self._replies: dict[int, dict[int, Payload]] = {0: {}}
        """By step, in the order of arrival. With E < 2, recent steps are kept to check their further replies."""
        self._replied_steps = [-1] * group.size
        self._requested_steps = [0] * group.size

    @property
    def has_quorum(self) -> bool:
        return len(self._replies[self.step]) >= self._quorum

    def remove_followers(self, positions: Set[int]) -> None:
        """Give `positions` no further frame, and so no seeds. At most S may ever be removed."""
        self._followers = [each for each in self._followers if each not in positions]

    def start(self) -> Frames:
        return Frames(0, REQUEST, [(position, b"") for position in self._followers])

    def record_reply(self, sender: int, step: int, payload: Payload) -> Frames | None:
        """Return a new request if the reply came too late and the sender has no other."""
        self._replied_steps[sender] = max(self._replied_steps[sender], step)
        replies = self._replies.get(step)
        if replies is not None and len(replies) < self._checked_count:
            replies.setdefault(sender, payload)
            # Only SURPLUS_COUNT syndromes locate a wrong reply. `advance` checks fewer, unless the run ends first.
            can_locate = len(replies) == self._checked_count
            if can_locate or step + PENDING_CHECK_COUNT >= len(self._exchanges):
                self._verify_further_replies(step)
        if step < self.step < len(self._exchanges) and self._requested_steps[sender] < self.step:
            self._requested_steps[sender] = self.step
            return Frames(self.step, REQUEST, [(sender, b"")])
        return None

    def _verify_further_replies(self, step: int) -> None:
        if len(self._replies.get(step, ())) > self._quorum:
            self.get_replies(step).evaluate()

    def get_replies(self, step: int) -> Codeword:
        exchange = self._exchanges[step]
        code, answers = get_code(exchange.reply.field, self._group), dict(sorted(self._replies[step].items()))
        return Codeword(code, exchange.reply.degree, answers, exchange.stage)

    def list_absent_followers(self) -> list[int]:
        return [each for each in self._followers if each not in self._replies[self.step]]

    def list_latest_followers(self) -> list[int]:
        """Return the other followers: those that have been silent the longest, and then those that replied last."""
        absent = sorted(self.list_absent_followers(), key=self._replied_steps.__getitem__)
        others = set(self._followers) - {self._position}
        return [each for each in (*absent, *reversed(self._replies[self.step])) if each in others]

    def choose_seeded_positions(self) -> Points:
        return tuple(sorted(self.list_latest_followers()[: self._group.privacy_threshold]))

    def advance(self, messages: Sequence[Payload], seeded_positions: Points) -> list[Frames]:
        """Return the frames that carry the `messages` of the current step, and request the next."""
        step, self.step = self.step, self.step + 1
        self._replies[self.step] = {}
        closed_step = step - PENDING_CHECK_COUNT * (self._group.surplus_count < SURPLUS_COUNT)
        self._verify_further_replies(closed_step)
        self._replies.pop(closed_step, None)
        hops: dict[int, list[tuple[int, Payload]]] = {}
        for position in self._followers:
            flags = SEEDS if position in seeded_positions else SHARES
            if self._replied_steps[position] >= self.step - REQUEST_WINDOW:
                flags |= REQUEST
                self._requested_steps[position] = self.step
            hops.setdefault(flags, []).append((position, messages[position]))
        return [Frames(step, flags, hop) for flags, hop in hops.items()]
