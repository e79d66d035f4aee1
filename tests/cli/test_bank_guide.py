"""Runs the commands of docs/bank-guide.md, and verifies downloads against files that differ from the upload."""

import os
import re
import subprocess
import sys
from dataclasses import replace
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from coded_kmeans import Client, CodedKMeansError, InvalidInputError
from coded_kmeans.cluster.launcher import LocalCluster
from tests.cli.support import SMALL_CLUSTER

GUIDE = (Path(__file__).parents[2] / "docs/bank-guide.md").read_text()
NORTH, SOUTH = (("--profile", f"practice/profiles/{name}.toml") for name in ("north", "south"))


@pytest.fixture
def run_script(tmp_path):
    def run_commands(commands):
        environment = {**os.environ, "PATH": f"{Path(sys.executable).parent}:{os.environ['PATH']}"}
        arguments = ["bash", "-ec", "".join(commands)]
        process = subprocess.run(arguments, cwd=tmp_path, env=environment, capture_output=True, text=True)
        assert process.returncode == 0, process.stderr
        return process.stdout

    yield run_commands
    LocalCluster(tmp_path / "practice").stop()


def assert_other_rows_are_refused(client, result, accounts, output_directory):
    contents = {path: path.read_bytes() for path in output_directory.iterdir()}
    shifted = accounts.set_column(1, "balance_scaled", pa.array(accounts[1].to_numpy() + (np.arange(10_000) == 9) / 99))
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


def test_guide_runs_as_written(runner, run_script, tmp_path):
    *commands, last_commands = re.findall(r"```sh\n(.*?)```", GUIDE, re.DOTALL)
    output = run_script(commands)
    assert re.search(r"```\n(FILE .*?)```", GUIDE, re.DOTALL)[1] in output
    assert re.search(r"missing holders +north, south", output) and re.search(r"accounts; clipped \d+ values", output)

    runner.run_command(
        "reference", "job.toml", *sorted(tmp_path.glob("accounts/*")), "south.csv", "--output-directory", "ref"
    )
    expected_labels = np.concatenate([np.load(tmp_path / f"ref/labels/{stem}.npy") for stem in ("business", "retail")])
    accounts, labels = pq.read_table(tmp_path / "accounts"), pq.read_table(tmp_path / "result/labels.parquet")
    assert labels.to_pydict() == {
        "account_id": accounts["account_id"].to_pylist(),
        "cluster_label": expected_labels.tolist(),
        "source_file": ["accounts/business.parquet"] * 3000 + ["accounts/retail.parquet"] * 7000,
        "source_row": [*range(3000), *range(7000)],
    }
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
    run_script([last_commands])
    runner.run_command("simulate", "next.toml", "south.csv", *SMALL_CLUSTER, "--output-directory", "simulated")
