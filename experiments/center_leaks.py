"""Counts the rows of other holders that the largest holder computes from its downloads, for each release size.

    python experiments/center_leaks.py --row-counts 30000 300000 --holder-counts 2 4 40 --seeds 0 1 2

Uses `Reference` with default parameters (k-means++, 16 bits), 64 clusters, 32 features, 20 iterations.
The estimators read only the released centers, the holder's own rows and labels, and the public schema.
Ground truth is used only to score their estimates.
"""

import argparse
import itertools
import json
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from coded_kmeans.lloyd.parameters import DEFAULT_MINIMUM_RELEASE_SIZE, JobParameters
from coded_kmeans.lloyd.quantization import quantize_rows
from coded_kmeans.lloyd.reference import Reference

FEATURE_COUNT, CLUSTER_COUNT, ITERATION_COUNT, COMPONENT_COUNT, FLAG_COUNT = 32, 64, 20, 24, 8
MAXIMUM_COORDINATE = 65535
EXACT_TOLERANCE_STEPS = 4
RELATIVE_TOLERANCE = 0.1
"""An approximate recovery has an error below this fraction of the row's distance to its center."""
MAXIMUM_CLUSTER_SIZE = 2000
BOUNDS = {"student": 64.0, "bank": 16.0}


def generate_rows(dataset, seed, row_counts, draw_index=0):
    """Return one array per holder. Holders have different component weights, and 0.1% of the rows are outliers."""
    model, generator = np.random.default_rng(seed), np.random.default_rng([seed, draw_index, 1])
    means = model.normal(0, 2 if dataset == "student" else 1.5, (COMPONENT_COUNT, FEATURE_COUNT))
    flag_probabilities = model.uniform(0.2, 0.8, (COMPONENT_COUNT, FLAG_COUNT))
    uploads = []
    for row_count in row_counts:
        components = generator.choice(COMPONENT_COUNT, row_count, p=model.dirichlet(np.ones(COMPONENT_COUNT)))
        noise = generator.normal(size=(row_count, FEATURE_COUNT))
        is_outlier = generator.random((row_count, 1)) < 0.001
        if dataset == "student":  # Multivariate Student's t with 3 degrees of freedom, untransformed.
            scales = np.sqrt(3 / generator.chisquare(3, (row_count, 1))) * np.where(is_outlier, 8, 1)
            rows = means[components] + noise * np.minimum(scales, 55 / np.abs(noise).max(axis=1, keepdims=True))
        else:  # Log-normal amounts under the bank guide's arcsinh transform, and 0/1 flags.
            amounts = np.exp(8 + means[components] + noise * np.where(is_outlier, 4, 1))
            rows = np.minimum(np.arcsinh(amounts / 1000), BOUNDS["bank"])
            rows[:, :FLAG_COUNT] = generator.random((row_count, FLAG_COUNT)) < flag_probabilities[components]
        uploads.append(rows)
    return uploads


def list_row_counts(row_count, holder_count):
    weights = 1 / np.arange(1, holder_count + 1)
    return np.rint(row_count * weights / weights.sum()).astype(int).tolist()


def create_parameters(dataset):
    upper = BOUNDS[dataset]
    return JobParameters(
        cluster_count=CLUSTER_COUNT,
        iteration_count=ITERATION_COUNT,
        precision_bits=16,
        lower_bounds=(-upper if dataset == "student" else 0.0,) * FEATURE_COUNT,
        upper_bounds=(upper,) * FEATURE_COUNT,
    )


class Download(NamedTuple):
    centers: np.ndarray
    """Quantized, with -1 in withheld rows."""
    own_totals: np.ndarray
    """Sums and counts of the holder's own rows, by their downloaded labels."""


def run_job(parameters, uploads, release_size):
    """Return the first holder's download of each iteration, and the cluster counts of the final update."""
    parameters, history = replace(parameters, minimum_release_size=release_size), []
    reference = Reference.create_from_uploads(parameters, [(len(each), [each]) for each in uploads], len(uploads))
    totals = np.array([reference.compute_totals(each) for each in uploads])
    for iteration in range(1, parameters.iteration_count + 1):
        holder_counts = totals[:, :, -1]
        reference.update(totals.sum(axis=0), holder_counts if iteration == parameters.iteration_count else None)
        totals = np.array([reference.compute_totals(each) for each in uploads])
        history.append(Download(reference.released_quantized_centers, totals[0]))
    return history, holder_counts.sum(axis=0)


def find_nearest_centers(points, centers):
    centers = centers.astype(float)
    scores = (centers**2).sum(axis=1) - 2 * points @ centers.T
    return np.where(centers[:, 0] < 0, np.inf, scores).argmin(axis=1)


def check_schema(points, tolerances, dataset):
    """Return which points are within the bounds and have 0/1 flags, up to `tolerances` steps."""
    tolerances = np.reshape(tolerances, (-1, 1))
    is_valid = ((points >= -tolerances) & (points <= MAXIMUM_COORDINATE + tolerances)).all(axis=1)
    if dataset == "bank":
        flags, one = points[:, :FLAG_COUNT], round(MAXIMUM_COORDINATE / BOUNDS["bank"])
        errors = np.minimum(np.abs(flags), np.abs(flags - one))
        return is_valid & (errors <= np.minimum(tolerances, one / 6)).all(axis=1), (errors**2).sum(axis=1)
    return is_valid, None


def estimate_by_subtraction(centers, own_totals, dataset):
    """Yield (estimate, center), assuming that a cluster has one foreign row: x = (m + 1) * center - own sum."""
    counts = own_totals[:, -1]
    points = ((counts[:, None] + 1) * centers - own_totals[:, :-1]).astype(float)
    is_valid = check_schema(points, (counts + 1) / 2, dataset)[0] & (counts > 0) & (centers[:, 0] >= 0)
    is_valid &= np.abs(points - centers).max(axis=1) > counts
    is_valid &= find_nearest_centers(points, centers) == np.arange(len(centers))
    yield from zip(points[is_valid], centers[is_valid], strict=True)


def estimate_by_difference(before, after, own_change, dataset, earlier=None, size_ranges=None):
    """Yield at most one (estimate, center) per cluster and direction, assuming that one foreign row joined or left.

    With n rows before, x = sign * (n * (after - before) + (own count change + sign) * after - own sum change).
    n is selected by the schema and, given the `earlier` centers, by the change of the row's label.
    size_ranges[cluster] may restrict it to a lowest and a highest value.
    """
    sizes = np.arange(1, MAXIMUM_CLUSTER_SIZE + 1)
    for index in np.flatnonzero((before[:, 0] >= 0) & (after[:, 0] >= 0) & (before != after).any(axis=1)):
        shift = (after[index] - before[index]).astype(float)
        for sign in (1, -1):
            offset = (own_change[index, -1] + sign) * after[index] - own_change[index, :-1]
            points = sign * (sizes[:, None] * shift + offset)
            is_valid, errors = check_schema(points, sizes + 1 + abs(own_change[index, -1]), dataset)
            if size_ranges is not None:
                is_valid &= (size_ranges[index][0] <= sizes) & (sizes <= size_ranges[index][1])
            valid = np.flatnonzero(is_valid & (sizes + own_change[index, -1] + sign >= 2))
            if earlier is not None and len(valid):
                valid = valid[(find_nearest_centers(points[valid], before) == index) == (sign > 0)]
                if earlier[index, 0] >= 0:
                    valid = valid[(find_nearest_centers(points[valid], earlier) == index) == (sign < 0)]
            if len(valid) and errors is not None:
                yield points[valid[errors[valid].argmin()]], before[index]
            elif len(valid) and valid[-1] - valid[0] <= 0.2 * valid[0]:
                yield points[valid[len(valid) // 2]], before[index]


def estimate_by_intersection(before, after, own_change):
    """Yield (estimate, center) where the lines of a cluster that lost a row and one that gained it intersect.

    If several rows moved between the same two clusters, the estimate is their mean and not a row.
    """
    indexes = np.flatnonzero((before[:, 0] >= 0) & (after[:, 0] >= 0) & (before != after).any(axis=1))
    shifts = (after - before).astype(float)
    offsets = {sign: sign * ((own_change[:, -1:] + sign) * after - own_change[:, :-1]) for sign in (1, -1)}
    for source, target in itertools.permutations(indexes, 2):
        matrix, difference = np.stack([shifts[source], shifts[target]], 1), offsets[-1][source] - offsets[1][target]
        sizes = np.rint(np.linalg.lstsq(matrix, difference)[0])
        residual = np.linalg.norm(matrix @ sizes - difference)
        points = offsets[-1][source] - sizes[0] * shifts[source], offsets[1][target] + sizes[1] * shifts[target]
        point, center = points[sizes.argmin()], before[(source, target)[sizes.argmin()]]
        limit = min(0.6 * np.hypot(*sizes) * len(point) ** 0.5, 2 * RELATIVE_TOLERANCE * np.linalg.norm(point - center))
        if sizes.min() >= 2 and residual < limit:
            yield point, center


def list_intersection_estimates(history):
    return [
        estimate
        for first, second, third in zip(history, history[1:], history[2:], strict=False)
        for estimate in estimate_by_intersection(second.centers, third.centers, second.own_totals - first.own_totals)
    ]


def estimate_from_final(history, dataset):
    return list(estimate_by_subtraction(*history[-1], dataset))


def estimate_from_history(history, dataset):
    estimates = estimate_from_final(history, dataset) + estimate_from_final(history[:1], dataset)
    for previous, current in itertools.pairwise(history):
        estimates += estimate_by_subtraction(current.centers, previous.own_totals, dataset)
    if dataset == "bank":  # The labels of iteration 0 are not downloadable, so assume no change of own labels.
        estimates += estimate_by_difference(history[0].centers, history[1].centers, 0 * history[0].own_totals, dataset)
    for first, second, third in zip(history, history[1:], history[2:], strict=False):
        own_change = second.own_totals - first.own_totals
        estimates += estimate_by_difference(second.centers, third.centers, own_change, dataset, first.centers)
    return estimates


def score_estimates(estimates, foreign_rows):
    """Return the number of distinct estimates, of correct ones, and of exactly and approximately recovered rows."""
    distinct = list({point.tobytes(): (point, center) for point, center in estimates}.values())
    norms, errors, correct_count = (foreign_rows**2).sum(axis=1), {}, 0
    for start in range(0, len(distinct), 32):
        chunk = distinct[start : start + 32]
        nearest = (norms - 2 * np.array([point for point, _ in chunk]) @ foreign_rows.T).argmin(axis=1)
        for (point, center), index in zip(chunk, nearest.tolist(), strict=True):
            row = foreign_rows[index]
            if np.linalg.norm(point - row) < RELATIVE_TOLERANCE * np.linalg.norm(center - row):
                correct_count += 1
                errors[index] = min(errors.get(index, np.inf), float(np.abs(point - row).max()))
    return {
        "estimates": len(distinct),
        "correct": correct_count,
        "exact": sum(error <= EXACT_TOLERANCE_STEPS for error in errors.values()),
        "approximate": len(errors),
    }


def measure_leak(dataset, uploads, control_uploads, release_size):
    """`control_uploads` are a second draw from the same model. An estimate matches one of their rows only by chance."""
    parameters = create_parameters(dataset)
    history, counts = run_job(parameters, uploads, release_size)
    estimates = estimate_from_history(history, dataset) + list_intersection_estimates(history)
    score, control = (
        score_estimates(estimates, quantize_rows(np.concatenate(each[1:]), parameters, "rows").astype(float))
        for each in (uploads, control_uploads)
    )
    is_withheld = history[-1].centers[:, 0] < 0
    return score | {
        "control": control["approximate"],
        "withheld_centers": int(is_withheld.sum()),
        "withheld_rows": int(counts[is_withheld].sum()),
        "one_row_centers": int((counts == 1).sum()),
    }


def run_sweep():
    parser = argparse.ArgumentParser()
    parser.add_argument("--datasets", nargs="+", default=list(BOUNDS))
    parser.add_argument("--row-counts", nargs="+", type=int, default=[30_000])
    parser.add_argument("--holder-counts", nargs="+", type=int, default=[4])
    parser.add_argument("--release-sizes", nargs="+", type=int, default=[1, DEFAULT_MINIMUM_RELEASE_SIZE])
    parser.add_argument("--seeds", nargs="+", type=int, default=[0])
    options = parser.parse_args()
    for dataset, row_count, holder_count, seed in itertools.product(
        options.datasets, options.row_counts, options.holder_counts, options.seeds
    ):
        draws = [generate_rows(dataset, seed, list_row_counts(row_count, holder_count), index) for index in (0, 1)]
        job = {"dataset": dataset, "row_count": row_count, "holder_count": holder_count, "seed": seed}
        for size in options.release_sizes:
            print(json.dumps(job | {"release_size": size} | measure_leak(dataset, *draws, size)), flush=True)


if __name__ == "__main__":
    run_sweep()
