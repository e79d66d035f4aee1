"""The exchange at the core of both conversions: values in one field become code coordinates in the other.

A *tile* of values has one part per row of the conversion code B, and `B z = values` is solved on shares. Each
coordinate of `z` is known to one worker, its owner, who deals it in the target field. Free coordinates are dealt at
random with the pads; pivots are opened to owners that the arbiter picks. No worker owns two coordinates of an instance
of the code, and B has a distance above T over the source field, so any T coordinates are independent of the values.
The tiles of one instance have the same owners, and each has its own free coordinates (leak).
"""

import itertools
from collections.abc import Iterator
from dataclasses import replace
from typing import NamedTuple

import numpy as np

from coded_kmeans.coding.conversion_code import ConversionCode
from coded_kmeans.fields.field import Array
from coded_kmeans.mpc.conversion.owners import SOURCE_PART, TARGET_PART, Direction, PivotExchange
from coded_kmeans.mpc.conversion.pivot_agreement import Roles
from coded_kmeans.mpc.primitives.opening import verify_shares
from coded_kmeans.mpc.runtime.program import Sharing, pad_rows, rearrange
from coded_kmeans.mpc.runtime.session import Session, Step


class Tiles(NamedTuple):
    """Each tile is the next `column_count` columns of the values, flattened and padded with zeros."""

    tile_count: int
    column_count: int
    coordinate_unit_count: int
    unit_size: int
    copy_count: int = 1
    """The tiles form this many equal ranges, which share no chunk, and therefore no seed and no message."""


class _CoordinateExchange(PivotExchange):
    """Three operations: the local solution for the pivots, their opening and dealing, and the assembly."""

    def __init__(self, values: Sharing, code: ConversionCode, direction: Direction, tiles: Tiles) -> None:
        program, group = values.program, values.program.group
        if values.degree > direction.source_degree:
            raise ValueError(f"coordinates of degree {direction.source_degree} cannot mask degree {values.degree}")
        if program.verifies_products:  # With E = 0, no syndrome shows a wrong share of the product degree.
            direction = replace(direction, source_degree=max(values.degree, group.degree))
        self._copy_count, self._tiles_per_copy = tiles.copy_count, tiles.tile_count // tiles.copy_count
        tiles_per_instance = -(-self._tiles_per_copy // code.instance_count)
        super().__init__(
            program,
            values.field,
            direction,
            tiles.coordinate_unit_count,
            tiles.unit_size,
            tiles_per_instance,
            tiles.copy_count,
        )
        self._code, self._column_count = code, tiles.column_count
        self._roles = Roles(
            -(-self._tiles_per_copy // tiles_per_instance), len(code.pivots), len(code.free_coordinates)
        )
        pivot_count = self._roles.instance_count * len(code.pivots)
        chunks = [
            values.derive(degree=direction.source_degree, shape=(pivot_count, size, self._source_size))
            for size in self._chunk_sizes
        ]
        program.add_operation(self._solve_pivots, [values], chunks)
        shape = tiles.tile_count, code.length, self._target_size
        self.coordinates = Sharing(program, direction.target_field, group.degree, shape)
        program.add_operation(self._assemble_coordinates, self._add_exchange(chunks), [self.coordinates])

    def _take_free_coordinates(self, chunk_index: int, part_index: int) -> Iterator[tuple[slice, slice, list[Array]]]:
        """Yield each instance's tiles and pivots in one chunk, and the shares[tile, :] of each free coordinate."""
        roles, size = self._roles, self._chunk_sizes[chunk_index]
        readers = self._contributions[chunk_index].take_shares(part_index)
        copy_index, earlier_count = divmod(chunk_index, len(self._chunk_sizes) // self._copy_count)
        first_tile = copy_index * self._tiles_per_copy
        for instance in range(roles.instance_count):
            start = first_tile + roles.instance_count * sum(self._chunk_sizes[:earlier_count]) + instance * size
            owners = roles.get_free_owners(self._deal.dealers, instance)
            yield (
                slice(start, min(start + size, first_tile + self._tiles_per_copy)),
                slice(instance * roles.pivot_count, (instance + 1) * roles.pivot_count),
                [readers[owner].read().reshape(size, -1) for owner in owners],
            )

    def _select_rows(self, values: Array, tile_index: int) -> Array:
        columns = values[:, tile_index * self._column_count :][:, : self._column_count]
        rows = np.zeros((len(self._code.pivots), self._source_size), values.dtype)
        tile = rows.reshape(-1)[: len(values) * self._column_count].reshape(len(values), -1)
        tile[:, : columns.shape[1]] = columns
        return self._direction.prepare_rows(rows)

    def _verify_solution(self, session: Session, free_and_pivots: list[Array], rows: list[Array]) -> None:
        """An error in the cached solver would spoil the same values in both computations of a task."""
        code = self._code
        coordinates = [free_and_pivots[index] for index in np.argsort(code.free_coordinates + code.pivots)]
        if not np.array_equal(code.multiply(self._source.field, coordinates), rows):
            raise session.create_self_check_error("a pivot")

    async def _solve_pivots(self, session: Session, _: Step, values: Array) -> list[Array | None]:
        code, pivot_count = self._code, self._roles.instance_count * self._roles.pivot_count

        def solve(chunk_index: int) -> Array:
            pivots = np.empty((pivot_count, self._chunk_sizes[chunk_index], self._source_size), values.dtype)
            for tiles, rows, free in self._take_free_coordinates(chunk_index, SOURCE_PART):
                for index, own_free in enumerate(zip(*free, strict=True)):
                    own_rows = list(self._select_rows(values, tiles.start + index))
                    pivots[rows, index] = code.solve(self._source.field, own_rows, own_free)
                    if session.verifies_products:
                        self._verify_solution(session, [*own_free, *pivots[rows, index]], own_rows)
            return pivots

        def solve_chunks() -> list[Array | None]:
            return list(map(solve, range(len(self._chunk_sizes))))

        return await session.channel.compute(solve_chunks, values.nbytes + self.coordinates.size)

    async def _assemble_coordinates(self, session: Session, _: Step, *pivots: Array) -> list[Array | None]:
        indexes = self._code.free_coordinates + self._code.pivots
        pivot_count = len(pivots) // len(self._chunk_sizes)

        def assemble_coordinates() -> Array:
            coordinates = np.empty(self.coordinates.shape, self.coordinates.field.dtype)
            for chunk_index in range(len(self._chunk_sizes)):
                chunk = pivots[chunk_index * pivot_count :][:pivot_count]
                for tiles, rows, free in self._take_free_coordinates(chunk_index, TARGET_PART):
                    own = coordinates[tiles]  # The last instances may have a tile of padding only.
                    for index, shares in zip(indexes, itertools.chain(free, chunk[rows]), strict=True):
                        own[:, index] = shares[: len(own)]
            return coordinates

        return [await session.channel.compute(assemble_coordinates, self.coordinates.size // 4)]


def exchange_tile_coordinates(values: Sharing, code: ConversionCode, direction: Direction, tiles: Tiles) -> Sharing:
    """Return degree-D coordinates[tile, coordinate, target row * :] in the target field, for values[:, column].

    In the source field, `code` maps a tile's coordinates to its values. `code` must have a distance above T over that
    field (leak), and `values` at most the direction's source degree.
    """
    coordinates = _CoordinateExchange(values, code, direction, tiles).coordinates
    verify_shares([coordinates])  # No receiver can check a dealing, and a wrong share would become a factor (leak).
    return coordinates


def exchange_coordinates(values: Sharing, code: ConversionCode, direction: Direction) -> Sharing:
    """Return coordinates[coordinate, target row, instance * :] for values[unit, :], with one tile per instance.

    The values are arranged as (row, instance, :) and padded with zeros.
    """
    unit_count, unit_size = code.count_coordinate_units(len(values)), values.shape[1]
    tiles = Tiles(code.instance_count, unit_count * unit_size, unit_count, unit_size)

    def join_tiles(coordinates: Array) -> Array:
        by_tile = coordinates.reshape(tiles.tile_count, code.length, direction.target_row_count, -1)
        return np.concatenate(by_tile, axis=-1)

    rows = pad_rows(values, tiles.tile_count * tiles.column_count)
    return rearrange(join_tiles, exchange_tile_coordinates(rows, code, direction, tiles))
