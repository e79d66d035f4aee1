"""The verification of a benchmark on separate hosts agrees with the package's reference, and finds each mismatch."""

import copy
import importlib
from pathlib import Path

import numpy as np
import pytest
from msgspec.structs import replace

from coded_kmeans.client.synthetic import SyntheticData
from coded_kmeans.evaluation.comparison import create_reference, read_chunks

DIRECTORY = Path(__file__).parents[2] / "benchmarks/distributed"
DATA = SyntheticData(seed=1, row_count=40_000, holder_count=3, feature_count=32, cluster_count=4)


@pytest.fixture
def verify(monkeypatch):
    monkeypatch.syspath_prepend(DIRECTORY)
    monkeypatch.setattr("os.cpu_count", lambda: 2)
    return importlib.import_module("verify")


@pytest.fixture
def workload(verify):
    return verify.Workload(
        "job", DATA, iteration_count=2, worker_count=4, paused_worker_count=0, upload_row_limit=12_000
    )


def read_rows(source):
    return np.concatenate(list(source.read_chunks(5000)))


def test_committed_workloads_load(verify):
    names = [verify.Workload.load(path).name for path in sorted(DIRECTORY.glob("*.toml"))]
    assert {"full-size", "sites"} <= set(names)


def test_uploads_partition_the_rows_of_each_holder(workload):
    uploads = workload.list_uploads()
    assert len(uploads) > DATA.holder_count
    assert [len(read_rows(each)) for each in uploads] == [each.row_count for each in uploads]
    for index in range(DATA.holder_count):
        parts = [read_rows(each) for each in uploads if each.holder_index == index]
        np.testing.assert_array_equal(np.concatenate(parts), read_rows(DATA.get_source(index)))


@pytest.mark.parametrize("has_initial_centers", [False, True])
def test_only_complete_downloads_of_the_reference_pass(verify, workload, has_initial_centers):
    workload = replace(workload, has_initial_centers=has_initial_centers)
    job, uploads, events = workload.create_job(), workload.list_uploads(), []
    reference = create_reference(job, uploads, DATA.holder_count)
    for iteration in (1, 2):
        holder_chunks = [read_chunks(job, DATA.get_source(index)) for index in range(DATA.holder_count)]
        reference.run_iteration(*holder_chunks, is_final=iteration == 2)
        for index in range(DATA.holder_count):
            labels = {each.name: reference.assign(read_rows(each)) for each in uploads if each.holder_index == index}
            events.append(
                {
                    "kind": "download",
                    "holder_index": index,
                    "iteration": iteration,
                    "quantized_centers": reference.released_quantized_centers.tolist(),
                    "label_digests": {name: verify.compute_label_digest([each]) for name, each in labels.items()},
                }
            )
    iterations = verify.compute_reference(workload)
    assert verify.compare_downloads(workload, iterations, events) == []
    with pytest.raises(ValueError, match="the reference has 1 iterations, expected 2"):
        verify.compare_downloads(workload, iterations[:1], events)

    wrong_events = copy.deepcopy(events[:-1])
    wrong_events[0]["label_digests"]["part-0-1"] = "0" * 64
    wrong_events[4]["quantized_centers"][3][31] += 1
    assert verify.compare_downloads(workload, iterations, wrong_events) == [(0, 1), (1, 2), (2, 2)]


def test_workers_of_one_host_share_its_samples_but_not_its_pauses(verify, tmp_path):
    (host_directory := tmp_path / "host").mkdir()
    (host_directory / "samples.csv").write_text("time,sent_bytes\n10,0\n20,600\n")
    (host_directory / "pauses.log").write_text("15.001 interval 3: paused [7]\n")
    events = [{"kind": "host", "host": "host", "workers": [2, 7], "core_count": 4}]
    workers = importlib.import_module("records").read_workers(tmp_path, events, {2: (0, 1e6), 7: (1, 1e6)}, 5.0)
    assert [each.core_count for each in workers.values()] == [2, 2]
    assert [each.compute_rates("sent_bytes", [10, 20])[0] for each in workers.values()] == [30, 30]
    assert [each.is_paused(16, 17) for each in workers.values()] == [False, True]
