"""A [124, 79, 16] conversion code over F_p whose coefficients are rotations, which cost nothing in either field.

`R` rotates each 256 units of a coordinate by one and negates the unit that wraps, so `R**256 = -1`. A shift code has
three layers `v_i += R**(slope * i) v_(i + stride)`, and distance 8. B applies one shift code to `z_i + z_(62 + i)` and
one to `z_(62 + i) + z_(93 + i)`, which is Plotkin's construction and doubles the distance. Its 79 outputs take 350
additions.

experiments/prove_distance.py proves the distance of both shift codes, for this prime, period and slopes only (leak).
Over F_2 the code has no such distance, so it must not convert to F_p (leak).
"""

import functools
from collections.abc import Callable, Sequence
from typing import TypeAlias

import numpy as np

from coded_kmeans.coding.addition_network import AdditionNetwork
from coded_kmeans.coding.conversion_code import ConversionCode, Term
from coded_kmeans.coding.group import GroupParameters
from coded_kmeans.fields.binary import ROTATION_PERIOD
from coded_kmeans.fields.field import Array, Field
from coded_kmeans.fields.prime import PRIME_FIELD

SLOPES = (57, 93, 0)
"""Of the layers with strides 1, 2 and 4."""
UPPER_LENGTH, LOWER_LENGTH = 62, 31
CHECK_COUNT = 2 ** len(SLOPES) - 1
MAXIMUM_BIT_COUNT = 56
NEGATION = ROTATION_PERIOD
"""The delay that negates every unit."""

Add: TypeAlias = Callable[[Term, Term], Term]
Rotate: TypeAlias = Callable[[Term, int], Term]


def rotate_units(values: Array, delay: int, negate: Callable[[Array], Array], unit_size: int = 1) -> Array:
    """Return `R**delay` times the flat `values`, whose units have `unit_size` elements."""
    wrap_count, shift = divmod(delay, ROTATION_PERIOD)
    kept, wrapped = np.split(values.reshape(-1, ROTATION_PERIOD, unit_size), [ROTATION_PERIOD - shift], axis=1)
    parts = (wrapped, negate(kept)) if wrap_count % 2 else (negate(wrapped), kept)
    return np.concatenate(parts, axis=1).ravel()


def _apply_layer(
    terms: Sequence[Term], layer: int, add: Add[Term], rotate: Rotate[Term], first_index: int = 0
) -> list[Term]:
    pairs = zip(terms, terms[1 << layer :], strict=False)
    return [add(term, rotate(later, SLOPES[layer] * index)) for index, (term, later) in enumerate(pairs, first_index)]


def apply_shift_code(terms: Sequence[Term], add: Add[Term], rotate: Rotate[Term]) -> list[Term]:
    """Return the `len(terms) - CHECK_COUNT` outputs of a shift code."""
    for layer in range(len(SLOPES)):
        terms = _apply_layer(terms, layer, add, rotate)
    return list(terms)


def _solve_shift_code(outputs: list[Term], last_inputs: list[Term], add: Add[Term], rotate: Rotate[Term]) -> list[Term]:
    """Return the inputs that precede `last_inputs`, by undoing one layer at a time."""
    tails, terms = [last_inputs], list(outputs)
    for layer in range(len(SLOPES) - 1):
        tails.append(_apply_layer(tails[-1], layer, add, rotate, first_index=len(outputs)))
    for layer in reversed(range(len(SLOPES))):
        terms[len(outputs) :] = tails[layer]
        for index in reversed(range(len(outputs))):
            terms[index] = add(terms[index], rotate(terms[index + (1 << layer)], SLOPES[layer] * index + NEGATION))
    return terms[: len(outputs)]


def solve_pivots(terms: list[Term], add: Add[Term], rotate: Rotate[Term]) -> list[Term]:
    """Return the pivots, for `terms` that are the values followed by the free coordinates."""

    def solve_half(outputs: list[Term], last_left: list[Term], right: list[Term]) -> list[Term]:
        sums = _solve_shift_code(outputs, list(map(add, last_left, right[-CHECK_COUNT:])), add, rotate)
        return [add(total, rotate(term, NEGATION)) for total, term in zip(sums, right, strict=False)]

    upper_count, value_count = UPPER_LENGTH - CHECK_COUNT, UPPER_LENGTH + LOWER_LENGTH - 2 * CHECK_COUNT
    values, free = terms[:value_count], terms[value_count:]
    lower = solve_half(values[upper_count:], free[CHECK_COUNT : 2 * CHECK_COUNT], free[2 * CHECK_COUNT :])
    return solve_half(values[:upper_count], free[:CHECK_COUNT], [*lower, *free[CHECK_COUNT:]]) + lower


class RotationCode(ConversionCode):
    """Needs `T < 16` and `Q >= 124`. Its units are LANE_COUNT elements of F_p."""

    period = ROTATION_PERIOD
    length = UPPER_LENGTH + 2 * LOWER_LENGTH
    distance = 2 * (CHECK_COUNT + 1)

    def __init__(self, group: GroupParameters) -> None:
        self.pivots = [
            *range(UPPER_LENGTH - CHECK_COUNT),
            *range(UPPER_LENGTH, UPPER_LENGTH + LOWER_LENGTH - CHECK_COUNT),
        ]
        self.free_coordinates = [index for index in range(self.length) if index not in self.pivots]
        self.instance_count = group.quorum // len(self.free_coordinates)
        self._network = AdditionNetwork(self.apply, self.length)
        self._solver_network = AdditionNetwork(solve_pivots, self.length)

    def apply(self, coordinates: Sequence[Term], add: Add[Term], rotate: Rotate[Term] | None = None) -> list[Term]:
        assert rotate is not None
        left, right = coordinates[:UPPER_LENGTH], coordinates[UPPER_LENGTH:]
        upper, lower = list(map(add, left, right)), list(map(add, right[:LOWER_LENGTH], right[LOWER_LENGTH:]))
        return apply_shift_code(upper, add, rotate) + apply_shift_code(lower, add, rotate)

    def solve(self, field: Field, values: Sequence[Array], free: Sequence[Array]) -> Array:
        assert field is PRIME_FIELD
        return self._solver_network.apply([*values, *free])

    def multiply(self, field: Field, coordinates: Sequence[Array]) -> Array:
        assert field is PRIME_FIELD
        return self._network.apply(coordinates)

    @functools.cached_property
    def excesses(self) -> Array:
        """The NOT of a sum of `t` words exceeds the sum of their NOTs by `t - 1`."""

        def apply_to_constant(value: int, negate: Callable[[Array], Array]) -> Array:
            coordinates = [np.full(self.period, value, np.int64)] * self.length
            return np.array(self.apply(coordinates, np.add, functools.partial(rotate_units, negate=negate)))

        negated_counts = (self.distance - apply_to_constant(1, np.negative)) // 2
        return np.asarray(apply_to_constant(0, np.invert) + negated_counts)


@functools.cache
def get_rotation_code(group: GroupParameters) -> RotationCode | None:
    """Return the code if it has the distance that the guard bits of `group` assume, and enough owners."""
    fits = 1 << group.guard_bits == RotationCode.distance and group.quorum >= RotationCode.length
    return RotationCode(group) if fits else None
