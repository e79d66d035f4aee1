"""Checks a history on emulated sites, whose jobs use engines, leader masks, speculation, narrow scores and all starts.

Usage, as root: python -m tests.faults.site_soak --output-directory DIR [--seed N] [--seconds N] [OPTION ...]

CI does not run it. The report's counts show which of these features ran.
"""

import argparse
import ctypes
import os
import random
import shutil
import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager, suppress
from pathlib import Path

import numpy as np
import psutil
import pytest

from coded_kmeans import Client, CodedKMeansError
from coded_kmeans.cluster.launcher import LocalCluster
from coded_kmeans.evaluation.pauses import signal_process_trees
from tests.cli.support import wait_until
from tests.faults.checker import check_history
from tests.faults.harness import TIMEOUT_SECONDS, FaultRun, count_logged_events, is_successful
from tests.faults.history import Recorder
from tests.faults.patches import FAULT_LOG_FILE_NAME, MASK_LOG_FILE_NAME, install_patches
from tests.faults.workload import ADMIN, BOUNDS, POLL_SECONDS, Workload, WorkloadOptions, generate_rows
from tests.sites.cluster import CLIENT_SITE_INDEX, start_site_cluster
from tests.sites.network import SiteSpec
from tests.sites.test_real_networks import create_host

SITE_INDEXES = range(1, 7)
HOST_COUNT = 2
"""Per site. Each host has one worker per group."""
FAULT_THRESHOLD = HOST_COUNT + 1
UPLINK_MEGABITS_PER_SECOND = 400
SLOW_UPLINK_MEGABITS_PER_SECOND = 10
PATCHES = ("use_engines", "speculate_on_small_uploads", "prepare_next_jobs", "record_mask_uses", "record_attempt_kinds")
JOB_KINDS = ("k-means++", "warm", "speculation", "warm", "file", "warm")
OUTCOME_NAMES = ["first", "second", "third"]
JOB_GAP_SECONDS = (0, 10, 10)
HOLD_SECONDS = (0.5, 2, 4, 7, 12, 25)


class SiteWorkload(Workload):
    """Jobs take turns through JOB_KINDS. A warm start has the name and shape of the previous job, if that succeeded."""

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self._source, self._source_row_count = None, 0
        for holder in self._holders:
            with self._profiles[holder].open("a") as file:
                print(f"allowed_outcome_names = {OUTCOME_NAMES}", file=file)

    def _generate_rows(self, arguments, generator, row_count):
        scales = np.float32(arguments["upper_bounds"]) / BOUNDS[1]
        rows = generate_rows(generator, row_count, len(scales))
        outcomes = [rows[:, :1] * rows[:, -1:] > 8 * index for index in range(len(arguments.get("outcome_names", ())))]
        return np.hstack([rows * scales, *outcomes])

    def _list_job_holders(self, job_index):
        """The last holder misses some jobs, so a later warm start has a holder that its source lacked."""
        return self._holders[: -1 if self._create_generator(job_index, "holders").random() < 0.25 else None]

    def _cancel_unknown_jobs(self, admin):
        """A creation with an unknown outcome may have left an open job, which blocks its name and a reconfiguration."""
        for each in admin.list_jobs():
            if each.state == "open" and each.job_id not in self._job_ids:
                self._retry_while_unknown(self._change_job, "cancel_job", each.job_id)

    def _draw_arguments(self, kind, generator):
        if kind == "warm" and self._source:
            shape_keys = ("name", "feature_names", "lower_bounds", "upper_bounds", "precision_bits", "cluster_count")
            arguments = {key: self._source.arguments[key] for key in shape_keys}
            arguments["cluster_count"] += generator.choice([0, 0, 1, 2])
            return arguments | {"initial_centers_from_job": self._source.response["job_id"]}
        bounds = [BOUNDS[1] / generator.choice([1, 2, 16, 16, 1024]) for _ in range(generator.randint(2, 8))]
        arguments = {
            "name": f"chain-{generator.getrandbits(32)}",
            "feature_names": [f"feature_{index}" for index in range(len(bounds))],
            "lower_bounds": [-bound for bound in bounds],
            "upper_bounds": bounds,
            "precision_bits": generator.choice(self._options.precision_bits),
            "cluster_count": generator.choice([2, 3, 5, 8]),
        }
        if kind in ("file", "speculation"):  # Centers at the bounds give the extreme scores, and empty clusters.
            centers = self._generate_rows(arguments, generator, arguments["cluster_count"])
            centers[1::2] = np.copysign(bounds, centers[1::2])
            arguments["initial_centers"] = centers.tolist()
        return arguments

    def _repeat_source_arguments(self):
        """The masks that were prepared after the source's success serve only a job with these settings."""
        arguments = {key: value for key, value in self._source.arguments.items() if key != "cutoff"}
        arguments.pop("initial_centers", None)
        source_id = self._source.response["job_id"]
        return arguments | {"initial_centers_from_job": source_id, "expected_row_count": self._source_row_count}

    def _run_job(self, job_index):
        generator = self._create_generator(job_index)
        kind = JOB_KINDS[(job_index + 2 * self._options.seed) % len(JOB_KINDS)]
        arguments = self._draw_arguments(kind, generator) | {
            "iteration_count": self._options.iteration_count,
            "minimum_release_size": generator.choice(self._options.release_sizes),
            "seed": generator.getrandbits(63),
        }
        if outcome_names := OUTCOME_NAMES[: generator.choice([0, 1, 1, 3])]:
            arguments |= {"outcome_names": outcome_names, "statistics_epsilon": generator.choice([1, 10])}
        if generator.random() < max(0.75, self._options.cutoff_probability):
            arguments["expected_row_count"] = 2 * len(self._holders) * self._options.row_count
        if "initial_centers_from_job" in arguments and self._source.arguments["cutoff"]:
            arguments = self._repeat_source_arguments()
        has_cutoff = kind == "speculation" or generator.random() < self._options.cutoff_probability
        cutoff_delay_seconds = generator.uniform(*self._options.cutoff_delay_range_seconds) if has_cutoff else None
        job = self._retry_while_unknown(self._create_job, arguments, cutoff_delay_seconds)
        if job.outcome == "ok":
            self._job_ids.append(job_id := job.response["job_id"])
        self._retry_while_unknown(self._call_client, ADMIN, "list_jobs", None, {}, self._cancel_unknown_jobs)
        if job.outcome != "ok":
            time.sleep(POLL_SECONDS)
            return
        if not has_cutoff and "expected_row_count" in arguments:
            self._wait_for_masks(job_id)
        self._run_holders(job, job_index)
        status = self._retry_while_unknown(self._get_status, ADMIN, job_id).response
        self._source = job if status and status["state"] == "succeeded" else None
        self._source_row_count = status and status["row_count"]
        self._stop_requested.wait(generator.choice(JOB_GAP_SECONDS))


class SiteFaultRun(FaultRun):
    """Each round fails one site and one further host, which makes S workers of each group."""

    def __init__(self, cluster, recorder, seed):
        self.cluster, self.recorder, self.generator = cluster, recorder, random.Random(seed)

    def _list_handles(self, hosts, kinds=("workers", "coordinators", "metadata")):
        processes = [LocalCluster(self.cluster.get_bundle(host)).get_processes() for host in hosts]
        selected = [each for by_kind in processes for kind in kinds for each in by_kind[kind]]
        assert all(each.pid for each in selected), f"a process of {hosts} has exited without an injected fault"
        return [psutil.Process(each.pid) for each in selected]

    @contextmanager
    def pause_hosts(self, hosts):
        signal_process_trees(psutil.Process.suspend, handles := self._list_handles(hosts))
        try:
            yield
        finally:
            signal_process_trees(psutil.Process.resume, handles)

    def _kill_handles(self, handles):
        for handle in handles:
            with suppress(psutil.NoSuchProcess):
                handle.kill()
        wait_until(lambda: not any(map(is_alive, handles)), TIMEOUT_SECONDS)

    @contextmanager
    def kill_hosts(self, hosts, wipes_workers=False):
        self._kill_handles(self._list_handles(hosts))
        for host in hosts if wipes_workers else ():
            self.cluster.wipe_workers(host)
        yield
        self.cluster.start_hosts(hosts)

    @contextmanager
    def wipe_hosts(self, hosts):
        with self.kill_hosts(hosts, wipes_workers=True):
            yield
        self._unrepaired_hosts = hosts

    @contextmanager
    def stop_hosts(self, hosts):
        for host in hosts:
            LocalCluster(self.cluster.get_bundle(host)).stop()
        yield
        self.cluster.start_hosts(hosts)

    @contextmanager
    def signal_host_engines(self, hosts, signal_number):
        """Signal one or more engines of each worker. Those that their worker has not replaced resume at the end."""
        engines = []
        for children in filter(None, (each.children() for each in self._list_handles(hosts, ["workers"]))):
            engines += self.generator.sample(children, self.generator.randint(1, len(children)))
        for engine in engines:
            with suppress(psutil.NoSuchProcess):
                engine.send_signal(signal_number)
                self.recorder.record_event("counts", counts={f"engines with {signal_number.name}": 1})
        yield
        signal_process_trees(psutil.Process.resume, engines)

    def kill_engines(self, hosts):
        return self.signal_host_engines(hosts, self.generator.choice([signal.SIGKILL, signal.SIGKILL, signal.SIGTERM]))

    def pause_engines(self, hosts):
        return self.signal_host_engines(hosts, signal.SIGSTOP)

    @contextmanager
    def isolate_site(self, hosts):
        self.cluster.network.isolate_site(hosts[0][0])
        yield
        self.cluster.network.heal_network()

    @contextmanager
    def partition_site(self, hosts):
        """The site loses some of the others, which may include that of the clients."""
        others = [index for index in self.cluster.network.sites if index != hosts[0][0]]
        self.cluster.network.partition_sites([hosts[0][0]], self.generator.sample(others, self.generator.randint(1, 3)))
        yield
        self.cluster.network.heal_network()

    @contextmanager
    def slow_site(self, hosts):
        self.cluster.network.set_uplink(hosts[0][0], SLOW_UPLINK_MEGABITS_PER_SECOND)
        yield
        self.cluster.network.set_uplink(hosts[0][0], UPLINK_MEGABITS_PER_SECOND)

    def _list_objects(self, host):
        """Return each worker's rows, releases and labels."""
        directories = sorted(self.cluster.get_bundle(host).glob("workers/*/data"))
        patterns = ("*/rows-*", "*/release-*", "*/labels-*")
        return {path.relative_to(each) for each in directories for pattern in patterns for path in each.glob(pattern)}

    def _wait_for_recovery(self):
        """Wait until all workers are ready, and the wiped ones have what all other hosts had and still have."""

        def are_workers_ready():
            with suppress(CodedKMeansError):
                status = admin.get_cluster_status()
                return status.worker_indexes <= set(status.ready_workers)

        def list_missing_objects():
            others = set.intersection(*(self._list_objects(each) for each in self.cluster.hosts if each not in hosts))
            return set.union(*(others - self._list_objects(host) for host in hosts))

        with Client(self.cluster.network.directory / "cluster/profiles/admin.toml", 10) as admin:
            wait_until(are_workers_ready, TIMEOUT_SECONDS)
        if hosts := self._unrepaired_hosts:
            missing = list_missing_objects()
            wait_until(lambda: not missing & list_missing_objects(), TIMEOUT_SECONDS)

    @contextmanager
    def _inject_fault(self, inject_fault, hosts):
        self.recorder.record_event("fault", action=f"{inject_fault.__name__} ({len(hosts)})", hosts=hosts)
        with inject_fault(hosts):
            yield
        self.recorder.record_event("heal", action=inject_fault.__name__)

    def run_round(self):
        choose, self._unrepaired_hosts = self.generator.choice, []
        site_index, other_index = self.generator.sample(SITE_INDEXES, 2)
        site_hosts, other_hosts = (
            [each for each in self.cluster.hosts if each[0] == index] for index in (site_index, other_index)
        )
        host_faults = [self.pause_hosts, self.kill_hosts, self.stop_hosts, self.kill_engines, self.pause_engines]
        site_fault = choose(
            [*host_faults, self.wipe_hosts, self.isolate_site, self.isolate_site, self.partition_site, self.slow_site]
        )
        exceeds_threshold = self.generator.random() < 0.15
        if self.generator.random() < 0.75:
            self.wait_for_operation(is_running_status, timeout_seconds=60)
        time.sleep(self.generator.uniform(0, 3))
        with self._inject_fault(site_fault, site_hosts):
            time.sleep(self.generator.uniform(0, 2))
            # Only the first host of a site has a coordinator and an etcd member.
            with self._inject_fault(choose(host_faults), other_hosts[not exceeds_threshold :]):
                if not exceeds_threshold and self.generator.random() < 0.3:
                    self.require_progress()
                else:
                    time.sleep(choose(HOLD_SECONDS))
        self._wait_for_recovery()
        time.sleep(choose(HOLD_SECONDS))


def is_alive(process):
    with suppress(psutil.NoSuchProcess):
        return process.status() != psutil.STATUS_ZOMBIE
    return False


def is_running_status(operation):
    return is_successful(operation, "get_status") and operation.response["state"] == "running"


def enter_client_network(network, monkeypatch):
    """Move this thread, and those that it starts, to the clients' host. No proxy is reachable there."""
    for name in [name for name in os.environ if name.lower().endswith("_proxy")]:
        monkeypatch.delenv(name)
    with Path(f"/proc/{network._host_pids[CLIENT_SITE_INDEX, 1]}/ns/net").open() as file:
        if ctypes.CDLL(None, use_errno=True).setns(file.fileno(), 0):
            raise OSError(ctypes.get_errno(), "setns failed")


def run_history(run, arguments):
    options = WorkloadOptions(
        arguments.seed,
        arguments.rows,
        iteration_count=3,
        precision_bits=(6, 12, 16),
        cutoff_probability=arguments.cutoff_probability,
        cutoff_delay_range_seconds=(25, 45),
        release_sizes=(None, 1, arguments.rows),
        preparation_seconds=45,
        participates=arguments.participate,
    )
    workload = SiteWorkload(run.cluster.network.directory / "cluster/profiles", run.recorder, options)
    deadline = time.monotonic() + arguments.seconds
    with ThreadPoolExecutor(1) as executor:
        run.workload_future = executor.submit(workload.run_clients)
        try:
            while time.monotonic() < deadline:
                run.run_round()
        except BaseException:
            workload.request_stop(stall_timeout_seconds=0, cancels_last_job=True)
            raise
        workload.request_stop()
    run.workload_future.result()


def create_parser(description):
    parser = argparse.ArgumentParser(description=description.splitlines()[0])
    parser.add_argument("--output-directory", type=Path, required=True, help="it keeps the history and the logs")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--seconds", type=float, default=600, help="no fault starts after this time")
    parser.add_argument("--rows", type=int, default=4000, help="of the largest upload")
    parser.add_argument("--worker-memory", type=int, default=8, help="in MiB; it limits the batch size")
    parser.add_argument("--round-trip", type=float, default=4, help="in milliseconds")
    parser.add_argument("--engines", type=int, default=2, help="of each worker")
    parser.add_argument("--cutoff-probability", type=float, default=0.3, help="the next job's masks need a cutoff")
    parser.add_argument("--value-masks", action="store_true", help="omit the uplinks, which give leader masks")
    parser.add_argument("--participate", action="store_true", help="let a holder run `participate` on every job")
    return parser


def list_site_tables(site_indexes, arguments):
    uplink = {} if arguments.value_masks else {"uplink_megabits_per_second": UPLINK_MEGABITS_PER_SECOND}
    return [{"name": f"site-{index}", **uplink} for index in site_indexes]


def record_logged_events(recorder, bundle):
    recorder.record_event("counts", counts=count_logged_events(bundle, FAULT_LOG_FILE_NAME))
    for attempt_id, *names in map(str.split, count_logged_events(bundle, MASK_LOG_FILE_NAME)):
        recorder.record_event("mask_use", attempt_id=attempt_id, names=names)


def exit_with_verdict(directory):
    report = check_history(directory / "history.jsonl")
    print(report.format_text())
    for path in directory.glob("cluster/hosts/*/workers/*/data") if report.is_valid else ():
        shutil.rmtree(path)
    sys.exit(not report.is_valid)


def run_command():
    parser = create_parser(__doc__)
    parser.add_argument("--groups", type=int, default=1, help="of 12 workers; each needs about 2 cores")
    arguments = parser.parse_args()
    (directory := arguments.output_directory.resolve()).mkdir(parents=True)
    sites = dict.fromkeys(SITE_INDEXES, SiteSpec(HOST_COUNT, arguments.round_trip, UPLINK_MEGABITS_PER_SECOND))
    addresses = [(index, number) for index in SITE_INDEXES for number in range(1, HOST_COUNT + 1)]
    hosts = {host: create_host(host, workers=arguments.groups) for host in addresses}
    options = {"inventory": {"sites": list_site_tables(sites, arguments)}, "engine_count": arguments.engines}
    init_options = ["--privacy-threshold", 2, "--fault-threshold", FAULT_THRESHOLD, "--group-size", len(hosts)]
    init_options += ["--worker-memory", arguments.worker_memory]
    with pytest.MonkeyPatch.context() as monkeypatch, closing(Recorder(directory / "history.jsonl")) as recorder:
        install_patches(monkeypatch, PATCHES)
        with start_site_cluster(directory, sites, hosts, *init_options, **options) as cluster:
            cluster.wait_until_ready(TIMEOUT_SECONDS)
            enter_client_network(cluster.network, monkeypatch)
            run_history(SiteFaultRun(cluster, recorder, arguments.seed), arguments)
        for bundle in directory.glob("cluster/hosts/*"):
            record_logged_events(recorder, bundle)
    exit_with_verdict(directory)


if __name__ == "__main__":
    run_command()
