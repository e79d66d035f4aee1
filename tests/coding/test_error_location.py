import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from coded_kmeans.coding.error_location import find_wrong_positions
from coded_kmeans.coding.group import GroupParameters
from coded_kmeans.coding.lagrange import get_code
from coded_kmeans.fields.binary import BINARY_FIELD
from coded_kmeans.fields.prime import PRIME_FIELD
from coded_kmeans.fields.random import RandomStream

FIELDS = [PRIME_FIELD, BINARY_FIELD]


def create_shares(field, group, positions, errors):
    """`errors` maps (position, column) to a nonzero field element."""
    shares = get_code(field, group).encode(field.sample(RandomStream(), group.slot_count, 3), RandomStream())
    for index, error in errors.items():
        shares[index] = field.add(shares[index], error)
    return {position: shares[position] for position in positions}


@pytest.mark.parametrize("field", FIELDS)
@settings(max_examples=300, deadline=None)
@given(data=st.data())
def test_wrong_shares_are_located_exactly_if_enough_others_remain(field, data):
    group = GroupParameters(16, 2, 2, 2)
    positions = data.draw(st.permutations(range(16)))[: data.draw(st.integers(group.degree + 3, 16))]
    surplus_count = len(positions) - group.degree - 1
    wrong_positions = positions[: max(2, surplus_count // 2)]
    indexes = st.tuples(st.sampled_from(wrong_positions), st.integers(0, 2))
    errors = data.draw(st.dictionaries(indexes, st.integers(1, 255)))
    expected = {position for position, _ in errors}
    is_certain = surplus_count - len(expected) >= max(2, len(expected))
    actual = find_wrong_positions(get_code(field, group), create_shares(field, group, positions, errors), group.degree)
    assert actual == (expected if is_certain else None)


@pytest.mark.parametrize("field", FIELDS)
def test_15_wrong_shares_are_located_in_a_group_of_150_with_15_absent(field):
    group, generator = GroupParameters(150, 15, 15, 2), np.random.default_rng(0)
    errors = {(position, 1): int(generator.integers(1, 256)) for position in range(0, 135, 9)}
    shares = create_shares(field, group, range(135), errors)
    assert find_wrong_positions(get_code(field, group), shares, group.degree) == set(range(0, 135, 9))


@pytest.mark.parametrize("word", [2**61 - 1, 2**61, 2**63 + 5, 2**64 - 1])
@pytest.mark.parametrize("position", range(0, 16, 5))
def test_word_outside_the_prime_field_is_located(position, word):
    group = GroupParameters(16, 2, 2, 2)
    shares = create_shares(PRIME_FIELD, group, range(16), {(7, 0): 1})
    shares[position][0] = word
    assert find_wrong_positions(get_code(PRIME_FIELD, group), shares, group.degree) == {position, 7}
