"""The product by additive FFTs equals the dense product."""

import random

import numpy as np
import pytest

from coded_kmeans.coding.group import GroupParameters
from coded_kmeans.coding.lagrange import get_code
from coded_kmeans.fields.binary import BINARY_FIELD
from coded_kmeans.fields.cauchy import MINIMUM_POINT_COUNT
from coded_kmeans.fields.random import RandomStream

pytestmark = pytest.mark.usefixtures("instruction_set")
CODE = get_code(BINARY_FIELD, GroupParameters(172, 1, 3))
POINTS = CODE.worker_points + CODE.slot_points


@pytest.mark.parametrize("width", [0, 1, 15, 64, 97, 128, 129, 333])
def test_cauchy_form_gives_the_dense_product_and_its_digests(width):
    """Targets may be sources, have any order, and be followed by arbitrary rows."""
    assert len(POINTS) == 256
    generator, stream = random.Random(width), RandomStream(bytes(32))
    for _ in range(20):
        sources = tuple(sorted(generator.sample(POINTS, generator.randint(MINIMUM_POINT_COUNT, 256))))
        targets = tuple(generator.sample(POINTS, generator.randint(MINIMUM_POINT_COUNT, 253)))
        further_rows = BINARY_FIELD.sample(stream, generator.randint(0, 3), len(sources))
        matrix = np.vstack([CODE.get_interpolation(sources, targets), further_rows])
        rows, form = BINARY_FIELD.sample(stream, len(sources), width), CODE.get_cauchy_form(sources, targets)
        assert form
        output, digests = np.full((len(matrix), width + 3), 90, np.uint8), np.ones(sum(matrix.shape), np.uint64)
        BINARY_FIELD.matmul(matrix, rows, output=output, digests=digests, cauchy_form=form)
        np.testing.assert_array_equal(output[:, :width], expected := BINARY_FIELD.matmul(matrix, rows))
        assert (output[:, width:] == 90).all()
        assert digests.tolist() == BINARY_FIELD.compute_digests((*rows, *expected))


def test_order_of_the_sources_does_not_change_the_values():
    rows, sources, targets = BINARY_FIELD.sample(RandomStream(bytes(32)), 70, 9), POINTS[:70], POINTS[70:]
    expected = CODE.evaluate(sources, targets, rows)
    np.testing.assert_array_equal(CODE.evaluate(sources[::-1], targets, rows[::-1]), expected)
