"""Runs a verified job on six local workers, and prints the errors of its estimated finish over the remaining time."""

import argparse
import contextlib
import tempfile
import threading
import time
from pathlib import Path

from coded_kmeans.cli.benchmark import measure_job
from coded_kmeans.client.sync_client import Client
from coded_kmeans.client.synthetic import SyntheticData
from coded_kmeans.cluster.directory import initialize_cluster
from coded_kmeans.cluster.launcher import LocalCluster
from coded_kmeans.cluster.readiness import wait_until_ready

POLL_SECONDS = 0.5


@contextlib.contextmanager
def record_statuses(profile, history):
    is_finished = threading.Event()

    def poll_status():
        while not is_finished.wait(POLL_SECONDS):
            status = client.get_status("latest")
            history.append((time.time(), status))

    with Client(profile) as client:
        (thread := threading.Thread(target=poll_status)).start()
        try:
            yield
        finally:
            is_finished.set()
            thread.join()
        history.append((time.time(), client.get_status("latest")))


def run_benchmark(arguments, directory):
    initialize_cluster(
        directory,
        worker_count=6,
        privacy_threshold=1,
        fault_threshold=1,
        holders=["holder-0000", "holder-0001"],
        worker_memory_budget_bytes=512 << 20,
        mask_storage_bytes=arguments.mask_storage << 20,
    )
    data = SyntheticData(int(time.time()), arguments.rows, 2, feature_count=8, cluster_count=32)
    job, profiles, history = data.create_job(arguments.iterations, uses_masks=True), directory / "profiles", []
    windows = iter([contextlib.nullcontext(), record_statuses(profiles / "admin.toml", history)])
    cluster = LocalCluster(directory)
    try:
        cluster.start(detach=False)
        wait_until_ready(directory)
        report = measure_job(profiles, data, job, inject_faults=windows.__next__)
    finally:
        cluster.stop()
    print(f"verified {report['verified']}, masks {report['mask_coverage']:.0%}, passes", end=" ")
    print(*(f"{seconds:.1f}" for seconds in report["pass_seconds"]))
    end_time, ranges = history[-1][1].ended_at, []
    for iteration in range(arguments.iterations):
        errors = [
            (status.estimated_finish - now) / (end_time - now) - 1
            for now, status in history
            if status.estimated_finish and status.committed_iteration == iteration and now < end_time
        ]
        ranges.append(f"{100 * min(errors):+.0f}..{100 * max(errors):+.0f}" if errors else "none")
    print("errors in % by committed iteration:", *ranges)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rows", type=int, default=60_000)
    parser.add_argument("--iterations", type=int, default=10)
    parser.add_argument("--mask-storage", type=int, default=110, metavar="MIB")
    with tempfile.TemporaryDirectory() as directory_name:
        run_benchmark(parser.parse_args(), Path(directory_name))
