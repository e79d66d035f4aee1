"""Counts the added rows that a holder recovers from two nights' centers, for each way to release the cluster sizes.

    python -m experiments.size_leaks --row-counts 3000 30000 --seeds 0 1 2

The first night has converged. Each second night adds one row of another holder and makes one update, which is the
estimators' best case. The data, the job and the criterion for a recovered row are those of center_leaks.py.
"""

import argparse
import itertools
from collections import Counter

import numpy as np
from msgspec.structs import replace

from coded_kmeans.client.cluster_statistics import compute_noise_margin
from coded_kmeans.lloyd.quantization import quantize_rows
from coded_kmeans.lloyd.reference import Reference
from experiments import center_leaks
from experiments.statistics_reference import draw_noise, round_size

HOLDER_COUNT, MAXIMUM_ITERATION_COUNT = 4, 300
CLASS_BITS = {"noisy": 0, "powers of 2": 1, "powers of 4": 2, "powers of 16": 4}
RELEASES = ("none", *CLASS_BITS)
ESTIMATORS = ("existing", "central size", "typical distance")
"""That of center_leaks.py within the released interval; the middle of that interval or, without one, the size that the
holder's part of all rows suggests; and the size in the interval that gives the median distance of own rows."""


def run_first_night(parameters, uploads):
    """Return the converged reference, and totals[holder, cluster, feature + count]."""
    reference = Reference.create_from_uploads(parameters, [(len(each), [each]) for each in uploads], len(uploads))
    for _ in range(MAXIMUM_ITERATION_COUNT):
        previous, totals = reference.quantized_centers, np.array([reference.compute_totals(each) for each in uploads])
        reference.update(totals.sum(axis=0), totals[:, :, -1])
        if np.array_equal(previous, reference.quantized_centers):
            break
    return reference, totals


def list_size_ranges(release, noisy_sizes, parameters):
    if release == "none":
        return np.tile([1, 2**parameters.precision_bits], (len(noisy_sizes), 1))
    bits, margin = CLASS_BITS[release], compute_noise_margin(parameters)
    lows = np.array([round_size(size, parameters.precision_bits * bool(bits), bits) for size in noisy_sizes.tolist()])
    return np.column_stack([lows - margin, np.maximum(lows << bits, lows + 1) - 1 + margin])


def count_recovered_rows(dataset, row_count, seed, added_count):
    """Return the number of recovered rows by release and estimator."""
    parameters = replace(center_leaks.create_parameters(dataset), outcome_names=("is_fraud",))
    row_counts, generator = center_leaks.list_row_counts(row_count, HOLDER_COUNT), np.random.default_rng(seed)
    uploads, added = (center_leaks.generate_rows(dataset, seed, row_counts, index) for index in (0, 1))
    first, totals = run_first_night(parameters, uploads)
    before, sizes, counts = first.released_quantized_centers, totals[:, :, -1].sum(axis=0), Counter()
    own_labels = first.assign(uploads[0])
    own_distances = np.linalg.norm(quantize_rows(uploads[0], parameters, "rows") - before[own_labels], axis=1)
    own_distances[first.is_withheld[own_labels]] = np.nan
    noisy_sizes = np.maximum(sizes + draw_noise(parameters, generator.integers(2**32, size=4))[:, 0], 0)
    ranges = {release: list_size_ranges(release, noisy_sizes, parameters) for release in RELEASES}
    for row in added[1][:added_count, None]:
        second = Reference.create_from_state(parameters, first.quantized_centers, first.is_withheld, HOLDER_COUNT)
        new_totals = totals + np.eye(HOLDER_COUNT, dtype=int)[1, :, None, None] * second.compute_totals(row)
        (cluster,), expected = second.assign(row), quantize_rows(row, parameters, "row")[0].astype(float)
        second.update(new_totals.sum(axis=0), new_totals[:, :, -1])
        after = second.released_quantized_centers
        if min(before[cluster, 0], after[cluster, 0]) < 0 or not (shift := after[cluster] - before[cluster]).any():
            continue
        distances = own_distances[own_labels == cluster]
        typical_size = np.nanmedian(distances if len(distances) else own_distances) / np.linalg.norm(shift)
        for release, size_ranges in ranges.items():
            (low, high), margin = size_ranges[cluster], compute_noise_margin(parameters)
            central_size = np.sqrt((low + margin) * (high - margin + 1))
            if release == "none":
                central_size = len(distances) * row_count / len(own_labels)
            existing = center_leaks.estimate_by_difference(before, after, 0 * totals[0], dataset, None, size_ranges)
            estimates = [[point for point, _ in existing]]
            estimates += [[after[cluster] + size * shift] for size in (central_size, np.clip(typical_size, low, high))]
            limit = center_leaks.RELATIVE_TOLERANCE * np.linalg.norm(expected - before[cluster])
            for name, points in zip(ESTIMATORS, estimates, strict=True):
                counts[release, name] += any(np.linalg.norm(point - expected) < limit for point in points)
    return counts


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--row-counts", nargs="+", type=int, default=[3000])
    parser.add_argument("--seeds", nargs="+", type=int, default=[0])
    parser.add_argument("--added-rows", type=int, default=100)
    options = parser.parse_args()
    print(f"Of {options.added_rows * len(options.seeds)} added rows: {' / '.join(ESTIMATORS)}")
    print("|", " | ".join(["Data", "Rows", *RELEASES]), "|")
    for dataset, row_count in itertools.product(center_leaks.BOUNDS, options.row_counts):
        jobs = (count_recovered_rows(dataset, row_count, seed, options.added_rows) for seed in options.seeds)
        counts = sum(jobs, Counter())
        cells = [" / ".join(str(counts[release, name]) for name in ESTIMATORS) for release in RELEASES]
        print("|", " | ".join([dataset, str(row_count), *cells]), "|", flush=True)


if __name__ == "__main__":
    main()
