"""Runs the commands of docs/bank-guide.md, and verifies downloads against files that differ from the upload."""

import json
import re
from dataclasses import replace

import numpy as np
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet as pq
import pytest

from coded_kmeans import Client, CodedKMeansError, InvalidInputError
from coded_kmeans.cluster.launcher import LocalCluster
from tests.cli.support import SMALL_CLUSTER
from tests.support.guides import ROOT, Shell, parse_sections, read_timer_command

GUIDE = ROOT / "docs/bank-guide.md"
OUTCOME_SECTION = "Find the clusters that are fraud"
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
    sections = parse_sections(GUIDE)
    del sections[OUTCOME_SECTION]
    *scripts, last_script = filter(None, sections.values())
    assert re.findall(r"coded-kmeans job create [^)\n]*", "".join(sections.values())) == [read_timer_command()] * 2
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


def test_section_on_outcomes_runs_as_written(shell, tmp_path):
    sections = parse_sections(GUIDE)
    output = shell.run_script(sections["Start a practice cluster (operator)"] + sections[OUTCOME_SECTION])
    first, second = (pq.read_table(tmp_path / f"night-{night}/labels.parquet") for night in (1, 2))
    statistics = pa.csv.read_csv(tmp_path / "night-1/cluster_statistics.csv")
    assert first["is_fraud_rate"].equals(statistics["is_fraud_rate"].take(first["cluster_label"]))
    for labels, fraud_count in ((first, 40), (second, 80)):
        rates = labels["is_fraud_rate"].to_numpy()
        assert len(rates) == 5000 + fraud_count and rates[:5000].max() < 0.03
        np.testing.assert_allclose(rates[5000:], 0.74, atol=0.12)
    assert second["cluster_label"].to_pylist() == first["cluster_label"].to_pylist() + [3] * 40
    assert pq.read_table(tmp_path / "fraud-scores.parquet")["is_fraud_rate"].equals(second["is_fraud_rate"])
    changes = json.loads((tmp_path / "fraud-report/report.json").read_text())["changes"]
    assert (changes["new_clusters"], changes["newly_elevated_clusters"]) == ([3], {"is_fraud": [3]})
    assert re.search(r"\n3 .* 40 .*new, newly elevated is_fraud\n", output)
    assert b"is_fraud_rate" in (tmp_path / "fraud-report/cluster_rates.svg").read_bytes()
