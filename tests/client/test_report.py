"""Transforms, distances and reports on real worker processes, compared with numpy and scikit-learn."""

import csv
import json
import os
import signal
import subprocess
import sys
from contextlib import ExitStack
from xml.etree import ElementTree

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet as pq
import pytest
from sklearn.metrics import pairwise_distances_argmin_min

from coded_kmeans import Client, InvalidInputError, JobSpec, PermissionDeniedError
from coded_kmeans.client.transfer import history
from coded_kmeans.cluster.temporary import start_temporary_cluster
from coded_kmeans.lloyd.reference import Reference
from tests.cli.support import CommandRunner

JOB_FILE = """
cluster_count = 4
iteration_count = 3
feature_names = ["balance", "count"]
lower_bounds = [-8, 0]
upper_bounds = 8
clip = true
initial_centers = "initial_centers.npy"

[transforms]
balance = { function = "arcsinh", scale = 1000 }
count = { function = "log1p", null_value = 0 }
"""


@pytest.fixture(scope="module")
def cluster():
    with start_temporary_cluster(
        worker_count=8,
        group_size=4,
        privacy_threshold=1,
        fault_threshold=1,
        holders=("a", "b", "c"),
        worker_memory_budget_bytes=200_000,
    ) as cluster:
        yield cluster


@pytest.fixture(scope="module")
def clients(cluster):
    with ExitStack() as stack:
        yield {name: stack.enter_context(Client(get_profile(cluster, name))) for name in ("admin", "a", "b", "c")}


def get_profile(cluster, name):
    return cluster.directory / "profiles" / f"{name}.toml"


def run_job(clients, job, *uploads):
    job_id = clients["admin"].create_job(job)
    for index, (holder, rows) in enumerate(uploads):
        clients[holder].upload(job_id, rows, name=f"upload-{index}")
    clients["admin"].seal_job(job_id)
    clients["admin"].wait_for_job(job_id)
    return job_id


def create_integer_job(centers, iteration_count, minimum_release_size=1):
    return JobSpec.create(
        initial_centers=centers,
        lower_bounds=0,
        upper_bounds=255,
        precision_bits=8,
        iteration_count=iteration_count,
        minimum_release_size=minimum_release_size,
    )


def create_accounts(seed, row_count):
    """Return a table in input units, and its transformed rows."""
    generator = np.random.default_rng(seed)
    balances, counts = generator.lognormal(8, 1.5, row_count), generator.integers(300, size=row_count)
    balances[7], is_null = -1e12, generator.random(row_count) < 0.1
    table = pa.table({"count": pa.array(counts, mask=is_null), "id": np.arange(row_count), "balance": balances})
    return table, np.column_stack([np.arcsinh(balances / 1000), np.log1p(np.where(is_null, 0, counts))])


@pytest.mark.slow
def test_commands_apply_the_transforms_and_report_on_the_result(cluster, clients, tmp_path):
    runner, holder = CommandRunner(tmp_path), ("--profile", get_profile(cluster, "a"))
    (table, rows), (other_table, other_rows) = create_accounts(1, 700), create_accounts(2, 411)
    pa.csv.write_csv(table, tmp_path / "a.csv")
    pq.write_table(other_table, tmp_path / "b.parquet")
    (tmp_path / "job.toml").write_text(JOB_FILE)
    runner.run_command("fit-centers", "job.toml", "a.csv", "--output", "initial_centers.npy")
    job_id = clients["admin"].create_job(tmp_path / "job.toml")
    null_count = table["count"].null_count
    dry_run = runner.run_command("upload", job_id, "a.csv", "--dry-run", *holder)
    assert [line.split()[-2:] for line in dry_run.splitlines()[4:6]] == [["1", "0"], ["0", str(null_count)]]
    assert f"replaced {null_count} nulls" in runner.run_command("upload", job_id, "a.csv", *holder)
    clients["b"].upload(job_id, other_table)
    clients["admin"].seal_job(job_id)
    clients["admin"].wait_for_job(job_id)

    runner.run_command("download", job_id, "--output-directory=out", "--verify=a.csv", "--id-column=id", *holder)
    runner.run_command("reference", "job.toml", "a.csv", "b.parquet", "--output-directory=expected")
    for name in ("centers.npy", "quantized_centers.npy", "centers_in_input_units.npy"):
        assert (tmp_path / "out" / name).read_bytes() == (tmp_path / "expected" / name).read_bytes()
    result = clients["a"].download(job_id)
    reference = Reference(result.parameters, np.load(tmp_path / "initial_centers.npy"))
    for _ in range(3):
        reference.run_iteration([rows, other_rows])
    np.testing.assert_array_equal(result.cluster_centers_, reference.centers)
    np.testing.assert_array_equal(result.labels_, np.load(tmp_path / "expected/labels/a.npy"))
    np.testing.assert_array_equal(result.predict(table), result.labels_)

    distances = np.linalg.norm(rows - reference.centers[result.labels_], axis=1)
    scores = pq.read_table(tmp_path / "out/labels.parquet")["center_distance"].to_numpy()
    np.testing.assert_allclose(scores, distances)
    np.testing.assert_array_equal(result.compute_distances(tmp_path / "a.csv"), scores)
    assert scores.argmax() == 7 and scores[7] > 13  # The distance of the clipped value is less.

    text = runner.run_command("report", job_id, "a.csv", "--output-directory=out", *holder)
    report = json.loads((tmp_path / "out/report.json").read_text())
    assert report == runner.read_json("report", job_id, "a.csv", *holder)
    assert report["inertia"] == pytest.approx(np.square(distances).sum())
    assert "Inertia of 700 rows of upload a.csv" in text and report["notes"][0] in text
    with open(tmp_path / "out/convergence.csv") as file:
        changed_counts = [row["changed_label_count"] for row in csv.DictReader(file)]
    assert changed_counts == ["", *(str(each["changed_label_count"]) for each in report["convergence"][1:])]
    assert ElementTree.parse(tmp_path / "out/convergence.svg").getroot().tag.endswith("svg")
    assert "OWN INERTIA" not in runner.run_command("report", job_id, *holder)
    assert "not the rows uploaded" in runner.read_error("report", job_id, "b.parquet", *holder)


def test_widest_job_with_transforms(clients):
    rows = np.random.default_rng(0).exponential(50, (6, 4096))
    transform = {"function": "log1p", "offset": -0.5, "scale": 1.5, "weight": 0.5, "null_value": 0}
    transformed_rows = np.log1p((rows + 0.5) / 1.5) / 2
    job = JobSpec.create(
        initial_centers=transformed_rows[:1],
        lower_bounds=0,
        upper_bounds=8,
        iteration_count=1,
        feature_names=[f"{index:032}" for index in range(4096)],
        transforms=[transform] * 4096,
    )
    report = clients["a"].create_report(run_job(clients, job, ("a", rows)), rows)
    assert report.inertia == pytest.approx(6 * transformed_rows.var(axis=0).sum())


@pytest.mark.slow
def test_report_matches_the_downloads_of_all_iterations(cluster, clients, monkeypatch):
    generator = np.random.default_rng(3)
    first, second, other = (generator.integers(256, size=(row_count, 3)) for row_count in (2500, 301, 977))
    job_id = run_job(clients, create_integer_job(first[:5] // 4, 6), ("a", first), ("b", other), ("a", second))
    results = [clients["a"].download(job_id, iteration=iteration) for iteration in range(1, 7)]
    report = clients["a"].create_report(job_id, second)
    for previous, current, summary in zip(results, results[1:], report.convergence[1:], strict=False):
        shifts = np.linalg.norm(current.cluster_centers_ - previous.cluster_centers_, axis=1)
        changed_count = (current.labels_ != previous.labels_).sum()
        expected = current.iteration, shifts.max(), shifts.mean(), (shifts > 0).sum(), 0, changed_count
        assert changed_count > 0 and msgspec.structs.astuple(summary) == pytest.approx(expected)
    assert report.cluster_sizes == np.bincount(results[-1].labels_).tolist()
    labels, distances = pairwise_distances_argmin_min(second.astype(float), results[-1].cluster_centers_)
    assert (report.row_count, report.upload_name, report.inertia_row_count) == (2801, "upload-2", 301)
    for summary in report.clusters:
        own = distances[labels == summary.cluster]
        assert msgspec.structs.astuple(summary)[3:] == pytest.approx((own @ own, own.mean(), own.max()))
    assert report.converged_iteration is None and report.notes == [report.notes[0]]
    assert report.notes[0].startswith("Not converged")

    monkeypatch.setattr(history, "WINDOW_ROW_COUNT", 1000)
    with ExitStack() as stack:
        pid, progress = cluster.get_processes()["workers"][0].pid, []
        os.kill(pid, signal.SIGSTOP)
        stack.callback(os.kill, pid, signal.SIGCONT)
        earlier = clients["a"].create_report(job_id, iteration=3, on_progress=lambda *counts: progress.append(counts))
    assert (earlier.convergence, earlier.is_final, earlier.inertia) == (report.convergence[:3], False, None)
    assert earlier.cluster_sizes == np.bincount(results[2].labels_).tolist()
    assert len(progress) >= 6 and progress[-1] == (3 * 2801, 3 * 2801)
    with pytest.raises(PermissionDeniedError):
        clients["c"].create_report(job_id)
    with pytest.raises(InvalidInputError, match="iteration"):
        clients["a"].create_report(job_id, iteration=-1)


def test_duplicate_unmoved_and_converged_centers(clients, tmp_path):
    job = create_integer_job([0, 30, 250, 250, 160], 4)
    job_id = run_job(clients, job, ("a", np.array([8, 12, 20])), ("b", np.array([60, 70, 159, 161])))
    report = clients["a"].create_report(job_id)
    assert (report.duplicate_clusters, report.unmoved_clusters, report.converged_iteration) == ([[2, 3]], [2, 3, 4], 2)
    assert [each.maximum_center_shift for each in report.convergence] == [None, 15, 0, 0]
    converged, duplicates, unmoved = report.notes
    assert "after iteration 2" in converged and "[2, 3] have duplicate" in duplicates and "[2, 3, 4] never" in unmoved
    first = clients["a"].create_report(job_id, iteration=1)
    assert (first.unmoved_clusters, first.converged_iteration) == ([], None)
    first.save(tmp_path)
    assert len((tmp_path / "convergence.csv").read_text().splitlines()) == 2


def test_report_is_independent_of_the_other_holders_row_counts(clients):
    """Repeating another holder's symmetric rows changes the pooled counts and no center."""
    job, rows, reports = create_integer_job([0, 200], 2), np.array([9, 11, 99, 101, 100]) * 2, []
    for repetition_count in (1, 50):
        job_id = run_job(clients, job, ("a", rows), ("b", np.tile([10, 30, 190, 210], repetition_count)))
        reports.append(msgspec.structs.replace(clients["a"].create_report(job_id, rows), job_id=""))
    assert reports[0] == reports[1] and reports[0].cluster_sizes == [2, 3]


@pytest.mark.parametrize(
    ("rows", "withheld_clusters", "inertia", "distances"),
    [([8, 10, 12, 250], [1], 8, [2, 0, 2, 240]), ([250], [0, 1], None, [np.nan])],
)
def test_withheld_centers(clients, tmp_path, rows, withheld_clusters, inertia, distances):
    rows = np.array(rows)
    job_id = run_job(clients, create_integer_job([0, 200], 2, None), ("a", rows), ("b", np.full(7, 10)))
    report = clients["a"].create_report(job_id, rows)
    assert (report.withheld_clusters, report.inertia) == (withheld_clusters, inertia)
    assert (report.converged_iteration, report.duplicate_clusters, report.inertia_row_count) == (
        None,
        [],
        len(rows) - 1,
    )
    assert msgspec.structs.astuple(report.clusters[1]) == (1, 1, None, None, None, None)
    assert "unknown" in report.notes[0] and "withheld" in report.notes[-1]
    report.save(tmp_path)
    clients["a"].verify_result(clients["a"].download(job_id), rows, output_directory=tmp_path)
    table = pq.read_table(tmp_path / "labels.parquet")
    np.testing.assert_array_equal(table["center_distance"], distances)
    assert table["is_center_withheld"].to_pylist() == (rows == 250).tolist()


def test_report_command_works_with_the_backend_variable_of_jupyter(cluster, clients, tmp_path):
    job_id = run_job(clients, create_integer_job([[0], [200]], 1), ("a", np.arange(256).reshape(-1, 1)))
    arguments = ["report", job_id, "--output-directory", tmp_path, "--profile", get_profile(cluster, "a")]
    environment = {**os.environ, "MPLBACKEND": "module://matplotlib_inline.backend_inline"}
    subprocess.run([sys.executable, "-m", "coded_kmeans", *arguments], env=environment, check=True)
    assert ElementTree.parse(tmp_path / "convergence.svg").getroot().tag.endswith("svg")


def test_plot_module_keeps_a_valid_backend_for_the_caller():
    script = (
        "import coded_kmeans.client.report.plot, matplotlib, os\n"
        "print(matplotlib.get_backend(), os.environ['MPLBACKEND'])"
    )
    environment = {**os.environ, "MPLBACKEND": "pdf"}
    assert subprocess.check_output([sys.executable, "-c", script], env=environment) == b"pdf pdf\n"


def test_commands_explain_withheld_intermediate_centers(cluster, clients, tmp_path):
    """The rows at 70 change clusters in iteration 2. The centers are 28 and 200 from iteration 3."""
    rows = np.repeat([0, 40, 70, 200], [4, 2, 2, 5])
    np.save(tmp_path / "rows.npy", rows)
    job_id = run_job(clients, create_integer_job([0, 70], 4, None), ("a", rows), ("b", rows))
    runner, holder = CommandRunner(tmp_path), ("--profile", get_profile(cluster, "a"))
    assert clients["a"].download(job_id).quantized_centers.ravel().tolist() == [28, 200]
    report = clients["a"].create_report(job_id, rows)
    assert [each.withheld_center_count for each in report.convergence] == [2, 2, 2, 0]
    assert (report.converged_iteration, report.inertia_row_count, report.unmoved_clusters) == (None, 13, [])
    convergence, shifts = report.notes
    assert "no shift is known. None of this holder's 13 labels changed after iteration 2." in convergence
    assert "iterations before the final one release only" in shifts
    text = runner.run_command("report", job_id, "rows.npy", "--iteration=2", "--output-directory=report", *holder)
    assert "Not converged: in iteration 2, 2 of this holder's 13 labels changed" in text
    arguments = "download", job_id, "--iteration=2", "--verify=rows.npy", "--output-directory=out", *holder
    process = subprocess.run(
        [sys.executable, "-m", "coded_kmeans", *arguments], cwd=tmp_path, capture_output=True, text=True, check=True
    )
    assert "Verified 0 labels" in process.stdout and "13 more name a withheld center" in process.stdout
    assert "[0, 1] are withheld" in process.stderr and "before the final iteration" in process.stderr


def test_uploads_of_one_holder_count_together(clients):
    """Holder a owns 10 of the 11 rows of cluster 0, in two uploads with another holder's between them."""
    rows, other_rows = np.repeat([10, 210], 5), np.array([21, 210, 210, 210])
    job_id = run_job(clients, create_integer_job([0, 200], 1, None), ("a", rows), ("b", other_rows), ("a", rows[:-1]))
    assert clients["a"].download(job_id).quantized_centers.ravel().tolist() == [-1, 210]
