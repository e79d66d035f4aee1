"""Checks a history on emulated sites with etcd, whose hosts, members and groups change under load and site faults.

Usage, as root: python -m tests.faults.site_reconfiguration_soak --output-directory DIR [--seed N] [OPTION ...]

CI does not run it. The administrator's directory is separate from the bundles that the hosts run, and the clients keep
the files of configuration 0. Jobs and faults continue while the command runs.
"""

import random
import shutil
import subprocess
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager, suppress
from typing import NamedTuple

import msgspec
import psutil
import pytest

from coded_kmeans import Client
from coded_kmeans.cluster.launcher import LocalCluster
from tests.cli.support import wait_until
from tests.faults.harness import TIMEOUT_SECONDS, is_successful
from tests.faults.history import Recorder
from tests.faults.patches import install_patches
from tests.faults.site_soak import (
    PATCHES,
    UPLINK_MEGABITS_PER_SECOND,
    SiteFaultRun,
    create_parser,
    enter_client_network,
    exit_with_verdict,
    list_site_tables,
    record_logged_events,
    run_history,
)
from tests.sites.cluster import CLIENT_SITE_INDEX, DEFAULT_PROGRAM, HOLDERS, SiteCluster
from tests.sites.network import SiteNetwork, SiteSpec
from tests.sites.test_real_networks import create_host
from tests.support.inventories import write_inventory

HOSTS = [(index, 1) for index in range(1, 9)]
WORKERS_PER_HOST = 2
HOLD_SECONDS = (0.5, 2, 4, 7, 12)
COMMAND_TIMEOUT_SECONDS = 2 * TIMEOUT_SECONDS
SHARE_PATTERNS = ("*/release-*", "*/labels-*", "*/centers-*")


class Target(NamedTuple):
    host_count: int
    privacy_threshold: int
    fault_threshold: int
    group_size: int

    def list_options(self):
        return [f"--{name.replace('_', '-')}={value}" for name, value in list(self._asdict().items())[1:]]

    @property
    def group_count(self):
        return WORKERS_PER_HOST * self.host_count // self.group_size


TARGETS = (Target(5, 2, 2, 9), Target(4, 2, 2, 8), Target(5, 2, 2, 10), Target(6, 1, 1, 6), Target(4, 1, 1, 4))
"""In each, a host has at most T and at most S workers of a group."""


class SiteReconfigurationRun(SiteFaultRun):
    """One host at a time has a fault, beside a leaving one that is lost. `cluster.hosts` has those that run."""

    def __init__(self, network, recorder, arguments):
        super().__init__(SiteCluster(network, {}, DEFAULT_PROGRAM), recorder, arguments.seed)
        self._arguments, self._target, self._plan_generator = arguments, TARGETS[0], random.Random(-arguments.seed)
        self._directory = network.directory / "administrator"
        self._hosts = HOSTS[: self._target.host_count]
        self._member_hosts, self._coordinator_hosts = self._hosts[:3], self._hosts[1:3]
        self._lock = threading.Lock()
        """A fault and a deployment exclude each other."""
        self._has_signed = threading.Event()
        """It starts a fault, because a transfer takes only seconds."""
        self._deployed_files, self._audit_entries = {}, Counter()

    def _write_inventory(self):
        tables = [
            create_host(
                each,
                workers=WORKERS_PER_HOST,
                etcd=each in self._member_hosts,
                coordinator=each in self._coordinator_hosts,
            )
            for each in self._hosts
        ]
        sites = list_site_tables([index for index, _ in self._hosts], self._arguments)
        return write_inventory(self._directory.parent, {"hosts": tables, "sites": sites})

    def start_cluster(self):
        self.cluster.run_client(
            *("cluster", "init", self._directory, "--inventory", self._write_inventory()),
            *("--holders", ",".join(HOLDERS), "--worker-memory", self._arguments.worker_memory),
            *self._target.list_options(),
        )
        shutil.copytree(self._directory / "profiles", self._directory.parent / "cluster/profiles")
        self._deploy_bundles()
        self.cluster.wait_until_ready(TIMEOUT_SECONDS)

    def _get_written_bundle(self, host):
        return self._directory / "hosts" / create_host(host)["address"]

    def _read_control_files(self, host):
        bundle = self._get_written_bundle(host)
        return {path.relative_to(bundle): path.read_bytes() for path in bundle.glob("*/*/config.toml")}

    def _deploy_bundles(self):
        """Do what docs/reconfiguration.md asks of the hosts whose bundles the command has changed."""
        files = {host: self._read_control_files(host) for host in {*self._hosts, *self.cluster.hosts}}
        if not (hosts := sorted(host for host in files if files[host] != self._deployed_files.get(host))):
            return

        def select_members(files):
            return {path: content for path, content in files.items() if path.parts[0] == "metadata"}

        with self._lock:
            self.recorder.record_event("deployment", hosts=hosts)
            running = [host for host in hosts if host in self.cluster.hosts]
            if any(select_members(files[host]) != select_members(self._deployed_files[host]) for host in running):
                self.recorder.record_event("counts", counts={"changes of the etcd members": 1})
                self.cluster.stop_hosts(running)
                for host in running:
                    shutil.rmtree(self.cluster.get_bundle(host) / "metadata", ignore_errors=True)
            for host in hosts:
                self.cluster.hosts[host], self._deployed_files[host] = create_host(host), files[host]
                shutil.copytree(self._get_written_bundle(host), self.cluster.get_bundle(host), dirs_exist_ok=True)
                for path in self.cluster.get_bundle(host).glob("workers/*/config.toml"):
                    path.write_text(f"engine_count = {self._arguments.engines}\n{path.read_text()}")
            self.cluster.start_hosts(hosts)

    def _remove_host(self, host):
        self.cluster.stop_hosts([host])
        record_logged_events(self.recorder, bundle := self.cluster.get_bundle(host))
        bundle.rename(bundle.parents[1] / f"removed-{bundle.name}-{time.time_ns()}")
        del self.cluster.hosts[host], self._deployed_files[host]

    def _list_handles(self, hosts, kinds=("workers", "coordinators", "metadata")):
        """A process may retire at any time."""
        handles = []
        for processes in (LocalCluster(self.cluster.get_bundle(host)).get_processes() for host in hosts):
            for pid in (each.pid for kind in kinds for each in processes[kind] if each.pid):
                with suppress(psutil.NoSuchProcess):
                    handles.append(psutil.Process(pid))
        return handles

    @contextmanager
    def lose_store(self, _):
        hosts = [host for host in self.cluster.hosts if any(self.cluster.get_bundle(host).glob("metadata/*/data"))]
        self._kill_handles(self._list_handles(hosts, ["metadata"]))
        for host in hosts:
            for path in list(self.cluster.get_bundle(host).glob("metadata/*/data")):
                shutil.rmtree(path)
        yield
        self.cluster.start_hosts(hosts)

    def _prepare_metadata_command(self, action):
        """Return a function that runs `action` beside a coordinator that runs now, and returns whether it succeeded."""
        host, index = next(
            (host, each.index)
            for host in sorted(self.cluster.hosts, key=lambda each: each not in self._coordinator_hosts)
            for each in LocalCluster(self.cluster.get_bundle(host)).get_processes()["coordinators"]
        )
        path = self.cluster.get_bundle(host) / f"coordinators/{index}/config.toml"

        def run_metadata_command():
            result = self.cluster.run_on_host(host, "metadata", action, "snapshot", "--config", path)
            self.recorder.record_event("command", text=f"metadata {action}: {result.stderr}")
            return not result.returncode

        return run_metadata_command

    @contextmanager
    def restore_snapshot(self, _):
        restore, hosts = self._prepare_metadata_command("restore"), list(self.cluster.hosts)
        self._kill_handles(self._list_handles(hosts, ["coordinators"]))
        wait_until(restore, TIMEOUT_SECONDS)
        yield
        self.cluster.start_hosts(hosts)

    def _inject_faults(self, is_finished, has_lost_host):
        """At most one host loses its disks, because only the end of the change shows that its shares are repaired."""
        faults = [self.pause_hosts, self.kill_hosts, self.stop_hosts, self.kill_engines, self.pause_engines]
        single_faults = [self.lose_store, self.restore_snapshot, *[self.wipe_hosts] * (not has_lost_host)]
        faults += [self.isolate_site, self.partition_site, self.slow_site, *single_faults]
        while True:
            self._has_signed.clear()
            self._has_signed.wait(self.generator.uniform(2, 20))
            if is_finished.wait(self.generator.uniform(0, 1)):
                return
            if (inject_fault := self.generator.choice(faults)) in single_faults:
                faults.remove(inject_fault)
            with self._lock, self._inject_fault(inject_fault, [self.generator.choice(sorted(self.cluster.hosts))]):
                time.sleep(self.generator.choice(HOLD_SECONDS))

    def _run_reconfiguration(self, options, maximum_line_count=None):
        """Kill the command shortly after `maximum_line_count` lines on its stderr."""
        arguments = ["cluster", "reconfigure", self._directory, *options, "--timeout", COMMAND_TIMEOUT_SECONDS]
        pipes = {"stdout": subprocess.DEVNULL, "stderr": subprocess.PIPE}
        with self.cluster.network.start_command(CLIENT_SITE_INDEX, 1, DEFAULT_PROGRAM, *arguments, **pipes) as process:
            for line_count, line in enumerate((each for each in process.stderr if not each.startswith("warning")), 1):
                self.recorder.record_event("command", text=line.rstrip())
                if line.startswith("Signed"):
                    self._has_signed.set()
                if line_count == maximum_line_count:
                    time.sleep(self._plan_generator.choice([0, 0.1, 0.5, 1.5]))
                    self.recorder.record_event("fault", action="kill the command")
                    process.kill()
                    return
                if line.startswith("Waiting for"):
                    self._deploy_bundles()
            assert not process.wait(), f"{arguments} exited with status {process.returncode}: {line}"
        self._deploy_bundles()

    def _choose_hosts(self, candidates, kept_hosts, count):
        """Keep as many of `kept_hosts` as possible."""
        shuffled = self._plan_generator.sample(candidates, len(candidates))
        return sorted(sorted(shuffled, key=lambda each: each not in kept_hosts)[:count])

    def _draw_change(self):
        """Return the command's options, and the hosts that leave."""
        generator, earlier_target, earlier_hosts = self._plan_generator, self._target, self._hosts
        self._target = generator.choice(TARGETS)
        omitted_host = generator.choice(earlier_hosts) if generator.random() < 0.6 else None
        candidates = [host for host in HOSTS if host != omitted_host]
        self._hosts = self._choose_hosts(candidates, earlier_hosts, self._target.host_count)
        self._member_hosts = self._choose_hosts(self._hosts, self._member_hosts, 3)
        kept_coordinators = generator.sample(self._coordinator_hosts, generator.choice([1, 2]))
        self._coordinator_hosts = self._choose_hosts(self._hosts, kept_coordinators, 2)
        options = ["--inventory", self._write_inventory(), *self._target.list_options()]
        for holder in HOLDERS if self._target.privacy_threshold < earlier_target.privacy_threshold else ():
            arguments = "cluster", "consent", "--privacy-threshold=1", "--profile", f"cluster/profiles/{holder}.toml"
            (path := self._directory.parent / f"consent-{holder}").write_text(
                self.cluster.run_client(*arguments).stdout
            )
            options += ["--consent", path]
        self.recorder.record_event(
            "change",
            target=self._target,
            hosts=self._hosts,
            members=self._member_hosts,
            coordinators=self._coordinator_hosts,
        )
        return options, [host for host in earlier_hosts if host not in self._hosts]

    def _read_shares(self, worker_indexes):
        shares = set()
        for index in worker_indexes:
            for directory in self._directory.parent.glob(f"cluster/hosts/*/workers/{index}/data"):
                for path in (path for pattern in SHARE_PATTERNS for path in directory.glob(pattern)):
                    with suppress(FileNotFoundError):
                        shares.add((path.parts[-2:], path.read_bytes()))
        return shares

    def _list_unequal_objects(self, groups):
        names = [[{name for name, _ in self._read_shares([index])} for index in group] for group in groups]
        return {name for each in names for name in set.union(*each) - set.intersection(*each)}

    def _check_audit_log(self, admin):
        """A confirmed entry never vanishes."""
        entries = [each for each in admin.list_audit_entries() if "outcome" not in each.details]
        entries = Counter(msgspec.json.encode(each) for each in entries)
        assert not (lost_entries := self._audit_entries - entries), lost_entries
        self.recorder.record_event("counts", counts={"audit entries kept": self._audit_entries.total()})
        self._audit_entries = entries

    def run_round(self):
        self.require_operation("upload", lambda each: is_successful(each, "upload"))
        with Client(self._directory.parent / "cluster/profiles/admin.toml", TIMEOUT_SECONDS) as admin:
            earlier = admin.get_cluster_status()
            earlier_shares, is_finished = self._read_shares(earlier.worker_indexes), threading.Event()
            if self._plan_generator.random() < 0.5 or not (self._directory.parent / "snapshot").exists():
                assert self._prepare_metadata_command("backup")()
            options, leaving_hosts = self._draw_change()
            if has_lost_host := bool(leaving_hosts) and self._plan_generator.random() < 0.5:
                self.recorder.record_event("fault", action="lose a leaving host", hosts=leaving_hosts[-1:])
                self._kill_handles(self._list_handles(leaving_hosts[-1:]))
                self._remove_host(leaving_hosts.pop())
            with ThreadPoolExecutor(1) as executor:
                faults = executor.submit(self._inject_faults, is_finished, has_lost_host)
                try:
                    for _ in range(self._plan_generator.randint(0, 3)):
                        self._run_reconfiguration(options, self._plan_generator.randint(1, 6))
                    self._run_reconfiguration(options)
                finally:
                    is_finished.set()
                    self._has_signed.set()
            faults.result()
            for host in leaving_hosts:
                self._remove_host(host)
            self.cluster.wait_until_ready(TIMEOUT_SECONDS)
            later = admin.get_cluster_status()
            assert [len(each) for each in later.groups] == [self._target.group_size] * self._target.group_count
            assert len(later.worker_indexes) == WORKERS_PER_HOST * len(self._hosts), later.worker_indexes
            if later.groups != earlier.groups:
                wait_until(lambda: not earlier_shares & self._read_shares(later.worker_indexes), TIMEOUT_SECONDS)
            unequal_names = self._list_unequal_objects(later.groups)
            wait_until(lambda: not unequal_names & self._list_unequal_objects(later.groups), TIMEOUT_SECONDS)
            self._check_audit_log(admin)
        self.recorder.record_event("counts", counts={"changes": 1, "new groups": later.groups != earlier.groups})


def run_command():
    parser = create_parser(__doc__)
    parser.set_defaults(rows=1000)
    arguments = parser.parse_args()
    (directory := arguments.output_directory.resolve()).mkdir(parents=True)
    sites = {index: SiteSpec(1, arguments.round_trip, UPLINK_MEGABITS_PER_SECOND) for index, _ in HOSTS}
    sites[CLIENT_SITE_INDEX] = SiteSpec(round_trip_milliseconds=arguments.round_trip)
    with (
        pytest.MonkeyPatch.context() as monkeypatch,
        closing(Recorder(directory / "history.jsonl")) as recorder,
        SiteNetwork(directory, sites) as network,
    ):
        install_patches(monkeypatch, PATCHES)
        run = SiteReconfigurationRun(network, recorder, arguments)
        try:
            run.start_cluster()
            enter_client_network(network, monkeypatch)
            run_history(run, arguments)
        finally:
            run.cluster.stop_hosts(run.cluster.hosts)
        for bundle in directory.glob("cluster/hosts/*"):
            record_logged_events(recorder, bundle)
    exit_with_verdict(directory)


if __name__ == "__main__":
    run_command()
