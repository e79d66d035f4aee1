"""Runs jobs on one cluster in emulated sites, one for each fault, and prints a line of JSON for each. It needs root.

Every result is compared with the reference. A fault starts before the job is created, and affects the last sites,
which run no coordinator. `rate_ratio` is the job's rate over that of the latest job without a fault.
"""

import argparse
import contextlib
import json
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import psutil

from coded_kmeans.planning.timing import count_paused_workers
from tests.sites.cluster import DEFAULT_PROGRAM, start_site_cluster
from tests.sites.network import SiteSpec, find_missing_requirement, format_public_address

FAULTS = {
    "none": (),
    "paused": ("paused",),
    "site-down": ("site-down",),
    "site-down-paused": ("site-down", "paused"),
    "slow-site": ("slow-site",),
    "pair-partition": ("pair-partition",),
}
SLOW_SITE_FACTOR = 0.1
REPORTED_KEYS = "row_passes_per_second", "seal_to_download_seconds", "upload_seconds", "bytes_per_row_pass", "verified"


def parse_arguments():
    parser = argparse.ArgumentParser(prog="python -m tests.sites", description=__doc__)
    parser.add_argument("--fault", dest="faults", choices=FAULTS, action="append", help="repeatable; default: none")
    parser.add_argument("--program", type=Path, default=DEFAULT_PROGRAM, help="the coded-kmeans of another commit")
    parser.add_argument("--sites", type=int, default=10)
    parser.add_argument("--workers-per-site", type=int, default=2)
    parser.add_argument("--control-sites", type=int, default=3, help="each runs a coordinator; several also run etcd")
    parser.add_argument("--privacy-threshold", type=int, default=2)
    parser.add_argument("--fault-threshold", type=int, help="default: the choice of `cluster init`")
    parser.add_argument("--worker-memory", type=int, default=1024, metavar="MIB")
    parser.add_argument("--round-trip-milliseconds", type=float, default=30)
    parser.add_argument("--uplink-megabits-per-second", type=float, default=100)
    parser.add_argument("--pause-seconds", type=float, default=5, help="the interval at which other workers pause")
    parser.add_argument("--rows", type=int, default=20_000)
    parser.add_argument("--features", type=int, default=32)
    parser.add_argument("--clusters", type=int, default=64)
    parser.add_argument("--iterations", type=int, default=1)
    parser.add_argument("--timeout", type=float, default=600, metavar="SECONDS", help="for each job")
    return parser.parse_args()


@contextlib.contextmanager
def inject_fault(cluster, parts, arguments):
    network, last_index = cluster.network, arguments.sites
    with contextlib.ExitStack() as cleanup:
        cleanup.callback(network.heal_network)
        if "site-down" in parts:
            network.isolate_site(last_index)
        if "pair-partition" in parts:
            network.partition_sites([last_index - 1], [last_index])
        if "slow-site" in parts:
            network.set_uplink(last_index, SLOW_SITE_FACTOR * arguments.uplink_megabits_per_second)
            cleanup.callback(network.set_uplink, last_index, arguments.uplink_megabits_per_second)
        if "paused" in parts:
            site_indexes = range(1, last_index + ("site-down" not in parts))
            paused_count = count_paused_workers(arguments.sites * arguments.workers_per_site)
            cleanup.enter_context(cluster.pause_workers(site_indexes, paused_count, arguments.pause_seconds))
        yield


def measure_job(cluster, fault, arguments):
    """The uplinks' bytes and the CPU use cover the whole command, from the job's creation to the verification."""
    network, site_indexes = cluster.network, range(1, arguments.sites + 1)
    cluster.wait_until_ready(120)
    initial_bytes, start_time = list(map(network.read_sent_bytes, site_indexes)), time.monotonic()
    psutil.cpu_percent(percpu=True)
    with inject_fault(cluster, FAULTS[fault], arguments):
        sizes = arguments.rows, arguments.features, arguments.clusters, arguments.iterations
        report = cluster.run_job(*sizes, timeout_seconds=arguments.timeout)
    percentages, cores = psutil.cpu_percent(percpu=True), psutil.Process().cpu_affinity()
    return {
        "fault": fault,
        **{key: report[key] for key in REPORTED_KEYS},
        "command_seconds": time.monotonic() - start_time,
        "cpu_percent": sum(percentages[core] for core in cores) / len(cores),
        "uplink_bytes": [network.read_sent_bytes(index) - initial_bytes[index - 1] for index in site_indexes],
    }


def run_benchmark(arguments, directory):
    site = SiteSpec(1, arguments.round_trip_milliseconds, arguments.uplink_megabits_per_second)
    sites = dict.fromkeys(range(1, arguments.sites + 1), site)
    hosts = {
        (index, 1): {
            "address": format_public_address(index),
            "operator": f"operator-{index}",
            "workers": arguments.workers_per_site,
            "coordinator": index <= arguments.control_sites,
            "etcd": index <= arguments.control_sites > 1,
        }
        for index in sites
    }
    options = ["--privacy-threshold", arguments.privacy_threshold, "--worker-memory", arguments.worker_memory]
    options += ["--group-size", arguments.sites * arguments.workers_per_site]
    if arguments.fault_threshold is not None:
        options += ["--fault-threshold", arguments.fault_threshold]
    with start_site_cluster(directory, sites, hosts, *options, program=arguments.program.absolute()) as cluster:
        baseline_rate = None
        for fault in arguments.faults or ["none"]:
            report = measure_job(cluster, fault, arguments)
            rate = report["row_passes_per_second"]
            baseline_rate = rate if fault == "none" else baseline_rate
            print(json.dumps(report | {"rate_ratio": baseline_rate and rate / baseline_rate}), flush=True)


if __name__ == "__main__":
    parsed_arguments = parse_arguments()
    if reason := find_missing_requirement():
        sys.exit(f"error: {reason}")
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # The cluster's processes are detached.
    with tempfile.TemporaryDirectory() as temporary_directory:
        try:
            run_benchmark(parsed_arguments, Path(temporary_directory))
        except (RuntimeError, subprocess.TimeoutExpired) as error:
            sys.exit(f"error: {error}")
