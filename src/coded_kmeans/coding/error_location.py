"""Location of wrong shares, for a decoder that has more shares than it needs and cannot ask for a new attempt.

The shares of a column form a Reed-Solomon codeword. Its syndromes are `s_j = sum_i v_i e_i x_i**j`, for errors `e_i` at
points `x_i` and weights `v_i = 1 / prod_(m != i) (x_i - x_m)`. Their shortest linear recurrence, found by
the Berlekamp-Massey algorithm, has the wrong points as the roots of its characteristic polynomial.
"""

import numpy as np

from coded_kmeans.coding.group import SURPLUS_COUNT
from coded_kmeans.coding.lagrange import LagrangeCode, Shares
from coded_kmeans.fields.field import Array, Buffer, Field
from coded_kmeans.fields.prime import PRIME, PRIME_FIELD


def _is_canonical(field: Field, share: Buffer) -> bool:
    """The kernels are not linear in words of p and above, so the syndromes of such a share would locate nobody."""
    return field is not PRIME_FIELD or bool(np.frombuffer(bytes(share), field.dtype).max(initial=0) < PRIME)


def find_wrong_positions(code: LagrangeCode, shares: Shares, degree: int) -> set[int] | None:
    """Return the positions without which every column of `shares` has at most `degree`, or None if that is not certain.

    At least `degree + 1 + max(SURPLUS_COUNT, e)` shares remain after e are excluded. So no other polynomial agrees with
    as many shares, and a wrong one would need more than `max(SURPLUS_COUNT, e)` wrong shares that agree with it.
    """
    field = code.field
    positions = [position for position in sorted(shares) if _is_canonical(field, shares[position])]
    while (surplus_count := len(positions) - degree - 1) >= max(SURPLUS_COUNT, len(shares) - len(positions)):
        points = np.array(positions, field.dtype)
        syndromes = code.compute_syndromes({position: shares[position] for position in positions}, surplus_count)
        if not (is_wrong_column := syndromes.any(axis=0)).any():
            return set(shares).difference(positions)
        recurrence = _find_recurrence(field, syndromes[:, is_wrong_column.argmax()])
        values = np.zeros_like(points)
        for coefficient in recurrence:
            values = field.add(field.multiply(values, points), int(coefficient))
        if np.count_nonzero(values == 0) != len(recurrence) - 1:
            return None
        positions = points[values != 0].tolist()
    return None


def _find_recurrence(field: Field, sequence: Array) -> Array:
    """Return the shortest `c` with `c[0] = 1` and `sum_k c[k] * sequence[j - k] = 0` for all `j >= len(c) - 1`."""
    current = np.zeros(len(sequence) + 1, field.dtype)
    current[0] = 1
    correction, order = current, 0
    for index in range(len(sequence)):
        correction = np.roll(correction, 1)  # Its last element is zero.
        discrepancy = field.sum(field.multiply(current[: index + 1], sequence[index::-1]), axis=0)
        previous, current = current, field.subtract(current, field.multiply(correction, discrepancy))
        if discrepancy and 2 * order <= index:
            correction, order = field.multiply(previous, field.invert(discrepancy)), index + 1 - order
    return current[: order + 1]
