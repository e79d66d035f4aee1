"""What CandidateSearch refuses among single files of dependent records (journal/csv-summary-lines.md).

Files go through the search without parsing. The output counts them by kind of features, and by the limit that refuses
them. With --summaries, each file gets one summary line, and the output counts the refusals by layout and statistic.
"""

import argparse
import time
from collections import Counter, defaultdict
from collections.abc import Callable
from itertools import count

import numpy as np
from export_features import FEATURE_GENERATORS
from numpy.random import Generator

from coded_kmeans.client.sources.csv.summaries.candidates import CandidateSearch
from coded_kmeans.client.sources.csv.summaries.sums import REFERENCE_ROW_COUNT, SumSearch
from coded_kmeans.client.sources.csv.summaries.totals import DECISIVE_PROBABILITY

KINDS = [
    "independent",
    "correlated",
    "capped",
    "sorted",
    "drifting",
    "accounts",
    "repeating",
    "repayments",
    "imputed",
    "running",
    "periodic",
    "quantities",
    "settlements",
    "interpolated",
]
STATISTICS: list[Callable[..., np.ndarray]] = [np.sum, np.mean, np.median, np.min, np.max, np.std, np.var]
BLOCK_ROW_COUNT = 8000


def generate_rows(generator: Generator, kind: str, row_count: int) -> np.ndarray:
    shape = row_count, int(generator.choice([1, 2, 3, 4, 8, 32]))
    rows, noise = generator.lognormal(3.5, 1.3, shape), generator.choice([0, 0.01, 0.1, 0.3, 1])
    correlated = rows[:, :1] * generator.lognormal(0, noise, shape) * generator.lognormal(0, 1, shape[1])
    account_indexes = np.repeat(np.arange(row_count), generator.zipf(generator.choice([2, 3]), row_count).clip(0, 200))
    match kind:
        case "independent":
            return FEATURE_GENERATORS[generator.choice(list(FEATURE_GENERATORS))](generator, row_count).astype(float)
        case "correlated":
            rows = correlated
        case "capped":
            fraction = generator.choice([0.001, 0.01, 0.05])
            rows = correlated.clip(*np.quantile(correlated, [fraction, 1 - fraction], axis=0))
        case "sorted":
            rows = correlated[correlated[:, 0].argsort()[:: generator.choice([1, -1])]]
        case "drifting":
            walks = generator.normal(0, 0.2, (row_count, generator.choice([1, shape[1]]))).cumsum(axis=0)
            rows = 100 + walks + np.sort(generator.normal(0, noise, shape))
        case "accounts":
            rows[:, 1:] = rows[account_indexes[:row_count], 1:]
        case "repeating":
            rows = np.where(generator.random(shape) < 0.3, rows, rows[account_indexes[:row_count]])
        case "repayments":
            amounts = rows[:, 0].round(2)
            for end in range(30, row_count, 40):
                amounts[end] = amounts[end - generator.integers(2, 30) : end].sum()
            rows[:, :3] = np.outer(amounts, [1, 1.0837, 161.23][: shape[1]])
        case "imputed":
            is_null = generator.random((row_count, generator.choice([1, shape[1]]))) < generator.choice([1e-3, 0.05])
            values = (np.nanmean if generator.random() < 0.5 else np.nanmedian)(np.where(is_null, np.nan, rows), axis=0)
            rows = np.where(is_null, values, rows)
        case "running":
            rows = (rows * (generator.random(shape) < 0.7)).cumsum(axis=0)
            rows /= np.arange(1, row_count + 1)[:, np.newaxis] ** generator.integers(2)
        case "periodic":
            phases = np.arange(row_count)[:, np.newaxis] * 2 * np.pi / generator.choice([7, 24, 365])
            rows = 50 + np.sin(phases) * rows[0] + generator.normal(0, noise, shape)
        case "quantities":
            rows = rows[account_indexes[:row_count]].round(2) * generator.integers(1, 6, (row_count, 1))
        case "settlements":
            rows = rows[:, :2].round(2)
            for end in range(30, row_count - 1, 40):
                rows[end] = rows[end - generator.integers(2, 10) : end].sum(axis=0)
            rows = np.column_stack([rows, rows.sum(axis=1)])
        case "interpolated":
            indexes = np.arange(row_count)
            rows *= generator.random((row_count, 1)) < 0.8
            positions = indexes / generator.choice([2, 3, 7, 30])
            rows = np.column_stack([np.interp(positions, indexes, column) for column in rows.T])
    rows[generator.random(rows.shape) < generator.choice([0, 0, 0.02, 0.3])] = np.nan
    return rows.round(generator.choice([1, 2, 2, 4, 12]))


def find_probability(rows: np.ndarray) -> float:
    sums = SumSearch(rows.shape[1], np.empty(0))
    sums.reference_rows, search = rows[:REFERENCE_ROW_COUNT], CandidateSearch(rows.shape[1], sums)
    blocks = np.split(rows, range(BLOCK_ROW_COUNT, len(rows), BLOCK_ROW_COUNT))
    for block in blocks:
        sums.row_count += len(block)
        sums.totals[:, 0] += [np.nansum(block, axis=0), np.count_nonzero(~np.isnan(block), axis=0)]
        search.add_rows(block)
    return min((match.probability for match in search.find_matches(lambda: blocks)), default=1)


def count_summaries() -> None:
    generator = np.random.default_rng(0)
    layouts = {
        "below 40 of 300": (300, 140, np.s_[100:140]),
        "above 500 of 30,000": (30_000, 15_800, np.s_[15_800:16_300]),
        "first, above 20,000 of 30,000": (30_000, 0, np.s_[:20_000]),
        "below 2 of 300": (300, 102, np.s_[100:102]),
        "below 5 of 300": (300, 105, np.s_[100:105]),
        "above 8 of 3,000": (3000, 1000, np.s_[1000:1008]),
        "below 10,000 of 20,000": (20_000, 15_000, np.s_[5000:15_000]),
        "above 3,000 of 10,000": (10_000, 6000, np.s_[6000:9000]),
    }
    for name, (row_count, index, section) in layouts.items():
        for feature_count in (2, 4, 8, 32):
            counts: Counter[str] = Counter()
            for function in STATISTICS * 10:
                rows = generator.lognormal(3.5, 1.3, (row_count, feature_count)).round(2)
                rows = np.insert(rows, index, function(rows[section], axis=0).round(2), axis=0)
                counts[function.__name__] += int(find_probability(rows) <= DECISIVE_PROBABILITY)
            print(name, feature_count, dict(counts))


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
    totals: defaultdict[str, Counter[float]] = defaultdict(Counter)
    for seed in count(arguments.first_seed):
        generator, kind = np.random.default_rng(seed), KINDS[seed % len(KINDS)]
        row_count = generator.choice([20, 60, 300, 3000, 30_000], p=[0.25, 0.25, 0.25, 0.2, 0.05])
        rows = generate_rows(generator, kind, row_count)
        if (probability := find_probability(rows)) <= 100 * DECISIVE_PROBABILITY:
            print(f"seed {seed}, {kind}, shape {rows.shape}: {probability:.2g}", flush=True)
        for name in ("all", kind):
            totals[name].update(limit for limit in (1, 1e-2, 1e-4, DECISIVE_PROBABILITY) if probability <= limit)
        if time.monotonic() > deadline:
            break
    for name, counts in totals.items():
        print(name, dict(counts))


if __name__ == "__main__":
    main()
