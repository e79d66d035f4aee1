"""The scripts that replace parts of the runtime still run the production programs."""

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
