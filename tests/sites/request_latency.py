"""Times the commands of small jobs in emulated sites, of which three run a coordinator and etcd. It needs root.

Prints a line of JSON for each job, with the seconds of each command. The first job is the cluster's first change.
"""

import argparse
import json
import signal
import sys
import tempfile
import time
from pathlib import Path

import numpy as np

from tests.sites.cluster import CLIENT_SITE_INDEX, DEFAULT_PROGRAM, HOLDERS, start_site_cluster
from tests.sites.network import SiteSpec, find_missing_requirement, format_public_address

CONTROL_SITE_COUNT = 3
STARTS = {
    "unnamed": 'initial_centers = "centers.npy"',
    "named": 'initial_centers = "centers.npy"\nname = "nightly"',
    "k-means++": 'name = "nightly"',
    "warm": 'initial_centers_from_job = "nightly"',
}
"""The lines of each kind of job. A warm job needs `--run`, and a named or k-means++ job before it."""
TASK_SECONDS_SCRIPT = """
import collections, json
from coded_kmeans import Client
with Client("cluster/profiles/admin.toml") as client:
    tasks, seconds = client.list_tasks("latest"), collections.Counter()
    for task in tasks:
        seconds[f"{task.kind} tasks"] += task.finished_at - task.started_at
    finish_times = [task.finished_at for task in tasks if task.kind in ("seed", "reseed", "start")]
    seconds["start"] = max(finish_times) - client.get_status("latest").sealed_at if finish_times else 0
    print(json.dumps({name: round(value, 1) for name, value in seconds.items()}))
"""


def parse_arguments():
    parser = argparse.ArgumentParser(prog="python -m tests.sites.request_latency", description=__doc__)
    parser.add_argument("--program", type=Path, default=DEFAULT_PROGRAM, help="the coded-kmeans of another commit")
    parser.add_argument("--sites", type=int, default=10)
    parser.add_argument("--workers-per-site", type=int, default=2)
    parser.add_argument("--threshold", type=int, default=2, help="T and S")
    parser.add_argument("--round-trip-milliseconds", type=float, default=80)
    parser.add_argument("--rows", type=int, default=5000, help="of each of the two holders")
    parser.add_argument("--features", type=int, default=32)
    parser.add_argument("--clusters", type=int, default=64)
    parser.add_argument("--job", dest="jobs", choices=STARTS, action="append")
    parser.add_argument("--run", action="store_true", help="also seal each job, wait for it, download and verify")
    return parser.parse_args()


def measure_job(cluster, kind, arguments):
    directory, durations, generator = cluster.network.directory, {}, np.random.default_rng()

    def time_command(label, profile, *command):
        start_time = time.monotonic()
        cluster.run_client(*command, "--profile", f"cluster/profiles/{profile}.toml", timeout_seconds=1200)
        durations[label] = round(time.monotonic() - start_time, 2)

    centers = generator.uniform(-5, 5, (arguments.clusters, arguments.features))
    np.save(directory / "centers.npy", centers)
    (directory / "job.toml").write_text(
        f"cluster_count = {arguments.clusters}\nfeature_count = {arguments.features}\n"
        "iteration_count = 1\nlower_bounds = -8.0\nupper_bounds = 8.0\n" + STARTS[kind]
    )
    time_command("create", "admin", "job", "create", "job.toml")
    time_command("status", "admin", "job", "status", "latest")
    for holder in HOLDERS:
        rows = generator.choice(centers, arguments.rows) + generator.uniform(-1, 1, (arguments.rows, len(centers[0])))
        np.save(directory / f"{holder}.npy", rows)
        time_command(f"upload {holder}", holder, "upload", "latest", f"{holder}.npy")
    if not arguments.run:
        time_command("cancel", "admin", "job", "cancel", "latest")
        return durations
    time_command("seal", "admin", "job", "seal", "latest")
    time_command("run", "admin", "job", "status", "latest", "--watch")
    output_directory, expected_directory = (Path(tempfile.mkdtemp(dir=directory)) for _ in range(2))
    time_command("download", HOLDERS[0], "download", "latest", "--output-directory", output_directory)
    options = ["--source-state", "source-state"] * (kind == "warm") + ["--save-state", "state"]
    paths = [f"{holder}.npy" for holder in HOLDERS]
    cluster.run_client("reference", "job.toml", *paths, *options, "--output-directory", expected_directory)
    (directory / "state").replace(directory / "source-state")
    for name, expected_name in ("quantized_centers.npy",) * 2, ("labels.npy", f"labels/{paths[0]}"):
        np.testing.assert_array_equal(np.load(output_directory / name), np.load(expected_directory / expected_name))
    command = arguments.program.absolute().with_name("python"), "-c", TASK_SECONDS_SCRIPT
    return durations | json.loads(cluster.network.run_command(CLIENT_SITE_INDEX, 1, *command).stdout)


def run_benchmark(arguments, directory):
    sites = dict.fromkeys(range(1, arguments.sites + 1), SiteSpec(1, arguments.round_trip_milliseconds))
    hosts = {
        (index, 1): {"address": format_public_address(index), "operator": f"operator-{index}"}
        | {"workers": arguments.workers_per_site}
        | dict.fromkeys(("coordinator", "etcd"), index <= CONTROL_SITE_COUNT)
        for index in sites
    }
    options = ["--privacy-threshold", arguments.threshold, "--fault-threshold", arguments.threshold]
    options += ["--group-size", arguments.sites * arguments.workers_per_site, "--worker-memory", 1024]
    with start_site_cluster(directory, sites, hosts, *options, program=arguments.program.absolute()) as cluster:
        cluster.wait_until_ready(120)
        for kind in arguments.jobs or ["unnamed", "unnamed", "named"]:
            print(json.dumps({"job": kind} | measure_job(cluster, kind, arguments)), flush=True)


if __name__ == "__main__":
    parsed_arguments = parse_arguments()
    if reason := find_missing_requirement():
        sys.exit(f"error: {reason}")
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # The cluster's processes are detached.
    with tempfile.TemporaryDirectory() as temporary_directory:
        run_benchmark(parsed_arguments, Path(temporary_directory))
