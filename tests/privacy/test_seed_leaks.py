"""No initial center determines a row. Most negative controls are the same job in seeding version 1."""

import functools
import itertools

import numpy as np
import pytest
from scipy.stats import kstest, triang

from coded_kmeans.lloyd.reference import Reference
from coded_kmeans.lloyd.seeding.plan import OFFSET_BITS, SeedingPlan
from coded_kmeans.lloyd.seeding.reference import derive_factors
from experiments.discrete_seed_leaks import list_estimates, measure_recovery, pack_rows
from experiments.seed_leaks import (
    RECOVERY_RATIO,
    create_parameters,
    find_seed_rows,
    fit_withheld_centers,
    list_uploads,
    measure_errors,
)

FEATURE_COUNT = 8
each_version = pytest.mark.parametrize(("seeding_version", "is_leaking"), [(1, True), (3, False)])


def count_recovered_rows(estimates, rows):
    """The error must be below RECOVERY_RATIO of the row's distance to the nearest other row."""
    count = 0
    for estimate in estimates:
        errors = np.linalg.norm(rows - estimate, axis=1)
        spacings = np.linalg.norm(rows - rows[errors.argmin()], axis=1)
        count += errors.min() < RECOVERY_RATIO * spacings[spacings > 0].min()
    return count


def estimate_from_labels(reference, holder_rows, iteration_count):
    for iteration in range(1, iteration_count + 1):
        reference.run_iteration(*([rows] for rows in holder_rows), is_final=iteration == iteration_count)
    own_rows = holder_rows[0]
    return fit_withheld_centers(own_rows, reference.assign(own_rows), reference.released_centers)[reference.is_withheld]


@each_version
def test_inversion_of_the_first_iteration(seeding_version, is_leaking):
    holder_rows = np.random.default_rng(1).standard_normal((2, 100_000, FEATURE_COUNT), np.float32)
    for errors in measure_errors(create_parameters(seeding_version, FEATURE_COUNT, 16), holder_rows).values():
        assert errors.min() < RECOVERY_RATIO if is_leaking else errors.min() > 3 * RECOVERY_RATIO


@each_version
@pytest.mark.parametrize("seed", range(2))
def test_labels_under_centers_that_minimum_cluster_size_keeps(seeding_version, is_leaking, seed):
    holder_rows = np.random.default_rng(seed).standard_normal((2, 6000, FEATURE_COUNT))
    parameters = create_parameters(seeding_version, FEATURE_COUNT, 12, minimum_cluster_size=1000)
    reference = Reference.create_from_uploads(parameters, list_uploads(holder_rows), 2)
    assert bool(count_recovered_rows(estimate_from_labels(reference, holder_rows, 3), holder_rows[1])) == is_leaking


@each_version
@pytest.mark.parametrize("origin", ["source", "reseeding"])
def test_labels_under_a_withheld_center_of_a_warm_start(seeding_version, is_leaking, origin):
    """The source's second cluster has one row, or none. On the next night, both holders have rows there."""
    generator, shifts = np.random.default_rng(0), np.repeat([[0], [1]], [3000, 1000], axis=0)
    holder_rows, row = generator.standard_normal((2, 4000, FEATURE_COUNT)) + shifts, np.full(FEATURE_COUNT, 1.1)
    parameters = create_parameters(seeding_version, FEATURE_COUNT, 2, minimum_cluster_size=4000)
    reference = Reference(parameters, np.array([0 * row, row if origin == "source" else -10 * row]))
    reference.is_withheld[1], reference.fallback = origin == "source", None
    reference.reseed_centers(np.array([6000, origin == "source"]), list_uploads(holder_rows))
    estimates = estimate_from_labels(reference, holder_rows, 1)
    assert count_recovered_rows(estimates, np.vstack([*holder_rows, row])) == is_leaking


@each_version
@pytest.mark.parametrize("seed", range(3))
def test_exact_initial_centers_of_heavy_tailed_rows_at_the_consortiums_shape(seeding_version, is_leaking, seed):
    """No holder can estimate more than the initial centers. Many seed points are outliers, alone in their cells."""
    generator = np.random.default_rng(seed)
    holder_rows = (generator.normal(0, 0.2, (2, 4000, 32)) / generator.chisquare(3, (2, 4000, 1)) ** 0.5).clip(-16, 16)
    reference = Reference.create_from_uploads(create_parameters(seeding_version, 32, 64), list_uploads(holder_rows), 2)
    assert count_recovered_rows(reference.centers, np.vstack(holder_rows)) == 64 * is_leaking


@pytest.mark.parametrize("outlier_count", [1, 2, 5])
def test_outliers_that_are_no_seed_point_cannot_be_subtracted_from_their_cell(outlier_count):
    """The estimator knows the other rows, and the number of outliers."""
    rows, outlier = np.random.default_rng(0).normal(0, 0.01, (100, FEATURE_COUNT)), np.full(FEATURE_COUNT, 9.0)
    holder_rows, parameters = [rows, np.tile(outlier, (outlier_count, 1))], create_parameters(2, FEATURE_COUNT, 1)
    assert abs(find_seed_rows(parameters, holder_rows)).max() < 1
    (center,) = Reference.create_from_uploads(parameters, list_uploads(holder_rows), 2).centers
    estimate = (center * (len(rows) + outlier_count) - rows.sum(axis=0)) / outlier_count
    assert np.linalg.norm(estimate - outlier) > np.linalg.norm(outlier)


@pytest.mark.parametrize("own_row_count", [63, 1023, 4096])
@pytest.mark.parametrize("has_offset", [True, False])
def test_dominant_holder_cannot_subtract_its_rows_from_a_large_cluster(monkeypatch, own_row_count, has_offset):
    """The estimator knows the exact initial center. The foreign row is as remote as the bounds allow."""
    if not has_offset:
        monkeypatch.setattr("coded_kmeans.lloyd.seeding.plan.LARGE_CLUSTER_OFFSET_BITS", -16)
    generator, parameters = np.random.default_rng(0), create_parameters(2, 32, 1, lower_bounds=-8, upper_bounds=8)
    own_rows, row = generator.normal(size=(own_row_count, 32)), generator.choice([-8.0, 8.0], 32)
    reference = Reference(parameters, own_rows[:1])
    reference.run_iteration([own_rows], [row[None]], is_final=True)
    reference.reseed_centers(reference.cluster_counts, list_uploads([own_rows, generator.normal(size=(64, 32))]))
    estimate = reference.centers[0] * (own_row_count + 1) - own_rows.sum(axis=0)
    error = np.linalg.norm(estimate - row) / np.linalg.norm(row)
    assert error > 3 if has_offset else error < RECOVERY_RATIO


def test_offsets_are_triangular_among_samples_with_one_seed_and_one_sum():
    rows, generator = np.full((50, 2), 1000), np.random.default_rng(0)
    plan = SeedingPlan(create_parameters(2, 2, 1), len(rows))
    samples = (rows + generator.permutation(np.arange(rows.size) < 3).reshape(rows.shape) for _ in range(800))
    factors = np.array([derive_factors(plan, sample, sample[:0])[0, 0] for sample in samples])
    assert kstest(factors / 2**OFFSET_BITS, triang(0.5, -1, 2).cdf).pvalue > 1e-3


@pytest.mark.parametrize("data_set", ["64_flags", "128_flags", "unequal_features", "mostly_zero_rows"])
def test_thresholds_recover_seed_rows_of_flags_only_without_widened_cells(monkeypatch, data_set):
    measure = functools.partial(measure_recovery, data_set, seed=0, row_count=6000, iterations=(0, 1, 10))
    old, new = measure(1), measure(2)
    # In one case, a seed row is among the 168 rows of another cluster, whose exact mean in iteration 1 yields it.
    assert (new[:, 0] <= [0, data_set == "unequal_features", 0]).all()
    assert not new[:, 3].any() and new[-1, -1] < 1.03 * old[-1, -1]
    monkeypatch.setattr("coded_kmeans.lloyd.seeding.reference.MINIMUM_NEIGHBOR_COUNT", -100)
    assert measure(2)[0, 3] >= 4


@pytest.mark.parametrize("is_shrunk", [True, False])
def test_flags_of_a_sample_whose_distinct_rows_are_nearly_all_seed_points(monkeypatch, is_shrunk):
    monkeypatch.setattr("coded_kmeans.lloyd.seeding.plan.SAMPLE_ROW_COUNT", 64)
    if not is_shrunk:
        monkeypatch.setattr("coded_kmeans.lloyd.seeding.reference.MINIMUM_UNSHRUNK_NEIGHBOR_COUNT", 0)
    rows = (np.random.default_rng(0).random((40_000, 64)) < 0.1).astype(float)
    rows[: len(rows) // 2] = 0
    parameters = create_parameters(2, 64, 32, lower_bounds=0, upper_bounds=1)
    holder_rows = rows[::2], rows[1::2]
    reference = Reference.create_from_uploads(parameters, list_uploads(holder_rows), 2)
    reference.run_iteration(*([each] for each in holder_rows), is_final=True)
    seed_rows = find_seed_rows(parameters, holder_rows)
    estimates = list_estimates(reference.centers[~reference.is_withheld], holder_rows[0].mean(axis=0))
    recovered_count = len(estimates & pack_rows(seed_rows[seed_rows.sum(axis=1) > 4]))
    assert recovered_count == 0 if is_shrunk else recovered_count > 20


def measure_inertia_ratio(rows, cluster_count, seed_count):
    """Return the mean inertia after 10 iterations in seeding version 2, over that in version 1."""
    inertias, bounds = {1: 0, 2: 0}, {"lower_bounds": rows.min(), "upper_bounds": rows.max()}
    for version, seed in itertools.product(inertias, range(seed_count)):
        parameters = create_parameters(version, rows.shape[1], cluster_count, seed=seed, **bounds)
        reference = Reference.create_from_uploads(parameters, list_uploads([rows]), 1)
        for _ in range(10):
            reference.run_iteration([rows])
        inertias[version] += np.square(rows - reference.centers[reference.assign(rows)]).sum()
    return inertias[2] / inertias[1]


def test_inertia_with_a_few_dense_rows_is_within_three_percent_of_seeding_version_1():
    generator = np.random.default_rng(0)
    rows = (generator.random((8000, 64)) < np.where(generator.random((8000, 1)) < 0.01, 0.4, 0.01)).astype(float)
    assert measure_inertia_ratio(rows, 32, seed_count=3) < 1.03


def test_inertia_with_clusters_of_one_row_in_a_thousand_is_within_three_percent_of_seeding_version_1():
    generator = np.random.default_rng(0)
    rows = generator.normal(0, 10, (28, 16)).repeat([7200] * 4 + [28] * 24, axis=0)
    assert measure_inertia_ratio(rows + generator.normal(size=rows.shape), 16, seed_count=6) < 1.03
