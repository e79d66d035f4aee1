"""Lagrange codes (Yu et al., AISTATS 2019) of one group over one field.

Worker `i` holds a polynomial's value at point `i`; the secrets are its values at points `n .. n + L - 1`.
"""

import functools
from collections.abc import Mapping
from typing import TypeAlias

import numpy as np

from coded_kmeans.coding.group import GroupParameters
from coded_kmeans.fields.field import Array, Field, Rows
from coded_kmeans.fields.random import RandomStream

Points: TypeAlias = tuple[int, ...]
Shares: TypeAlias = Mapping[int, Array | bytes | bytearray | memoryview]


class LagrangeCode:
    def __init__(self, field: Field, group: GroupParameters) -> None:
        self.field, self.group = field, group
        self.worker_points = tuple(range(group.size))
        self.slot_points = tuple(range(group.size, group.size + group.slot_count))
        points = np.arange(group.size + group.slot_count).astype(field.dtype)
        self._differences = field.subtract(points[:, None], points)
        np.fill_diagonal(self._differences, 1)
        self._inverse_differences = field.invert(self._differences)
        self.get_interpolation = functools.lru_cache(256)(self._build_interpolation)
        self.get_stripe_encoder = functools.lru_cache(32)(self._build_stripe_encoder)
        self.get_stripe_decoder = functools.lru_cache(64)(self._build_stripe_decoder)

    def _build_interpolation(self, sources: Points, targets: Points) -> Array:
        """Return the matrix from a polynomial's values at `sources` to its values at `targets` (barycentric form)."""
        field = self.field
        source_indexes, target_indexes = np.array(sources, np.intp), np.array(targets, np.intp)
        inverses = self._inverse_differences[:, source_indexes]
        weights = field.product(inverses[source_indexes], axis=1)
        scales = field.product(self._differences[target_indexes][:, source_indexes], axis=1)
        matrix = field.multiply(field.multiply(inverses[target_indexes], weights), scales[:, None])
        is_same_point = target_indexes[:, None] == source_indexes
        is_source = is_same_point.any(axis=1)
        matrix[is_source] = is_same_point[is_source]
        return matrix

    @functools.cached_property
    def vandermonde(self) -> Array:
        """The matrix from Q coefficients to the values at all workers' points."""
        points = np.arange(self.group.size).astype(self.field.dtype)
        columns = [np.ones_like(points)]
        while len(columns) <= self.group.product_degree:
            columns.append(self.field.multiply(columns[-1], points))
        return np.stack(columns, axis=1)

    @functools.cached_property
    def _base_stripe_decoder(self) -> Array:
        """The matrix from the values at points `0 .. Q - 1` to the K high coefficients."""
        field, size = self.field, self.group.product_degree + 1
        matrix = np.hstack([self.vandermonde[:size], np.eye(size, dtype=field.dtype)])
        for index in range(size):  # The leading minors are Vandermonde determinants, so no pivot is zero.
            pivot_row = field.multiply(matrix[index], field.invert(matrix[index, index : index + 1]))
            matrix = field.subtract(matrix, field.matmul(matrix[:, index, None], pivot_row[None]))
            matrix[index] = pivot_row
        return matrix[self.group.privacy_threshold :, size:]

    def _build_stripe_decoder(self, quorum: Points) -> Array:
        """Return the matrix from the values at the sorted `quorum` to the K high coefficients."""
        base = self._base_stripe_decoder
        present = [point for point in quorum if point <= self.group.product_degree]
        erased = tuple(sorted(set(range(self.group.product_degree + 1)).difference(present)))
        if not erased:
            return base
        decoder = self.field.matmul(base[:, erased], self._build_interpolation(quorum, erased))
        decoder[:, : len(present)] = self.field.add(decoder[:, : len(present)], base[:, present])
        return decoder

    def _build_stripe_encoder(self, anchors: Points, targets: Points) -> Array:
        """Return the matrix from the values at T `anchors`, followed by the K high coefficients, to `targets`."""
        high = self.vandermonde[:, len(anchors) :]
        low = self._build_interpolation(anchors, targets)
        return np.hstack([low, self.field.subtract(high[list(targets)], self.field.matmul(low, high[list(anchors)]))])

    def evaluate(self, sources: Points, targets: Points, rows: Rows) -> Array:
        """Return the values at `targets` of the polynomials whose values at `sources` are `rows`."""
        return self.field.matmul(self.get_interpolation(sources, targets), rows)

    def encode(self, secrets: Array, stream: RandomStream) -> Array:
        """Return fresh shares[worker, column] of degree D for secrets[slot, column]."""
        pads = self.field.sample(stream, self.group.privacy_threshold, secrets.shape[1])
        sources = self.slot_points + self.worker_points[: len(pads)]
        return self.evaluate(sources, self.worker_points, [*np.ascontiguousarray(secrets), *pads])

    def decode(self, shares: Shares, degree: int, targets: Points | None = None) -> Array:
        """Return the secrets, or the values at `targets`, from `degree + 1` of `shares`, keyed by worker position."""
        sources = tuple(sorted(shares)[: degree + 1])
        if len(sources) <= degree:
            raise ValueError(f"degree {degree} needs {degree + 1} shares, got {len(sources)}")
        return self.evaluate(sources, targets or self.slot_points, [shares[source] for source in sources])

    def is_consistent(
        self, shares: Shares, degree: int, columns: slice | None = None, bit_transposed: bool = False
    ) -> bool:
        """Return whether `columns` of all `shares` lie on polynomials of at most `degree`."""
        points = tuple(sorted(shares))
        surplus_count = len(points) - degree - 1
        if surplus_count <= 0:
            return True
        interpolation = self.get_interpolation(points[: degree + 1], points[degree + 1 :])
        checks = np.hstack([interpolation, self.field.subtract(0, np.eye(surplus_count, dtype=self.field.dtype))])
        rows = [shares[point] for point in points]
        return not self.field.matmul(checks, rows, bit_transposed=bit_transposed, columns=columns).any()

    def locate_error(
        self, shares: Shares, degree: int, columns: slice | None = None, bit_transposed: bool = False
    ) -> int | None:
        """Return the position of the only wrong share among inconsistent `shares`, if they identify one."""
        if len(shares) < degree + 3:
            return None
        for suspect in shares:
            others = {point: share for point, share in shares.items() if point != suspect}
            if self.is_consistent(others, degree, columns, bit_transposed):
                return suspect
        return None


@functools.cache
def get_code(field: Field, group: GroupParameters) -> LagrangeCode:
    return LagrangeCode(field, group)
