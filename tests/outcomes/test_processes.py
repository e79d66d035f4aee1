"""Jobs with outcomes on real processes, through the Python client and the commands."""

import asyncio
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet as pq
import pytest

from coded_kmeans import AsyncClient, Client, CodedKMeansError, InvalidInputError, RefusedError, Result
from coded_kmeans.api.messages import Done
from coded_kmeans.api.worker_requests import ReadStatistics
from coded_kmeans.cluster.temporary import start_temporary_cluster
from coded_kmeans.evaluation.local_cluster import allow_outcomes
from experiments.statistics_reference import count_outcomes
from tests.cli.support import SMALL_CLUSTER, CommandRunner, wait_until
from tests.outcomes.support import create_job, create_rows

JOB = create_job(4, 2, 2, minimum_release_size=1, statistics_epsilon=10)
UPLOADS = {"a": create_rows(JOB.parameters, 900, 1), "b": create_rows(JOB.parameters, 500, 2)}
NOISE_LIMIT = 6
"""With this epsilon, a count's noise exceeds it with probability below 1e-9."""


@pytest.fixture(scope="module")
def profiles():
    options = {"worker_count": 12, "group_size": 6, "privacy_threshold": 1, "fault_threshold": 1}
    with start_temporary_cluster(holders=("a", "b", "c"), **options) as cluster:
        paths = {name: cluster.directory / "profiles" / f"{name}.toml" for name in ("admin", "a", "b", "c")}
        for name in UPLOADS:
            allow_outcomes(paths[name], JOB.parameters.outcome_names)
        yield paths


@pytest.fixture(scope="module")
def clients(profiles):
    with ExitStack() as stack:
        yield {name: stack.enter_context(Client(path)) for name, path in profiles.items()}


def create_table(rows):
    return pa.table(dict(zip(("x0", "x1", *JOB.parameters.outcome_names), rows.T, strict=True)))


def assert_statistics(columns, labels):
    counts = count_outcomes(np.concatenate(labels), np.vstack(list(UPLOADS.values()))[:, 2:], 4)
    actual = np.column_stack([columns[name] for name in ("row_count", "is_fraud_count", "outcome_1_count")])
    assert np.abs(actual - counts).max() <= NOISE_LIMIT


@pytest.fixture(scope="module")
def results(clients, tmp_path_factory):
    """Both holders have used `participate`."""
    job_id, directory = clients["admin"].create_job(JOB), tmp_path_factory.mktemp("results")
    with ThreadPoolExecutor() as executor:
        futures = [
            executor.submit(clients[name].participate, job_id, create_table(rows), output_directory=directory / name)
            for name, rows in UPLOADS.items()
        ]
        wait_until(lambda: len(clients["admin"].get_status(job_id).uploads) == 2)
        clients["admin"].seal_job(job_id)
        return directory, *(future.result() for future in futures)


def test_participate_saves_the_same_statistics_for_each_holder(results):
    directory, first, second = results
    assert first.released_statistics == second.released_statistics == Result.load(directory / "a").released_statistics
    assert_statistics(pa.csv.read_csv(directory / "b/cluster_statistics.csv"), [first.labels_, second.labels_])
    labels = pq.read_table(directory / "a/labels.parquet")
    for name in ("is_fraud_rate", "outcome_1_rate"):
        np.testing.assert_array_equal(labels[name], first.cluster_statistics[name][first.labels_])


def test_centers_and_labels_equal_those_of_the_job_without_outcomes(clients, results):
    job_id = clients["admin"].create_job(create_job(4, 2, 0, minimum_release_size=1))
    for name, rows in UPLOADS.items():
        clients[name].upload(job_id, create_table(rows))
    clients["admin"].seal_job(job_id)
    clients["admin"].wait_for_job(job_id)
    for iteration in (1, 2):
        plain, other = (clients["a"].download(each, iteration=iteration) for each in (job_id, results[1].job_id))
        np.testing.assert_array_equal(plain.quantized_centers, other.quantized_centers)
        np.testing.assert_array_equal(plain.labels_, other.labels_)
        assert plain.cluster_statistics is None and (other.cluster_statistics is None) == (iteration == 1)
    assert "statistics" not in {task.kind for task in clients["admin"].list_tasks(job_id)}
    report = clients["a"].create_report(job_id, previous=results[0] / "a")
    assert report.cluster_statistics is None and [each.center_shift for each in report.changes.clusters] == [0] * 4


def test_report_has_the_statistics_and_plots_them(clients, results, tmp_path):
    (report := clients["a"].create_report(results[1].job_id, UPLOADS["a"])).save(tmp_path)
    np.testing.assert_equal(report.cluster_statistics, results[1].cluster_statistics)
    assert b"outcome_1_rate" in (tmp_path / "cluster_rates.svg").read_bytes()
    msgspec.structs.replace(report, cluster_statistics=None).save(tmp_path)
    assert not (tmp_path / "cluster_rates.svg").exists()


@pytest.mark.parametrize(
    ("name", "iteration", "message"),
    [("admin", 2, "may not send"), ("c", 2, "has no upload"), ("a", 1, "no statistics")],
)
def test_worker_serves_statistics_only_to_the_jobs_holders(profiles, results, name, iteration, message):
    async def read_share():
        async with AsyncClient.load_profile(profiles[name]) as client:
            rpc_client = await client._session.get_worker(0).connect()
            await rpc_client.call(ReadStatistics(results[1].job_id, iteration), Done)

    with pytest.raises(CodedKMeansError, match=message):
        asyncio.run(read_share())


def test_refused_upload_sends_nothing_and_other_flags_are_other_rows(clients, tmp_path):
    job_id, rows = clients["admin"].create_job(JOB), UPLOADS["a"].copy()
    for method in (clients["c"].check_upload, clients["c"].upload, clients["c"].participate):
        with pytest.raises(RefusedError, match="not in the allowed_outcome_names"):
            method(job_id, rows)
    with pytest.raises(InvalidInputError, match="id_column must not be 'is_fraud_rate'"):
        clients["a"].participate(job_id, create_table(rows), output_directory=tmp_path, id_column="is_fraud_rate")
    rows[-1, -1] = 2
    with pytest.raises(InvalidInputError, match=r"row 899 \(0-based index\), column 'outcome_1'"):
        clients["a"].upload(job_id, rows)
    assert not clients["admin"].get_status(job_id).unfinished_uploads
    clients["a"].upload(job_id, UPLOADS["a"], name="rows")
    rows[-1, -1] = 1 - UPLOADS["a"][-1, -1]
    for name in ("rows", "late flags"):
        with pytest.raises(CodedKMeansError, match="'rows'"):
            clients["a"].upload(job_id, rows, name=name)
    clients["a"].withdraw_upload(job_id, "rows")
    assert clients["a"].upload(job_id, rows, name="rows").row_count == 900


def test_simulate_saves_the_statistics_and_reference_ignores_the_outcomes(tmp_path):
    (tmp_path / "job.toml").write_text(
        "cluster_count = 4\niteration_count = 1\nlower_bounds = 0\nupper_bounds = 255\nminimum_release_size = 1\n"
        'feature_names = ["x0", "x1"]\noutcome_names = ["is_fraud", "outcome_1"]\nstatistics_epsilon = 10\n'
    )
    np.save(tmp_path / "a.npy", UPLOADS["a"])
    pa.csv.write_csv(create_table(UPLOADS["b"]), tmp_path / "b.csv")
    runner, inputs = CommandRunner(tmp_path), ("job.toml", "a.npy", "b.csv", "--output-directory", "out")
    runner.run_command("simulate", *inputs, *SMALL_CLUSTER)
    labels = [np.load(tmp_path / f"out/labels/{name}.npy") for name in UPLOADS]
    assert_statistics(pa.csv.read_csv(tmp_path / "out/cluster_statistics.csv"), labels)
    runner.run_command("reference", *inputs)
    np.testing.assert_array_equal(np.load(tmp_path / "out/labels/b.npy"), labels[1])
    assert not (tmp_path / "out/cluster_statistics.csv").exists()
