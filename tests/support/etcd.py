"""A real 3-member etcd cluster with mutual TLS."""

import asyncio
import json
import shutil
import subprocess
import urllib.request
from contextlib import contextmanager
from dataclasses import dataclass

import psutil

from coded_kmeans.api.config import CoordinatorConfig, load_config
from coded_kmeans.cluster.directory import initialize_cluster
from coded_kmeans.cluster.etcd import MemberConfig, build_member_command
from coded_kmeans.cluster.launcher import LocalCluster
from coded_kmeans.metadata.factory import create_etcd_ssl_context, open_store


@dataclass
class EtcdCluster:
    launcher: LocalCluster
    config: CoordinatorConfig

    @property
    def credentials(self):
        return self.config.etcd_ca_certificate, self.config.etcd_certificate, self.config.etcd_private_key

    def open_store(self, member_indices=(0, 1, 2)):
        endpoints = [self.config.etcd_endpoints[index] for index in member_indices]
        return open_store(self.config.data_directory, endpoints, *self.credentials)

    def get_process(self, index):
        return psutil.Process(
            next(each.pid for each in self.launcher.get_processes()["metadata"] if each.index == index)
        )

    def kill_member(self, index):
        process = self.get_process(index)
        process.kill()
        process.wait(30)

    def wipe_member(self, index):
        self.kill_member(index)
        shutil.rmtree(self.load_member(index).data_directory)

    def load_member(self, index):
        return load_config(self.launcher.directory / f"metadata/{index}/config.toml", MemberConfig)

    def resume_members(self, *indexes, cluster_token=None):
        """Start etcd without the launcher's checks, like members that return from a pause or a partition."""
        processes = {each.index: each for each in self.launcher._load_processes("metadata")}
        commands = {
            processes[index]: build_member_command(self.load_member(index), cluster_token=cluster_token)
            for index in indexes
        }
        self.launcher._start_processes(commands, self.launcher._start_watchdog())

    def save_disk(self, index, path):
        subprocess.run(["cp", "--archive", "--sparse=always", self.load_member(index).data_directory, path], check=True)

    def restore_disk(self, index, path):
        shutil.rmtree(data_directory := self.load_member(index).data_directory, ignore_errors=True)
        path.rename(data_directory)

    @contextmanager
    def hide_members(self, *indexes):
        """The launcher treats them as members of other hosts."""
        paths = [self.launcher.directory / f"metadata/{index}/config.toml" for index in indexes]
        for path in paths:
            path.rename(path.with_suffix(".hidden"))
        try:
            yield
        finally:
            for path in paths:
                path.with_suffix(".hidden").rename(path)

    def write_keys(self, *keys, value=b""):
        for key in keys:
            assert self.run_with_store(lambda store, key=key: store.transact({}, {key: value}))

    def read_keys(self, index):
        return [entry.key for entry in self.run_with_store(lambda store: store.get_range(""), [index])]

    def get_member_status(self, index):
        url = f"https://{self.config.etcd_endpoints[index]}/v3/maintenance/status"
        handler = urllib.request.HTTPSHandler(context=create_etcd_ssl_context(*self.credentials))
        with urllib.request.build_opener(urllib.request.ProxyHandler({}), handler).open(url, b"{}", 30) as response:
            return json.load(response)

    def get_member_id(self, index):
        return self.get_member_status(index)["header"]["member_id"]

    def get_leader_index(self):
        return [self.get_member_id(index) for index in range(3)].index(self.get_member_status(0)["leader"])

    def run_with_store(self, scenario, member_indices=(0, 1, 2)):
        return run_with_store(self.open_store(member_indices), scenario)


def run_with_store(store, scenario):
    """Return the result of `await scenario(store)`, and close `store`."""

    async def run_and_close():
        try:
            return await scenario(store)
        finally:
            await store.close()

    return asyncio.run(run_and_close())


@contextmanager
def start_etcd(directory):
    """Run only the etcd members of a new cluster. Its coordinator's credentials are the client credentials."""
    initialize_cluster(
        directory, worker_count=3, privacy_threshold=1, fault_threshold=0, holders=["a"], metadata="etcd"
    )
    config = load_config(directory / "coordinators/0/config.toml", CoordinatorConfig)
    for kind in ("workers", "coordinators"):
        for path in directory.glob(f"{kind}/*/config.toml"):
            path.unlink()
    cluster = EtcdCluster(LocalCluster(directory), config)
    try:
        cluster.launcher.start(detach=False)
        for index in range(3):
            cluster.run_with_store(lambda store: store.get("ready"), [index])
        yield cluster
    finally:
        stop_and_delete_members(cluster.launcher)


def stop_and_delete_members(launcher):
    """etcd preallocates 128 MiB per member."""
    launcher.stop()
    for process in launcher.get_processes()["metadata"]:
        shutil.rmtree(process.data_directory, ignore_errors=True)
