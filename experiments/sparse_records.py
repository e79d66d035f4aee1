"""What `estimate_sparse_sum_probability` adds to the refusals of CandidateSearch (journal/csv-summary-lines.md).

Ordinary files with zeros or nulls go through the search without parsing. The output counts those whose estimate that
function lowers, by limit. With --summaries, each file gets one subtotal, and the output counts the refusals.
"""

import argparse
import time
from collections import Counter
from itertools import count, product
from unittest.mock import patch

import numpy as np
from dependent_records import KINDS, find_probability, generate_rows
from numpy.random import Generator

from coded_kmeans.client.sources.csv.summaries import candidates as csv_candidates
from coded_kmeans.client.sources.csv.summaries.totals import DECISIVE_PROBABILITY

SPARSE_KINDS = [*KINDS, "list prices", "baskets", "bulk orders", "copies", "reversals", "cash", "categories"]
SPARSE_KINDS += ["integers", "lags"]


def generate_records(generator: Generator, kind: str, row_count: int) -> np.ndarray:
    if kind in KINDS:
        return generate_rows(generator, kind, row_count)
    shape = row_count, int(generator.choice([3, 4, 5, 8, 32]))
    rows = generator.lognormal(3.5, 1.3, shape).round(generator.choice([2, 2, 4, 12]))
    catalog = rows[: generator.choice([3, 5, 20, 60])]
    match kind:
        case "list prices":
            return generator.choice(catalog[:, 0], shape) * generator.integers(1, generator.choice([2, 5, 50]), shape)
        case "baskets":
            return generator.poisson(generator.choice([1, 3]) / len(catalog), (row_count, len(catalog))) @ catalog
        case "bulk orders":
            quantities = generator.integers(1, generator.choice([10, 50, 200]), (row_count, 1))
            return rows[np.arange(row_count) // generator.choice([10, 50])] * quantities
        case "copies":
            return rows[np.maximum(0, np.arange(row_count) - generator.integers(0, 6, row_count))]
        case "reversals":
            indexes = np.arange(row_count) // 8 * 3 + generator.integers(0, 3, row_count)
            return rows[indexes] * generator.choice([-1, 1, 1, 2], (row_count, 1))
        case "cash":
            return np.where(generator.random(shape) < generator.choice([0.5, 0.8, 0.95]), rows.round(-1), rows)
        case "categories":
            return rows * (generator.integers(shape[1], size=(row_count, 1)) == np.arange(shape[1]))
        case "integers":
            return rows[:, :4].round()
        case _:
            return np.column_stack([np.roll(rows[:, 0], lag) for lag in range(shape[1])])


def find_baseline_probability(rows: np.ndarray) -> float:
    with patch.object(csv_candidates, "estimate_sparse_sum_probability", return_value=1.0):
        return find_probability(rows)


def count_summaries() -> None:
    generator = np.random.default_rng(0)
    layouts = (300, 100, 102), (300, 100, 105), (300, 100, 108), (300, 100, 140), (6000, 1000, 4000)
    for (row_count, start, end), (value, fraction) in product(layouts, [(0, 0.7), (0, 0.9), (np.nan, 0.4)]):
        counts = {feature_count: np.zeros(2, int) for feature_count in (4, 8, 32)}
        for feature_count in list(counts) * 20:
            rows = generator.lognormal(3.5, 1.3, (row_count, feature_count)).round(2)
            rows[generator.random(rows.shape) < fraction] = value
            rows = np.insert(rows, end, np.nansum(rows[start:end], axis=0).round(2), axis=0)
            probabilities = np.array([find_baseline_probability(rows), find_probability(rows)])
            counts[feature_count] += probabilities <= DECISIVE_PROBABILITY
        print(f"below {end - start} of {row_count}, {fraction:.0%} {value}:", *counts.values(), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--seconds", type=float, default=60)
    parser.add_argument("--summaries", action="store_true")
    arguments = parser.parse_args()
    if arguments.summaries:
        count_summaries()
        return
    deadline = time.monotonic() + arguments.seconds
    counts: Counter[str | float] = Counter()
    for seed in count(arguments.first_seed):
        generator, kind = np.random.default_rng(seed), SPARSE_KINDS[seed % len(SPARSE_KINDS)]
        row_count = generator.choice([60, 300, 3000, 30_000], p=[0.1, 0.55, 0.3, 0.05])
        rows = generate_records(generator, kind, row_count).round(12)
        for value in ([0], [np.nan], [0, np.nan])[generator.integers(3)]:
            shape = rows.shape if generator.random() < 0.8 else (row_count, 1)
            rows = np.where(generator.random(shape) < generator.choice([0.05, 0.2, 0.4, 0.7]), value, rows)
        counts["files"] += 1
        if (probability := find_probability(rows)) < 1 and probability < (baseline := find_baseline_probability(rows)):
            print(f"seed {seed}, {kind}, shape {rows.shape}: {probability:.2g} instead of {baseline:.2g}", flush=True)
            counts.update(limit for limit in (1, 1e-2, 1e-4, DECISIVE_PROBABILITY) if probability <= limit)
        if time.monotonic() > deadline:
            break
    print(dict(counts))


if __name__ == "__main__":
    main()
