"""The exchange at the core of both conversions: values in one field become code coordinates in the other.

The values are cut into one slice per row of the conversion code B, and `B z = values` is solved on shares. Each
coordinate of `z` is known to one worker, its owner, who deals it in the target field. Free coordinates are dealt at
random with the pads; pivots are opened to owners that the arbiter picks. No worker owns two coordinates of an instance
of the code, and B has a distance above T over the source field, so any T coordinates are independent of the values.
"""

import itertools

import numpy as np

from coded_kmeans.coding.conversion_code import ConversionCode
from coded_kmeans.fields.field import Array, split_rows
from coded_kmeans.mpc.conversion.owners import SOURCE_PART, TARGET_PART, Direction, PivotExchange
from coded_kmeans.mpc.conversion.pivot_agreement import Roles
from coded_kmeans.mpc.primitives.opening import verify_shares
from coded_kmeans.mpc.runtime.program import Sharing
from coded_kmeans.mpc.runtime.session import Session, Step


class _CoordinateExchange(PivotExchange):
    """Three operations: the local solution for the pivots, their opening and dealing, and the assembly."""

    def __init__(self, values: Sharing, code: ConversionCode, direction: Direction) -> None:
        program, group = values.program, values.program.group
        if values.degree > direction.source_degree:
            raise ValueError(f"coordinates of degree {direction.source_degree} cannot mask degree {values.degree}")
        super().__init__(program, values.field, direction, code.count_coordinate_units(len(values)), values.shape[1])
        self._code = code
        self._roles = Roles(code.instance_count, len(code.pivots), len(code.free_coordinates))
        pivot_count = code.instance_count * len(code.pivots)
        self._byte_count = code.instance_count * code.length * sum(part.byte_count for part in self._parts)
        self._free = program.deal.reserve_contribution(self._generate_free_coordinate, self._parts)

        pivots = values.derive(degree=direction.source_degree, shape=(pivot_count, self._source_size))
        program.add_operation(self._solve_pivots, [values], [pivots])
        shape = (
            code.length,
            direction.target_row_count,
            code.instance_count * self._target_size // direction.target_row_count,
        )
        self.coordinates = Sharing(program, direction.target_field, group.degree, shape)
        program.add_operation(self._assemble_coordinates, self._add_exchange(pivots), [self.coordinates])

    async def _solve_pivots(self, session: Session, _: Step, values: Array) -> list[Array | None]:
        code, prepare_row = self._code, self._direction.prepare_row

        def solve() -> Array:
            free_sources = self._free.take_shares(SOURCE_PART)
            rows = split_rows(values, self._source_size, len(code.pivots) * code.instance_count)
            pivots = np.empty((code.instance_count, len(code.pivots), self._source_size), values.dtype)
            for instance in range(code.instance_count):
                free = [
                    free_sources[owner].read() for owner in self._roles.get_free_owners(self._deal.dealers, instance)
                ]
                prepared = list(itertools.starmap(prepare_row, enumerate(rows[instance :: code.instance_count])))
                pivots[instance] = code.solve(self._source.field, prepared, free)
            return pivots.reshape(-1, self._source_size)

        return [await session.channel.compute(solve, self._byte_count)]

    async def _assemble_coordinates(self, session: Session, _: Step, *pivots: Array) -> list[Array | None]:
        code = self._code

        def assemble_coordinates() -> Array:
            free_targets = self._free.take_shares(TARGET_PART)
            coordinates = np.empty(self.coordinates.shape, self.coordinates.field.dtype)
            by_instance = coordinates.reshape(*coordinates.shape[:2], code.instance_count, -1).swapaxes(1, 2)
            for instance in range(code.instance_count):
                owners = self._roles.get_free_owners(self._deal.dealers, instance)
                for index, owner in zip(code.free_coordinates, owners, strict=True):
                    by_instance[index, instance] = free_targets[owner].read().reshape(by_instance.shape[2:])
                for row, index in enumerate(code.pivots):
                    by_instance[index, instance] = pivots[instance * len(code.pivots) + row].reshape(
                        by_instance.shape[2:]
                    )
            return coordinates

        return [await session.channel.compute(assemble_coordinates, self._byte_count // 8)]


def exchange_coordinates(values: Sharing, code: ConversionCode, direction: Direction) -> Sharing:
    """Return degree-D coordinates[coordinate, target row, instance * :] in the target field, for values[unit, :].

    In the source field, `code` maps them to the values, arranged as (row, instance, :) and padded with zeros.
    `code` must have a distance above T over that field (leak), and `values` at most the direction's source degree.
    """
    coordinates = _CoordinateExchange(values, code, direction).coordinates
    verify_shares([coordinates])  # No receiver can check a dealing, and a wrong share would become a factor (leak).
    return coordinates
