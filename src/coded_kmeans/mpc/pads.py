"""Pads: T uniform polynomials per column of a hop. Each fixes what one worker, its anchor, receives in that hop."""

import functools
from abc import ABC, abstractmethod
from collections.abc import Callable, Iterable, Iterator, Sequence
from typing import NamedTuple

import numpy as np

from coded_kmeans.coding.lagrange import LagrangeCode, Points
from coded_kmeans.fields.field import Array
from coded_kmeans.mpc.dealing import Contribution, Dealing, DealRound, Part, ShareReader


class Pads(NamedTuple):
    anchors: Points
    shares: Sequence[Array]
    """This worker's share of each anchor's polynomials."""
    receivers: Points
    """The workers that need a message."""
    own_inbox: dict[int, Array] | None = None
    """If this worker is an anchor and dealt its polynomials: enough of their shares, by position."""


class PadPool(ABC):
    are_anchors_dealers = False

    def __init__(self, code: LagrangeCode, degree: int) -> None:
        self._code, self._degree = code, degree
        self.contribution = Contribution(self._generate, [])
        self._widths: list[int] = []
        self._pads: Iterator[Pads] = iter(())
        self._taken_count = 0

    def _generate(self, deal_round: DealRound) -> list[Dealing]:
        return [deal_round.deal(self._code, self.contribution.parts[0])]

    def reserve(self, width: int) -> Callable[[], Pads]:
        """Return a function that hands out the pads of one hop: once, and in the order of reservation."""
        index = len(self._widths)
        self._widths.append(width)
        self.contribution.parts = [Part(self._code.field, self._allocate_columns(width), self._degree + 1)]
        return functools.partial(self._take_pads, index)

    def _take_pads(self, index: int) -> Pads:
        if index != self._taken_count:
            raise RuntimeError(f"the pads of hop {index} were requested, but those of hop {self._taken_count} are next")
        self._taken_count += 1
        return next(self._pads)

    def prepare(self, position: int) -> None:
        """Take over the agreed deal."""
        (dealt,) = self.contribution.take_shares()
        self._pads = iter(self._build_pads(dealt, position))

    @abstractmethod
    def _allocate_columns(self, width: int) -> int:
        """Make room for another hop, and return the number of polynomials that each worker must deal."""

    @abstractmethod
    def _build_pads(self, dealt: dict[int, ShareReader], position: int) -> Iterable[Pads]: ...


class ExtractedPadPool(PadPool):
    """Pads that no T workers know: K from every Q dealt polynomials. Cheaper than self-dealt pads for a single hop."""

    def _allocate_columns(self, width: int) -> int:
        group = self._code.group
        return -(-group.privacy_threshold * sum(self._widths) // group.stripe_count)

    def _build_pads(self, dealt: dict[int, ShareReader], position: int) -> Iterable[Pads]:
        """Compute `pad_e = sum_i point_i**e * dealt_i`. Dealers must index the points, never the exponents."""
        code, count = self._code, self._code.group.privacy_threshold
        extractor = code.vandermonde[list(dealt), : code.group.stripe_count].T
        pads = code.field.matmul(extractor, [reader.read() for reader in dealt.values()]).ravel()
        return [
            Pads(code.worker_points[:count], list(shares.reshape(count, -1)), code.worker_points)
            for shares in np.split(pads, count * np.cumsum(self._widths))[:-1]
        ]


class SelfDealtPadPool(PadPool):
    """Each anchor deals the polynomials that will be its own inbox, so nothing is sent to it.

    Colluding anchors know only what they would have received. For each colluder that is not an anchor there is an
    honest anchor, whose pad masks that colluder's inbox. This holds only if the receivers are the dealers' group.
    The agreed dealers form teams of T, and each hop goes to the team with the least load.
    """

    are_anchors_dealers = True

    def __init__(self, code: LagrangeCode, degree: int) -> None:
        super().__init__(code, degree)
        self._team_loads = [0] * (code.group.quorum // code.group.privacy_threshold)
        self._teams: list[int] = []
        self._own_readers: dict[int, ShareReader] = {}

    def _generate(self, deal_round: DealRound) -> list[Dealing]:
        (dealing,), (part,) = super()._generate(deal_round), self.contribution.parts
        self._own_readers = {
            point: ShareReader(part, dealing.messages[point].data, is_seed=True) for point in dealing.shares
        }
        return [dealing]

    def _allocate_columns(self, width: int) -> int:
        self._teams.append(self._team_loads.index(min(self._team_loads)))
        self._team_loads[self._teams[-1]] += width
        return max(self._team_loads)

    def _build_pads(self, dealt: dict[int, ShareReader], position: int) -> Iterable[Pads]:
        """Expand each hop's pads when it begins. All of them together would double an attempt's memory."""
        size, dealers = self._code.group.privacy_threshold, tuple(dealt)
        teams = [dealers[index * size : (index + 1) * size] for index in range(len(self._team_loads))]
        receivers = [tuple(point for point in self._code.worker_points if point not in team) for team in teams]
        for team, width in zip(self._teams, self._widths, strict=True):
            own_readers = self._own_readers if position in teams[team] else {}
            yield Pads(
                teams[team],
                [dealt[anchor].read(width) for anchor in teams[team]],
                receivers[team],
                {point: reader.read(width) for point, reader in own_readers.items()} or None,
            )
