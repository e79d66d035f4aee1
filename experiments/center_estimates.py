"""Measures how many wrong labels of `score` are marked, and how many right ones, beside a withheld cluster.

    python experiments/center_estimates.py --seeds 0 1 2 3 4

Three holders have 20,000 rows each from 8 components. A fraud pattern has 52 rows at the first holder and one at the
second. Lloyd starts from the true means. Each holder scores 20,000 new ordinary rows and 1,000 new frauds.
"""

import argparse
import itertools

import numpy as np

from coded_kmeans import JobSpec
from coded_kmeans.client.center_estimates import Predictor, StatisticsCollector
from coded_kmeans.client.scoring import Scorer
from coded_kmeans.client.sources.source_files import open_sources
from coded_kmeans.lloyd.quantization import quantize_rows
from coded_kmeans.lloyd.reference import Reference

COMPONENT_COUNT, ROW_COUNT, NEW_FRAUD_COUNT, ITERATION_COUNT = 8, 20_000, 1000, 10
FRAUD_COUNTS = (52, 1, 0)


def count_labels(seed, feature_count, shape, offset):
    """Return by holder the wrong labels, those without either mark, and the uncertain ordinary rows.

    The fraud is `offset` deviations from a component, along the axis of its least variance. Return None if the
    release rule does not withhold its center.
    """
    generator = np.random.default_rng(seed)
    means = generator.normal(0, 60, (COMPONENT_COUNT, feature_count))
    axes = np.diag(np.ones(feature_count) if shape == "spherical" else np.geomspace(1, 10, feature_count))
    if shape == "correlated":
        axes = axes @ np.linalg.qr(generator.normal(size=axes.shape)).Q
    fraud_mean = means[0] + offset * axes[0]

    def draw_rows(fraud_count):
        rows = generator.choice(means, ROW_COUNT) + generator.normal(size=(ROW_COUNT, feature_count)) @ axes
        return np.vstack([rows, generator.normal(fraud_mean, 0.3, (fraud_count, feature_count))])

    job = JobSpec.create(
        initial_centers=[*means, fraud_mean], lower_bounds=-400, upper_bounds=400, iteration_count=ITERATION_COUNT
    )
    uploads, new_rows = list(map(draw_rows, FRAUD_COUNTS)), draw_rows(NEW_FRAUD_COUNT)
    reference = Reference(job.parameters, job.initial_centers, holder_count=len(uploads))
    for iteration in range(1, ITERATION_COUNT + 1):
        reference.run_iteration(*([each] for each in uploads), is_final=iteration == ITERATION_COUNT)
    if not reference.is_withheld[-1]:
        return None
    centers, counts = reference.released_quantized_centers, []
    for rows in uploads:
        collector = StatisticsCollector(centers, labels := reference.assign(rows))
        collector.add_rows(quantize_rows(rows, job.parameters, "rows").astype(np.uint32), labels)
        predictor = Predictor(job.parameters, centers, [collector.compute_statistics()])
        [block] = Scorer(job.parameters, centers).score_sources(open_sources(new_rows))
        _, labels, is_estimated, is_uncertain = predictor.predict_labels(block)
        is_wrong = labels != reference.assign(new_rows)
        counts.append(
            [is_wrong.sum(), (is_wrong & ~is_estimated & ~is_uncertain).sum(), is_uncertain[:ROW_COUNT].sum()]
        )
    return counts


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seeds", type=int, nargs="+", default=[0])
    seeds = parser.parse_args().seeds
    print(f"Features, shape, offset, withheld runs; for {FRAUD_COUNTS} own frauds: wrong, unmarked, uncertain ordinary")
    for case in itertools.product((4, 32), ("spherical", "elongated", "correlated"), (8, 12, 40)):
        if runs := list(filter(None, (count_labels(seed, *case) for seed in seeds))):
            cells = [
                f"{wrong_count}, {unmarked_count}, {uncertain_count / ROW_COUNT / len(runs):.1%}"
                for wrong_count, unmarked_count, uncertain_count in np.sum(runs, axis=0)
            ]
            print("|", " | ".join(map(str, [*case, len(runs), *cells])), "|", flush=True)


if __name__ == "__main__":
    main()
