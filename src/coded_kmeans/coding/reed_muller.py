"""The 0/1 Reed-Muller generator B that converts between the fields.

A value vector is split into coordinates `z` with `B z = values`. The row space of B has distance 2**g > T
over every field, so any T coordinates are independent of the values.
"""

import functools
from collections.abc import Callable, Sequence
from typing import TypeVar

import numpy as np

from coded_kmeans.coding.group import GroupParameters
from coded_kmeans.fields.field import Array

Term = TypeVar("Term")

MAXIMUM_ROTATION_COUNT = 16


def _apply_plotkin(terms: Sequence[Term], distance: int, add: Callable[[Term, Term], Term]) -> list[Term]:
    if distance == 1:
        return list(terms)
    if distance > len(terms):
        return []
    left, right = terms[: len(terms) // 2], terms[len(terms) // 2 :]
    return _apply_plotkin(list(map(add, left, right)), distance // 2, add) + _apply_plotkin(right, distance, add)


class ConversionCode:
    def __init__(self, group: GroupParameters) -> None:
        self.length = 1 << group.quorum.bit_length() - 1
        self.distance = 1 << group.guard_bits
        self.generator: Array = np.array(self.apply(list(np.eye(self.length, dtype=np.int64)), np.add))
        self.pivots: list[int] = self.generator.argmax(axis=1).tolist()
        """The first coordinate of each row. The values and the free coordinates determine these."""
        self.free_coordinates = [index for index in range(self.length) if index not in self.pivots]
        self.rotation_count = min(group.quorum // len(self.free_coordinates), MAXIMUM_ROTATION_COUNT)
        """Independent instances of the code per conversion, each with its own owners, to spread the dealing."""

    def apply(self, coordinates: Sequence[Term], add: Callable[[Term, Term], Term]) -> list[Term]:
        """Multiply `coordinates` by B, sharing partial sums."""
        return _apply_plotkin(coordinates, self.distance, add)

    @functools.cached_property
    def solver(self) -> Array:
        """The integer matrix from the values, followed by the free coordinates, to the pivots."""
        identity = np.eye(self.length, dtype=np.int64)
        coordinates = np.zeros_like(identity)
        coordinates[self.free_coordinates] = identity[len(self.pivots) :]
        for row in np.argsort(self.pivots)[::-1]:
            coordinates[self.pivots[row]] = identity[row] - self.generator[row] @ coordinates
        return coordinates[self.pivots]

    def get_free_owners(self, dealers: Sequence[int], rotation: int) -> Sequence[int]:
        """Return the distinct agreed dealers that own the free coordinates of one rotation."""
        count = len(self.free_coordinates)
        return dealers[rotation * count : (rotation + 1) * count]


@functools.cache
def get_conversion_code(group: GroupParameters) -> ConversionCode:
    return ConversionCode(group)
