import pytest

from coded_kmeans.evaluation.local_cluster import LocalClusterOptions
from coded_kmeans.planning.sizing import choose_batch_memory_bytes
from tests.faults.memory import measure_peaks

BUDGET_BYTES = 512 * 2**20


def test_no_worker_exceeds_its_budget_during_or_after_a_pause_of_more_than_t_workers():
    options = LocalClusterOptions(9, privacy_threshold=1, fault_threshold=2, worker_memory_budget_bytes=BUDGET_BYTES)
    peaks = dict(measure_peaks(options, ["pause_workers"], seconds=10))
    assert max(peaks["pause_workers"]) <= BUDGET_BYTES


@pytest.mark.parametrize("budget_mebibytes", [456, 512, 1024, 2048, 5120])
def test_three_batches_leave_the_measured_overhead_free(budget_mebibytes):
    assert 3 * choose_batch_memory_bytes(budget_mebibytes * 2**20) <= (budget_mebibytes - 368) * 2**20
