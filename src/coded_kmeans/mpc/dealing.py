"""Dealing polynomials. The shares that a dealer may choose freely are expanded from seeds.

A seed is derived from a key that dealer and receiver exchanged earlier. The dealer sends it all the same, as its sign
of life. A receiver that was paused can derive it without the dealer, who may be paused by then.
"""

import bisect
from collections.abc import Callable, Sequence
from typing import NamedTuple, TypeAlias

import numpy as np

from coded_kmeans.coding.lagrange import LagrangeCode, Points
from coded_kmeans.fields.field import Array, Field
from coded_kmeans.fields.random import RandomStream
from coded_kmeans.mpc.runtime.session import Payload, Session, Step


class Part(NamedTuple):
    """The public shape of a dealing."""

    field: Field
    element_count: int
    seed_count: int
    """T for sharings of secrets, and degree + 1 for uniform polynomials."""

    @property
    def byte_count(self) -> int:
        return self.element_count * self.field.dtype.itemsize


class ShareReader:
    """Hands out the shares in a dealer's message, each once. A seed is expanded only as far as it is read."""

    def __init__(self, part: Part, message: Payload, is_seed: bool) -> None:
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
    messages: Sequence[Array]
    """One per receiver: its shares, or their seed."""
    shares: dict[int, Array]
    """The shares that come from seeds, by position."""


class DealRound:
    """One worker's part in a step in which several workers deal. Each dealing has its own hop, and so its own seeds."""

    def __init__(self, session: Session, step: Step, late_positions: Points, first_hop: int = 0) -> None:
        """At most T `late_positions` get a seed from every dealer. The other seeds go to the dealer's successors."""
        self._session, self._step, self._late_positions = session, step, late_positions
        self._ring = [position for position in range(session.group.size) if position not in late_positions]
        self._next_hop = first_hop

    def _is_seeded(self, part: Part, dealer: int, receiver: int) -> bool:
        distance = (bisect.bisect_left(self._ring, receiver) - bisect.bisect_left(self._ring, dealer)) % len(self._ring)
        return receiver in self._late_positions or distance < part.seed_count - len(self._late_positions)

    def deal(self, code: LagrangeCode, part: Part, secrets: Array | None = None) -> Dealing:
        """Return the next hop's dealing: degree-D sharings of secrets[slot, column], or else uniform polynomials."""
        position, tag = self._session.position, self._step.get_tag(self._next_hop)
        self._next_hop += 1
        seeds = {
            receiver: self._session.channel.create_seed(receiver, tag)
            for receiver in code.worker_points
            if self._is_seeded(part, position, receiver)
        }
        shares = {receiver: ShareReader(part, seed, is_seed=True).read() for receiver, seed in seeds.items()}
        values = shares if secrets is None else shares | dict(zip(code.slot_points, secrets, strict=True))
        targets = tuple(receiver for receiver in code.worker_points if receiver not in seeds)
        messages = dict(zip(targets, code.evaluate(tuple(values), targets, list(values.values())), strict=True))
        messages |= {receiver: np.frombuffer(seed, np.uint8) for receiver, seed in seeds.items()}
        return Dealing([messages[receiver] for receiver in code.worker_points], shares)

    async def receive_shares(self, hop: int, parts: dict[int, Part]) -> dict[int, ShareReader]:
        """Return this worker's shares from the agreed dealers, which are the keys of `parts`."""
        session, tag = self._session, self._step.get_tag(hop)
        inbox = session.inboxes[tag]
        is_seed = {dealer: self._is_seeded(part, dealer, session.position) for dealer, part in parts.items()}
        for dealer in parts:
            if is_seed[dealer] and dealer not in inbox.messages and (seed := session.channel.derive_seed(dealer, tag)):
                inbox.add(dealer, seed)
        await inbox.wait_for_senders(parts)
        messages = inbox.close()
        return {dealer: ShareReader(part, messages[dealer], is_seed[dealer]) for dealer, part in parts.items()}


Generator: TypeAlias = Callable[[DealRound], list[Dealing]]


class Contribution:
    """Values that every worker deals. After the agreement it holds the shares from the agreed dealers."""

    def __init__(self, generate: Generator, parts: list[Part]) -> None:
        self.generate, self.parts = generate, parts
        self.shares: list[dict[int, ShareReader]] = []

    def take_shares(self) -> list[dict[int, ShareReader]]:
        """Return this worker's shares of each part, by dealer."""
        shares, self.shares = self.shares, []
        if not shares:
            raise RuntimeError("dealt values are used once, after the agreement")
        return shares
