"""Compares each bank's average precision on the next day's rows, alone and with the pooled rates of the clusters.

    python -m experiments.pooled_rates --seeds 0 1 2

Eight banks upload their last three days every night, with the flags that they have confirmed by then. Fraud patterns
lie inside ordinary components, and a fifth of all fraud has no pattern. Flags arrive late, and some never do. One
pattern starts at the largest bank on day 3, and reaches the smallest on day 8. `Reference` runs the chain of warm
starts, and the statistics have the product's noise and rounding.
"""

import argparse
from collections import defaultdict
from typing import NamedTuple

import numpy as np
from sklearn.cluster import KMeans
from sklearn.ensemble import HistGradientBoostingClassifier
from sklearn.metrics import average_precision_score

from coded_kmeans import JobSpec
from coded_kmeans.client.cluster_statistics import compute_columns
from coded_kmeans.client.scoring import Scorer
from coded_kmeans.client.sources.arrays import ArraySource
from coded_kmeans.lloyd.reference import Reference
from coded_kmeans.lloyd.release import choose_size_step_bits
from experiments.statistics_reference import count_outcomes, draw_noise, release_counts

FEATURE_COUNT, COMPONENT_COUNT, PATTERN_COUNT, BOUND = 16, 24, 6, 12
DAILY_ROW_COUNTS = (40_000, 20_000, 12_000, 8000, 5000, 3000, 2000, 1000)
FRAUD_FRACTION, PATTERNLESS_FRACTION, PATTERN_DEVIATION = 0.02, 0.2, 0.6
MEAN_FLAG_DELAY_DAYS, MISSING_FLAG_FRACTIONS = 1.5, (0.2, 0.5)
WINDOW_DAY_COUNT, DAY_COUNT, FIRST_SCORED_DAY = 3, 10, 5
LATE_PATTERN_DAYS = (3, 4, 4, 5, 5, 6, 7, 8)
"""By bank, the first day of pattern 0."""
PRIOR_ROW_COUNT = 20
"""A bank's own rate of a cluster is shrunk towards its overall rate by so many rows."""
METHODS = ("own k-means", "own boosting", "shared centers", "pooled", "pooled, exact", "boosting and pooled")


class Day(NamedTuple):
    rows: np.ndarray
    patterns: np.ndarray
    """-1 for an ordinary row, and PATTERN_COUNT for fraud without a pattern."""
    flag_days: np.ndarray
    """Infinite for a row that is never flagged."""


def generate_days(generator, pattern_distance):
    """Return days[day][bank]. A pattern's mean is `pattern_distance` deviations from that of an ordinary component."""
    means = generator.normal(0, 1.5, (COMPONENT_COUNT, FEATURE_COUNT))
    directions = generator.normal(size=(PATTERN_COUNT, FEATURE_COUNT))
    offsets = pattern_distance * directions / np.linalg.norm(directions, axis=1, keepdims=True)
    pattern_means, bank_count = means[:PATTERN_COUNT] + offsets, len(DAILY_ROW_COUNTS)
    component_weights = generator.dirichlet(np.full(COMPONENT_COUNT, 2), bank_count)
    pattern_weights = generator.dirichlet(np.full(PATTERN_COUNT, 3), bank_count)
    missing_fractions = generator.uniform(*MISSING_FLAG_FRACTIONS, bank_count)

    def generate_day(day, bank):
        count = DAILY_ROW_COUNTS[bank]
        weights = pattern_weights[bank] * np.append(2 * (day >= LATE_PATTERN_DAYS[bank]), np.ones(PATTERN_COUNT - 1))
        weights = np.append(weights / weights.sum() * (1 - PATTERNLESS_FRACTION), PATTERNLESS_FRACTION)
        patterns = generator.choice(PATTERN_COUNT + 2, count, p=[1 - FRAUD_FRACTION, *FRAUD_FRACTION * weights]) - 1
        noise = generator.standard_t(8, (count, FEATURE_COUNT))
        rows = generator.choice(means, count, p=component_weights[bank]) + noise
        has_pattern = (patterns >= 0) & (patterns < PATTERN_COUNT)
        rows[has_pattern] = pattern_means[patterns[has_pattern]] + PATTERN_DEVIATION * noise[has_pattern]
        is_flagged = (patterns >= 0) & (generator.random(count) >= missing_fractions[bank])
        delays = generator.geometric(1 / (1 + MEAN_FLAG_DELAY_DAYS), count) - 1
        return Day(rows.clip(-BOUND, BOUND), patterns, np.where(is_flagged, day + delays, np.inf))

    return [[generate_day(day, bank) for bank in range(bank_count)] for day in range(DAY_COUNT)]


def run_night(parameters, uploads, previous):
    chunked_uploads = [(len(rows), [rows]) for rows in uploads]
    reference = previous or Reference.create_from_uploads(parameters, chunked_uploads, len(uploads))
    if previous:
        reference.reseed_centers(previous.cluster_counts, chunked_uploads)
    for iteration in range(1, parameters.iteration_count + 1):
        reference.run_iteration(*([rows] for rows in uploads), is_final=iteration == parameters.iteration_count)
    return reference


def compute_own_rates(counts):
    return (counts[:, 1] + PRIOR_ROW_COUNT * counts[:, 1].sum() / counts[:, 0].sum()) / (counts[:, 0] + PRIOR_ROW_COUNT)


def score_bank(parameters, reference, rows, flags, new_rows, pooled_rates, exact_rates):
    """Return the scores of `new_rows` by each of METHODS."""
    cluster_count, scorer = parameters.cluster_count, Scorer(parameters, reference.released_quantized_centers)
    labels = np.concatenate([block.labels for block in scorer.score_sources([ArraySource(new_rows)])])
    own_model = KMeans(cluster_count, n_init=1, max_iter=parameters.iteration_count, random_state=0).fit(rows)
    boosting = HistGradientBoostingClassifier(l2_regularization=1, early_stopping=False, random_state=0)
    probabilities = boosting.fit(rows, flags).predict_proba(new_rows)[:, 1]
    return (
        compute_own_rates(count_outcomes(own_model.labels_, flags, cluster_count))[own_model.predict(new_rows)],
        probabilities,
        compute_own_rates(count_outcomes(reference.assign(rows), flags, cluster_count))[labels],
        pooled_rates[labels],
        exact_rates[labels],
        probabilities + pooled_rates[labels],
    )


def measure_precisions(seed, pattern_distance, cluster_count):
    """Return lists of the average precision of each method, by bank. One more entry is the late pattern's first day."""
    generator, reference, precisions = np.random.default_rng(seed), None, defaultdict(list)
    parameters = JobSpec.create(
        cluster_count=cluster_count,
        feature_names=[f"x{index}" for index in range(FEATURE_COUNT)],
        lower_bounds=-BOUND,
        upper_bounds=BOUND,
        iteration_count=20,
        outcome_names=["is_fraud"],
    ).parameters
    days = generate_days(generator, pattern_distance)
    for day in range(WINDOW_DAY_COUNT, DAY_COUNT):
        windows = list(zip(*days[day - WINDOW_DAY_COUNT : day], strict=True))
        uploads = [np.concatenate([each.rows for each in window]) for window in windows]
        flags = [np.concatenate([each.flag_days < day for each in window]) for window in windows]
        reference = run_night(parameters, uploads, reference)
        counts = count_outcomes(reference.assign(np.concatenate(uploads)), np.concatenate(flags), cluster_count)
        noisy_counts = counts + draw_noise(parameters, generator.integers(2**32, size=4))
        columns = compute_columns(
            release_counts(noisy_counts, choose_size_step_bits(parameters, len(uploads))), parameters
        )
        rates = np.nan_to_num(columns["is_fraud_rate"]), counts[:, 1] / np.maximum(counts[:, 0], 1)
        for bank, (new_rows, patterns, _) in enumerate(days[day] if day >= FIRST_SCORED_DAY else ()):
            scores = score_bank(parameters, reference, uploads[bank], flags[bank], new_rows, *rates)
            precisions[bank].append([average_precision_score(patterns >= 0, each) for each in scores])
            if bank == len(uploads) - 1 and day == LATE_PATTERN_DAYS[bank] and (patterns == 0).any():
                is_late = patterns[patterns <= 0] == 0
                precisions[bank + 1].append([average_precision_score(is_late, each[patterns <= 0]) for each in scores])
    return precisions


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seeds", type=int, nargs="+", default=[0])
    parser.add_argument("--pattern-distances", type=float, nargs="+", default=[3, 5])
    parser.add_argument("--clusters", type=int, default=64)
    options = parser.parse_args()
    for distance in options.pattern_distances:
        runs = [measure_precisions(seed, distance, options.clusters) for seed in options.seeds]
        print(f"Pattern distance {distance:g}\n|", " | ".join(["Rows per day", *METHODS]), "|")
        for index, name in enumerate([*DAILY_ROW_COUNTS, "Late pattern's first day"]):
            means = np.mean([values for run in runs for values in run[index]], axis=0)
            print("|", " | ".join([str(name), *(f"{mean:.2f}" for mean in means)]), "|", flush=True)


if __name__ == "__main__":
    main()
