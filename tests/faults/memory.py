"""Measures every worker's peak resident memory while S workers fall behind in a job of full batches.

Usage: python -m tests.faults.memory [--group N T S] [--worker-memory MIB] [--seconds N] [FAULT ...]

The exit status is 1 if a worker exceeds its budget. The histories' budget is smaller than the interpreter.
"""

import argparse
import re
import shutil
import sys
import time
from contextlib import contextmanager
from pathlib import Path

import psutil

from coded_kmeans import Client
from coded_kmeans.api.config import ClusterConfig, load_config
from coded_kmeans.cli.output.progress import show_progress
from coded_kmeans.client.synthetic import SyntheticData
from coded_kmeans.evaluation.holders import create_holders, upload_all
from coded_kmeans.evaluation.local_cluster import LocalClusterOptions
from coded_kmeans.evaluation.pauses import PauseSchedule
from coded_kmeans.planning.sizing import choose_batch_block_limit
from tests.cli.support import wait_until

BATCHES_PER_PASS = 6
HOLDER_COUNT, FEATURE_COUNT, CLUSTER_COUNT = 4, 8, 64
ROTATION_SECONDS = 5
THROTTLED_PAUSE_SECONDS, THROTTLED_RUN_SECONDS = 0.4, 0.05
TIMEOUT_SECONDS = 300


def get_workers(cluster):
    return [psutil.Process(each.pid) for each in cluster.get_processes()["workers"]]


def inject_no_fault(cluster, worker_count, seconds):
    time.sleep(seconds / 4)


def pause_workers(cluster, worker_count, seconds):
    with PauseSchedule(worker_count, None, 0).pause_workers(get_workers(cluster)):
        time.sleep(seconds)


def rotate_pauses(cluster, worker_count, seconds):
    with PauseSchedule(worker_count, ROTATION_SECONDS, 1).pause_workers(get_workers(cluster)):
        time.sleep(seconds)


def throttle_workers(cluster, worker_count, seconds):
    """The workers have enough CPU time to receive their frames and send heartbeats, but not to follow the runs."""
    deadline, workers = time.monotonic() + seconds, get_workers(cluster)
    while time.monotonic() < deadline:
        with PauseSchedule(worker_count, None, 2).pause_workers(workers):
            time.sleep(THROTTLED_PAUSE_SECONDS)
        time.sleep(THROTTLED_RUN_SECONDS)


def wipe_workers(cluster, worker_count, seconds):
    """The workers receive the frames of every attempt while they wait for the repair of its inputs."""
    for index, worker in enumerate(get_workers(cluster)[:worker_count]):
        worker.kill()
        worker.wait(TIMEOUT_SECONDS)
        shutil.rmtree(cluster.directory / "workers" / str(index) / "data")
    cluster.start(detach=False)
    time.sleep(seconds)


FAULTS = {
    each.__name__: each for each in (inject_no_fault, pause_workers, rotate_pauses, throttle_workers, wipe_workers)
}


def read_peak_bytes(worker):
    """Return the sum of the peaks of the worker process and of its engines, which bounds their common peak."""
    statuses = (Path(f"/proc/{each.pid}/status").read_text() for each in (worker, *worker.children()))
    return sum(int(re.search(r"VmHWM:\s*(\d+) kB", status)[1]) for status in statuses) * 2**10


def reset_peak_bytes(worker):
    for process in (worker, *worker.children()):
        Path(f"/proc/{process.pid}/clear_refs").write_text("5")


@contextmanager
def run_long_job(cluster):
    """Yield a function that returns once further batches with half of the rows have finished."""
    config = load_config(cluster.directory / "cluster.toml", ClusterConfig)
    job = SyntheticData(0, HOLDER_COUNT, HOLDER_COUNT, FEATURE_COUNT, CLUSTER_COUNT).create_job(iteration_count=100)
    batch_row_count = choose_batch_block_limit(config, job.parameters) * config.group.block_row_count
    data = SyntheticData(0, BATCHES_PER_PASS * batch_row_count, HOLDER_COUNT, FEATURE_COUNT, CLUSTER_COUNT)
    holders = create_holders(cluster.directory / "profiles", list(map(data.get_source, range(HOLDER_COUNT))))
    with Client(cluster.directory / "profiles/admin.toml") as admin:
        job_id = admin.create_job(job)
        upload_all(holders, job_id, show_progress)
        admin.seal_job(job_id)

        def wait_for_batches():
            expected_count = admin.get_status(job_id).completed_row_passes + data.row_count // 2
            wait_until(lambda: admin.get_status(job_id).completed_row_passes >= expected_count, TIMEOUT_SECONDS)

        yield wait_for_batches


def measure_peaks(options, fault_names, seconds):
    """Yield each fault's name and the workers' peak bytes, from its start until further batches have followed it."""
    with options.start_cluster(HOLDER_COUNT, show_progress) as cluster, run_long_job(cluster) as wait_for_batches:
        for name in fault_names:
            FAULTS[name](cluster, options.fault_threshold, seconds)
            wait_for_batches()
            yield name, list(map(read_peak_bytes, get_workers(cluster)))
            for worker in get_workers(cluster):
                reset_peak_bytes(worker)


def run_command():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("faults", nargs="*", help=f"by default all of: {', '.join(FAULTS)}")
    parser.add_argument("--group", nargs=3, type=int, default=(12, 1, 3), metavar=("N", "T", "S"))
    parser.add_argument("--worker-memory", type=int, default=512, help="each worker's budget in MiB")
    parser.add_argument("--seconds", type=float, default=30, help="the duration of each fault")
    arguments = parser.parse_args()
    if unknown_names := set(arguments.faults).difference(FAULTS):
        parser.error(f"unknown faults: {sorted(unknown_names)}")
    budget_bytes, is_exceeded = arguments.worker_memory * 2**20, False
    options = LocalClusterOptions(*arguments.group, arguments.group[0], budget_bytes)
    for name, peaks in measure_peaks(options, arguments.faults or FAULTS, arguments.seconds):
        is_exceeded |= max(peaks) > budget_bytes
        print(
            f"{name}: {max(peaks) / budget_bytes:.0%} of the budget; MiB {[each >> 20 for each in peaks]}", flush=True
        )
    sys.exit(is_exceeded)


if __name__ == "__main__":
    run_command()
