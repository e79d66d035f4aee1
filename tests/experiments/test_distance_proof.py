import numpy as np
import pytest

from coded_kmeans.coding import rotation_code
from coded_kmeans.coding.rotation_code import CHECK_COUNT, LOWER_LENGTH, UPPER_LENGTH, apply_shift_code, rotate_units
from coded_kmeans.fields.binary import ROTATION_PERIOD
from experiments.prove_distance import (
    CODE,
    PRIME,
    build_checker,
    check_minors,
    compute_digest,
    compute_power,
    derive_generator,
    derive_parity_checks,
    has_plotkin_structure,
    list_root_powers,
)

PROVED_DIGEST = "0fc1b8f1d6bc88a3a3467b06238d50d9fcf3d80b75a83f51ef8709f274cb9d9a"
"""Change it only to the digest that a complete run of experiments/prove_distance.py prints."""


@pytest.fixture(scope="module")
def checker(tmp_path_factory):
    return build_checker(tmp_path_factory.mktemp("checker"))


def test_code_in_use_is_the_proved_code():
    assert compute_digest() == PROVED_DIGEST


@pytest.mark.parametrize("slopes", [(57, 95, 0), (59, 93, 0), (57, 93, ROTATION_PERIOD)])
def test_digest_depends_on_each_slope(monkeypatch, slopes):
    monkeypatch.setattr(rotation_code, "SLOPES", slopes)
    assert compute_digest() != PROVED_DIGEST


def test_rotation_is_multiplication_in_the_negacyclic_ring():
    units = expected = np.arange(1, ROTATION_PERIOD + 1)
    for delay in range(4 * ROTATION_PERIOD):
        assert np.array_equal(rotate_units(units, delay, np.negative), expected)
        expected = np.concatenate([-expected[-1:], expected[:-1]])


def test_generator_is_the_plotkin_construction():
    generator = derive_generator(CODE.apply, CODE.length)
    assert has_plotkin_structure(generator)
    generator[-1, -1] = 0
    assert not has_plotkin_structure(generator)


@pytest.mark.parametrize("length", [LOWER_LENGTH, UPPER_LENGTH])
def test_parity_checks_annihilate_the_generator(length):
    generator, frequency = derive_generator(apply_shift_code, length), 77
    powers = np.array(list_root_powers(), object)[np.arange(ROTATION_PERIOD) * frequency % (2 * ROTATION_PERIOD)]
    real, imaginary = np.moveaxis(generator.astype(object) @ powers, -1, 0)
    check_real, check_imaginary = np.moveaxis(np.array(derive_parity_checks(generator, frequency), object), -1, 0)
    assert not ((real @ check_real - imaginary @ check_imaginary) % PRIME).any()
    assert not ((real @ check_imaginary + imaginary @ check_real) % PRIME).any()


@pytest.mark.parametrize("frequency", [1, 255])
def test_short_shift_code_has_distance_8(checker, frequency):
    assert check_minors(checker, derive_parity_checks(derive_generator(apply_shift_code, LOWER_LENGTH), frequency))


@pytest.mark.parametrize("slopes", [(0, 0, 0), (57, 0, 0)])
def test_proof_fails_without_rotations(checker, monkeypatch, slopes):
    monkeypatch.setattr(rotation_code, "SLOPES", slopes)
    assert not check_minors(checker, derive_parity_checks(derive_generator(apply_shift_code, UPPER_LENGTH), 1))


@pytest.mark.parametrize("indexes", [range(7), range(9, 16), range(0, 14, 2)])
def test_checker_finds_a_planted_zero_minor(checker, indexes):
    columns = np.array([[compute_power((index, 3), row) for row in range(CHECK_COUNT)] for index in range(16)], object)
    assert check_minors(checker, columns.tolist())
    columns[indexes[0]] = sum(columns[index] * 7**index for index in indexes[1:]) % PRIME
    assert not check_minors(checker, columns.tolist())
