"""`reference` for a holder with several uploads."""

import json
import subprocess
import sys

import numpy as np
import pytest

from coded_kmeans.client.job_file import load_job
from coded_kmeans.lloyd.reference import Reference

JOB = 'initial_centers = "centers.npy"\niteration_count = 1\nlower_bounds = 0\nupper_bounds = 100\n'


def run_reference(directory, *options):
    """Cluster 1 has 20 rows of each of the first two paths, and one row of the third."""
    near_rows, far_rows = (np.random.default_rng(0).uniform(low, low + 10, (20, 2)) for low in (0, 80))
    (directory / "job.toml").write_text(JOB)
    np.save(directory / "centers.npy", [[5.0, 5.0], [85.0, 85.0]])
    np.save(directory / "cards.npy", np.vstack([near_rows, far_rows]))
    np.save(directory / "loans.npy", np.vstack([near_rows + 1, far_rows + 1]))
    np.save(directory / "south.npy", np.vstack([near_rows + 2, far_rows[:1] + 2]))
    arguments = ["reference", "job.toml", "cards.npy", "loans.npy", "south.npy", "--output-directory", "out"]
    command = [sys.executable, "-m", "coded_kmeans", *arguments, "--save-state", "state.json", *options]
    return subprocess.run(command, cwd=directory, capture_output=True, text=True, check=False)


@pytest.mark.parametrize(
    ("options", "expected_holders", "expected_clusters"),
    [([], ["cards", "loans", "south"], []), (["--holders", "north,north,south"], ["north", "south"], [1])],
)
def test_release_rule_counts_the_uploads_of_one_holder_together(tmp_path, options, expected_holders, expected_clusters):
    completed = run_reference(tmp_path, *options)
    assert completed.returncode == 0, completed.stderr
    assert json.loads((tmp_path / "out/result.json").read_text())["withheld_clusters"] == expected_clusters
    assert json.loads((tmp_path / "state.json").read_text())["holders"] == expected_holders


@pytest.mark.parametrize("holder_list", ["north,south", "north,,south"])
def test_each_path_needs_a_holder(tmp_path, holder_list):
    completed = run_reference(tmp_path, "--holders", holder_list)
    assert completed.returncode == 2
    assert "one name for each of the 3 paths" in completed.stderr


def test_more_than_128_equally_long_uploads_are_ordered_by_holder_and_name(tmp_path):
    (tmp_path / "job.toml").write_text(
        "cluster_count = 4\nfeature_count = 1\niteration_count = 1\nlower_bounds = 0\nupper_bounds = 100\n"
    )
    generator = np.random.default_rng(0)
    uploads = [(f"h{index % 3}", f"u{index}.npy", generator.uniform(0, 100, (2, 1))) for index in range(129)]
    for _, name, rows in uploads:
        np.save(tmp_path / name, rows)
    holders, names, _ = zip(*uploads, strict=True)
    arguments = ["reference", "job.toml", *names, "--holders", ",".join(holders), "--output-directory", "out"]
    subprocess.run([sys.executable, "-m", "coded_kmeans", *arguments], cwd=tmp_path, check=True)

    ordered = [rows for _, _, rows in sorted(uploads)]
    parameters = load_job(tmp_path / "job.toml").parameters
    expected = Reference.create_from_uploads(parameters, [(len(rows), [rows]) for rows in ordered], 3)
    expected.run_iteration(ordered[:43], ordered[43:86], ordered[86:], is_final=True)
    assert np.load(tmp_path / "out/quantized_centers.npy").tolist() == expected.released_quantized_centers.tolist()


@pytest.mark.parametrize("name", ["south.npy", "centers.npy", "job.toml"])
def test_state_file_replaces_no_input(tmp_path, name):
    completed = run_reference(tmp_path, "--save-state", name)
    assert completed.returncode == 2 and "must not be an input" in completed.stderr
    assert not (tmp_path / name).read_bytes().startswith(b"{")
