"""The benchmark changes the groups of a local cluster, and fails unless all downloads stay the same."""

import json
import subprocess
import sys
from pathlib import Path

SCRIPT = Path(__file__).parents[2] / "benchmarks/result_transfer.py"


def test_benchmark_transfers_results_to_two_groups():
    options = "--old-workers=4", "--rows=2000", "--jobs=2", "--iterations=2", "--workers=8", "--groups=2"
    result = subprocess.run(
        [sys.executable, SCRIPT, *options], capture_output=True, text=True, timeout=300, check=False
    )
    assert result.returncode == 0, result.stderr
    report = json.loads(result.stdout.splitlines()[-1])
    assert report["sent_bytes"] > report["new_share_bytes"] > report["old_share_bytes"] > 0
