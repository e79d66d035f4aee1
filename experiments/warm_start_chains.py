"""What many starts reveal of one row, and what the fallback centers cost, in seeding versions 2 and 3.

Usage: python -m experiments.warm_start_chains leaks | convergence | recurrence | enumeration | indexes | patterns

The service's centers equal the reference's, so this runs the reference. Estimators get the exact initial centers.
"""

import itertools
import sys

import numpy as np

from coded_kmeans.lloyd.reference import Reference
from coded_kmeans.lloyd.release import choose_large_cluster_size
from experiments.seed_leaks import create_parameters, list_uploads
from experiments.seeding_quality import create_holder_rows

VERSIONS, JOB_COUNT = (2, 3), 100
REMOTE_ROW = np.full(8, 4.0)
ORIGINS = ("k-means++", "file", "reseeding")
"""How the first center of REMOTE_ROW's cluster is chosen."""


def start_job(parameters, source, holder_rows):
    """Return the reference at the start of a job with the same holders as `source`, or of k-means++ without one."""
    uploads = list_uploads(holder_rows)
    if source is None:
        return Reference.create_from_uploads(parameters, uploads, len(uploads))
    state = source.quantized_centers, source.is_withheld, len(uploads), source.fallback, source.history
    reference = Reference.create_from_state(parameters, *state)
    size = choose_large_cluster_size(parameters.get_release_size(len(uploads)), parameters.minimum_cluster_size)
    reference.reseed_centers(source.cluster_counts, uploads, large_cluster_size=size)
    return reference


def finish_job(reference, holder_rows, iteration_count):
    for iteration in range(1, iteration_count + 1):
        totals = np.array([reference.compute_totals(rows) for rows in holder_rows])
        reference.update(totals.sum(axis=0), totals[:, :, -1] if iteration == iteration_count else None)
    return reference


def list_initial_centers(seeding_version, origin, is_chained, seed=0):
    """Return the initial center nearest to REMOTE_ROW of JOB_COUNT jobs. Each has that row, and other new ones.

    Each starts from the previous job if `is_chained`, and otherwise from the first.
    Without `origin`, all run k-means++.
    """
    generator, parameters, centers = np.random.default_rng(seed), create_parameters(seeding_version, 8, 2), []

    def draw_rows():
        return [generator.normal(0, 0.4, (100, 8)), np.vstack([generator.normal(0, 0.4, (100, 8)), REMOTE_ROW])]

    rows = draw_rows()
    if origin in ("file", "reseeding"):
        source = Reference(parameters, np.array([np.zeros(8), np.full(8, 2.5 if origin == "file" else -16.0)]))
    else:
        source = start_job(parameters, None, rows)
    finish_job(source, rows, 5)
    for _ in range(JOB_COUNT):
        reference = start_job(parameters, source if origin else None, rows := draw_rows())
        centers.append(reference.centers[reference.assign(REMOTE_ROW[None])[0]])
        source = finish_job(reference, rows, 5) if is_chained else source
    return np.array(centers)


def measure_error(estimate):
    return np.linalg.norm(estimate - REMOTE_ROW) / np.linalg.norm(REMOTE_ROW)


def compare_leaks():
    """The estimate is the mean of the distinct initial centers that are nearer to the row than to the origin."""
    cases = [*itertools.product(ORIGINS, (True, False)), (None, False)]
    for (origin, is_chained), version in itertools.product(cases, VERSIONS):
        copies = [np.unique(list_initial_centers(version, origin, is_chained, seed), axis=0) for seed in range(10)]
        copies = [near for each in copies if len(near := each[each @ REMOTE_ROW > REMOTE_ROW @ REMOTE_ROW / 2])]
        errors = np.sort([measure_error(each.mean(axis=0)) for each in copies]).round(3)
        print(f"{origin}, chained {is_chained}, version {version}: copies {list(map(len, copies))}, errors {errors}")


def measure_chain_errors(seeding_version, origin, seed, deviation=0.1, night_count=10):
    """Return for each warm start of a chain with empty centers the error of the initial center nearest to the row."""
    generator, parameters, errors = np.random.default_rng(seed), create_parameters(seeding_version, 8, 32), []

    def draw_rows():
        first_rows, second_rows = generator.normal(0, deviation, (2, 100, 8))
        return [first_rows, np.vstack([second_rows, REMOTE_ROW])]

    rows = draw_rows()
    if origin == "reseeding":
        source = Reference(parameters, np.vstack([np.zeros(8), np.full((31, 8), -16.0)]))
    else:
        source = start_job(parameters, None, rows)
    for _ in range(night_count):
        source = start_job(parameters, finish_job(source, rows, 5), rows := draw_rows())
        errors.append(measure_error(source.centers[source.assign(REMOTE_ROW[None])[0]]))
    return np.array(errors)


def compare_convergence():
    for origin, deviation, version in itertools.product(("k-means++", "reseeding"), (0.1, 0.4), VERSIONS):
        errors = np.array([measure_chain_errors(version, origin, seed, deviation) for seed in range(10)])
        medians = np.median(errors, axis=0).round(2)
        print(f"{origin}, deviation {deviation}, version {version}: medians {medians}, lowest {errors.min():.2f}")


def list_recurring_copies(period, seed, night_count=150):
    """Return the distinct initial centers near REMOTE_ROW, in a chain that has it on every `period`-th night.

    Three other remote rows occur once each night, so their centers become empty.
    """
    generator, parameters, source, copies = np.random.default_rng(seed), create_parameters(3, 8, 4), None, []
    for night in range(night_count):
        outliers = -np.abs(generator.normal(0, 4, (3, 8))).clip(0, 15)
        added_rows = outliers, np.tile(REMOTE_ROW, (int(night % period == 0), 1))
        rows = [np.vstack([generator.normal(0, 0.4, (100, 8)), each]) for each in added_rows]
        source = start_job(parameters, source, rows)
        copies += [center for center in source.centers if measure_error(center) < 0.6]
        finish_job(source, rows, 5)
    return np.unique(np.reshape(copies, (-1, 8)), axis=0)


def compare_recurrence():
    for period in (1, 3, 7):
        copies = [each for seed in range(10) if len(each := list_recurring_copies(period, seed))]
        errors = np.sort([measure_error(each.mean(axis=0)) for each in copies]).round(2)
        print(f"period {period}: copies {list(map(len, copies))}, errors {errors}", flush=True)


def count_matching_rows(seeding_version, start, seed):
    """Return how many of the 128 values of the only foreign row explain the other holder's final download."""
    generator, candidates = np.random.default_rng(seed), np.array(list(itertools.product([0.0, 1.0], repeat=7)))
    parameters = create_parameters(seeding_version, 7, 8, lower_bounds=0, upper_bounds=1)
    own_rows, downloads = (generator.random((1000, 7)) < 0.2).astype(float), []
    for row in candidates:
        rows = [own_rows, row[None]]
        reference = Reference(parameters, candidates[::16]) if start == "file" else start_job(parameters, None, rows)
        if start == "warm start":
            reference = start_job(parameters, finish_job(reference, rows, 5), rows)
        finish_job(reference, rows, 5)
        downloads.append(reference.released_quantized_centers.tobytes() + reference.assign(own_rows).tobytes())
    return downloads.count(downloads[generator.integers(len(candidates))])


def compare_enumeration():
    for start, version in itertools.product(("k-means++", "warm start", "file"), VERSIONS):
        print(f"{start}, version {version}:", [count_matching_rows(version, start, seed) for seed in range(10)])


INDEX_CASES = {
    "50,000 and 200 rows, 64 clusters": ((50_000, 200), 64, 0.7, 8, None),
    "10,000 and 80 rows": ((10_000, 80), 32, 0.7, 8, None),
    "4,000 and 80 rows": ((4000, 80), 32, 0.7, 8, None),
    "1,500 and 80 rows": ((1500, 80), 32, 0.7, 8, None),
    "10,000 and 80 rows, wide bounds": ((10_000, 80), 32, 0.7, 100, None),
    "minimum_release_size 300": ((5000, 5000), 32, 0.7, 8, 300),
    "minimum_release_size 1,000": ((5000, 5000), 32, 0.7, 8, 1000),
    "10,000 and 80 rows, separated": ((10_000, 80), 32, 3, 16, None),
    "1,500 and 80 rows, separated": ((1500, 80), 32, 3, 16, None),
}
"""The holders' row counts, the cluster count, the deviation of the clusters' means, the bound and the release size."""


def measure_indexes(seeding_version, case, seed, night_count=6, iteration_count=20):
    """Return for each warm start the withheld centers of its source, the exchanged indexes and the inertia per row."""
    row_counts, cluster_count, spread, bound, release_size = INDEX_CASES[case]
    options = {"lower_bounds": -bound, "upper_bounds": bound, "minimum_release_size": release_size}
    parameters, generator = (
        create_parameters(seeding_version, 16, cluster_count, **options),
        np.random.default_rng(seed),
    )
    means, source, results = generator.normal(0, spread, (cluster_count, 16)), None, []
    for _ in range(night_count + 1):
        rows = [generator.normal(generator.choice(means, count)).clip(-bound, bound) for count in row_counts]
        reference = finish_job(start_job(parameters, source, rows), rows, iteration_count)
        if source:
            old, new = source.assign(rows[0]), reference.assign(rows[0])
            exchanged_count = sum(np.bincount(new[old == index]).argmax() != index for index in np.unique(old))
            inertia = np.square(rows[0] - reference.centers[new]).sum(axis=1).mean()
            results.append((source.is_withheld.sum(), exchanged_count, inertia))
        source = reference
    return np.array(results)


def compare_indexes():
    for case, version in itertools.product(INDEX_CASES, VERSIONS):
        withheld, exchanged, inertias = np.mean([measure_indexes(version, case, seed) for seed in range(8)], axis=0).T
        summary = f"{withheld.mean():.0f} withheld, exchanged {exchanged.round(1)}, inertia {inertias.mean():.2f}"
        print(f"{case}, version {version}: {summary}", flush=True)


def measure_pattern(seeding_version, seed, pattern_row_counts=(0, 0, 3, 3, 3, 30, 30)):
    """Return for each night whether a new, remote pattern has a cluster of its own, and the inertia per row.

    On the second night, the smallest holder's values are three times too large, which leaves empty clusters.
    """
    parameters, source = create_parameters(seeding_version, 32, 64, lower_bounds=-100, upper_bounds=100), None
    generator, night_count, results = np.random.default_rng(seed), len(pattern_row_counts), []
    holder_rows, pattern = create_holder_rows(seed, night_count * 8000, 48, 32), generator.normal(0, 8, 32)
    for night, row_count in enumerate(pattern_row_counts):
        rows = [each[night::night_count] for each in holder_rows]
        rows[-1] = (rows[-1] * (3 if night == 1 else 1)).clip(-100, 100)
        rows[0] = np.vstack([rows[0], generator.normal(pattern, 1, (row_count, 32))])
        source, all_rows = finish_job(start_job(parameters, source, rows), rows, 10), np.vstack(rows)
        is_found = source.cluster_counts[source.assign(pattern[None])[0]] == row_count > 0
        results.append((is_found, np.square(all_rows - source.centers[source.assign(all_rows)]).sum(axis=1).mean()))
    return results


def compare_patterns():
    for version in VERSIONS:
        found, inertias = np.mean([measure_pattern(version, seed) for seed in range(40)], axis=0).T
        print(f"version {version}: found {found.round(2)}, inertia {inertias.round(1)}", flush=True)


if __name__ == "__main__":
    commands = (
        compare_leaks,
        compare_convergence,
        compare_recurrence,
        compare_enumeration,
        compare_indexes,
        compare_patterns,
    )
    {command.__name__.removeprefix("compare_"): command for command in commands}[sys.argv[1]]()
