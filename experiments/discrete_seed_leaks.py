"""How many rare rows of 0/1 features the centers reveal, and the inertia, in each seeding version.

Usage: python -m experiments.discrete_seed_leaks ROW_COUNT SEED_COUNT [DATA_SET ...]

A row counts as recovered if any threshold on any center yields it, so no holder's threshold recovers more. Holdout
rows of the same distribution give the count by chance. The service's centers equal the reference's, which this runs.
"""

import sys

import numpy as np

from coded_kmeans.lloyd.reference import Reference
from experiments.seed_leaks import create_parameters, find_seed_rows, list_uploads

POPULATION_ROW_COUNT = 200_000
"""A row is rare if it is not among this many further draws."""
FLAG_PROBABILITIES = {
    "64_flags": lambda generator, count: np.full(64, 0.1),
    "32_flags": lambda generator, count: np.full(32, 0.2),
    "128_flags": lambda generator, count: np.full(128, 0.03),
    "unequal_features": lambda generator, count: 0.7 / np.arange(1, 65) ** 0.7,
    "unequal_rows": lambda generator, count: generator.beta(1, 8, (count, 1)) * np.ones(64),
    "prototypes": lambda generator, count: generator.choice(0.05 + 0.9 * (generator.random((8, 64)) < 0.3), count),
    "mostly_zero_rows": lambda generator, count: (generator.random((count, 1)) < 0.1) * np.full(64, 0.1),
}


def draw_rows(data_set, seed, row_count):
    """Return the rows of two holders, as many holdout rows, and the population."""
    generator, count = np.random.default_rng(seed), 2 * row_count + POPULATION_ROW_COUNT
    probabilities = FLAG_PROBABILITIES[data_set](generator, count)
    rows = generator.random((count, probabilities.shape[-1]), np.float32) < probabilities
    job_rows, holdout_rows, population = np.split(rows, [row_count, 2 * row_count])
    return np.array_split(job_rows.astype(float), 2), holdout_rows, population


def pack_rows(rows):
    return set(map(bytes, np.packbits(rows > 0.5, axis=1)))


def list_estimates(centers, feature_means):
    """Return the packed rows that each threshold yields, on the centers and on their differences from the mean."""
    scores = np.vstack([centers, centers - feature_means])
    return pack_rows((scores[:, None] >= scores[..., None]).reshape(-1, scores.shape[1]))


def measure_recovery(data_set, seeding_version, seed, row_count, iterations, cluster_count=32):
    """Return for each of the `iterations` the recovered rare seed rows, job rows and holdout rows.

    Two more columns follow: the rare seed rows that their own centers yield, and the inertia.
    """
    holder_rows, holdout_rows, population = draw_rows(data_set, seed, row_count)
    rows, results = np.vstack(holder_rows), []
    parameters = create_parameters(seeding_version, rows.shape[1], cluster_count, lower_bounds=0, upper_bounds=1)
    seed_rows, feature_means = find_seed_rows(parameters, holder_rows), holder_rows[0].mean(axis=0)
    common_rows, *targets = map(pack_rows, (population, seed_rows, rows, holdout_rows))
    reference = Reference.create_from_uploads(parameters, list_uploads(holder_rows), len(holder_rows))
    for iteration in range(max(iterations) + 1):
        if iteration in iterations:
            estimates = list_estimates(reference.centers, feature_means) - common_rows
            own_center_count = sum(
                len(list_estimates(center[None], feature_means) & pack_rows(row[None]) - common_rows)
                for center, row in zip(reference.centers, seed_rows, strict=True)
            )
            inertia = np.square(rows - reference.centers[reference.assign(rows)]).sum()
            results.append([*(len(estimates & target) for target in targets), own_center_count, inertia])
        reference.run_iteration(*([each] for each in holder_rows))
    return np.array(results)


def compare_versions(row_count, seed_count, data_sets, iterations=(0, 1, 5, 20)):
    for name in data_sets:
        old, new = (
            sum(measure_recovery(name, version, seed, row_count, iterations) for seed in range(seed_count))
            for version in (1, 2)
        )
        for iteration, before, after in zip(iterations, old, new, strict=True):
            counts = f"seed, job and holdout rows {before[:3].astype(int)} -> {after[:3].astype(int)}"
            print(f"{name}, iteration {iteration}: {counts}, inertia {after[-1] / before[-1] - 1:+.1%}", flush=True)


if __name__ == "__main__":
    compare_versions(int(sys.argv[1]), int(sys.argv[2]), sys.argv[3:] or FLAG_PROBABILITIES)
