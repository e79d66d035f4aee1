"""Dealing polynomials. The shares that a dealer may choose freely are expanded from seeds.

A dealer may choose `degree + 1` shares of a uniform polynomial, and T shares of a sharing of secrets. Those receivers
get a 32-byte seed, and the others get their shares. A seed is derived from the message's tag and a key that dealer and
receiver exchanged earlier, so it serves one receiver and one purpose (leak). The dealer sends it all the same, so that
the receiver can report the deal. A receiver that was paused can derive it without the dealer, who may be paused too.

No receiver can check a dealing by itself, so the dealer does, before it sends.
"""

import bisect
import math
from collections.abc import Callable, Sequence
from typing import NamedTuple, TypeAlias

import numpy as np

from coded_kmeans.coding.group import GroupParameters
from coded_kmeans.coding.lagrange import LagrangeCode, Points, Shares, get_code
from coded_kmeans.fields.field import Array, Field
from coded_kmeans.fields.random import SEED_BYTES, RandomStream
from coded_kmeans.mpc.runtime.cost import Hop
from coded_kmeans.mpc.runtime.session import Payload, Session, Step

SELF_CHECK_COUNTS = {"prime": 2, "binary": 5}
"""The most syndromes per column in a worker's check of its own work. Random errors pass that many with 2**-40."""
BLOCK_BYTES = 2**17
ALL_SLOTS = slice(None)


class Part(NamedTuple):
    """The public shape of a dealing: `element_count` polynomials of `degree`."""

    field: Field
    element_count: int
    degree: int
    has_secrets: bool = False
    """Whether the dealer fixes `degree + 1 - T` slots, from `first_slot` on. Otherwise the polynomials are uniform."""
    first_slot: int = 0

    @property
    def byte_count(self) -> int:
        """The size of one receiver's shares."""
        return self.element_count * self.field.dtype.itemsize

    def list_block_sizes(self) -> list[int]:
        """Return the polynomials that are expanded at a time. All at once could take more memory than the batch."""
        size = BLOCK_BYTES // self.field.dtype.itemsize
        return [min(size, self.element_count - start) for start in range(0, self.element_count, size)] or [0]

    def get_slots(self, group: GroupParameters) -> slice:
        """Return the slots that have a meaning."""
        count = self.degree + 1 - group.privacy_threshold if self.has_secrets else group.slot_count
        return slice(self.first_slot, self.first_slot + count)

    def count_seeds(self, group: GroupParameters) -> int:
        """Return the number of receivers whose shares the dealer may choose."""
        return group.privacy_threshold if self.has_secrets else self.degree + 1

    def list_hops(self, group: GroupParameters) -> list[Hop]:
        """Return one dealer's messages: those with shares, and those with seeds."""
        seed_count = self.count_seeds(group)
        return [Hop(group.size - seed_count, self.byte_count), Hop(seed_count - 1, SEED_BYTES)]


class ShareReader:
    """Returns the shares in a dealer's message, each once. A seed is expanded only as far as it is read."""

    def __init__(self, part: Part, message: Payload, is_seed: bool) -> None:
        self.message, self.is_seed = message, is_seed
        self._field, self._remaining_count = part.field, part.element_count
        self._source = RandomStream(bytes(message)) if is_seed else np.frombuffer(message, part.field.dtype)

    def read(self, count: int | None = None) -> Array:
        """Return the next `count` shares, or all the remaining ones."""
        count = self._remaining_count if count is None else count
        self._remaining_count -= count
        if isinstance(self._source, RandomStream):
            return self._field.sample(self._source, count)
        shares, self._source = self._source[:count], self._source[count:]
        return shares


class Dealing(NamedTuple):
    """What one dealer sends in one hop."""

    part: Part
    messages: Sequence[Array]
    """One per receiver: its shares, or their seed."""
    seeded_positions: Points

    def open_readers(self, positions: Points) -> dict[int, ShareReader]:
        """Return what `positions` would read from their messages. Seeds are expanded anew."""
        return {
            position: ShareReader(self.part, self.messages[position].data, position in self.seeded_positions)
            for position in positions
        }


def verify_polynomials(
    session: Session, code: LagrangeCode, degree: int, shares: Shares, secrets: Array | None, slots: slice = ALL_SLOTS
) -> None:
    """Raise ProtocolError unless this worker's own `shares` and secrets[`slots`, :] lie on polynomials of `degree`."""
    values = {**shares, **({} if secrets is None else dict(zip(code.slot_points[slots], secrets[slots], strict=True)))}
    if code.compute_syndromes(values, min(len(values) - degree - 1, SELF_CHECK_COUNTS[code.field.name])).any():
        raise session.create_self_check_error("a dealing")


def compute_shares(
    group: GroupParameters,
    part: Part,
    seeds: dict[int, bytes],
    secrets: Array | None,
    output: Array | None = None,
    digests: Array | None = None,
    further_points: Points = (),
) -> Array:
    """Return values[point, :] for the receivers that are not keys of `seeds`, and then for `further_points`.

    With `secrets`, `output` and `digests` are those of `Field.matmul`.
    """
    code, slots = get_code(part.field, group), part.get_slots(group)
    if len(seeds) != part.count_seeds(group):
        raise ValueError(f"seeds has {len(seeds)} entries, expected {part.count_seeds(group)}")
    readers = [ShareReader(part, seed, is_seed=True) for seed in seeds.values()]
    targets = (*(receiver for receiver in code.worker_points if receiver not in seeds), *further_points)
    if secrets is not None:
        values = [*(reader.read() for reader in readers), *secrets[slots]]
        return code.evaluate((*seeds, *code.slot_points[slots]), targets, values, output, digests)
    # A further row lets the output of each block be contiguous, although it starts in the middle of a row.
    shape = len(targets), part.element_count
    flat = remainder = np.empty((len(targets) + 1) * part.element_count, part.field.dtype)
    for count in part.list_block_sizes():
        output, remainder = remainder[: math.prod(shape)].reshape(shape), remainder[count:]
        code.evaluate(tuple(seeds), targets, [reader.read(count) for reader in readers], output)
    return flat[: math.prod(shape)].reshape(shape)


def create_dealing(
    group: GroupParameters, part: Part, seeds: dict[int, bytes], secrets: Array | None, further_points: Points = ()
) -> tuple[Dealing, Array]:
    """Return the dealing in which the keys of `seeds` expand theirs, and its values at `further_points`.

    The caller must check both before it sends.
    """
    values = compute_shares(group, part, seeds, secrets, None, None, further_points)
    computed, further_values = np.split(values, [group.size - len(seeds)])
    shares = iter(computed.copy() if further_points else computed)  # A queued message must not keep both alive.
    messages = [np.frombuffer(seeds[each], np.uint8) if each in seeds else next(shares) for each in range(group.size)]
    return Dealing(part, messages, tuple(seeds)), further_values


def verify_dealing(session: Session, dealing: Dealing, secrets: Array | None) -> None:
    """Raise ProtocolError unless the messages give polynomials of the right degree, with secrets[slot, column]."""
    part, code = dealing.part, get_code(dealing.part.field, session.group)
    readers, start = dealing.open_readers(code.worker_points), 0
    for count in part.list_block_sizes():
        shares = {position: reader.read(count) for position, reader in readers.items()}
        block = None if secrets is None else secrets[:, start : start + count]
        verify_polynomials(session, code, part.degree, shares, block, part.get_slots(session.group))
        start += count


class DealRound:
    """One worker's part in a step in which several workers deal. Each dealing has its own hop, and so its own seeds."""

    def __init__(self, session: Session, step: Step, late_positions: Points, first_hop: int = 0) -> None:
        """At most T `late_positions` get a seed from every dealer. The other seeds go to the dealer's successors."""
        if len(late_positions) > session.group.privacy_threshold:
            raise ValueError(f"late_positions has {len(late_positions)} entries, expected at most T")
        self.session, self._step, self._late_positions = session, step, late_positions
        self._ring = [position for position in range(session.group.size) if position not in late_positions]
        self._next_hop = first_hop

    def _is_seeded(self, part: Part, dealer: int, receiver: int) -> bool:
        distance = (bisect.bisect_left(self._ring, receiver) - bisect.bisect_left(self._ring, dealer)) % len(self._ring)
        ring_seed_count = part.count_seeds(self.session.group) - len(self._late_positions)
        return receiver in self._late_positions or distance < ring_seed_count

    def _create_seeds(self, part: Part) -> dict[int, bytes]:
        session, tag = self.session, self._step.get_tag(self._next_hop)
        self._next_hop += 1
        return {
            receiver: session.channel.create_seed(receiver, tag)
            for receiver in range(session.group.size)
            if self._is_seeded(part, session.position, receiver)
        }

    def deal(self, part: Part, secrets: Array | None = None) -> Dealing:
        """Return the next hop's dealing, of secrets[slot, column] if `part` has secrets. Any T shares are uniform.

        The caller must pass it to `verify` before it sends the messages.
        """
        return create_dealing(self.session.group, part, self._create_seeds(part), secrets)[0]

    def deal_with_slots(self, part: Part) -> tuple[Dealing, Array]:
        """As `deal`, for uniform polynomials. Also return their slots[slot, column]."""
        group = self.session.group
        return create_dealing(group, part, self._create_seeds(part), None, get_code(part.field, group).slot_points)

    def verify(self, dealing: Dealing, secrets: Array | None = None) -> None:
        """As `verify_dealing`."""
        verify_dealing(self.session, dealing, secrets)

    def deal_translation(
        self, part: Part, secrets: Array, translate: Callable[[Array], Array], verify_secrets: Callable[[], None]
    ) -> Dealing:
        """Return a verified dealing of `translate(secrets)`, for secrets that this worker holds in another form too.

        No syndrome can catch a consistent sharing of a wrong value. So `verify_secrets` compares `secrets` with that
        other form after their translation, and a second translation is compared with the outgoing messages.
        """
        dealing = self.deal(part, translate(secrets))
        verify_secrets()
        self.verify(dealing, translate(secrets))
        return dealing

    async def receive_shares(self, hop: int, parts: dict[int, Part]) -> dict[int, ShareReader]:
        """Return this worker's shares from the agreed dealers, which are the keys of `parts`."""
        session, tag = self.session, self._step.get_tag(hop)
        inbox = session.inboxes[tag]
        is_seed = {dealer: self._is_seeded(part, dealer, session.position) for dealer, part in parts.items()}
        for dealer in parts:
            if is_seed[dealer] and dealer not in inbox.messages and (seed := session.channel.derive_seed(dealer, tag)):
                inbox.add(dealer, seed)
        await inbox.wait_for_senders(parts)
        messages = inbox.close()
        return {dealer: ShareReader(part, messages[dealer], is_seed[dealer]) for dealer, part in parts.items()}


Generator: TypeAlias = Callable[[DealRound], list[Dealing]]
"""Returns one verified dealing for each part of a contribution."""


class Contribution:
    """Values that every worker deals. After the agreement it holds the shares from the agreed dealers."""

    def __init__(self, generate: Generator, parts: list[Part]) -> None:
        self.generate, self.parts = generate, parts
        self.shares: dict[int, dict[int, ShareReader]] = {}

    def take_shares(self, part_index: int) -> dict[int, ShareReader]:
        """Return this worker's shares of one part, by dealer. They can be taken once (leak)."""
        if part_index not in self.shares:
            raise RuntimeError("dealt values are used once, after the agreement")
        return self.shares.pop(part_index)
