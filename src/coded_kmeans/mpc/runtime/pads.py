"""Pads: T uniform polynomials per column of a hop. Each fixes what one worker, its anchor, receives in that hop.

What any T receivers get in a hop is then uniform, whatever the data. A pool collects the widths of its hops while the
program is built, deals for all of them at once, and gives each hop its own columns. Every pad is used once (leak).
"""

import functools
from abc import ABC, abstractmethod
from collections.abc import Callable, Iterable, Iterator, Sequence
from typing import NamedTuple

import numpy as np

from coded_kmeans.coding.lagrange import LagrangeCode, Points
from coded_kmeans.fields.field import Array
from coded_kmeans.mpc.runtime.dealing import Contribution, Dealing, DealRound, Part, ShareReader


class Pads(NamedTuple):
    """One worker's pads for one hop."""

    anchors: Points
    shares: Sequence[Array]
    """This worker's share of each anchor's polynomials."""
    receivers: Points
    """The workers that need a message."""
    own_inbox: dict[int, Array] | None = None
    """If this worker is an anchor and dealt its polynomials: `degree + 2` of their shares, or all n, by position."""


class PadPool(ABC):
    """The pads of one field and `degree`. A subclass says how they follow from the dealt polynomials."""

    are_anchors_dealers = False

    def __init__(self, code: LagrangeCode, degree: int) -> None:
        self.code, self._degree = code, degree
        self.contribution = Contribution(self.generate, [])
        self._widths: list[int] = []
        self._pads: Iterator[Pads] = iter(())
        self._taken_count = 0

    def generate(self, deal_round: DealRound) -> list[Dealing]:
        """Deal this worker's uniform polynomials."""
        deal_round.verify(dealing := deal_round.deal(self.contribution.parts[0]))
        return [dealing]

    def reserve(self, width: int) -> Callable[[], Pads]:
        """Return a function that returns the T x `width` pads of one hop: once, and in the order of reservation."""
        index = len(self._widths)
        self._widths.append(width)
        self.contribution.parts = [Part(self.code.field, self.allocate_columns(width), self._degree)]
        return functools.partial(self._take_pads, index)

    def _take_pads(self, index: int) -> Pads:
        if index != self._taken_count:
            raise RuntimeError(f"the pads of hop {index} were requested, but those of hop {self._taken_count} are next")
        self._taken_count += 1
        return next(self._pads)

    def prepare(self, position: int) -> None:
        """Start to use the shares of the agreed deal."""
        self._pads = iter(self.build_pads(self.contribution.take_shares(0), position))

    @abstractmethod
    def allocate_columns(self, width: int) -> int:
        """Add the columns of another hop, and return the number of polynomials that each worker must deal."""

    @abstractmethod
    def build_pads(self, dealt: dict[int, ShareReader], position: int) -> Iterable[Pads]:
        """Return the pads of each reserved hop, from the shares that `position` has of the Q agreed deals."""


class ExtractedPadPool(PadPool):
    """Pads that no T workers know: K from every Q dealt polynomials. Cheaper than self-dealt pads for a single hop."""

    def allocate_columns(self, width: int) -> int:
        group = self.code.group
        return -(-group.privacy_threshold * sum(self._widths) // group.stripe_count)

    def build_pads(self, dealt: dict[int, ShareReader], position: int) -> Iterable[Pads]:
        """Compute `pad_e = sum_i point_i**e * dealt_i`. Dealers must index the points, never the exponents (leak)."""
        code, count = self.code, self.code.group.privacy_threshold
        extractor = code.vandermonde[list(dealt), : code.group.stripe_count].T
        pads = code.field.matmul(extractor, [reader.read() for reader in dealt.values()]).ravel()
        return [
            Pads(code.worker_points[:count], list(shares.reshape(count, -1)), code.worker_points)
            for shares in np.split(pads, count * np.cumsum(self._widths))[:-1]
        ]


class SelfDealtPadPool(PadPool):
    """Each anchor deals the polynomials that will be its own inbox, so nothing is sent to it.

    Colluding anchors know only what they would have received. For each colluder that is not an anchor there is an
    honest anchor, whose pad masks that colluder's inbox. The receivers must be the dealers' group (leak).
    The agreed dealers form disjoint anchor sets of T, and each hop goes to the set with the fewest columns so far.
    """

    are_anchors_dealers = True

    def __init__(self, code: LagrangeCode, degree: int) -> None:
        super().__init__(code, degree)
        self._set_widths = [0] * (code.group.quorum // code.group.privacy_threshold)
        self._set_indexes: list[int] = []
        self._own_readers: dict[int, ShareReader] = {}

    def generate(self, deal_round: DealRound) -> list[Dealing]:
        (dealing,) = super().generate(deal_round)
        readers = dealing.open_readers(dealing.seeded_positions)
        # One further share checks the anchor's inbox. It is a copy, so that the other messages can be freed.
        for position in [each for each in self.code.worker_points if each not in readers][:1]:
            readers[position] = ShareReader(dealing.part, dealing.messages[position].tobytes(), is_seed=False)
        self._own_readers = dict(sorted(readers.items()))
        return [dealing]

    def allocate_columns(self, width: int) -> int:
        self._set_indexes.append(self._set_widths.index(min(self._set_widths)))
        self._set_widths[self._set_indexes[-1]] += width
        return max(self._set_widths)

    def build_pads(self, dealt: dict[int, ShareReader], position: int) -> Iterable[Pads]:
        """Expand each hop's pads when it begins. All of them together would double an attempt's memory."""
        size, dealers = self.code.group.privacy_threshold, tuple(dealt)
        anchor_sets = [dealers[index * size : (index + 1) * size] for index in range(len(self._set_widths))]
        receivers = [tuple(point for point in self.code.worker_points if point not in each) for each in anchor_sets]
        for index, width in zip(self._set_indexes, self._widths, strict=True):
            own_readers = self._own_readers if position in anchor_sets[index] else {}
            yield Pads(
                anchor_sets[index],
                [dealt[anchor].read(width) for anchor in anchor_sets[index]],
                receivers[index],
                {point: reader.read(width) for point, reader in own_readers.items()} or None,
            )
