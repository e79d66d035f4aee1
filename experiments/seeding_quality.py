"""Compare the inertia after k-means++ on the sample with scikit-learn's on all rows, and with one holder's start.

The service's centers equal the reference's, so this runs the reference.

Usage: python experiments/seeding_quality.py [versions]. `versions` compares the seeding versions instead.
"""

import sys
from unittest import mock

import msgspec
import numpy as np
from sklearn.cluster import KMeans

from coded_kmeans import JobSpec, fit_initial_centers
from coded_kmeans.lloyd.parameters import SEEDING_VERSION
from coded_kmeans.lloyd.reference import Reference
from coded_kmeans.lloyd.seeding.plan import SeedingPlan

HOLDER_COUNT, ITERATION_COUNT, SEED_COUNT = 4, 20, 11


def create_holder_rows(seed, row_count, cluster_count, feature_count, rare_fraction=1e-3, rare_distance=2):
    """Holders have unequal sizes and cluster mixes. A quarter of the clusters are rare, remote and with one holder."""
    generator, rare_count = np.random.default_rng(seed), cluster_count // 4
    centers = generator.normal(0, 3, (cluster_count, feature_count))
    centers[:rare_count] *= rare_distance
    spreads, holder_rows = generator.uniform(0.5, 1.5, (cluster_count, 1)), []
    for index, fraction in enumerate([0.55, 0.25, 0.15, 0.05]):
        rare = np.where(np.arange(rare_count) % HOLDER_COUNT == index, rare_fraction / fraction, 0)
        weights = np.append(rare, generator.dirichlet(np.full(cluster_count - rare_count, 0.3)) * (1 - rare.sum()))
        labels = generator.choice(cluster_count, int(row_count * fraction), p=weights)
        holder_rows.append(centers[labels] + spreads[labels] * generator.normal(size=(len(labels), feature_count)))
    return holder_rows


def measure_inertia(holder_rows, cluster_count, seed, initial_centers=None, seeding_version=SEEDING_VERSION):
    rows = np.concatenate(holder_rows)
    bounds = {"lower_bounds": rows.min(axis=0) - 1, "upper_bounds": rows.max(axis=0) + 1}
    parameters = JobSpec.create(cluster_count=cluster_count, iteration_count=1, seed=seed, **bounds).parameters
    parameters = msgspec.structs.replace(parameters, seeding_version=seeding_version)
    if initial_centers is None:
        reference = Reference.create_from_uploads(parameters, [(len(each), [each]) for each in holder_rows], 2)
    else:
        reference = Reference(parameters, initial_centers)
    for _ in range(ITERATION_COUNT):
        reference.run_iteration(holder_rows)
    return np.square(rows - reference.centers[reference.assign(rows)]).sum()


def compare_starts(cluster_count, **options):
    holder_rows, seeds = create_holder_rows(cluster_count=cluster_count, **options), range(SEED_COUNT)
    rows = np.concatenate(holder_rows)
    models = (KMeans(cluster_count, n_init=1, max_iter=ITERATION_COUNT, random_state=seed) for seed in seeds)
    inertias = {"scikit-learn": [model.fit(rows).inertia_ for model in models]}
    inertias["k-means++"] = [measure_inertia(holder_rows, cluster_count, seed) for seed in seeds]
    with mock.patch.object(SeedingPlan, "trial_count", 2 + int(np.log(cluster_count))):
        inertias["half the trials"] = [measure_inertia(holder_rows, cluster_count, seed) for seed in seeds]
    for name, own_rows in (("largest holder", holder_rows[0]), ("smallest holder", holder_rows[-1])):
        centers = fit_initial_centers(own_rows, cluster_count=cluster_count)
        inertias[name] = [measure_inertia(holder_rows, cluster_count, 0, centers)]
    print(cluster_count, options)
    for name, values in inertias.items():
        excesses = np.array(values) / np.median(inertias["scikit-learn"]) - 1
        print(f"  {name:16} median {np.median(excesses):+.1%}, worst {excesses.max():+.1%}", flush=True)


def compare_versions(cluster_count, **options):
    holder_rows = create_holder_rows(cluster_count=cluster_count, **options)
    old, new = (
        np.array([measure_inertia(holder_rows, cluster_count, seed, None, version) for seed in range(SEED_COUNT)])
        for version in (1, SEEDING_VERSION)
    )
    print(cluster_count, options, f"mean {new.mean() / old.mean() - 1:+.2%}, worst seed {(new / old).max() - 1:+.2%}")


if __name__ == "__main__":
    compare = compare_versions if "versions" in sys.argv else compare_starts
    compare(16, seed=1, row_count=300_000, feature_count=8)
    compare(64, seed=2, row_count=300_000, feature_count=32)
    compare(64, seed=3, row_count=300_000, feature_count=32, rare_fraction=1e-4)
    compare(64, seed=4, row_count=300_000, feature_count=32, rare_fraction=1e-4, rare_distance=5)
    compare(64, seed=5, row_count=300_000, feature_count=32, rare_fraction=2e-5, rare_distance=10)
    compare(64, seed=6, row_count=300_000, feature_count=32, rare_fraction=1e-5, rare_distance=50)
