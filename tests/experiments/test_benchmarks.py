"""The scripts that replace parts of the runtime still run the production programs."""

import json
import os
import subprocess
import sys
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[2]


@pytest.mark.parametrize(
    ("kind", "has_checks"), [("direct", True), ("masks", True), ("compact", True), ("direct", False)]
)
def test_local_work_measures_a_batch(kind, has_checks):
    options = "--workers=9", "--threshold=1", "--rows=10000", "--repeats=1"
    environment = os.environ | ({} if has_checks else {"PYTHONPATH": str(ROOT / "experiments/without_checks")})
    command = [sys.executable, ROOT / "benchmarks/local_work.py", kind, *options]
    result = subprocess.run(command, env=environment, capture_output=True, text=True, timeout=300, check=False)
    assert (result.returncode, result.stderr) == (0, "")
    assert {"slices", "total"} <= {line.split()[0] for line in result.stdout.splitlines()}


def test_loopback_worker_measures_a_preparation_and_a_batch():
    options = "--workers=9", "--threshold=1", "--rows=10000", "--repeats=1", "--engines=1"
    command = [sys.executable, ROOT / "benchmarks/loopback_worker.py", "masks", *options]
    result = subprocess.run(command, capture_output=True, text=True, timeout=300, check=False)
    assert result.returncode == 0, result.stderr
    phases = {phase["phase"]: phase for phase in map(json.loads, result.stdout.splitlines())}
    assert phases["preparation"]["MB/s"] > 0
    assert phases["masks"]["MB/s"] > 0
