"""A cluster whose hosts are those of a SiteNetwork. Only the command line is used, so any release can run on it."""

import contextlib
import json
import shutil
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import msgspec
import psutil

from coded_kmeans.cluster.launcher import LocalCluster
from coded_kmeans.evaluation.pauses import PauseSchedule, signal_process_trees
from tests.sites.network import SiteNetwork, SiteSpec
from tests.support.etcd import stop_and_delete_members

CLIENT_SITE_INDEX = 250
DEFAULT_PROGRAM = Path(sys.executable).with_name("coded-kmeans")
ADMIN_OPTIONS = "--profile", "cluster/profiles/admin.toml"
HOLDERS = "a", "b"


class SiteCluster:
    """`hosts` maps a site index and a host number to the host's table in the inventory."""

    def __init__(self, network, hosts, program):
        self.network, self.hosts, self._program = network, hosts, program

    def run_on_host(self, host, *arguments, **options):
        return self.network.run_command(*host, self._program, *arguments, **options)

    def run_client(self, *arguments, **options):
        """Raise RuntimeError unless the command succeeds."""
        return _check_result(self.run_on_host((CLIENT_SITE_INDEX, 1), *arguments, **options))

    def run_on_bundle(self, host, verb, *arguments):
        """Run `cluster VERB BUNDLE` on `host`."""
        return self.run_on_host(host, "cluster", verb, self.get_bundle(host), *arguments)

    def get_bundle(self, host):
        return self.network.directory / "cluster" / "hosts" / self.hosts[host]["address"]

    def start_hosts(self, hosts):
        with ThreadPoolExecutor(len(hosts)) as executor:
            list(executor.map(lambda host: _check_result(self.run_on_bundle(host, "up", "--detach")), hosts))

    def stop_hosts(self, hosts):
        """The data of their etcd members is deleted."""
        with ThreadPoolExecutor(len(hosts)) as executor:
            list(executor.map(lambda host: stop_and_delete_members(LocalCluster(self.get_bundle(host))), hosts))

    def wait_until_ready(self, timeout_seconds=60):
        result = self.run_client("cluster", "status", *ADMIN_OPTIONS, "--wait-ready", timeout_seconds, "--json")
        return json.loads(result.stdout)

    def pause_workers(self, site_indexes, worker_count=1, interval_seconds=None, seed=0):
        """Return a context in which `worker_count` random workers of the sites are paused."""
        workers = [each for host in self.hosts if host[0] in site_indexes for each in self._list_workers(host)]
        return PauseSchedule(worker_count, interval_seconds, seed).pause_workers(workers)

    def kill_workers(self, host):
        """Their connections close at once. `start_hosts` restarts them."""
        signal_process_trees(psutil.Process.kill, self._list_workers(host))

    def wipe_workers(self, host):
        """Empty the data directories of the stopped workers."""
        for directory in list(self.get_bundle(host).glob("workers/*/data")):
            shutil.rmtree(directory)
            directory.mkdir(mode=0o700)

    def _list_workers(self, host):
        return [psutil.Process(each.pid) for each in LocalCluster(self.get_bundle(host)).get_processes()["workers"]]

    def run_job(self, row_count=200, feature_count=2, cluster_count=2, iteration_count=1, **options):
        """Run a job on synthetic rows. Return the report of `benchmark`, which compares it with the reference."""
        result = self.run_client(
            *("benchmark", "--profiles", "cluster/profiles", "--json", "--holders", len(HOLDERS)),
            *("--rows", row_count, "--features", feature_count),
            *("--clusters", cluster_count, "--iterations", iteration_count),
            **options,
        )
        return json.loads(result.stdout)

    def run_timed_job(self, arguments, window, timeout_seconds):
        """As `run_job`, with the `arguments` of timed_job.py. The context `window` lasts from the seal to the end."""
        script = self._program.with_name("python"), "-P", Path(__file__).with_name("timed_job.py")
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
        log_path = self.get_bundle(next(iter(self.hosts))) / "client.log"
        with (
            log_path.open("w") as log_file,
            self.network.start_command(CLIENT_SITE_INDEX, 1, *script, *arguments, stderr=log_file, **pipes) as process,
            contextlib.ExitStack() as cleanup,
        ):

            def read_line():
                if not (line := process.stdout.readline()):
                    reason = f"status {process.wait()}" if timer.is_alive() else f"a timeout of {timeout_seconds} s"
                    raise RuntimeError(f"the job ended with {reason}: {log_path.read_text()[-2000:]}")
                return line

            (timer := threading.Timer(timeout_seconds, process.kill)).start()
            cleanup.callback(timer.cancel)
            cleanup.callback(process.kill)
            read_line()
            with window:
                print(file=process.stdin, flush=True)
                read_line()
            print(file=process.stdin, flush=True)
            return json.loads(read_line())


def _check_result(result):
    if result.returncode:
        raise RuntimeError(f"{result.args[5:]} exited with status {result.returncode}: {result.stderr}")
    return result


@contextlib.contextmanager
def start_site_cluster(
    directory, sites, hosts, *init_options, inventory=None, program=DEFAULT_PROGRAM, engine_count=None
):
    """Start every host, and yield the SiteCluster. `inventory` has further keys. Clients have a site of their own."""
    round_trip_milliseconds = min(site.round_trip_milliseconds for site in sites.values())
    sites = sites | {CLIENT_SITE_INDEX: SiteSpec(round_trip_milliseconds=round_trip_milliseconds)}
    (directory / "inventory.toml").write_bytes(
        msgspec.toml.encode({"hosts": list(hosts.values()), **(inventory or {})})
    )
    with SiteNetwork(directory, sites) as network:
        cluster = SiteCluster(network, hosts, program)
        cluster.run_client(
            "cluster", "init", "cluster", "--inventory", "inventory.toml", "--holders", ",".join(HOLDERS), *init_options
        )
        for path in directory.glob("cluster/hosts/*/workers/*/config.toml") if engine_count is not None else ():
            path.write_text(f"engine_count = {engine_count}\n{path.read_text()}")
        try:
            cluster.start_hosts(hosts)
            yield cluster
        finally:
            cluster.stop_hosts(hosts)
