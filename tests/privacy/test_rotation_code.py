"""Rank tests of the rotation code, at n = 150, T = S = 15 and E = 2.

One coordinate has 256 dimensions per lane. R has 128 invariant planes over F_p, one per conjugate pair of roots of
`x**256 + 1` in F_p[i], and the code acts on each plane by itself. Coordinates hide the values exactly if the free
coordinates give them the full rank in every plane.
"""

import functools

import numpy as np
import pytest

from coded_kmeans.coding import rotation_code
from coded_kmeans.coding.group import LANE_COUNT, GroupParameters
from coded_kmeans.coding.rotation_code import LOWER_LENGTH, UPPER_LENGTH, get_rotation_code, rotate_units, solve_pivots
from coded_kmeans.fields.binary import BINARY_FIELD
from coded_kmeans.fields.prime import PRIME, PRIME_FIELD
from coded_kmeans.mpc.conversion.to_binary import convert_to_binary
from tests.support.column_audit import ColumnAudit, predict_owners
from tests.support.protocol import Input, bind_function
from tests.support.sharing import sample_elements

GROUP = GroupParameters(150, 15, 15, 2)
CODE = get_rotation_code(GROUP)
PERIOD, PLANE_COUNT = CODE.period, CODE.period // 2
FIRST_ROW = (*range(8), *range(UPPER_LENGTH, UPPER_LENGTH + 8))
"""The 16 coordinates that add up to the first value."""
UNROTATED_WORD = (0, 8, UPPER_LENGTH, UPPER_LENGTH + 8)
"""The support of the difference of the first two rows, if R were 1."""


def multiply_gaussian(left, right):
    return (left[0] * right[0] - left[1] * right[1]) % PRIME, (left[0] * right[1] + left[1] * right[0]) % PRIME


@functools.cache
def build_plane_projection():
    """Return matrix[plane * 2, unit]: the real and imaginary part of a coordinate, as a polynomial, at each root."""
    root = 1 << 30, 1 << 30  # (1 + i) / sqrt(2), of order 8.
    for _ in range(6):  # The square root of a unit `a + b i` is `c + b i / (2 c)`, with `c**2 = (1 + a) / 2`.
        real = pow((1 + root[0]) << 60, (PRIME + 1) // 4, PRIME)
        root = real, root[1] * pow(2 * real, -1, PRIME) % PRIME
    powers = [(1, 0)]
    while len(powers) < 2 * PERIOD:
        powers.append(multiply_gaussian(powers[-1], root))
    assert powers[PERIOD] == (PRIME - 1, 0)
    exponents = np.outer(range(1, PERIOD, 2), range(PERIOD)) % (2 * PERIOD)
    return np.array(powers, np.uint64)[exponents].swapaxes(1, 2).reshape(PERIOD, PERIOD)


def count_missing_dimensions(samples):
    """Return, for each plane, how far the span of samples[sample, coordinate, unit] is from the full rank."""
    projected = PRIME_FIELD.multiply_transposed(samples.reshape(-1, PERIOD), build_plane_projection())
    rows = projected.reshape(len(samples), -1, PLANE_COUNT, 2).swapaxes(1, 2).reshape(len(samples), PLANE_COUNT, -1)
    missing_counts, planes = np.full(PLANE_COUNT, rows.shape[2]), np.arange(PLANE_COUNT)
    assert len(rows) > rows.shape[2]
    while len(rows):  # Gaussian elimination without division, in all planes at once.
        factors = rows[:, planes, (rows[0] != 0).argmax(axis=1), None]
        missing_counts -= factors[0, :, 0] != 0
        scaled = PRIME_FIELD.multiply(rows[1:], np.maximum(factors[0], 1))
        rows = PRIME_FIELD.subtract(scaled, PRIME_FIELD.multiply(rows[0], factors[1:]))
    return missing_counts


def sample_coordinates(field, period_count, value_seed=None):
    """Return the production solution, as coordinates[sample, coordinate, unit], for zero or random values."""
    size = period_count * PERIOD * LANE_COUNT
    coordinates = sample_elements(field, np.random.default_rng(0), CODE.length, size)
    values = sample_elements(field, np.random.default_rng(value_seed), len(CODE.pivots), size) * bool(value_seed)
    free = list(coordinates[CODE.free_coordinates])
    if field is PRIME_FIELD:
        coordinates[CODE.pivots] = rotation_code.RotationCode(GROUP).solve(field, list(values), free)  # Reads SLOPES.
    else:  # The production kernel refuses this field.
        rotate = functools.partial(rotate_units, negate=np.copy, unit_size=LANE_COUNT)
        coordinates[CODE.pivots] = solve_pivots([*values, *free], field.add, rotate)
    return (
        coordinates.reshape(CODE.length, -1, PERIOD, LANE_COUNT).transpose(1, 3, 0, 2).reshape(-1, CODE.length, PERIOD)
    )


def test_planes_are_invariant():
    values = sample_elements(PRIME_FIELD, np.random.default_rng(0), PERIOD)
    rotated = rotate_units(values, 1, functools.partial(PRIME_FIELD.subtract, 0))
    projection = build_plane_projection()
    before, after = PRIME_FIELD.multiply_transposed(np.stack([values, rotated]), projection).reshape(2, -1, 2).tolist()
    roots = projection[:, 1].reshape(-1, 2).tolist()
    assert [list(multiply_gaussian(*pair)) for pair in zip(before, roots, strict=True)] == after
    assert len({real for real, _ in roots}) == PLANE_COUNT


def test_opening_is_uniform_for_t_owners_and_not_for_one_more():
    """Every worker applies the same map to its shares, so senders and lanes are samples."""
    *coalition, other_worker = predict_owners(GROUP, CODE)[0, FIRST_ROW].tolist()
    audit = ColumnAudit(PRIME_FIELD, GROUP, coalition, PERIOD * LANE_COUNT)
    audit.directions = [audit.create_polynomial(GROUP.product_degree) for _ in range(24)]
    shape = GROUP.size, CODE.instance_count * len(CODE.pivots) * PERIOD, LANE_COUNT
    inputs = Input(np.broadcast_to(np.uint64(0), shape), GROUP.product_degree)
    audit.run_opening(bind_function(functools.partial(convert_to_binary, bit_count=1), inputs), CODE)

    def count_inbox_deficits(owners):
        senders = sorted(set(range(GROUP.size)) - {*coalition, other_worker})[: len(audit.directions)]
        payloads = {(message.sender, message.receiver): message.payload for message in audit.list_messages(owners, 0)}
        views = np.frombuffer(b"".join(payloads[sender, owner] for sender in senders for owner in owners), np.uint64)
        samples = np.moveaxis(views.reshape(len(senders), -1, PERIOD, LANE_COUNT), 3, 1).reshape(
            len(senders) * LANE_COUNT, -1, PERIOD
        )
        return count_missing_dimensions(PRIME_FIELD.subtract(samples[1:], samples[0]))

    assert not count_inbox_deficits(coalition).any()
    assert (count_inbox_deficits([*coalition, other_worker]) >= 2).all()
    received = [message for message in audit.list_messages(coalition) if message.stage == "deal" or message.tag[-1]]
    assert not any(audit.read_message(message).any() for message in received)


def test_t_coordinates_of_the_lightest_codewords_are_uniform():
    """A sample of the sets that the proof of the distance covers."""
    coordinates, generator = sample_coordinates(PRIME_FIELD, period_count=9), np.random.default_rng(0)
    rows = CODE.apply([{index} for index in range(CODE.length)], set.union, lambda term, _: term)
    assert rows[0] == set(FIRST_ROW) and len(rows[-1]) == 16 and min(rows[-1]) > UPPER_LENGTH + LOWER_LENGTH // 2
    for row in rows[:: len(rows) // 6]:
        indexes = generator.permutation(list(row))
        assert not count_missing_dimensions(coordinates[:, indexes[1:]]).any()
        assert (count_missing_dimensions(coordinates[:, indexes]) == 2).all()
    neighbors = [start + offset for start in (0, 8, UPPER_LENGTH, UPPER_LENGTH + 8) for offset in range(4)]
    assert not count_missing_dimensions(coordinates[:, neighbors[:-1]]).any()


@pytest.mark.parametrize("slopes", [(0, 0, 0), (128, 128, 0)], ids=str)
def test_other_slopes_leak(monkeypatch, slopes):
    indexes = [start + offset for start in UNROTATED_WORD for offset in (0, 2, 4)]
    assert not count_missing_dimensions(sample_coordinates(PRIME_FIELD, 8)[:, indexes]).any()
    monkeypatch.setattr(rotation_code, "SLOPES", slopes)
    assert count_missing_dimensions(sample_coordinates(PRIME_FIELD, 8)[:, indexes]).any()


def test_four_coordinates_leak_over_the_binary_field():
    """The XOR of a period's units is blind to rotations, so it does not depend on the free coordinates."""

    def compute_parities(value_seed):
        coordinates = sample_coordinates(BINARY_FIELD, 8, value_seed)[:, UNROTATED_WORD]
        assert coordinates.any()
        return np.bitwise_xor.reduce(coordinates, axis=(1, 2))

    assert not compute_parities(None).any()
    assert compute_parities(1).any()
