"""A real 3-member etcd cluster with mutual TLS."""

import asyncio
import json
import shutil
import urllib.request
from contextlib import contextmanager
from dataclasses import dataclass

import psutil

from coded_kmeans.api.config import CoordinatorConfig, load_config
from coded_kmeans.cluster.directory import initialize_cluster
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
        return psutil.Process(self.launcher.get_processes()["metadata"][index].pid)

    def kill_member(self, index):
        process = self.get_process(index)
        process.kill()
        process.wait(30)

    def wipe_member(self, index):
        self.kill_member(index)
        shutil.rmtree(self.launcher.get_processes()["metadata"][index].data_directory)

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
        cluster.launcher.stop()
