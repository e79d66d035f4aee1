"""The distribution of the noise, its privacy loss, and the intervals. test_programs.py ties it to the circuits."""

import decimal
import itertools
from fractions import Fraction

import numpy as np
import pytest
from scipy import stats

from coded_kmeans.client.cluster_statistics import compute_columns, compute_noise_margin
from coded_kmeans.lloyd.noise import list_bit_thresholds
from experiments import size_leaks
from experiments.statistics_reference import draw_noise, release_counts
from tests.outcomes.support import create_job

CASES = [(1, 1), (1, 8), (0.01, 8), (10, 1)]


def create_parameters(epsilon, outcome_count, cluster_count=1024):
    return create_job(cluster_count, 1, outcome_count, statistics_epsilon=epsilon).parameters


def draw_samples(parameters, key_count):
    keys = np.random.default_rng(0).integers(2**32, size=(key_count, 4))
    return np.concatenate([draw_noise(parameters, key) for key in keys])


@pytest.mark.parametrize(("epsilon", "outcome_count"), CASES)
def test_noise_is_discrete_laplace_and_independent(epsilon, outcome_count):
    noise = draw_samples(create_parameters(epsilon, outcome_count), 30)
    distribution = stats.dlaplace(epsilon / (1 + outcome_count))
    limits = np.unique(distribution.ppf([0.002, 0.02, 0.1, 0.3, 0.5, 0.7, 0.9, 0.98, 0.995]))
    observed = np.bincount(np.searchsorted(limits, noise.ravel()), minlength=len(limits) + 1)
    assert stats.chisquare(observed, noise.size * np.diff([0, *distribution.cdf(limits), 1])).pvalue > 1e-4
    correlations = np.corrcoef(np.hstack([noise[1:], noise[:-1]]).T)
    assert np.abs(correlations - np.eye(len(correlations))).max() < 5 / len(noise) ** 0.5


@pytest.mark.parametrize(("epsilon", "outcome_count"), list(itertools.product([0.01, 1, 10], [1, 8])))
def test_statistical_distance_from_the_exact_mechanism_is_as_documented(epsilon, outcome_count):
    """It is at most the sum of the errors of all bits of the geometric values in the counts of one cluster."""
    thresholds = list_bit_thresholds(create_parameters(epsilon, outcome_count))
    with decimal.localcontext(prec=200):
        ratio = (-decimal.Decimal(epsilon) / (1 + outcome_count)).exp()
        probabilities = [Fraction(ratio**2**bit / (1 + ratio**2**bit)) for bit in range(len(thresholds) + 4)]
    pairs = itertools.zip_longest(probabilities, thresholds, fillvalue=0)
    distance = 2 * (1 + outcome_count) * sum(abs(exact - Fraction(each, 2**64)) for exact, each in pairs)
    assert distance < 2**-55 and (1 + np.exp(epsilon)) * distance < 2**-40


@pytest.mark.parametrize(("epsilon", "outcome_count"), CASES)
def test_margin_is_the_lowest_with_the_stated_probability(epsilon, outcome_count):
    margin = compute_noise_margin(create_parameters(epsilon, outcome_count))
    tail = stats.dlaplace(epsilon / (1 + outcome_count)).sf
    assert 2 * tail(margin) <= 0.025 < 2 * tail(margin - 1)


@pytest.mark.parametrize("size_step_bits", [0, 7, 16])
@pytest.mark.parametrize("epsilon", [0.1, 1, 10])
def test_intervals_contain_the_exact_values_unless_a_noise_exceeds_its_margin(epsilon, size_step_bits):
    parameters, generator = create_parameters(epsilon, 1), np.random.default_rng(1)
    sizes = (2 ** generator.uniform(0, 24, 1024)).astype(int)
    counts = np.column_stack([sizes, generator.binomial(sizes, generator.choice([0, 0.001, 0.3, 1], 1024))])
    noise = draw_samples(parameters, 1)
    columns = compute_columns(release_counts(counts + noise, size_step_bits), parameters)
    is_within_margin = np.abs(noise).max(axis=1) <= compute_noise_margin(parameters)
    assert is_within_margin.mean() > 0.93
    for name, exact in (("row_count", sizes), ("is_fraud_rate", counts[:, 1] / sizes)):
        assert ((columns[f"{name}_low"] <= exact) & (exact <= columns[f"{name}_high"]))[is_within_margin].all()
    is_large = sizes > 2**20
    assert (columns["is_fraud_rate_high"] - columns["is_fraud_rate_low"])[is_large].max() < 3e-4
    assert np.abs(columns["row_count"] / sizes - 1)[is_large].max() < 0.04


def test_unrounded_columns_are_the_noisy_counts():
    counts = np.array([[0, 0], [-3, 2], [7, -1], [7, 9], [1000, 333], [2**19 - 1, 12_345]])
    columns = compute_columns(release_counts(counts, 0), create_parameters(1, 1, len(counts)))
    assert columns["row_count"].tolist() == [0, 0, 7, 7, 1000, 2**19 - 1]
    assert columns["is_fraud_count"].tolist() == [0, 0, 0, 7, 333, 12_345]
    np.testing.assert_allclose(columns["is_fraud_rate"], [np.nan, np.nan, 0, 1, 0.333, 0.023546], atol=3e-6)


def test_sizes_help_the_existing_estimator_only_without_their_rounding():
    counts = size_leaks.count_recovered_rows("student", 3000, 0, 100)
    assert counts["none", "existing"] == counts["powers of 4", "existing"] == 0
    assert counts["noisy", "existing"] >= 20
