"""Tournaments of every match size, against numpy."""

import numpy as np
import pytest

from coded_kmeans.coding.group import GroupParameters
from coded_kmeans.fields.prime import PRIME_FIELD
from coded_kmeans.lloyd.seeding import minimum
from coded_kmeans.mpc.primitives.reshare import reduce_degree
from coded_kmeans.mpc.primitives.sources import encode_constant
from tests.support.protocol import Input, Network, bind_with_masks
from tests.support.sharing import open_shares, share_secrets

GROUP, COLUMN_COUNT, BIT_COUNT = GroupParameters(7, 1, 1, 2), 12, 3


@pytest.mark.parametrize(
    ("count", "comparison_count", "match_sizes"),
    [(1, 0, []), (7, 0, [2, 2, 2]), (7, 9, [3, 3]), (11, 18, [4, 3]), (11, 55, [11])],
)
def test_tournament_finds_the_first_minimum(monkeypatch, count, comparison_count, match_sizes):
    def find_minima(sharing):
        minima, levels = minimum.run_tournament(sharing, BIT_COUNT)
        assert list(map(len, levels)) == match_sizes
        weights = encode_constant(sharing.program, PRIME_FIELD, 1, COLUMN_COUNT)
        return reduce_degree(minima), minimum.mark_minima(levels, weights, count)

    monkeypatch.setattr(minimum, "LEVEL_COMPARISON_COUNT", comparison_count * COLUMN_COUNT)
    generator = np.random.default_rng(0)
    values = generator.integers(2**BIT_COUNT, size=(GROUP.slot_count, count, COLUMN_COUNT), dtype=np.uint64)
    values[..., 0], values[:, :-1, 1], values[:, -1, 1] = 2**BIT_COUNT - 1, 2**BIT_COUNT - 1, 0
    shares = Input(share_secrets(PRIME_FIELD, GROUP, GROUP.product_degree, values, generator), GROUP.product_degree)
    outputs = Network(GROUP).run(bind_with_masks(find_minima, shares))
    minima, is_minimum = (
        open_shares(PRIME_FIELD, GROUP, {position: each[name] for position, each in outputs.items()}) for name in "01"
    )
    np.testing.assert_array_equal(minima, values.min(axis=1))
    np.testing.assert_array_equal(is_minimum, values.argmin(axis=1)[:, None] == np.arange(count)[:, None])
