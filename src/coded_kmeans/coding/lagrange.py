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
        self.get_parity_checks = functools.lru_cache(256)(self._build_parity_checks)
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

    def _build_parity_checks(self, points: Points, count: int) -> Array:
        """Return `count` rows that annihilate the values at `points` of all degrees below `len(points) - count`.

        Row `j` is `weight_i * point_i**j`, with the barycentric weights, none of which is zero. They are computed
        from the points alone: a corrupted table must not give a wrong interpolation and a check that agrees with it.
        """
        field, values = self.field, np.array(points, self.field.dtype)
        checks = np.empty((count, len(points)), field.dtype)
        if count:
            differences = field.subtract(values, values[:, None])
            np.fill_diagonal(differences, 1)
            checks[0] = field.invert(field.product(differences, axis=0))
        for power in range(1, count):
            checks[power] = field.multiply(checks[power - 1], values)
        return checks

    @functools.cached_property
    def vandermonde(self) -> Array:
        """The matrix from T + K coefficients to the values at all workers' points."""
        points = np.arange(self.group.size).astype(self.field.dtype)
        columns = [np.ones_like(points)]
        while len(columns) <= self.group.product_degree:
            columns.append(self.field.multiply(columns[-1], points))
        return np.stack(columns, axis=1)

    def get_stripe_offsets(self, stripe_count: int) -> Array:
        """Return the matrix from the values at the first T points to those of degree T - 1 at the next `stripe_count`.

        Stripe `i` of a polynomial of degree `T + stripe_count - 1` is its value at point `T + i`, less that offset. So
        the stripes determine the polynomial up to one of degree below T, as its high coefficients would.
        """
        count = self.group.privacy_threshold
        return self.get_interpolation(self.worker_points[:count], self.worker_points[count : count + stripe_count])

    def _build_stripe_decoder(self, quorum: Points) -> Array:
        """Return the matrix from the values at `quorum` to the `len(quorum) - T` stripes."""
        count, values = self.group.privacy_threshold, self._build_interpolation(quorum, tuple(range(len(quorum))))
        offsets = self.field.matmul(self.get_stripe_offsets(len(quorum) - count), values[:count])
        return self.field.subtract(values[count:], offsets)

    def _build_stripe_encoder(self, anchors: Points, targets: Points, stripe_count: int | None = None) -> Array:
        """Return the matrix from the values at T `anchors`, followed by the stripes, by default K, to `targets`."""
        points = self.worker_points[: len(anchors) + (stripe_count or self.group.stripe_count)]
        high = self.get_interpolation(points, self.worker_points)[:, len(anchors) :]
        low = self._build_interpolation(anchors, targets)
        return np.hstack([low, self.field.subtract(high[list(targets)], self.field.matmul(low, high[list(anchors)]))])

    def evaluate(self, sources: Points, targets: Points, rows: Rows, spare_bytes: int = 0) -> Array:
        """Return the values at `targets` of the polynomials whose values at `sources` are `rows`."""
        return self.field.matmul(self.get_interpolation(sources, targets), rows, spare_bytes=spare_bytes)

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

    def compute_syndromes(self, shares: Shares, count: int) -> Array:
        """Return `count` syndromes[check, column] of `shares`. Any `count` wrong shares make one of them nonzero.

        They are zero for polynomials of degree below `len(shares) - count`.
        """
        return self.field.matmul(self.get_parity_checks(tuple(shares), max(count, 0)), list(shares.values()))

    def is_consistent(self, shares: Shares, degree: int) -> bool:
        """Return whether all `shares` lie on polynomials of at most `degree`."""
        return not self.compute_syndromes(shares, len(shares) - degree - 1).any()

    def locate_syndromes(self, points: Points, syndromes: Array) -> int | None:
        """Return the one of `points` at which a single wrong value would give these nonzero syndromes, if any."""
        if len(syndromes) > 1:
            columns = syndromes[:, syndromes.any(axis=0)]
            (point,) = self.field.multiply(columns[1, :1], self.field.invert(columns[0, :1])).tolist()
            if point in points and np.array_equal(self.field.multiply(columns[:-1], point), columns[1:]):
                return int(point)
        return None

    def locate_error(self, shares: Shares, degree: int) -> int | None:
        """Return the position of the only wrong share among inconsistent `shares`, if they identify one."""
        return self.locate_syndromes(tuple(shares), self.compute_syndromes(shares, len(shares) - degree - 1))


@functools.cache
def get_code(field: Field, group: GroupParameters) -> LagrangeCode:
    return LagrangeCode(field, group)
