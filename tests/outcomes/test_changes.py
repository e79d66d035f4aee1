"""`report --previous` against the true rates of simulated nights with noise, rounding, withheld and added clusters."""

from collections import Counter
from dataclasses import replace
from itertools import pairwise
from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pytest

from coded_kmeans import InvalidInputError, Result
from coded_kmeans.cli.output.holder_report import print_holder_report
from coded_kmeans.client.report.changes import ELEVATED_RATE_FACTOR, PreviousJob
from coded_kmeans.client.report.summary import create_report
from coded_kmeans.client.transfer.history import History
from tests.outcomes.test_client import compare_results, create_result
from tests.simulation.recovery import ROWS, start_recovery_cluster

CHAIN_COUNT, NIGHT_COUNT = 150, 6
ORDINARY_RATE, FRAUD_RATES = 0.002, (0.1, 0.3, 0.8)


class Night(NamedTuple):
    """The arrays are by pattern."""

    result: Result
    clusters: np.ndarray
    sizes: np.ndarray
    rates: np.ndarray

    def find_elevated_patterns(self):
        """Compare the released interval with the true overall rate, which no holder knows."""
        threshold = ELEVATED_RATE_FACTOR * np.average(self.rates, weights=self.sizes)
        return self.result.cluster_statistics["is_fraud_rate_low"][self.clusters] > threshold


def simulate_chain(generator, is_warm):
    """Yield nights in which sizes drift, one pattern may change its rate, and one may be added."""
    centers = np.array(np.divmod(generator.permutation(49), 7)).T * 40
    sizes = np.exp(generator.uniform(np.log(300), np.log(30_000), len(centers)))
    rates = np.where(sizes < 3000, generator.choice([ORDINARY_RATE, *FRAUD_RATES], len(centers)), ORDINARY_RATE)
    own_fractions, count = generator.choice([0, 0.05, 0.5, 0.99], len(centers)), generator.integers(3, 10)
    own_fractions[0] = 0.5
    for _ in range(NIGHT_COUNT):
        count += generator.random() < 0.4
        sizes *= generator.uniform(0.9, 1.1, len(sizes))
        rates[generator.integers(count)] = generator.choice([ORDINARY_RATE, *FRAUD_RATES])
        patterns = np.arange(count) if is_warm else generator.permutation(count)
        counts = np.rint([sizes, sizes * rates]).T[patterns].astype(int)
        noise = np.subtract(*generator.geometric(1 - np.exp(-0.5), (2, count, 2)))
        released_centers = np.where(generator.random((count, 1)) < 0.3, -1, centers[patterns])
        own_counts = (counts[:, 0] * own_fractions[patterns]).astype(int)
        result = create_result(released_centers, counts + noise, own_counts, size_step_bits=16)
        yield Night(result, np.argsort(patterns), np.rint(sizes[:count]), rates[:count].copy())


def count_findings(is_warm, is_previous_job_deleted=False):
    counts = Counter()
    for seed in range(CHAIN_COUNT):
        nights = list(simulate_chain(np.random.default_rng(seed), is_warm))
        for previous, night in pairwise(nights):
            row_counts = int(night.sizes.sum()), None if is_previous_job_deleted else int(previous.sizes.sum())
            changes = compare_results(night.result, previous.result, is_warm, row_counts)
            was_elevated, previous_count = previous.find_elevated_patterns(), len(previous.rates)
            for pattern, is_elevated in enumerate(night.find_elevated_patterns()):
                cluster, is_added = night.clusters[pattern], pattern >= previous_count
                is_listed = cluster in changes.newly_elevated_clusters["is_fraud"]
                if is_elevated and (
                    is_added or (night.rates[pattern] > previous.rates[pattern] and not was_elevated[pattern])
                ):
                    counts["listed" if is_listed else "missed"] += 1
                    counts["incomparable"] += not is_listed and cluster in changes.unmatched_clusters
                elif not is_added and night.rates[pattern] <= previous.rates[pattern]:
                    counts["false" if is_listed else "unchanged"] += 1
                expected = None if is_added else previous.clusters[pattern]
                counts["mismatched"] += changes.clusters[cluster].previous_cluster != expected
    return counts


@pytest.mark.parametrize("is_previous_job_deleted", [False, True])
def test_warm_chain_lists_every_newly_elevated_rate_and_hardly_any_unchanged_one(is_previous_job_deleted):
    counts = count_findings(is_warm=True, is_previous_job_deleted=is_previous_job_deleted)
    assert counts["listed"] > 100 and counts["missed"] == counts["mismatched"] == 0
    assert counts["false"] < 0.005 * counts["unchanged"]


def test_cold_chain_lists_a_newly_elevated_rate_unless_it_reports_the_cluster_as_incomparable():
    counts = count_findings(is_warm=False)
    assert counts["listed"] > 100 and counts["missed"] == counts["incomparable"] < 0.05 * counts["listed"]


def test_cluster_that_is_withheld_in_either_job_keeps_its_index_after_a_warm_start():
    previous = create_result([[10, 10], [200, 120], [-1, -1]], [(9000, 9), (300, 240), (300, 0)])
    result = create_result([[10, 10], [-1, -1], [150, 200]], [(9000, 9), (300, 240), (300, 240)])
    changes = compare_results(result, previous, keeps_indexes=True)
    assert [each.previous_cluster for each in changes.clusters] == [0, 1, 2]
    assert (changes.moved_clusters, changes.newly_elevated_clusters) == ([], {"is_fraud": [2]})
    assert 2 in compare_results(result, previous).newly_elevated_clusters["is_fraud"]


def test_added_cluster_is_new_although_its_center_is_withheld():
    previous = create_result([[10, 10], [200, 120]], [(9000, 9), (3000, 3)], (50, 50))
    result = create_result([[10, 10], [200, 120], [-1, -1]], [(9000, 9), (3000, 3), (400, 320)])
    changes = compare_results(result, previous, keeps_indexes=True)
    assert (changes.new_clusters, changes.unmatched_clusters) == ([2], [])
    assert changes.newly_elevated_clusters == {"is_fraud": [2]}


def test_size_class_of_another_cluster_decides_no_elevated_rate():
    nights = [((size, 0), (280, 252), (4000, flags)) for size, flags in ((16_200, 0), (16_200, 400), (16_500, 400))]
    results = [create_result(counts=each, own_counts=(1, 1, 1), size_step_bits=16) for each in nights]
    row_counts = [sum(size for size, _ in each) for each in nights]
    assert [
        compare_results(
            results[index], results[index - 1], True, (row_counts[index], row_counts[index - 1])
        ).newly_elevated_clusters
        for index in (1, 2)
    ] == [{"is_fraud": [2]}, {"is_fraud": []}]


def test_text_denies_no_change_of_rates_that_were_not_compared(capsys):
    result = create_result()
    history = History("b", result.parameters, [result.quantized_centers], [], [50] * 3, result.released_statistics)
    previous_job = PreviousJob(replace(result, released_statistics=None), True, (1300, None))
    print_holder_report(create_report(history, previous_job=previous_job))
    output = capsys.readouterr().out
    assert "newly elevated" not in output and "The rates of ['is_fraud'] cannot be compared" in output


def test_previous_job_with_another_column_order_is_refused():
    def run_job(names):
        job_id = cluster.create_job(holders="")
        cluster.call("a", "upload", job_id, pa.table(list(ROWS["a"].T), names))
        cluster.call("admin", "seal_job", job_id)
        return cluster.call("admin", "wait_for_job", job_id).job_id

    with start_recovery_cluster(group_size=4) as cluster:
        previous = cluster.call("a", "download", run_job(["x", "y"]))
        assert cluster.call("a", "create_report", run_job(["X", "Y"]), previous=previous).changes.moved_clusters == []
        with pytest.raises(InvalidInputError, match="names or order of their columns"):
            cluster.call("a", "create_report", run_job(["y", "x"]), previous=previous)
