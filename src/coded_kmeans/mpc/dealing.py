"""What one dealer sends and keeps. Shares that it may choose freely are sent as seeds."""

from collections.abc import Callable, Sequence
from typing import NamedTuple, TypeAlias

import numpy as np

from coded_kmeans.coding.lagrange import LagrangeCode
from coded_kmeans.fields.field import Array, Field
from coded_kmeans.fields.random import SEED_BYTES, RandomStream
from coded_kmeans.mpc.session import Payload


class Dealing(NamedTuple):
    messages: Sequence[Array]
    """One per receiver: its shares, or a seed of them."""
    shares: dict[int, Array]
    """Enough shares to determine the polynomials, by position."""

    @classmethod
    def from_shares(cls, shares: Array) -> "Dealing":
        return cls(list(shares), dict(enumerate(shares)))


class Part(NamedTuple):
    """The public shape of a dealing."""

    field: Field
    element_count: int
    uniform_degree: int | None = None
    """Set if the polynomials are uniform, so that `uniform_degree + 1` receivers can expand a seed."""

    @property
    def byte_count(self) -> int:
        return self.element_count * self.field.dtype.itemsize

    @property
    def seed_count(self) -> int:
        return 0 if self.uniform_degree is None or self.byte_count <= SEED_BYTES else self.uniform_degree + 1


class ShareReader:
    """Hands out the shares in a dealer's message, each once. A seed is expanded only as far as it is read."""

    def __init__(self, part: Part, message: Payload) -> None:
        self._field, self._remaining_count = part.field, part.element_count
        is_seed = len(message) != part.byte_count
        self._source = RandomStream(bytes(message)) if is_seed else np.frombuffer(message, part.field.dtype)

    def read(self, count: int | None = None) -> Array:
        """Return the next `count` shares, or all the remaining ones."""
        count = self._remaining_count if count is None else count
        self._remaining_count -= count
        if isinstance(self._source, RandomStream):
            return self._field.sample(self._source, count)
        shares, self._source = self._source[:count], self._source[count:]
        return shares


Generator: TypeAlias = Callable[[int, RandomStream], list[Dealing]]
"""Returns the dealings of the dealer at a position."""


class Contribution:
    """Values that every worker deals. After the agreement it holds the messages from the agreed dealers."""

    def __init__(self, generate: Generator, parts: list[Part]) -> None:
        self.generate, self.parts = generate, parts
        self.messages: list[dict[int, Payload]] = []

    def take_shares(self) -> list[dict[int, ShareReader]]:
        """Return this worker's shares of each part, by dealer."""
        messages, self.messages = self.messages, []
        if not messages:
            raise RuntimeError("dealt values are used once, after the agreement")
        return [
            {dealer: ShareReader(part, message) for dealer, message in part_messages.items()}
            for part, part_messages in zip(self.parts, messages, strict=True)
        ]


def deal_uniform_polynomials(code: LagrangeCode, part: Part, dealer: int, stream: RandomStream) -> Dealing:
    """Every receiver of every dealing gets its own fresh seed, so no two purposes or directions share a stream."""
    assert part.uniform_degree is not None
    rotated = code.worker_points[dealer:] + code.worker_points[:dealer]
    sources, targets = sorted(rotated[: part.uniform_degree + 1]), rotated[part.uniform_degree + 1 :]
    if part.seed_count:
        messages = dict(zip(sources, stream.read(len(sources) * SEED_BYTES).reshape(-1, SEED_BYTES), strict=True))
        shares = {source: ShareReader(part, seed.data).read() for source, seed in messages.items()}
    else:
        shares = messages = dict(zip(sources, code.field.sample(stream, len(sources), part.element_count), strict=True))
    if targets:
        messages = messages | dict(zip(targets, code.decode(shares, part.uniform_degree, targets), strict=True))
    return Dealing([messages[position] for position in code.worker_points], shares)
