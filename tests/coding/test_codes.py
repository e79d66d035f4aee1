import numpy as np
import pytest
from hypothesis import given, settings

from coded_kmeans.coding.group import GroupParameters, choose_groups
from coded_kmeans.coding.lagrange import get_code
from coded_kmeans.coding.rmfe import EMBED, EXTRACT, ONES, REEMBED, extract_lanes
from coded_kmeans.errors import InvalidInputError
from coded_kmeans.fields.binary import BINARY_FIELD
from coded_kmeans.fields.random import RandomStream
from tests.support.sharing import FIELDS, SEEDS, draw_groups, sample_elements

CONSORTIUM_GROUP = GroupParameters(150, 15, 15, 2)
parametrize_fields = pytest.mark.parametrize("field", FIELDS, ids=lambda field: field.name)


def evaluate_horner(field, coefficients, points):
    values = np.zeros((len(points), coefficients.shape[1]), field.dtype)
    for coefficient in coefficients[::-1]:
        values = field.add(field.multiply(values, np.array(points, field.dtype)[:, None]), coefficient)
    return values


def choose_positions(generator, group, count):
    return tuple(sorted(generator.permutation(group.size)[:count].tolist()))


def test_consortium_parameters():
    group, group_count = choose_groups(300, 15, 15)
    assert (group, group_count) == (CONSORTIUM_GROUP, 2)
    assert (group.quorum, group.degree, group.slot_count, group.stripe_count) == (135, 66, 52, 118)


@pytest.mark.parametrize(
    ("arguments", "advice"),
    [((6, 2, 2), "at least 7 workers"), ((9, 0, 1), "at least 1"), ((999, 99, 99), "84"), ((20, 2, 2, 5), "7 to 20")],
)
def test_impossible_groups_are_refused_with_advice(arguments, advice):
    with pytest.raises(InvalidInputError, match=advice):
        choose_groups(*arguments)


@pytest.mark.parametrize("arguments", [(3, 1, 0), (7, 2, 2), (253, 84, 84), (1000, 15, 15), (1000, 1, 0)])
def test_chosen_groups_satisfy_the_constraints(arguments):
    group, group_count = choose_groups(*arguments)
    assert group.size <= group.size * group_count <= arguments[0]
    assert group.fault_threshold <= group.degree < group.quorum / 2
    assert group.size < group.size + group.slot_count <= 256


@parametrize_fields
@settings(deadline=None)
@given(group=draw_groups(30), seed=SEEDS)
def test_interpolation_and_stripe_decoding_match_horner_evaluation(field, group, seed):
    code, generator = get_code(field, group), np.random.default_rng(seed)
    coefficients = sample_elements(field, generator, group.product_degree + 1, 3)
    quorum, targets = choose_positions(generator, group, len(coefficients)), code.worker_points + code.slot_points
    values = evaluate_horner(field, coefficients, quorum)
    np.testing.assert_array_equal(code.evaluate(quorum, targets, values), evaluate_horner(field, coefficients, targets))
    stripes = field.matmul(code.get_stripe_decoder(quorum), values)
    anchors = choose_positions(generator, group, group.privacy_threshold)
    rows = [*evaluate_horner(field, coefficients, anchors), *stripes]
    encoded = field.matmul(code.get_stripe_encoder(anchors, code.worker_points), rows)
    np.testing.assert_array_equal(encoded, evaluate_horner(field, coefficients, code.worker_points))
    coefficients[: group.privacy_threshold] = 0  # The stripes depend only on the high coefficients.
    values = evaluate_horner(field, coefficients, quorum)
    np.testing.assert_array_equal(field.matmul(code.get_stripe_decoder(quorum), values), stripes)


@parametrize_fields
@settings(deadline=None)
@given(group=draw_groups(30), seed=SEEDS)
def test_sharings_and_their_products_decode_from_any_subset(field, group, seed):
    code, generator = get_code(field, group), np.random.default_rng(seed)
    secrets = sample_elements(field, generator, 2, group.slot_count, 5)
    left, right = (code.encode(values, RandomStream()) for values in secrets)
    shares = {position: left[position] for position in choose_positions(generator, group, group.degree + 1)}
    np.testing.assert_array_equal(code.decode(shares, group.degree), secrets[0])
    with pytest.raises(ValueError, match="shares"):
        code.decode(shares, group.degree + 1)
    products = field.multiply(left, right)
    shares = {position: products[position] for position in choose_positions(generator, group, group.product_degree + 1)}
    np.testing.assert_array_equal(code.decode(shares, group.product_degree), field.multiply(*secrets))


@parametrize_fields
@pytest.mark.parametrize("wrong_position", [0, 3, 5])
def test_one_wrong_share_is_detected_by_one_surplus_share_and_located_by_two(field, wrong_position):
    group = GroupParameters(9, 2, 2)
    code = get_code(field, group)
    shares = code.encode(np.ones((group.slot_count, 4), field.dtype), RandomStream())[: group.degree + 3]
    assert code.is_consistent(dict(enumerate(shares)), group.degree)
    shares[wrong_position, 2] ^= 1
    assert code.is_consistent(dict(enumerate(shares[:, :2].copy())), group.degree)
    assert code.locate_error(dict(enumerate(shares)), group.degree) == wrong_position
    fewer_shares = {position: share for position, share in enumerate(shares) if position != 1}
    assert not code.is_consistent(fewer_shares, group.degree)
    assert code.locate_error(fewer_shares, group.degree) is None


def test_rmfe_multiplies_all_nibble_pairs():
    left, right = np.indices((16, 16))
    products = BINARY_FIELD.multiply(EMBED[left], EMBED[right])
    np.testing.assert_array_equal(EXTRACT[products], left & right)
    np.testing.assert_array_equal(REEMBED[products], EMBED[left & right])
    np.testing.assert_array_equal(EMBED[:16] ^ ONES, EMBED[15::-1])
    np.testing.assert_array_equal(extract_lanes(EMBED[:16]) @ [1, 2, 4, 8], range(16))


@pytest.mark.parametrize("table", [EMBED, EXTRACT, REEMBED])
def test_rmfe_tables_are_linear(table):
    left, right = np.indices((256, 256))
    np.testing.assert_array_equal(table[left ^ right], table[left] ^ table[right])
