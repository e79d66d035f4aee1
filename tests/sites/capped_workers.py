"""Runs a verified job on workers with engines and capped links, and prints when the links idle. It needs root.

The links are the limit only if `cpu_percent`, which omits niced processes, is well below 100.
"""

import argparse
import contextlib
import json
import signal
import sys
import tempfile
import threading
import time
from pathlib import Path

import psutil

from tests.sites.cluster import DEFAULT_PROGRAM, start_site_cluster
from tests.sites.network import SiteSpec, find_missing_requirement, format_public_address

SITE_INDEX = 1
BYTES_PER_MEGABIT = 125_000
REPORTED_KEYS = "verified", "bytes_per_row_pass", "pass_seconds", "update_seconds", "batch_count", "mask_coverage"


def parse_arguments():
    parser = argparse.ArgumentParser(prog="python -m tests.sites.capped_workers", description=__doc__)
    defaults = {"workers": 20, "threshold": 2, "engines": 4, "worker-memory": 1280, "megabits-per-second": 200}
    for name, default in (defaults | {"paused-workers": 1, "rows": 600_000, "iterations": 2, "seed": 0}).items():
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument("--stored-masks", action="store_true")
    parser.add_argument("--program", type=Path, default=DEFAULT_PROGRAM, help="the coded-kmeans of another commit")
    return parser.parse_args()


@contextlib.contextmanager
def observe_timed_window(cluster, arguments, window):
    network, is_finished, samples = cluster.network, threading.Event(), []

    def sample_links():
        while True:
            samples.append((time.time(), network.read_host_bytes(SITE_INDEX)))
            if is_finished.wait(1):
                return

    network.cap_hosts(SITE_INDEX, arguments.megabits_per_second)
    psutil.cpu_times_percent(percpu=True)
    with cluster.pause_workers([SITE_INDEX], arguments.paused_workers, 5, arguments.seed):
        (thread := threading.Thread(target=sample_links)).start()
        try:
            yield
        finally:
            is_finished.set()
            thread.join()
    percentages = [each.user + each.system + each.softirq for each in psutil.cpu_times_percent(percpu=True)]
    cores, capacity = psutil.Process().cpu_affinity(), arguments.workers * arguments.megabits_per_second

    def compute_percent(first, last):
        return round(100 * (last[1] - first[1]) / (last[0] - first[0]) / (capacity * BYTES_PER_MEGABIT))

    window["start_time"], window["seconds"] = samples[0][0], time.time() - samples[0][0]
    window["cpu_percent"] = sum(percentages[core] for core in cores) / len(cores)
    window["link_percent"] = compute_percent(samples[0], samples[-1])
    window["link_percent_by_second"] = " ".join(map(str, map(compute_percent, samples, samples[1:])))


def run_benchmark(arguments, directory):
    hosts = {
        (SITE_INDEX, number): {"address": format_public_address(SITE_INDEX, number), "operator": f"operator-{number}"}
        for number in range(1, arguments.workers + 2)
    }
    for (_, number), host in hosts.items():
        host |= {"workers": int(number > 1), "coordinator": number == 1}
    options = ["--privacy-threshold", arguments.threshold, "--fault-threshold", arguments.threshold]
    options += ["--group-size", arguments.workers, "--worker-memory", arguments.worker_memory]
    sites, program, window = {SITE_INDEX: SiteSpec(len(hosts))}, arguments.program.absolute(), {}
    with start_site_cluster(
        directory, sites, hosts, *options, program=program, engine_count=arguments.engines
    ) as cluster:
        cluster.wait_until_ready(180)
        job = arguments.rows, 32, 64, arguments.iterations, int(arguments.stored_masks), arguments.seed
        report = cluster.run_timed_job(job, observe_timed_window(cluster, arguments, window), 900)
    window["core_microseconds_per_row_pass"] = 1e6 * report["core_seconds_per_row_pass"]
    text = json.dumps({key: report[key] for key in REPORTED_KEYS if key in report} | window)
    print(json.dumps(json.loads(text, parse_float=lambda value: round(float(value), 1))))


if __name__ == "__main__":
    parsed_arguments = parse_arguments()
    if reason := find_missing_requirement():
        sys.exit(f"error: {reason}")
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # The cluster's processes are detached.
    with tempfile.TemporaryDirectory() as temporary_directory:
        run_benchmark(parsed_arguments, Path(temporary_directory))
