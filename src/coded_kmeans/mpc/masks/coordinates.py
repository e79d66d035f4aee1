"""The dealing of masks' coordinates, which is the only part of a preparation that the whole group does together.

The agreed dealers take turns, so the at most Q coordinates of one mask come from different dealers (leak), and each
dealt coordinate serves one mask (leak).
"""

from collections.abc import Callable, Iterator, Sequence
from typing import NamedTuple

import numpy as np

from coded_kmeans.coding.conversion_code import ConversionCode
from coded_kmeans.fields.field import Array, Field
from coded_kmeans.mpc.conversion.owners import SOURCE_PART, TARGET_PART, CoordinateDealer, Direction
from coded_kmeans.mpc.primitives.opening import verify_shares
from coded_kmeans.mpc.runtime.dealing import ShareReader
from coded_kmeans.mpc.runtime.program import Program, Sharing
from coded_kmeans.mpc.runtime.session import Session, Step


class SourceShares(NamedTuple):
    """A coordinate's shares in the source field: the next that `reader` returns, and its `coordinate_index`-th."""

    reader: ShareReader
    coordinate_index: int


class MaskCoordinates(CoordinateDealer):
    """Random coordinates of `code` for `mask_count` masks, each of `unit_count` units of `unit_size` polynomials."""

    def __init__(
        self,
        program: Program,
        field: Field,
        direction: Direction,
        code: ConversionCode,
        mask_count: int,
        unit_count: int,
        unit_size: int,
    ) -> None:
        group, size = program.group, unit_count * direction.target_unit_size
        super().__init__(program, field, direction, unit_count, unit_size, -(-mask_count * code.length // group.quorum))
        self._targets = Sharing(program, direction.target_field, group.degree, (mask_count, code.length, size))

    def _iterate_coordinates(self) -> Iterator[tuple[SourceShares, Array]]:
        for size, contribution in zip(self._chunk_sizes, self._contributions, strict=True):
            sources, targets = map(contribution.take_shares, (SOURCE_PART, TARGET_PART))
            dealt = {dealer: reader.read().reshape(size, -1) for dealer, reader in targets.items()}
            for index in range(size):
                for dealer, reader in sources.items():
                    yield SourceShares(reader, index), dealt[dealer][index]

    def collect_shares(
        self, sources: Sequence[Sharing], read_sources: Callable[[list[list[SourceShares]]], Sequence[Array]]
    ) -> Sharing:
        """Return the checked targets[mask, coordinate, :]. `read_sources` makes `sources` of all masks' coordinates."""

        def collect() -> list[Array | None]:
            targets, coordinates = np.empty(self._targets.shape, self._targets.field.dtype), self._iterate_coordinates()
            mask_sources = []
            for mask_targets in targets:
                source_shares, target_shares = zip(*(next(coordinates) for _ in range(len(mask_targets))), strict=True)
                mask_sources.append(list(source_shares))
                mask_targets.reshape(-1)[:] = np.frombuffer(b"".join(target_shares), targets.dtype)
            return [targets, *read_sources(mask_sources)]

        async def run(session: Session, _: Step) -> list[Array | None]:
            return await session.channel.compute(collect, self._targets.size)

        self._targets.program.add_operation(run, [], [self._targets, *sources])
        verify_shares([self._targets])  # A wrong share would become a factor (leak).
        return self._targets
