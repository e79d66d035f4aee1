"""`reference` for a holder with several uploads."""

import json
import subprocess
import sys

import numpy as np
import pytest

JOB = 'initial_centers = "centers.npy"\niteration_count = 1\nlower_bounds = 0\nupper_bounds = 100\n'


def run_reference(directory, *options):
    """Cluster 1 has 20 rows of each of the first two paths, and one row of the third."""
    near_rows, far_rows = (np.random.default_rng(0).uniform(low, low + 10, (20, 2)) for low in (0, 80))
    (directory / "job.toml").write_text(JOB)
    np.save(directory / "centers.npy", [[5.0, 5.0], [85.0, 85.0]])
    np.save(directory / "cards.npy", np.vstack([near_rows, far_rows]))
    np.save(directory / "loans.npy", np.vstack([near_rows + 1, far_rows + 1]))
    np.save(directory / "south.npy", np.vstack([near_rows + 2, far_rows[:1] + 2]))
    arguments = ["reference", "job.toml", "cards.npy", "loans.npy", "south.npy", "--output-directory", "out", *options]
    command = [sys.executable, "-m", "coded_kmeans", *arguments, "--save-state", "state.json"]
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
