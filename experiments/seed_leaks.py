"""How well a holder estimates the rows that became seed points, in each seeding version.

Usage: python -m experiments.seed_leaks FEATURE_COUNT CLUSTER_COUNT ROWS_PER_HOLDER SEED_COUNT

The service's centers equal the reference's, so this runs the reference. An estimate's error is relative to the
distance from its row to the mean of that row's cell. The row counts as recovered below RECOVERY_RATIO.
"""

import sys

import msgspec
import numpy as np

from coded_kmeans import JobSpec
from coded_kmeans.lloyd.quantization import dequantize_centers, quantize_rows
from coded_kmeans.lloyd.reference import Reference
from coded_kmeans.lloyd.seeding.reference import choose_centers, draw_sample

BOUND, RECOVERY_RATIO = 16.0, 0.1


def create_parameters(seeding_version, feature_count, cluster_count, **options):
    shape = {"feature_count": feature_count, "cluster_count": cluster_count, "iteration_count": 1}
    job = JobSpec.create(**{"lower_bounds": -BOUND, "upper_bounds": BOUND} | shape | options)
    return msgspec.structs.replace(job.parameters, seeding_version=seeding_version)


def list_uploads(holder_rows):
    return [(len(rows), [rows]) for rows in holder_rows]


def find_seed_rows(parameters, holder_rows):
    sample = draw_sample(parameters, list_uploads(holder_rows), lambda rows: quantize_rows(rows, parameters, "rows"))
    return dequantize_centers(choose_centers(parameters, sample), parameters)


def compute_cell_means(rows, centers):
    centers = centers.astype(rows.dtype)
    one_hot = np.eye(len(centers), dtype=rows.dtype)[((centers**2).sum(axis=1) - 2 * rows @ centers.T).argmin(axis=1)]
    counts = one_hot.sum(axis=0)[:, None]
    return np.where(counts > 0, one_hot.T @ rows / np.maximum(counts, 1), centers)


def invert_update(own_rows, means, step_count=150):
    """Return the centers under which `own_rows` have these cell means, by a fixed-point iteration with momentum."""
    estimates, velocity = means.copy(), 0.0
    for _ in range(step_count):
        velocity = 0.8 * velocity + 0.7 * (means - compute_cell_means(own_rows, estimates))
        estimates += velocity
    return estimates


def fit_withheld_centers(rows, labels, released_centers):
    """Fit the NaN centers to `labels`, by Gauss-Newton steps on a softmax whose temperature decreases."""
    centers, indexes = released_centers.copy(), np.flatnonzero(np.isnan(released_centers[:, 0]))
    for index in indexes:
        centers[index] = rows[labels == index].mean(axis=0) if index in labels else 10 * BOUND
    blocks = np.kron(np.eye(len(indexes)), np.ones((rows.shape[1],) * 2))
    for temperature in np.geomspace(2, 0.01, 60):
        scores = ((centers**2).sum(axis=1) - 2 * rows @ centers.T) / temperature
        probabilities = np.exp(scores.min(axis=1, keepdims=True) - scores)
        probabilities /= probabilities.sum(axis=1, keepdims=True)
        is_near = probabilities[np.arange(len(rows)), labels] < 0.9999
        weights = probabilities[is_near][:, indexes]
        slopes = 2 * (rows[is_near, None] - centers[indexes]) / temperature
        gradient = np.einsum("rc,rcf->cf", (labels[is_near, None] == indexes) - weights, slopes)
        weighted = (weights[..., None] * slopes).reshape(-1, len(blocks))
        hessian = blocks * (weighted.T @ slopes.reshape(-1, len(blocks))) - weighted.T @ weighted
        step = np.linalg.solve(hessian + 10 * np.eye(len(hessian)), gradient.ravel()).reshape(gradient.shape)
        centers[indexes] += step.clip(-temperature, temperature)
    return centers


def measure_errors(parameters, holder_rows):
    """Return the relative errors by estimator. All but the first get the exact initial centers."""
    own_rows, seed_rows = holder_rows[0], find_seed_rows(parameters, holder_rows)
    reference = Reference.create_from_uploads(parameters, list_uploads(holder_rows), len(holder_rows))
    initial_centers = reference.centers
    reference.run_iteration(*([rows] for rows in holder_rows))
    estimates = {"inverted iteration 1": invert_update(own_rows, reference.centers), "initial centers": initial_centers}
    for step_count in (2, 4, 8) if parameters.seeding_version > 1 else ():  # More steps amplify the offsets.
        estimates[f"initial centers after {step_count} inverse steps"] = invert_update(
            own_rows, initial_centers, step_count
        )
    distances = np.linalg.norm(seed_rows - compute_cell_means(np.concatenate(holder_rows), seed_rows), axis=1)
    return {name: np.linalg.norm(each - seed_rows, axis=1) / distances for name, each in estimates.items()}


def compare_versions(feature_count, cluster_count, row_count, seed_count):
    for seed in range(seed_count):
        holder_rows = np.random.default_rng(seed).standard_normal((2, row_count, feature_count), np.float32)
        for version in (1, 2):
            parameters = create_parameters(version, feature_count, cluster_count)
            for name, errors in measure_errors(parameters, holder_rows).items():
                summary = f"{(errors < RECOVERY_RATIO).sum()} recovered, lowest error {errors.min():.3f}"
                print(f"seed {seed}, version {version}, {name}: {summary}, median {np.median(errors):.3f}", flush=True)


if __name__ == "__main__":
    compare_versions(*map(int, sys.argv[1:]))
