"""The benchmark's verification, arithmetic and pause schedule."""

import subprocess
from dataclasses import replace
from unittest import mock

import numpy as np
import psutil
import pytest

from coded_kmeans.api.cluster_requests import ClusterStatus
from coded_kmeans.api.requests import TaskTiming
from coded_kmeans.api.worker_requests import StageMetrics, WorkerMetrics
from coded_kmeans.cli.output.progress import show_progress
from coded_kmeans.client.synthetic import SyntheticData
from coded_kmeans.errors import CodedKMeansError
from coded_kmeans.evaluation.comparison import Comparison, check_comparisons, compare_with_reference
from coded_kmeans.evaluation.metrics import measure_sealed_job
from coded_kmeans.evaluation.pauses import PauseSchedule
from coded_kmeans.evaluation.reports import summarize_tasks, summarize_workers
from tests.cli.support import count_paused, wait_until
from tests.evaluation.support import create_holders


@pytest.mark.parametrize("iteration", [1, 2])
@pytest.mark.parametrize(
    ("field", "corrupt", "expected_counts"),
    [
        ("labels_", lambda labels: labels + (np.arange(len(labels)) == 5), (0, 1)),
        ("labels_", lambda labels: labels[:-2], (0, 2)),
        ("labels_", lambda labels: np.append(labels, 0), (0, 1)),
        ("quantized_centers", lambda centers: centers + np.array([[0, 0], [0, 1], [0, 0]]), (1, 0)),
        ("cluster_centers_", lambda centers: np.nextafter(centers, 9), (3, 0)),
    ],
)
def test_comparison_finds_a_difference_in_any_iteration(iteration, field, corrupt, expected_counts):
    data = SyntheticData(seed=0, row_count=500, holder_count=2, feature_count=2, cluster_count=3)
    job = data.create_job(2)
    holders = create_holders(data, job)
    result = holders[1].results[iteration]
    holders[1].results[iteration] = replace(result, **{field: corrupt(getattr(result, field))})
    comparisons = compare_with_reference("job", job, holders, [holder.results[2] for holder in holders])
    assert comparisons == [Comparison(index, *(expected_counts if index == iteration else (0, 0))) for index in (1, 2)]
    with pytest.raises(CodedKMeansError, match=f"iteration {iteration} differs"):
        check_comparisons(comparisons)


def test_worker_summary_excludes_work_before_the_window():
    initial = WorkerMetrics(1.0, 10, 0, 100, {"assign/argmin": StageMetrics(1.0, 50)}, started_at=1.0)
    final = WorkerMetrics(3.0, 20, 0, 400, {"assign/argmin": StageMetrics(4.0, 150)}, started_at=1.0)
    summary = summarize_workers({0: initial, 1: initial}, {0: final, 1: final}, 1.0, row_pass_count=10)
    assert (summary["bytes_per_row_pass"], summary["core_seconds_per_row_pass"]) == (60, 0.5)
    assert summary["peak_worker_bytes"] == 20
    assert summary["stages"]["assign/argmin"] == {"mean_worker_seconds": 3, "sent_bytes": 200, "bytes_per_row_pass": 20}


def test_task_summary_spans_concurrent_tasks():
    timings = [(1, "assign", 9, 10), (0, "assign", 0, 2), (0, "assign", 1, 5), (0, "gather", 5, 6), (0, "update", 6, 9)]
    summary = summarize_tasks([TaskTiming(index, kind, 0, 1, start, end) for index, kind, start, end in timings])
    assert (summary["pass_seconds"], summary["update_seconds"], summary["batch_count"]) == ([5, 1], [4], 3)
    assert (summary["median_batch_seconds"], summary["max_batch_seconds"]) == (2, 4)


def test_rotating_pauses_never_exceed_the_count(monkeypatch):
    children = [subprocess.Popen(["sleep", "600"]) for _ in range(5)]
    workers = [psutil.Process(child.pid) for child in children]
    paused, history = set(), []
    suspend, resume = psutil.Process.suspend, psutil.Process.resume

    def record_suspend(process):
        suspend(process)
        paused.add(process.pid)
        history.append(set(paused))

    def record_resume(process):
        resume(process)
        paused.remove(process.pid)

    monkeypatch.setattr(psutil.Process, "suspend", record_suspend)
    monkeypatch.setattr(psutil.Process, "resume", record_resume)
    try:
        with PauseSchedule(worker_count=2, interval_seconds=0.05, seed=0).pause_workers(workers):
            wait_until(lambda: count_paused(workers) == 2 and len(set().union(*history)) == 5)
        assert max(map(len, history)) == 2
        wait_until(lambda: count_paused(workers) == 0)
    finally:
        for child in children:
            child.kill()
            child.wait()


def test_progress_is_a_plain_line_without_a_terminal(capsys):
    with show_progress("[bold]Uploading") as progress:
        progress.update(1, 4)
        outputs = []
        wait_until(lambda: outputs.append(capsys.readouterr()) or outputs[-1].err)
    assert outputs[-1].err.startswith("[bold]Uploading: 25%, ") and outputs[-1].out == ""


def test_job_without_timings_or_baseline_names_only_the_workers_that_started_after_its_seal():
    client = mock.Mock()
    client.get_cluster_status.return_value = ClusterStatus(((0, 1),), (), (0, 1), (0, 1))
    client.get_worker_metrics.return_value = {
        index: WorkerMetrics(1.0, 10, 0, 100, {}, started_at=started_at) for index, started_at in enumerate((90, 110))
    }
    client.get_status.return_value = mock.Mock(sealed_at=100.0, ended_at=120.0, completed_row_passes=40)
    client.list_tasks.return_value = []
    report = measure_sealed_job(client, "job", None, 0.0)
    assert (report["restarted_workers"], report["unmeasured_workers"], report["bytes_per_row_pass"]) == ([1], [], 5)
    assert (report["row_passes_per_second"], report["batch_count"], report["p99_batch_seconds"]) == (2, 0, None)
