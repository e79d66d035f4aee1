"""The inertia after 20 iterations and the recovered seed rows of seeding version 2, on data with small clusters.

Usage: python -m experiments.perturbation_quality SEED_COUNT [DATA_SET ...]

Each seed has its own rows. A small sample stands in for a large job. The chance count takes the seed rows of another
job seed as its targets. The service's centers equal the reference's, so this runs the reference.
"""

import sys
from functools import partial
from unittest import mock

import numpy as np

from coded_kmeans.lloyd.reference import Reference
from coded_kmeans.lloyd.seeding import plan
from experiments.discrete_seed_leaks import list_estimates, pack_rows
from experiments.seed_leaks import create_parameters, find_seed_rows, list_uploads

ITERATIONS, MINIMUM_FLAG_COUNT = (0, 1, 20), 5


def draw_clusters(sizes, feature_count, spread, generator):
    rows = generator.normal(0, spread, (len(sizes), feature_count)).repeat(sizes, axis=0)
    return generator.permutation(rows + generator.normal(size=rows.shape))


def draw_flags(row_count, rare_fraction, rare_density, common_density, generator):
    densities = np.where(generator.random((row_count, 1)) < rare_fraction, rare_density, common_density)
    return (generator.random((row_count, 64)) < densities).astype(float)


DATA_SETS = {
    "dense_rows": (partial(draw_flags, 8000, 0.01, 0.4, 0.01), 32, 2**15),
    "32_sampled_nonzero_rows": (partial(draw_flags, 10_000, 0.1, 0.1, 0), 32, 320),
    "64_sampled_rows": (partial(draw_flags, 20_000, 0.5, 0.1, 0), 32, 64),
    "28_sampled_rows_per_cluster": (partial(draw_clusters, [7200] * 4 + [28] * 24, 16, 10), 16, 2**15),
    "3_sampled_rows_per_cluster": (partial(draw_clusters, [360] * 8 + [3] * 8, 32, 10), 16, 2**15),
    "about_2_sampled_rows_per_cluster": (partial(draw_clusters, [1200] * 8 + [10] * 8, 32, 10), 16, 2000),
    "lognormal": (lambda generator: generator.lognormal(0, 1.5, (10_000, 8)), 32, 2**15),
    "7_rows_per_cluster": (partial(draw_clusters, [200], 8, 1), 28, 2**15),
    "outliers": (partial(draw_clusters, [360] * 8 + [1] * 8, 8, 30), 16, 2**15),
    "lognormal_third_sampled": (lambda generator: generator.lognormal(0, 1.5, (10_000, 8)), 32, 3300),
    "outliers_third_sampled": (partial(draw_clusters, [360] * 8 + [1] * 8, 8, 30), 16, 1000),
    "50_nonzero_rows": (partial(draw_flags, 1000, 0.05, 0.1, 0), 32, 2**15),
    "2_features": (partial(draw_clusters, [500] * 20, 2, 15), 20, 2**15),
}
"""The function that draws the rows, the number of clusters, and the size of the sample."""


def measure_job(rows, cluster_count, seeding_version):
    """Return the inertia, and for each of ITERATIONS the recovered seed rows and the chance count."""
    bounds = {"lower_bounds": rows.min(), "upper_bounds": rows.max()}
    jobs = [create_parameters(seeding_version, rows.shape[1], cluster_count, seed=seed, **bounds) for seed in range(2)]
    seed_rows = [find_seed_rows(each, [rows]) for each in jobs] if np.isin(rows, (0, 1)).all() else []
    targets = [pack_rows(each[each.sum(axis=1) >= MINIMUM_FLAG_COUNT]) for each in seed_rows]
    reference, counts = Reference.create_from_uploads(jobs[0], list_uploads([rows]), 1), []
    for iteration in range(max(ITERATIONS) + 1):
        if iteration:
            reference.run_iteration([rows])
        if targets and iteration in ITERATIONS:
            centers = reference.centers[reference.cluster_counts >= 10] if iteration else reference.centers
            counts += [len(list_estimates(centers, rows.mean(axis=0)) & target) for target in targets]
    return np.square(rows - reference.centers[reference.assign(rows)]).sum(), *counts


def compare_versions(name, seed_count):
    draw_rows, cluster_count, sample_row_count = DATA_SETS[name]
    with mock.patch.object(plan, "SAMPLE_ROW_COUNT", sample_row_count):
        data = (draw_rows(np.random.default_rng(seed)) for seed in range(seed_count))
        old, new = sum(np.array([measure_job(rows, cluster_count, version) for version in (1, 2)]) for rows in data)
    counts = f"seed rows {old[1::2]} -> {new[1::2]}, by chance {new[2::2]}"
    print(f"{name}: inertia {new[0] / old[0] - 1:+.1%}, {counts}", flush=True)


if __name__ == "__main__":
    for data_set in sys.argv[2:] or DATA_SETS:
        compare_versions(data_set, int(sys.argv[1]))
