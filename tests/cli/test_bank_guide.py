"""Runs the commands of docs/bank-guide.md, and verifies downloads against files that differ from the upload."""

import re
from dataclasses import replace

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from coded_kmeans import Client, CodedKMeansError, InvalidInputError
from coded_kmeans.cluster.launcher import LocalCluster
from tests.cli.support import SMALL_CLUSTER
from tests.support.guides import ROOT, Shell, parse_sections, read_timer_command

GUIDE = ROOT / "docs/bank-guide.md"
NORTH, SOUTH = (("--profile", f"practice/profiles/{name}.toml") for name in ("north", "south"))


@pytest.fixture
def shell(tmp_path):
    yield Shell(tmp_path)
    LocalCluster(tmp_path / "practice").stop()


def assert_other_rows_are_refused(client, result, accounts, output_directory):
    contents = {path: path.read_bytes() for path in output_directory.iterdir()}
    shifted = accounts.set_column(1, "balance", pa.array(accounts[1].to_numpy() * (1 + (np.arange(10_000) == 9) / 99)))
    for data, message in (
        (accounts.slice(1), "there are 9999 rows"),
        (accounts.take(np.arange(10_000)[::-1]), "the row count matches"),
        (shifted, "the row count matches"),
    ):
        with pytest.raises(InvalidInputError, match=message):
            client.verify_result(result, data, output_directory=output_directory, id_column="account_id")
    wrong_labels = {"accounts": result.labels_ ^ (np.arange(10_000) == 5)}
    with pytest.raises(CodedKMeansError, match="1 of 10000 downloaded labels"):
        client.verify_result(replace(result, labels_by_upload=wrong_labels), accounts)
    assert {path: path.read_bytes() for path in output_directory.iterdir()} == contents


def test_guide_runs_as_written(runner, shell, tmp_path):
    *scripts, last_script = filter(None, parse_sections(GUIDE).values())
    assert re.findall(r"coded-kmeans job create [^)\n]*", GUIDE.read_text()) == [read_timer_command()] * 2
    output = shell.run_script("".join(scripts))
    assert re.search(r"```\n(FILE .*?)```", GUIDE.read_text(), re.DOTALL)[1] in output
    assert re.search(r"missing holders +north, south", output) and re.search(r"accounts; clipped \d+ values", output)

    runner.run_command("reference", "practice/job.toml", "accounts", "south.csv", "--output-directory", "ref")
    expected_labels = np.load(tmp_path / "ref/labels/accounts.npy")
    accounts, labels = pq.read_table(tmp_path / "accounts"), pq.read_table(tmp_path / "result/labels.parquet")
    assert labels.drop_columns(["center_distance", "is_center_withheld", "own_cluster_fraction"]).to_pydict() == {
        "account_id": accounts["account_id"].to_pylist(),
        "cluster_label": expected_labels.tolist(),
        "source_file": ["accounts/business.parquet"] * 3000 + ["accounts/retail.parquet"] * 7000,
        "source_row": [*range(3000), *range(7000)],
    }
    expected_fractions = (np.bincount(expected_labels) / 10_000)[expected_labels]
    np.testing.assert_array_equal(labels["own_cluster_fraction"], expected_fractions)
    columns = ["account_id", "cluster_label", "center_distance", "own_cluster_fraction"]
    scores = pq.read_table(tmp_path / "scores.parquet").drop_columns(["is_center_estimated", "is_label_uncertain"])
    assert scores.rename_columns(columns) == labels.select(columns)
    with Client(tmp_path / NORTH[1]) as client:
        result = client.download("nightly")
        assert {upload.clipped_value_count for upload in client.get_status("nightly").uploads} == {0}
        np.testing.assert_array_equal(result.predict(accounts), expected_labels)
        assert client.verify_result(result, accounts) == "accounts"
        assert_other_rows_are_refused(client, result, accounts, tmp_path / "result")

    download = ("download", "nightly", "--output-directory", "south", *SOUTH)
    runner.run_command(*download, "--verify", "south.csv", "--id-column", "account_id")
    assert pq.read_table(tmp_path / "south/labels.parquet")["account_id"][0].as_py() == "0300000000"
    assert "not the rows uploaded" in runner.read_error(*download, "--verify", "accounts")
    assert "needs --verify" in runner.read_error(*download, "--id-column", "account_id")
    runner.run_command(*download, "--iteration", 1)
    assert not (tmp_path / "south/labels.parquet").exists()
    assert re.search(f"initial centers +job {result.job_id}", shell.run_script(last_script))
    runner.run_command("simulate", "practice/job.toml", "south.csv", *SMALL_CLUSTER, "--output-directory", "simulated")
