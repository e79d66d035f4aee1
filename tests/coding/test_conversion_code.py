import itertools

import numpy as np
import pytest

from coded_kmeans.coding.conversion_code import get_conversion_code
from coded_kmeans.coding.group import POINT_COUNT, GroupParameters
from coded_kmeans.fields.binary import BINARY_FIELD
from coded_kmeans.fields.prime import PRIME, PRIME_FIELD
from tests.support.echelon import create_basis

CONSORTIUM_GROUP = GroupParameters(150, 15, 15)
LEAF_LENGTHS = (16, 32)
parametrize_codes = pytest.mark.parametrize("is_prime", [False, True], ids=["binary", "prime"])


def list_groups():
    """Return one group for each quorum and guard bit count, which determine the code."""
    groups = (GroupParameters(size, 2**exponent, 0) for size in range(3, POINT_COUNT) for exponent in range(7))
    return [group for group in groups if group.is_valid]


def list_distinct_codes(is_prime):
    codes = (get_conversion_code(group, is_prime) for group in list_groups())
    return list({(code.distance, code.generator.shape): code for code in codes}.values())


def get_leaf_generator(length):
    return get_conversion_code(GroupParameters(length, 3, 0), is_prime=True).generator


def has_full_rank(field, matrix):
    basis = create_basis(field)
    return all(basis.add_vector(row) for row in matrix.astype(field.dtype))


def prove_distance(generator, is_prime):
    """Return a lower bound on the distance of the row space. It reads only the matrix, not how it was built."""
    length = generator.shape[1]
    if not len(generator):
        return np.inf
    if is_prime and length in LEAF_LENGTHS and np.array_equal(generator, get_leaf_generator(length)):
        return 4
    left, right = generator[:, : length // 2], generator[:, (length + 1) // 2 :]
    is_repeated, is_right_only = (left == right).all(axis=1), ~left.any(axis=1)
    if length == 1 or not (is_repeated | is_right_only).all():
        return 1
    # Every codeword is (u, u + v). It has weight 2 |u| if v is zero, and otherwise at least |v|.
    return min(2 * prove_distance(left[is_repeated], is_prime), prove_distance(right[is_right_only], is_prime))


@parametrize_codes
def test_solver_inverts_the_generator(is_prime):
    for code in list_distinct_codes(is_prime):
        assert set(np.unique(code.generator)) <= {0, 1}
        assert code.generator.sum(axis=1).max() <= code.distance
        assert len(set(code.pivots)) == len(code.pivots)
        assert np.abs(code.solver).max() < 2**32
        inputs = np.random.default_rng(0).integers(-1000, 1000, code.length)
        coordinates = np.zeros_like(inputs)
        coordinates[code.free_coordinates], coordinates[code.pivots] = inputs[len(code.pivots) :], code.solver @ inputs
        assert code.apply(coordinates.tolist(), int.__add__) == inputs[: len(code.pivots)].tolist()


@parametrize_codes
def test_every_group_has_enough_owners(is_prime):
    for group in list_groups():
        code = get_conversion_code(group, is_prime)
        assert code.distance == 2**group.guard_bits > group.privacy_threshold
        assert code.length <= group.quorum
        assert 0 < code.instance_count * len(code.free_coordinates) <= group.quorum


@pytest.mark.parametrize("field", [PRIME_FIELD, BINARY_FIELD], ids=lambda field: field.name)
@pytest.mark.parametrize("group", [GroupParameters(17, threshold, 0) for threshold in (1, 2, 3)], ids=str)
def test_distance_exceeds_the_privacy_threshold(field, group):
    """No codeword is supported on T coordinates exactly if the other columns keep the full rank."""
    code = get_conversion_code(group, field is PRIME_FIELD)
    for removed in itertools.combinations(range(code.length), group.privacy_threshold):
        assert has_full_rank(field, np.delete(code.generator, removed, axis=1))


@pytest.mark.parametrize("length", LEAF_LENGTHS)
def test_leaf_has_distance_4_over_the_prime_field(length):
    """Every 3 rows of a matrix whose columns are orthogonal to the code have a minor that is not zero modulo p."""
    code = get_conversion_code(GroupParameters(length, 3, 0), is_prime=True)
    checks = np.zeros((length, 4), np.int64)
    checks[code.free_coordinates], checks[code.pivots] = np.eye(4), code.solver[:, length - 4 :]
    assert not (code.generator @ checks).any()
    triples = checks[list(itertools.combinations(range(length), 3))]
    minors = [
        (np.cross(triples[:, 0, axes], triples[:, 1, axes]) * triples[:, 2, axes]).sum(axis=1)
        for axes in itertools.combinations(range(4), 3)
    ]
    assert (np.array(minors) % PRIME).any(axis=0).all()


@pytest.mark.parametrize("length", LEAF_LENGTHS)
def test_leaf_has_distance_2_over_the_binary_field(length):
    generator, pairs = get_leaf_generator(length), itertools.combinations(range(length), 2)
    assert not all(has_full_rank(BINARY_FIELD, np.delete(generator, pair, axis=1)) for pair in pairs)


@parametrize_codes
def test_every_code_is_a_plotkin_sum_of_its_distance(is_prime):
    for code in list_distinct_codes(is_prime):
        assert prove_distance(code.generator, is_prime) == code.distance


def test_distance_proof_fails_for_the_wrong_field_and_for_a_changed_entry():
    generator = get_conversion_code(CONSORTIUM_GROUP, is_prime=True).generator.copy()
    assert prove_distance(generator, is_prime=False) < 16
    generator[0, 0] ^= 1
    assert prove_distance(generator, is_prime=True) < 16


@pytest.mark.parametrize(("is_prime", "row_count"), [(False, 64), (True, 62)])
def test_consortium_code_shape(is_prime, row_count):
    code = get_conversion_code(CONSORTIUM_GROUP, is_prime)
    assert (code.generator.shape, code.instance_count) == ((row_count, 128), 2)
