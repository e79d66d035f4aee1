"""Clients in processes whose main thread has returned, or whose read of the input never does."""

import os
import subprocess
import sys

import numpy as np
import pytest

from coded_kmeans import JobSpec
from tests.coordinator.support import start_cluster

THREAD_SCRIPT = """
import sys, threading
from coded_kmeans import Client

def upload_rows(client):
    threading.main_thread().join()
    with client:
        print(client.upload(*sys.argv[2:]).row_count)

threading.Thread(target=upload_rows, args=[Client(sys.argv[1])]).start()
"""


@pytest.fixture(scope="module")
def profile_and_job():
    with start_cluster() as cluster:
        job = JobSpec.create(initial_centers=np.eye(2), iteration_count=1, lower_bounds=0, upper_bounds=9)
        yield cluster.directory / "profiles/a.toml", cluster.admin.create_job(job)


def run_python(*arguments):
    return subprocess.run([sys.executable, *arguments], capture_output=True, text=True, timeout=120, check=False)


def test_thread_uploads_after_the_main_thread_has_returned(profile_and_job, tmp_path):
    (tmp_path / "a.csv").write_text("x,y\n1,2\n4,7\n")
    process = run_python("-c", THREAD_SCRIPT, *profile_and_job, tmp_path)
    assert process.stdout == "2\n", process.stderr


def test_timeout_ends_participate_while_a_read_blocks(profile_and_job, tmp_path):
    os.mkfifo(path := tmp_path / "a.npy")
    options = "--output-directory", tmp_path / "result", "--timeout", "3", "--profile"
    process = run_python("-m", "coded_kmeans", "participate", *options, *profile_and_job, path)
    assert process.returncode == 1 and "timed out after 3 seconds" in process.stderr


BLOCKED_STAT_SCRIPT = """
import os, time
from coded_kmeans.cli.main import main
from coded_kmeans.client import sync_client

def block_mount(function):
    return lambda path, **options: time.sleep(600) if "hung-mount" in str(path) else function(path, **options)

os.stat, os.lstat = block_mount(os.stat), block_mount(os.lstat)
sync_client.BLOCKED_READ_TIMEOUT_SECONDS = 0
main()
"""


def test_timeout_ends_participate_while_stat_blocks(profile_and_job, tmp_path):
    options = "--output-directory", tmp_path / "hung-mount/result", "--timeout", "1", "--profile"
    path = tmp_path / "hung-mount/a.npy"
    process = run_python("-c", BLOCKED_STAT_SCRIPT, "participate", *options, *profile_and_job, path)
    assert process.returncode == 1 and "timed out after 1 seconds" in process.stderr
