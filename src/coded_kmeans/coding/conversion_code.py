"""The 0/1 generator B that converts between the fields: a Reed-Muller code, or a denser relative over F_p.

A value vector is split into coordinates `z` with `B z = values`. The row space of B has distance 2**g > T
over the values' field, so any T coordinates are independent of the values.
"""

import functools
import itertools
from collections.abc import Callable, Sequence
from typing import TypeVar

import numpy as np

from coded_kmeans.coding.group import GroupParameters
from coded_kmeans.fields.field import Array, Field

Term = TypeVar("Term")

MAXIMUM_INSTANCE_COUNT = 16


# Row `i` of a distance-4 leaf is `(a + b) + (c + (i + 4))`, with coordinates counted from the end of the block. Any 3
# parity-check columns are independent over F_p, but not over F_2.
# The table comes from a search (journal/conversion-code.md).
_LEAF_ROWS = (
    (0, 1, 2), (0, 1, 3), (0, 2, 3), (0, 1, 6), (2, 5, 7), (0, 1, 8), (7, 8, 0), (2, 4, 10), (0, 2, 11), (2, 4, 12),
    (2, 5, 13), (2, 4, 14), (0, 3, 14), (0, 1, 16), (2, 5, 16), (0, 1, 18), (3, 6, 18), (0, 3, 20), (7, 8, 21),
    (2, 4, 22), (0, 2, 23), (7, 8, 23), (0, 3, 24), (14, 16, 9), (0, 1, 27), (0, 4, 18), (14, 16, 29), (2, 4, 30),
)  # fmt: skip


def _apply_leaf(terms: Sequence[Term], add: Callable[[Term, Term], Term]) -> list[Term]:
    add_pair = functools.cache(lambda left, right: add(terms[~left], terms[~right]))
    return [add(add_pair(a, b), add_pair(c, index + 4)) for index, (a, b, c) in enumerate(_LEAF_ROWS[: len(terms) - 4])]


class ConversionCode:
    period = 1
    """The units of a coordinate must be a multiple of this."""

    def __init__(self, group: GroupParameters, is_prime: bool) -> None:
        """With `is_prime` the code is cheaper, but hides only values of F_p."""
        self.length = 1 << group.quorum.bit_length() - 1
        self.distance = 1 << group.guard_bits
        self._leaf_lengths = (16, 32) if is_prime else ()
        # The last block costs 56 additions for 6 outputs. Without them, two instances need 132 dealers.
        self._dropped_length = (
            32 if is_prime and (self.length, self.distance) == (128, 16) and group.quorum >= 132 else 0
        )
        self.generator: Array = np.array(self.apply(list(np.eye(self.length, dtype=np.int64)), np.add))
        self.pivots: list[int] = self.generator.argmax(axis=1).tolist()
        """The first coordinate of each row. The values and the free coordinates determine these."""
        self.free_coordinates = [index for index in range(self.length) if index not in self.pivots]
        self.instance_count = min(group.quorum // len(self.free_coordinates), MAXIMUM_INSTANCE_COUNT)
        """Independent instances of the code per conversion, each with its own owners, to spread the dealing."""

    def apply(
        self,
        coordinates: Sequence[Term],
        add: Callable[[Term, Term], Term],
        rotate: Callable[[Term, int], Term] | None = None,
    ) -> list[Term]:
        """Multiply `coordinates` by B, sharing partial sums. Only a code with a `period` calls `rotate`."""
        return self._apply_block(coordinates, self.distance, add)

    def _apply_block(self, terms: Sequence[Term], distance: int, add: Callable[[Term, Term], Term]) -> list[Term]:
        """Plotkin's construction: the code `(u, u + v)` has distance `min(2 d_u, d_v)` over every field."""
        if distance == 1:
            return list(terms)
        if distance > len(terms) or (distance, len(terms)) == (self.distance, self._dropped_length):
            return []
        if distance == 4 and len(terms) in self._leaf_lengths:
            return _apply_leaf(terms, add)
        left, right = terms[: len(terms) // 2], terms[len(terms) // 2 :]
        sums = list(map(add, left, right))
        return self._apply_block(sums, distance // 2, add) + self._apply_block(right, distance, add)

    @functools.cached_property
    def solver(self) -> Array:
        """The integer matrix from the values, followed by the free coordinates, to the pivots."""
        identity = np.eye(self.length, dtype=np.int64)
        coordinates = np.zeros_like(identity)
        coordinates[self.free_coordinates] = identity[len(self.pivots) :]
        for row in np.argsort(self.pivots)[::-1]:
            coordinates[self.pivots[row]] = identity[row] - self.generator[row] @ coordinates
        return coordinates[self.pivots]

    def solve(self, field: Field, values: Sequence[Array], free: Sequence[Array]) -> Array:
        """Return the pivots[row, :] for which B maps the coordinates to `values`, given the `free` ones."""
        return field.matmul((self.solver % field.characteristic).astype(field.dtype), [*values, *free])

    def multiply(self, field: Field, coordinates: Sequence[Array]) -> Array:
        """Return values[row, :], the product of B and the flat `coordinates`."""
        return np.stack(self.apply(coordinates, field.add))

    def count_coordinate_units(self, unit_count: int) -> int:
        """Return the units per coordinate with which all instances together hold `unit_count` units."""
        return -(-unit_count // (self.instance_count * len(self.pivots) * self.period)) * self.period

    @functools.cached_property
    def addition_count(self) -> int:
        """The calls of `add` in one call of `apply`."""
        counter = itertools.count()
        self.apply([0] * self.length, lambda _left, _right: next(counter), lambda term, _: term)
        return next(counter)

    @functools.cached_property
    def excesses(self) -> Array:
        """For each row and unit of a period: what B adds on binary words, if NOT stands for negation."""
        return np.zeros((len(self.pivots), self.period), np.int64)


@functools.cache
def get_conversion_code(group: GroupParameters, is_prime: bool) -> ConversionCode:
    return ConversionCode(group, is_prime)
