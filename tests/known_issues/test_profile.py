"""A profile on a mount that hangs."""

import os
import subprocess
import sys

import pytest


@pytest.mark.xfail(strict=True, raises=subprocess.TimeoutExpired, reason="the timeout starts after the profile is read")
def test_timeout_ends_participate_while_the_read_of_its_profile_blocks(tmp_path):
    os.mkfifo(profile_path := tmp_path / "profile.toml")
    (tmp_path / "rows.npy").touch()
    options = "--output-directory", tmp_path / "result", "--timeout", "1", "--profile", profile_path
    command = sys.executable, "-m", "coded_kmeans", "participate", "nightly", tmp_path / "rows.npy", *options
    assert subprocess.run(command, capture_output=True, timeout=8, check=False).returncode == 1
