"""Runs jobs on one cluster in emulated sites, one for each fault, and prints a line of JSON for each. It needs root.

Every result is compared with the reference. A fault affects the last sites, which run no coordinator. The timed window
is from the seal to the job's success. `rate_ratio` is the job's rate over that of the latest job without a fault.
`uplink_utilization` is the mean of the sites without a fault, with all headers. The uplinks are the limit only if
`cpu_percent`, which omits niced processes, is well below 100.
Several copies of this command can run at once, each on its own cores.
"""

import argparse
import contextlib
import json
import os
import shutil
import signal
import statistics
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

import psutil

from coded_kmeans.planning.timing import count_paused_workers
from tests.sites.cluster import DEFAULT_PROGRAM, start_site_cluster
from tests.sites.network import SiteSpec, find_missing_requirement, format_public_address

FAULTS = {
    "none": (),
    "paused": ("paused",),
    "threshold-paused": ("threshold-paused",),
    "site-down": ("site-down",),
    "site-down-paused": ("site-down", "paused"),
    "site-killed": ("site-killed",),
    "site-killed-paused": ("site-killed", "paused"),
    "site-wiped": ("site-wiped",),
    "slow-site": ("slow-site",),
    "slow-site-paused": ("slow-site", "paused"),
    "pair-partition": ("pair-partition",),
}
SITE_FAULTS = {"site-down", "site-killed", "site-wiped", "slow-site"}
SLOW_SITE_FACTOR = 0.1
SETUP_MEGABITS_PER_SECOND = 10_000
BYTES_PER_MEGABIT = 125_000
REPORTED_KEYS = (
    *("verified", "bytes_per_row_pass", "repair_bytes", "pass_seconds", "update_seconds", "batch_count"),
    *("download_seconds", "upload_seconds", "preparation_seconds", "preparation_bytes_per_row_pass"),
    *("mask_worker_bytes", "mask_coverage", "peak_worker_bytes"),
)


def parse_arguments():
    parser = argparse.ArgumentParser(prog="python -m tests.sites", description=__doc__)
    parser.add_argument("--fault", dest="faults", choices=FAULTS, action="append", help="repeatable; default: none")
    parser.add_argument("--fault-delay", type=float, default=0, metavar="SECONDS", help="after the seal, or before it")
    parser.add_argument("--program", type=Path, default=DEFAULT_PROGRAM, help="the coded-kmeans of another commit")
    parser.add_argument("--sites", type=int, default=10)
    parser.add_argument("--workers-per-site", type=int, default=2)
    parser.add_argument("--control-sites", type=int, default=3, help="each runs a coordinator; several also run etcd")
    parser.add_argument("--privacy-threshold", type=int, default=2)
    parser.add_argument("--fault-threshold", type=int, help="default: the choice of `cluster init`")
    parser.add_argument("--worker-memory", type=int, default=1024, metavar="MIB")
    parser.add_argument("--round-trip-milliseconds", type=float, default=30)
    parser.add_argument("--uplink-megabits-per-second", type=float, default=50)
    parser.add_argument("--list-sites", action="store_true", help="put the uplinks into the inventory (from 0.5.0)")
    parser.add_argument("--capped-setup", action="store_true", help="also limit the upload and the preparation")
    parser.add_argument("--pause-seconds", type=float, default=5, help="the interval at which other workers pause")
    parser.add_argument("--stored-masks", action="store_true")
    parser.add_argument("--slice-factor", type=int, default=1, help="divides the least size of a slice")
    parser.add_argument("--rows", type=int, default=40_000)
    parser.add_argument("--features", type=int, default=32)
    parser.add_argument("--clusters", type=int, default=64)
    parser.add_argument("--iterations", type=int, default=1)
    parser.add_argument("--seed", type=int, default=0, help="of the data and the pauses")
    parser.add_argument("--timeout", type=float, default=600, metavar="SECONDS", help="for each job")
    parser.add_argument("--timeline", action="store_true", help="report the sent percentage of the uplinks by second")
    parser.add_argument("--stages", action="store_true", help="report the bytes per row and pass of each stage")
    parser.add_argument("--log-directory", type=Path, help="receives the logs of the cluster's processes")
    parser.add_argument("--trace-directory", type=Path, help="receives the input of tests.sites.step_trace")
    return parser.parse_args()


def start_fault(cluster, parts, arguments, cleanup):
    network, last_index = cluster.network, arguments.sites
    cleanup.callback(network.heal_network)
    if "site-down" in parts:
        network.isolate_site(last_index)
    if "site-killed" in parts:
        cluster.kill_workers((last_index, 1))
        cleanup.callback(cluster.start_hosts, [(last_index, 1)])
    if "site-wiped" in parts:
        cluster.kill_workers((last_index, 1))
        cluster.wipe_workers((last_index, 1))
        cluster.start_hosts([(last_index, 1)])
    if "pair-partition" in parts:
        network.partition_sites([last_index - 1], [last_index])
    if "slow-site" in parts:
        network.set_uplink(last_index, SLOW_SITE_FACTOR * arguments.uplink_megabits_per_second)
    if "paused" in parts or "threshold-paused" in parts:
        paused_count = count_paused_workers(arguments.sites * arguments.workers_per_site)
        paused_count = paused_count if "paused" in parts else arguments.fault_threshold
        site_indexes = list_healthy_sites(parts, arguments)
        cleanup.enter_context(
            cluster.pause_workers(site_indexes, paused_count, arguments.pause_seconds, arguments.seed)
        )


def list_healthy_sites(parts, arguments):
    return range(1, arguments.sites + SITE_FAULTS.isdisjoint(parts))


@contextlib.contextmanager
def inject_fault(cluster, parts, arguments):
    with contextlib.ExitStack() as cleanup:
        timer = threading.Timer(arguments.fault_delay, start_fault, (cluster, parts, arguments, cleanup))
        timer.start()
        try:
            if arguments.fault_delay <= 0:
                timer.join()
                time.sleep(-arguments.fault_delay)
            yield
        finally:
            timer.cancel()
            timer.join()


@contextlib.contextmanager
def record_timeline(network, site_indexes, bytes_per_second, percentages):
    finished = threading.Event()

    def sample_uplinks():
        previous_bytes, previous_time = sum(map(network.read_sent_bytes, site_indexes)), time.monotonic()
        while not finished.wait(1):
            byte_count, now = sum(map(network.read_sent_bytes, site_indexes)), time.monotonic()
            capacity_bytes = len(site_indexes) * bytes_per_second * (now - previous_time)
            percentages.append(round(100 * (byte_count - previous_bytes) / capacity_bytes))
            previous_bytes, previous_time = byte_count, now

    (thread := threading.Thread(target=sample_uplinks)).start()
    try:
        yield
    finally:
        finished.set()
        thread.join()


def measure_job(cluster, fault, arguments):
    network, parts, window = cluster.network, FAULTS[fault], {"timeline": []}
    site_indexes, megabits_per_second = list_healthy_sites(parts, arguments), arguments.uplink_megabits_per_second
    bytes_per_second = megabits_per_second * BYTES_PER_MEGABIT

    def set_uplinks(rate):
        for site_index in range(1, arguments.sites + 1):
            network.set_uplink(site_index, rate)

    @contextlib.contextmanager
    def observe_timed_window():
        set_uplinks(megabits_per_second)
        with (
            inject_fault(cluster, parts, arguments),
            record_timeline(network, site_indexes, bytes_per_second, window["timeline"]),
        ):
            initial_bytes = statistics.fmean(map(network.read_wire_bytes, site_indexes))
            psutil.cpu_times_percent(percpu=True)
            start_time = time.time()
            yield
            if arguments.trace_directory:
                with (arguments.trace_directory / "windows.jsonl").open("a") as file:
                    print(json.dumps({"fault": fault, "start": start_time, "end": time.time()}), file=file)
            percentages = [each.user + each.system + each.softirq for each in psutil.cpu_times_percent(percpu=True)]
            window["cpu_percent"] = statistics.fmean(percentages[core] for core in psutil.Process().cpu_affinity())
            window["site_bytes"] = statistics.fmean(map(network.read_wire_bytes, site_indexes)) - initial_bytes
        set_uplinks(SETUP_MEGABITS_PER_SECOND)

    set_uplinks(megabits_per_second if arguments.capped_setup else SETUP_MEGABITS_PER_SECOND)
    arguments.fault_threshold = cluster.wait_until_ready(180)["fault_threshold"]
    sizes = arguments.rows, arguments.features, arguments.clusters, arguments.iterations
    report = cluster.run_timed_job(
        (*sizes, int(arguments.stored_masks), arguments.seed), observe_timed_window(), arguments.timeout
    )
    seconds = report["seal_to_download_seconds"] - report["download_seconds"]
    stages = {name: round(each["bytes_per_row_pass"]) for name, each in report["stages"].items() if each["sent_bytes"]}
    return {
        "fault": fault,
        "fault_threshold": arguments.fault_threshold,
        "seconds": seconds,
        "row_passes_per_second": report["row_pass_count"] / seconds,
        "uplink_utilization": window["site_bytes"] / (bytes_per_second * seconds),
        "site_bytes_per_row_pass": window["site_bytes"] / report["row_pass_count"],
        "cpu_percent": window["cpu_percent"],
        **{key: report[key] for key in REPORTED_KEYS if key in report},
        **({"timeline": window["timeline"]} if arguments.timeline else {}),
        **({"stages": stages} if arguments.stages else {}),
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
    properties = {key: getattr(site, key) for key in ("round_trip_milliseconds", "uplink_megabits_per_second")}
    site_tables = [{"name": host["operator"], **properties} for host in hosts.values()]
    options = ["--privacy-threshold", arguments.privacy_threshold, "--worker-memory", arguments.worker_memory]
    options += ["--group-size", arguments.sites * arguments.workers_per_site]
    if arguments.fault_threshold is not None:
        options += ["--fault-threshold", arguments.fault_threshold]
    inventory, program = {"sites": site_tables} if arguments.list_sites else {}, arguments.program.absolute()
    with start_site_cluster(directory, sites, hosts, *options, inventory=inventory, program=program) as cluster:
        baseline_rate = None
        for fault in arguments.faults or ["none"]:
            report = measure_job(cluster, fault, arguments)
            rate = report["row_passes_per_second"]
            baseline_rate = rate if fault == "none" else baseline_rate
            text = json.dumps({"fault": fault, "rate_ratio": baseline_rate and rate / baseline_rate} | report)
            print(json.dumps(json.loads(text, parse_float=lambda value: round(float(value), 3))), flush=True)
            if not report["verified"]:
                raise RuntimeError(f"the result with fault {fault!r} differs from the reference")


def copy_logs(directory, log_directory):
    log_directory.mkdir(parents=True, exist_ok=True)
    for path in directory.glob("cluster/hosts/**/*.log"):
        shutil.copy(path, log_directory / "-".join(path.relative_to(directory / "cluster/hosts").parts))


if __name__ == "__main__":
    parsed_arguments = parse_arguments()
    if reason := find_missing_requirement():
        sys.exit(f"error: {reason}")
    if parsed_arguments.trace_directory:
        parsed_arguments.trace_directory.mkdir(parents=True)
        os.environ["SITES_TRACE_DIRECTORY"] = str(parsed_arguments.trace_directory.absolute())
    if parsed_arguments.slice_factor > 1 or parsed_arguments.trace_directory:
        paths = Path(__file__).absolute().with_name("scaling"), *filter(None, [os.environ.get("PYTHONPATH")])
        os.environ["PYTHONPATH"] = os.pathsep.join(map(str, paths))
        os.environ["SITES_SLICE_FACTOR"] = str(parsed_arguments.slice_factor)
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # The cluster's processes are detached.
    with tempfile.TemporaryDirectory() as temporary_directory:
        try:
            run_benchmark(parsed_arguments, Path(temporary_directory))
        except (RuntimeError, subprocess.TimeoutExpired) as error:
            sys.exit(f"error: {error}")
        finally:
            if parsed_arguments.log_directory:
                copy_logs(Path(temporary_directory), parsed_arguments.log_directory)
