"""Lagrange codes (Yu et al., AISTATS 2019) of one group over one field.

Worker `i` holds a polynomial's value at point `i`; the secrets are its values at points `n .. n + L - 1`.
"""

import functools
from collections.abc import Mapping
from typing import TypeAlias

import numpy as np

from coded_kmeans.coding.group import GroupParameters
from coded_kmeans.fields.binary import BINARY_FIELD
from coded_kmeans.fields.cauchy import MINIMUM_POINT_COUNT, compute_transform_constants, encode_cauchy_form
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
        self._differences = field.subtract(points, points[:, None])
        np.fill_diagonal(self._differences, 1)
        self._inverse_differences = field.invert(self._differences)
        self.get_interpolation = functools.lru_cache(256)(self._build_interpolation)
        self.get_cauchy_form = functools.lru_cache(256)(self._build_cauchy_form)
        self.get_parity_checks = functools.lru_cache(256)(self._build_parity_checks)
        self.get_stripe_encoder = functools.lru_cache(64)(self._build_stripe_encoder)
        self.get_stripe_decoder = functools.lru_cache(64)(self._build_stripe_decoder)

    def _compute_factors(self, sources: Array, targets: Array) -> tuple[Array, Array]:
        """Return the barycentric weights of `sources`, and their vanishing polynomial at `targets`."""
        products = self.field.product(self._differences[sources], axis=0)
        weights = self.field.invert(products[sources])
        products[sources] = 0
        return weights, products[targets]

    def _build_interpolation(self, sources: Points, targets: Points) -> Array:
        """Return the matrix from a polynomial's values at `sources` to its values at `targets` (barycentric form)."""
        field, source_indexes, target_indexes = self.field, np.array(sources, np.intp), np.array(targets, np.intp)
        weights, scales = self._compute_factors(source_indexes, target_indexes)
        inverses = self._inverse_differences[source_indexes].take(target_indexes, axis=1)
        matrix = field.multiply(field.multiply(inverses, scales).T, weights)
        if not scales.all():
            matrix[target_indexes[:, None] == source_indexes] = 1
        return matrix

    @functools.cached_property
    def _transform_constants(self) -> Array:
        return compute_transform_constants()

    def _build_cauchy_form(self, sources: Points, targets: Points) -> bytes:
        """Return the `cauchy_form` of an interpolation for `matmul`, or no bytes if it has none that is faster."""
        is_large = min(len(sources), len(targets)) >= MINIMUM_POINT_COUNT
        if self.field is not BINARY_FIELD or not is_large or list(sources) != sorted(sources):
            return b""
        points = np.array(sources + targets, np.intp)
        factors = np.concatenate(self._compute_factors(points[: len(sources)], points[len(sources) :]))
        return encode_cauchy_form(self._transform_constants, points, factors)

    def _build_parity_checks(self, points: Points, count: int) -> Array:
        """Return `count` rows that annihilate the values at `points` of all degrees below `len(points) - count`.

        Row `j` is `weight_i * point_i**j`, with the barycentric weights, none of which is zero. They are computed
        from the points alone: a corrupted table must not give a wrong interpolation and a check that agrees with it.
        """
        field, values = self.field, np.array(points, self.field.dtype)
        checks = np.empty((count, len(points)), field.dtype)
        if count:
            checks[0] = self._compute_check_weights(points, values)
        for power in range(1, count):
            checks[power] = field.multiply(checks[power - 1], values)
        return checks

    def _compute_check_weights(self, points: Points, values: Array) -> Array:
        """If few points are absent, their factors are removed from the weights of all points."""
        field, all_points = self.field, self.worker_points + self.slot_points
        if len(all_points) / 2 < len(points) < len(all_points):
            absent = np.array(list(set(all_points).difference(points)), field.dtype)
            products = field.product(field.subtract(values, absent[:, None]), axis=0)
            return field.multiply(self.get_parity_checks(all_points, 1)[0, values], products)
        differences = field.subtract(values, values[:, None])
        np.fill_diagonal(differences, 1)
        return field.invert(field.product(differences, axis=0))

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

    def evaluate(
        self, sources: Points, targets: Points, rows: Rows, output: Array | None = None, digests: Array | None = None
    ) -> Array:
        """Return the values at `targets` of the polynomials whose values at `sources` are `rows`.

        `output` and `digests` are those of `Field.matmul`.
        """
        matrix, form = self.get_interpolation(sources, targets), self.get_cauchy_form(sources, targets)
        return self.field.matmul(matrix, rows, output=output, digests=digests, cauchy_form=form)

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
