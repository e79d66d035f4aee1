"""Runs a verified job on a local cluster, and prints its tasks and the workers' CPU time and memory over time.

Unlike `coded-kmeans benchmark`, it can set the engine count, and record the workers with `perf`.
"""

import argparse
import contextlib
import itertools
import json
import os
import signal
import subprocess
import tempfile
import threading
import time
from pathlib import Path

import psutil

from coded_kmeans.cli.benchmark import measure_job
from coded_kmeans.client.sync_client import Client
from coded_kmeans.client.synthetic import SyntheticData
from coded_kmeans.cluster.directory import initialize_cluster
from coded_kmeans.cluster.launcher import LocalCluster
from coded_kmeans.cluster.readiness import wait_until_ready
from coded_kmeans.evaluation.pauses import PauseSchedule


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__)
    defaults = {"workers": 8, "privacy-threshold": 1, "fault-threshold": 1, "rows": 500_000, "holders": 13}
    for name, default in (defaults | {"iterations": 1, "worker-memory": 5120, "paused-workers": 0}).items():
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument("--engines", type=int, help="Per worker. Default: as many as its cores and memory allow.")
    parser.add_argument("--stored-masks", action="store_true")
    parser.add_argument("--interval", type=float, default=1.0, help="Seconds between samples.")
    parser.add_argument("--perf", metavar="FILE", help="Record this process's CPUs from the seal on.")
    parser.add_argument("--brief", action="store_true", help="Omit the tasks.")
    return parser.parse_args()


def sample_workers(workers):
    """Return the time, the user and system seconds of all processes, and the largest resident size of one worker."""
    user_seconds = system_seconds = resident_bytes = 0
    for worker in workers:
        processes = [worker, *worker.children()]
        user_seconds += sum(each.cpu_times().user for each in processes)
        system_seconds += sum(each.cpu_times().system for each in processes)
        resident_bytes = max(resident_bytes, sum(each.memory_info().rss for each in processes))
    return time.time(), user_seconds, system_seconds, resident_bytes


@contextlib.contextmanager
def record_window(arguments, workers, samples):
    is_finished, samples[:] = threading.Event(), [sample_workers(workers)]

    def sample_until_finished():
        while not is_finished.wait(arguments.interval):
            samples.append(sample_workers(workers))

    with contextlib.ExitStack() as stack:
        if arguments.perf:
            cpus = ",".join(map(str, os.sched_getaffinity(0)))
            perf = subprocess.Popen(["perf", "record", "-q", "-F", "199", "-C", cpus, "-o", arguments.perf])
            stack.enter_context(perf)
            stack.callback(perf.send_signal, signal.SIGINT)
        (thread := threading.Thread(target=sample_until_finished)).start()
        stack.callback(thread.join)
        stack.callback(is_finished.set)
        stack.enter_context(PauseSchedule(arguments.paused_workers, 5.0, 0).pause_workers(workers))
        yield
    samples.append(sample_workers(workers))


def print_timeline(tasks, samples):
    started_at = samples[0][0]
    for task in sorted(tasks, key=lambda task: task.started_at):
        interval = f"{task.started_at - started_at:.1f} to {task.finished_at - started_at:.1f} s"
        print(f"{task.kind} of pass {task.pass_index}: {interval}")
    intervals = [[end - start for start, end in zip(*pair, strict=True)] for pair in itertools.pairwise(samples)]
    print("user cores:", *(f"{user / seconds:.0f}" for seconds, user, _, _ in intervals))
    print("system cores:", *(f"{system / seconds:.0f}" for seconds, _, system, _ in intervals))
    print("largest resident MiB:", max(each[3] for each in samples) >> 20)


def run_benchmark(arguments, directory):
    initialize_cluster(
        directory,
        worker_count=arguments.workers,
        privacy_threshold=arguments.privacy_threshold,
        fault_threshold=arguments.fault_threshold,
        holders=[f"holder-{index:04}" for index in range(arguments.holders)],
        worker_memory_budget_bytes=arguments.worker_memory << 20,
    )
    for path in directory.glob("workers/*/config.toml") if arguments.engines is not None else ():
        path.write_text(f"{path.read_text()}\nengine_count = {arguments.engines}\n")
    data = SyntheticData(int(time.time()), arguments.rows, arguments.holders, feature_count=32, cluster_count=64)
    job, cluster, samples = (
        data.create_job(arguments.iterations, 16, uses_masks=arguments.stored_masks),
        LocalCluster(directory),
        [],
    )
    try:
        cluster.start(detach=False)
        wait_until_ready(directory)
        workers = [psutil.Process(each.pid) for each in cluster.get_processes()["workers"]]
        profiles = directory / "profiles"
        report = measure_job(profiles, data, job, inject_faults=lambda: record_window(arguments, workers, samples))
        with Client(profiles / "admin.toml") as client:
            tasks = [task for each in client.list_jobs() for task in client.list_tasks(each.job_id)]
    finally:
        cluster.stop()
    print_timeline([] if arguments.brief else [task for task in tasks if task.kind != "validate"], samples)
    if not arguments.brief:
        for name, stage in report["stages"].items():
            print(f"{name}: {stage['mean_worker_seconds']:.2f} s, {stage['bytes_per_row_pass']:.0f} B per row-pass")
    names = "verified", "row_passes_per_second", "core_seconds_per_row_pass", "bytes_per_row_pass", "upload_seconds"
    names += "preparation_seconds", "pass_seconds", "update_seconds", "download_seconds", "batch_count"
    print(json.dumps({name: report[name] for name in names if name in report}))


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as directory_name:
        run_benchmark(parse_arguments(), Path(directory_name))
