"""Every form of the tournament, on plain bits, against numpy."""

import math

import numpy as np
import pytest
from hypothesis import given, settings, strategies

from coded_kmeans.circuits.tournament import (
    MAXIMUM_MATCH_SIZE,
    Round,
    build_argmin_circuit,
    build_masked_argmin_circuit,
    plan_tournament,
)
from tests.support.circuits import evaluate_bits
from tests.support.sharing import SEEDS


def check_tournament(score_count, score_bits, rounds, seed):
    """The scores of one sample share a prefix of random length, so ties and late differences are frequent."""
    generator, circuit = np.random.default_rng(seed), build_argmin_circuit(score_count, score_bits, rounds)
    prefixes, suffixes = (generator.integers(2**score_bits, size=(count, 500)) for count in (1, score_count))
    scores = prefixes ^ suffixes >> generator.integers(score_bits + 1, size=500)
    labels = evaluate_bits(circuit, scores[:, None] >> np.arange(score_bits)[:, None] & 1)
    assert len(labels) == (score_count - 1).bit_length()
    np.testing.assert_array_equal((1 << np.arange(len(labels))) @ labels, scores.argmin(axis=0))
    return sum(layer.product_count for layer in circuit.layers), circuit.depth


@settings(max_examples=150, deadline=None)
@given(
    data=strategies.data(), score_count=strategies.integers(2, 20), score_bits=strategies.integers(1, 12), seed=SEEDS
)
def test_any_rounds_find_the_first_minimum(data, score_count, score_bits, seed):
    round_ = strategies.builds(
        Round, strategies.booleans(), strategies.integers(1, score_bits), strategies.integers(2, MAXIMUM_MATCH_SIZE)
    )
    rounds = []
    while math.prod(each.match_size for each in rounds) < score_count:
        rounds.append(data.draw(round_))
    check_tournament(score_count, score_bits, tuple(rounds), seed)


@settings(max_examples=60, deadline=None)
@given(score_count=strategies.integers(2, 20), score_bits=strategies.integers(1, 12), seed=SEEDS)
def test_masked_scores_give_the_first_minimum_whatever_their_guard_bits(score_count, score_bits, seed):
    generator, rounds, word_bits = (
        np.random.default_rng(seed),
        plan_tournament(score_count, score_bits, 8),
        score_bits + 2,
    )
    values, masks = generator.integers(2**word_bits, size=(2, score_count, 500))
    values = values[0] ^ values >> generator.integers(word_bits + 1, size=500)
    words = np.concatenate([values + masks, masks])
    circuit = build_masked_argmin_circuit(score_count, score_bits, 2, rounds)
    labels = evaluate_bits(circuit, words[:, None] >> np.arange(word_bits)[:, None] & 1)
    np.testing.assert_array_equal((1 << np.arange(len(labels))) @ labels, (values >> 2).argmin(axis=0))


@pytest.mark.parametrize("score_count", [37, 64, 256])
def test_a_higher_price_of_depth_gives_a_shallower_and_larger_circuit(score_count):
    plans = [plan_tournament(score_count, 37, price) for price in (0.5, 8, 2**20)]
    gate_counts, depths = zip(*(check_tournament(score_count, 37, rounds, 0) for rounds in plans), strict=True)
    assert gate_counts[0] < gate_counts[1] < 0.85 * gate_counts[2]
    assert depths[0] > depths[1] > depths[2]
    assert depths[2] <= 10 + 12 * math.ceil(math.log(score_count / 2, MAXIMUM_MATCH_SIZE))
