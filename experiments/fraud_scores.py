"""Measures how well `center_distance` and `own_cluster_fraction` rank each kind of planted fraud.

    python experiments/fraud_scores.py --seeds 0 1 2 3 4

Five holders have 300,000 rows of 32 features from 24 components. `Reference` runs the default job: k-means++,
64 clusters, 20 iterations. `Result.score` then scores the largest holder's rows from what that holder downloads.
"""

import argparse

import numpy as np
from scipy.stats import rankdata
from sklearn.metrics import roc_auc_score

from coded_kmeans import JobSpec, Result
from coded_kmeans.lloyd.reference import Reference

FEATURE_COUNT, COMPONENT_COUNT = 32, 24
ROW_COUNTS = (130_000, 70_000, 45_000, 30_000, 25_000)
REVIEWED_FRACTION = 0.01
PARAMETERS = JobSpec.create(
    cluster_count=64, feature_count=FEATURE_COUNT, lower_bounds=0, upper_bounds=16, iteration_count=20
).parameters
KINDS = {
    # The row count, the deviations of a row and of the group from an ordinary component, and whether it is uploaded.
    "Scattered outliers": (400, 2.0, 0.0, True),
    "Compact group of 400": (400, 0.3, 2.0, True),
    "Compact group of 5": (5, 0.3, 2.0, True),
    "Compact group after the upload": (400, 0.3, 2.0, False),
    "Compact group among ordinary rows": (400, 0.3, 0.5, True),
}


def generate_rows(seed, kind):
    """Return each holder's ordinary rows, and the fraud. Amounts are log-normal, under the `arcsinh` transform."""
    generator = np.random.default_rng(seed)
    means = generator.normal(0, 1.5, (COMPONENT_COUNT, FEATURE_COUNT))
    weights = generator.dirichlet(np.ones(COMPONENT_COUNT), len(ROW_COUNTS))

    def draw_rows(row_means, row_count, deviation):
        amounts = np.exp(8 + row_means + generator.normal(0, deviation, (row_count, FEATURE_COUNT)))
        return np.minimum(np.arcsinh(amounts / 1000), 16)

    uploads = [
        draw_rows(generator.choice(means, count, p=each), count, 1)
        for count, each in zip(ROW_COUNTS, weights, strict=True)
    ]
    row_count, row_deviation, group_deviation, _ = KINDS[kind]
    fraud_means = generator.choice(means, 1 if group_deviation else row_count, p=weights[0])
    return uploads, draw_rows(
        fraud_means + generator.normal(0, group_deviation, FEATURE_COUNT), row_count, row_deviation
    )


def run_job(uploads):
    """Return the first holder's download."""
    reference = Reference.create_from_uploads(PARAMETERS, [(len(each), [each]) for each in uploads], len(uploads))
    for iteration in range(1, PARAMETERS.iteration_count + 1):
        reference.run_iteration(*([each] for each in uploads), is_final=iteration == PARAMETERS.iteration_count)
    labels = reference.assign(uploads[0])
    return Result(
        job_id="",
        parameters=PARAMETERS,
        iteration=PARAMETERS.iteration_count,
        is_final=True,
        cluster_centers_=reference.released_centers,
        quantized_centers=reference.released_quantized_centers,
        labels_=labels,
        labels_by_upload={"": labels},
    )


def measure_scores(seed, kind):
    """Return the AUC and the recall in the top REVIEWED_FRACTION: by distance, by fraction, and by the higher rank."""
    (own_rows, *other_uploads), fraud = generate_rows(seed, kind)
    rows, is_fraud = np.vstack([own_rows, fraud]), np.repeat([False, True], [len(own_rows), len(fraud)])
    table = run_job([rows if KINDS[kind][3] else own_rows, *other_uploads]).score(rows)
    ranks = rankdata(table["center_distance"].to_numpy()), rankdata(-table["own_cluster_fraction"].to_numpy())
    return [
        (roc_auc_score(is_fraud, score), np.mean(score[is_fraud] > np.quantile(score, 1 - REVIEWED_FRACTION)))
        for score in (*ranks, np.maximum(*ranks))
    ]


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seeds", type=int, nargs="+", default=[0])
    seeds = parser.parse_args().seeds
    print("Mean AUC (range), and mean recall, by center_distance | own_cluster_fraction | the higher rank of both")
    for kind in KINDS:
        aucs, recalls = np.array([measure_scores(seed, kind) for seed in seeds]).T
        cells = [
            f"{auc.mean():.2f} ({auc.min():.2f} to {auc.max():.2f}), {recall.mean():.0%}"
            for auc, recall in zip(aucs, recalls, strict=True)
        ]
        print("|", " | ".join([kind, *cells]), "|", flush=True)


if __name__ == "__main__":
    main()
