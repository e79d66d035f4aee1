"""Measures what the shift of two rounded centers shows of one row that moves between them, by the clusters' size.

    python -m experiments.shift_margins

A margin is a cluster's row count over `2**precision_bits`. The observer knows that exactly one row has moved, its
direction and the sizes. A feature is unusual if it is more than a quarter of the range from the first center.
"""

import argparse

import numpy as np

FEATURE_COUNT, PRECISION_BITS, SAMPLE_ROW_COUNT = 32, 16, 20_000
MAXIMUM_COORDINATE = 2**PRECISION_BITS - 1
DATASETS = "flags", "rare flags", "heavy tails", "flags and heavy tails"


def generate_rows(dataset, generator):
    """Return quantized rows of one cluster, whose flags and tails span the bounds."""
    shape = SAMPLE_ROW_COUNT, FEATURE_COUNT
    flags = generator.random(shape) < (0.03 if dataset == "rare flags" else generator.choice([0.2, 0.8], FEATURE_COUNT))
    scales = np.sqrt(2 / generator.chisquare(2, (SAMPLE_ROW_COUNT, 1)))  # Student's t with 2 degrees of freedom.
    tails = (0.5 + 0.03 * scales * generator.normal(size=shape)).clip(0, 1)
    flag_count = {"heavy tails": 0, "flags and heavy tails": FEATURE_COUNT // 2}.get(dataset, FEATURE_COUNT)
    return np.rint(np.hstack([flags[:, :flag_count], tails[:, flag_count:]]) * MAXIMUM_COORDINATE).astype(np.int64)


def compute_shifts(rows, row_count, sign, generator):
    """Return the shift of a rounded center of `row_count` rows if each of `rows` joins (`sign` 1) or leaves it."""
    sums = (rows.mean(axis=0).astype(np.int64) * row_count) + generator.integers(row_count, size=rows.shape)
    before, after = (
        (2 * each + n) // (2 * n) for each, n in ((sums, row_count), (sums + sign * rows, row_count + sign))
    )
    return after - before


def measure_margin(dataset, row_count, seed=0):
    """Return the fractions of the unusual features that show, and of the rows with two or more of which most show."""
    generator = np.random.default_rng(seed)
    rows = generate_rows(dataset, generator)
    is_unusual = np.abs(rows - rows.mean(axis=0)) > MAXIMUM_COORDINATE / 4
    is_shown = is_unusual & np.any([compute_shifts(rows, row_count, sign, generator) for sign in (1, -1)], axis=0)
    unusual_counts, shown_counts = is_unusual.sum(axis=1), is_shown.sum(axis=1)
    return is_shown.sum() / is_unusual.sum(), (2 * shown_counts > unusual_counts)[unusual_counts >= 2].mean()


if __name__ == "__main__":
    parser = argparse.ArgumentParser()
    parser.add_argument("--margins", nargs="+", type=int, default=[1, 2, 4, 16, 64, 256])
    margins = parser.parse_args().margins
    print("data set: unusual features shown / rows recovered, at the margins", *margins)
    for dataset in DATASETS:
        results = (measure_margin(dataset, margin << PRECISION_BITS) for margin in margins)
        print(f"{dataset}:", *(f"{shown:.1%} / {recovered:.2%};" for shown, recovered in results))
