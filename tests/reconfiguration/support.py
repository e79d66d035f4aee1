"""Inventories on loopback addresses, and hosts and banks that have only their own copies of the files."""

import shutil

import msgspec

from coded_kmeans.cluster.directory import initialize_bundles
from coded_kmeans.cluster.inventory import Inventory
from coded_kmeans.cluster.launcher import LocalCluster
from tests.support.guides import choose_network
from tests.support.inventories import write_inventory


def create_host(network, number, **keys):
    address = f"{network}.{number}"
    return {"address": address, "listen_address": address, "operator": f"operator-{number}", **keys}


def parse_inventory(hosts, sites=()):
    return msgspec.convert({"hosts": hosts, "sites": sites}, Inventory)


class Consortium:
    """`path/cluster` is the administrator's. No later configuration reaches the files in `hosts` and `banks`."""

    def __init__(self, path, host_keys, holders, **options):
        """`host_keys` has the further inventory keys by the last number of each host's address."""
        self.path, self.directory, self.network = path, path / "cluster", choose_network()
        self.host_keys = dict(host_keys)
        initialize_bundles(self.directory, parse_inventory(self.list_hosts()), holders=holders, **options)
        self.profiles = shutil.copytree(self.directory / "profiles", path / "banks")

    def __enter__(self):
        self.start_hosts(self.host_keys)
        return self

    def __exit__(self, *_):
        for bundle in self.path.glob("hosts/*"):
            LocalCluster(bundle).stop()
        for path in self.path.glob("hosts/*/metadata/*/data"):  # etcd preallocates 128 MiB per member.
            shutil.rmtree(path)

    def list_hosts(self):
        return [create_host(self.network, number, **keys) for number, keys in self.host_keys.items()]

    def list_arguments(self, *options):
        inventory_path = write_inventory(self.path, {"hosts": self.list_hosts()})
        return ["cluster", "reconfigure", self.directory, "--inventory", inventory_path, *map(str, options)]

    def get_bundle(self, number):
        return self.path / "hosts" / f"{self.network}.{number}"

    def copy_bundle(self, number):
        bundle = self.get_bundle(number)
        shutil.copytree(self.directory / "hosts" / bundle.name, bundle, dirs_exist_ok=True)

    def start_hosts(self, numbers):
        for number in numbers:
            if not self.get_bundle(number).exists():
                self.copy_bundle(number)
        for number in numbers:
            LocalCluster(self.get_bundle(number)).start(detach=False)

    def stop_hosts(self, numbers):
        for number in numbers:
            LocalCluster(self.get_bundle(number)).stop()
