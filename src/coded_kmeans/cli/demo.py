"""A small job on synthetic data that exercises the whole system."""

import time

from coded_kmeans.cli.output.formatting import print_table
from coded_kmeans.cli.output.progress import show_progress
from coded_kmeans.client.synthetic import SyntheticData
from coded_kmeans.evaluation.comparison import check_comparisons
from coded_kmeans.evaluation.local_cluster import LocalClusterOptions, simulate_holders

CLUSTER = LocalClusterOptions(worker_count=12, privacy_threshold=2, fault_threshold=2)
DATA = SyntheticData(seed=1, row_count=2000, holder_count=4, feature_count=4, cluster_count=4)
ITERATION_COUNT = 3


def run_demo() -> None:
    started_at = time.monotonic()
    print_table(
        [
            ("Holders", f"{DATA.holder_count}, with {', '.join(map(str, DATA.holder_row_counts))} rows"),
            ("Job", f"{DATA.feature_count} features, {DATA.cluster_count} clusters, {ITERATION_COUNT} iterations"),
            ("Workers", f"{CLUSTER.worker_count} processes over mutual TLS, which compute on shares only"),
            ("Thresholds", f"{CLUSTER.privacy_threshold} workers may collude, {CLUSTER.fault_threshold} may be down"),
        ]
    )
    print(flush=True)
    sources = [DATA.get_source(index) for index in range(DATA.holder_count)]
    results, comparisons = simulate_holders(CLUSTER, DATA.create_job(ITERATION_COUNT), sources, show_progress)

    center_rows = [
        (index, " ".join(f"{value:7.3f}" for value in center), [int((r.labels_ == index).sum()) for r in results])
        for index, center in enumerate(results[0].cluster_centers_)
    ]
    print_table([("CLUSTER", "CENTER", "ROWS PER HOLDER"), *center_rows])
    print()
    comparison_rows = [
        (
            comparison.iteration,
            f"{DATA.cluster_count - comparison.center_mismatch_count} of {DATA.cluster_count}",
            f"{DATA.row_count - comparison.label_mismatch_count} of {DATA.row_count}",
        )
        for comparison in comparisons
    ]
    print_table([("ITERATION", "CENTERS EQUAL TO THE REFERENCE", "LABELS EQUAL TO THE REFERENCE"), *comparison_rows])
    check_comparisons(comparisons)
    print(f"\nEvery center and label is bit-identical to centralized Lloyd ({time.monotonic() - started_at:.1f} s).")
