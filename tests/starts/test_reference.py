"""The reference's k-means++ has the distribution of its definition, and scikit-learn's quality."""

import itertools
from collections import Counter

import msgspec
import numpy as np
import pytest
from scipy.stats import chisquare
from sklearn.cluster import KMeans

from coded_kmeans.errors import InvalidInputError
from coded_kmeans.lloyd.seeding.plan import SAMPLE_ROW_COUNT, SeedingPlan, choose_sampled_rows, count_sampled_rows
from coded_kmeans.lloyd.seeding.reference import choose_centers, encrypt_blocks
from experiments.seeding_quality import create_holder_rows, measure_inertia
from tests.starts.support import create_job, create_reference, create_uploads, set_seeding_version


def test_centers_of_a_seed_never_change():
    """A resumed job, and a reference of another release, rely on this. The values pin the expansion of the seed."""
    parameters = create_job(3, seed=7).parameters
    uploads = [np.arange(count)[:, None] * [step, 101] % 256 for count, step in [(30000, 3), (30000, 5), (11, 7)]]
    old, new = (create_reference(set_seeding_version(parameters, version), uploads) for version in (1, 2))
    assert old.quantized_centers.tolist() == [[113, 135], [132, 4], [168, 168]]
    assert new.quantized_centers.tolist() == [[171, 172], [30, 152], [172, 32]]


def test_cipher_gives_the_published_test_vector():
    key = np.array([0x03020100, 0x0B0A0908, 0x13121110, 0x1B1A1918], np.uint32)
    assert encrypt_blocks(key, np.uint32(0x656B696C), np.uint32(0x20646E75)) == (0x44C8FC20, 0xB9DFA07A)


def test_centers_depend_on_the_seed_and_not_on_the_order_of_the_uploads():
    parameters = create_job().parameters
    uploads = create_uploads(parameters, [20000, 20000, 20000, 50])
    reference = create_reference(parameters, uploads)
    assert reference.is_withheld.all()
    for permuted in itertools.permutations(uploads):
        np.testing.assert_array_equal(
            create_reference(parameters, permuted).quantized_centers, reference.quantized_centers
        )
    other = create_reference(msgspec.structs.replace(parameters, seed=1), uploads)
    assert (other.quantized_centers != reference.quantized_centers).any()


@pytest.mark.parametrize(
    ("seeding_version", "small_row_counts", "expected"),
    [(1, [40, 400, 800], [5, 50, 100]), (2, [40, 400, 800], [40, 64, 100]), (2, [40] * 256, [8] * 256)],
)
def test_small_uploads_give_more_than_their_proportional_part(seeding_version, small_row_counts, expected):
    parameters = msgspec.structs.replace(create_job().parameters, seeding_version=seeding_version)
    large_row_count = 8 * SAMPLE_ROW_COUNT - sum(small_row_counts)
    assert count_sampled_rows(parameters, [*small_row_counts, large_row_count]) == [*expected, large_row_count // 8]


def test_every_row_is_equally_likely_to_be_sampled():
    counts = np.zeros(40, int)
    for seed in range(500):
        indexes = choose_sampled_rows(create_job(seed=seed).parameters, len(counts), 5)
        assert len(indexes) == 5 and (np.diff(indexes) > 0).all()
        counts[indexes] += 1
    assert chisquare(counts).pvalue > 1e-3


@pytest.mark.parametrize("trial_count", [1, 2])
def test_choices_have_the_distribution_of_greedy_k_means_plus_plus(monkeypatch, trial_count):
    monkeypatch.setattr(SeedingPlan, "trial_count", trial_count)
    rows, expected = np.array([0, 70, 150, 255]), Counter()
    squares = (rows[:, None] - rows) ** 2

    def iterate_choices(distances):
        for trials in itertools.product(np.flatnonzero(distances), repeat=trial_count):
            best = min(trials, key=lambda trial: np.minimum(distances, squares[trial]).sum())
            yield best, (distances[list(trials)] / distances.sum()).prod()

    for first, probability in iterate_choices(np.full(len(rows), 2**16)):
        for second, conditional_probability in iterate_choices(squares[first]):
            expected[rows[first], rows[second]] += probability * conditional_probability
    seeds = range(3000)
    observed = Counter(
        tuple(choose_centers(create_job(2, 1, seed=seed).parameters, rows[:, None])[:, 0]) for seed in seeds
    )
    assert (
        chisquare([observed[key] for key in expected], [len(seeds) * each for each in expected.values()]).pvalue > 1e-3
    )


def test_inertia_is_within_three_percent_of_scikit_learn_on_uneven_holders_with_rare_clusters():
    holder_rows = create_holder_rows(seed=0, row_count=60_000, cluster_count=16, feature_count=8)
    rows, seeds = np.concatenate(holder_rows), range(7)
    expected = np.median([KMeans(16, n_init=1, max_iter=20, random_state=seed).fit(rows).inertia_ for seed in seeds])
    assert np.median([measure_inertia(holder_rows, 16, seed) for seed in seeds]) < 1.03 * expected


@pytest.mark.parametrize("seed", [-1, 2**63])
def test_seed_outside_its_range_is_refused(seed):
    with pytest.raises(InvalidInputError, match="seed must be between"):
        create_job(seed=seed)
