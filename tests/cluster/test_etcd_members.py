"""Which etcd releases are accepted, and the recovery of real members on separate loopback hosts."""

import os
import secrets
import shutil
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from coded_kmeans.api.config import CoordinatorConfig, load_config
from coded_kmeans.cluster import etcd, etcd_supervisor
from coded_kmeans.cluster.directory import initialize_bundles, initialize_cluster
from coded_kmeans.cluster.inventory import Host, Inventory
from coded_kmeans.cluster.launcher import LocalCluster
from coded_kmeans.errors import CodedKMeansError
from tests.support.etcd import EtcdCluster, stop_and_delete_members

SUPPORTED_RELEASES = [("3.4.16", "1.13.15"), ("3.5.8", "1.19.8"), ("3.5.16", "1.24.0"), ("3.6.0", "1.23.9")]
UNSUPPORTED_RELEASES = [("3.3.25", "1.15.9"), ("3.4.16", "1.12.17"), ("3.5.0", "1.16.3"), ("3.5.7", "1.17.13")]


def write_etcd_stub(directory, version, go_version):
    directory.mkdir(exist_ok=True)
    output = f"etcd Version: {version}\nGit SHA: 0\nGo Version: go{go_version}\nGo OS/Arch: linux/amd64"
    (directory / "etcd").write_text(f"#!/bin/sh\necho '{output}'\n")
    (directory / "etcd").chmod(0o755)
    return directory / "etcd"


@pytest.mark.parametrize("release", SUPPORTED_RELEASES)
def test_release_with_tls13_is_accepted(tmp_path, monkeypatch, release):
    monkeypatch.setattr(sys, "executable", str(tmp_path / "python"))
    assert write_etcd_stub(tmp_path, *release) == Path(etcd.find_etcd()[0])
    initialize_cluster(
        tmp_path / "c", worker_count=3, privacy_threshold=1, fault_threshold=0, holders=["a"], metadata="etcd"
    )
    command = etcd.build_member_command(load_config(tmp_path / "c/metadata/0/config.toml", etcd.MemberConfig))
    prefix = "--" if release[0] == "3.6.0" else "--experimental-"
    assert f"{prefix}peer-skip-client-san-verification=true" in command


@pytest.mark.parametrize("release", UNSUPPORTED_RELEASES)
def test_unsupported_release_is_refused_before_any_process_starts(tmp_path, monkeypatch, release):
    monkeypatch.setattr(sys, "executable", str(write_etcd_stub(tmp_path, *release).with_name("python")))
    directory = tmp_path / "cluster"
    initialize_cluster(
        directory, worker_count=3, privacy_threshold=1, fault_threshold=0, holders=["a"], metadata="etcd"
    )
    with pytest.raises(CodedKMeansError, match=f"is etcd {release[0]} .*TLS 1.3.*3.5.8"):
        LocalCluster(directory).start()
    assert list(directory.rglob("process.pid")) == []


@pytest.mark.parametrize("release", SUPPORTED_RELEASES + UNSUPPORTED_RELEASES)
def test_install_script_links_only_a_supported_release_in_a_fresh_clone(tmp_path, release):
    clone, bin_directory = tmp_path / "fresh clone", tmp_path / "bin"
    shutil.copytree(Path(__file__).parents[2] / "scripts", clone / "scripts")
    stub = write_etcd_stub(bin_directory, *release)
    # Without a package manager on PATH, the script downloads nothing.
    for name in ("dirname", "grep", "ln", "mkdir"):
        (bin_directory / name).symlink_to(shutil.which(name))
    process = subprocess.run([clone / "scripts/install-etcd"], env={"PATH": bin_directory}, capture_output=True)
    if release in SUPPORTED_RELEASES:
        assert (process.returncode, os.readlink(clone / ".venv/bin/etcd")) == (0, str(stub))
    else:
        assert process.returncode == 1 and b"3.5.8" in process.stderr


class FiveHosts:
    """Each host has a worker and an etcd member. A value is saved, and then hosts 3 and 4 lose their disks."""

    def __init__(self, directory):
        base_port = 10_000 + secrets.randbelow(20_000)
        addresses = [f"127.0.0.{index + 2}" for index in range(5)]
        hosts = tuple(
            Host(
                address=address,
                operator=address,
                listen_address=address,
                base_port=base_port,
                etcd=True,
                coordinator=index == 0,
            )
            for index, address in enumerate(addresses)
        )
        initialize_bundles(directory, Inventory(hosts=hosts), privacy_threshold=1, fault_threshold=1, holders=["a"])
        self.launchers = [LocalCluster(directory / "hosts" / address) for address in addresses]
        config = load_config(self.launchers[0].directory / "coordinators/0/config.toml", CoordinatorConfig)
        self.etcd = EtcdCluster(self.launchers[0], config)

    def start_hosts(self, *indexes):
        with ThreadPoolExecutor(len(indexes)) as executor:
            list(executor.map(lambda index: self.launchers[index].start(detach=False), indexes))

    def save_value_and_wipe_members(self):
        self.start_hosts(*range(5))
        for index in range(5):
            self.etcd.run_with_store(lambda store: store.get("key"), [index])
        self.etcd.run_with_store(lambda store: store.transact({}, {"key": b"saved"}))
        self.old_ids = {self.etcd.get_member_id(index) for index in range(5)}
        for index in (3, 4):
            self.launchers[index].stop()
            shutil.rmtree(self.launchers[index].directory / f"metadata/{index}/data")

    def replace_store(self, kept_indexes=(1, 2)):
        """Three hosts start an empty store, while the others are down with the earlier one."""
        indexes = [index for index in range(5) if index not in kept_indexes]
        for launcher in self.launchers:
            launcher.stop()
        for index in indexes:
            shutil.rmtree(self.load_member(index).data_directory, ignore_errors=True)
        self.start_hosts(*indexes)
        self.etcd.run_with_store(lambda store: store.transact({}, {"later": b""}), indexes)

    def load_member(self, index):
        return EtcdCluster(self.launchers[index], self.etcd.config).load_member(index)

    def resume_members(self, *indexes):
        for index in indexes:
            EtcdCluster(self.launchers[index], self.etcd.config).resume_members(index)

    def read_keys(self, index):
        entries = self.etcd.run_with_store(lambda store: store.get_range(""), [index])
        return {entry.key for entry in entries} & {"key", "later"}

    def assert_old_data_is_gone(self):
        for index in (1, 2):
            assert self.etcd.get_member_id(index) not in self.old_ids
            assert self.read_keys(index) == {"later"}

    def assert_recovered(self):
        for index in (3, 4):
            assert self.etcd.run_with_store(lambda store: store.get("key"), [index]).value == b"saved"
            assert self.etcd.get_member_id(index) not in self.old_ids
        # A quorum now needs both new members.
        for index in (0, 1):
            self.launchers[index].stop()
        assert self.etcd.run_with_store(lambda store: store.transact({}, {"key": b"new"}), [2, 3, 4])


@pytest.fixture
def new_hosts(tmp_path):
    hosts = FiveHosts(tmp_path / "cluster")
    try:
        yield hosts
    finally:
        for launcher in hosts.launchers:
            stop_and_delete_members(launcher)


@pytest.fixture
def hosts(new_hosts):
    new_hosts.save_value_and_wipe_members()
    return new_hosts


def test_two_of_five_members_rejoin_concurrently(hosts):
    hosts.start_hosts(3, 4)
    hosts.assert_recovered()


def test_two_of_five_members_rejoin_in_turn_and_the_workers_run_meanwhile(hosts):
    hosts.launchers[2].stop()
    hosts.start_hosts(3)  # Without a quorum, its member waits.
    assert [worker.state for worker in hosts.launchers[3].get_processes()["workers"]] == ["running"]
    hosts.start_hosts(2)
    hosts.start_hosts(3)
    assert hosts.read_keys(3) == {"key"}
    hosts.start_hosts(4)
    hosts.assert_recovered()


def test_two_running_members_of_a_replaced_store_rejoin_in_turn(hosts, monkeypatch):
    """Each has the other's peer URL among the first, from which etcd would take the ids of the earlier store."""
    monkeypatch.setattr(etcd_supervisor, "MEMBER_TIMEOUT_SECONDS", 1)
    hosts.start_hosts(3, 4)
    hosts.replace_store(kept_indexes=(0, 1))
    hosts.resume_members(0, 1)
    for index in (0, 1):
        hosts.start_hosts(index)
        assert hosts.read_keys(index) == {"later"}
    assert (
        len(
            etcd.post_request(hosts.load_member(0), hosts.etcd.config.etcd_endpoints[0], "cluster/member/list", {})[
                "members"
            ]
        )
        == 5
    )


def test_members_of_a_replaced_store_rejoin_without_its_data(hosts):
    hosts.replace_store()
    hosts.start_hosts(1, 2)
    hosts.assert_old_data_is_gone()


def test_members_of_a_replaced_store_that_start_first_do_not_disturb_the_new_one(hosts, monkeypatch):
    monkeypatch.setattr(etcd_supervisor, "MEMBER_TIMEOUT_SECONDS", 1)
    for _ in range(2):  # Each election gives the earlier store a higher term, with which its members would win.
        for index in (0, 1, 2):
            hosts.launchers[index].stop()
        hosts.start_hosts(0, 1, 2)
        hosts.etcd.run_with_store(lambda store: store.transact({}, {"key": b"saved"}))
    hosts.replace_store()
    for index in (0, 3, 4):
        hosts.launchers[index].stop()
    hosts.start_hosts(1, 2)
    hosts.start_hosts(0, 3, 4)
    for index in (0, 3, 4):
        assert hosts.read_keys(index) == {"later"}
    hosts.start_hosts(1, 2)
    hosts.assert_old_data_is_gone()


def test_bootstrap_resumes_after_a_stop_and_admits_late_members_and_a_lost_bundle(new_hosts):
    hosts = new_hosts
    hosts.start_hosts(4)
    hosts.launchers[4].stop()
    for index in (4, 3, 2):
        hosts.start_hosts(index)
    hosts.etcd.run_with_store(lambda store: store.transact({}, {"key": b""}), [2, 3, 4])
    hosts.start_hosts(0, 1)
    assert hosts.read_keys(0) == hosts.read_keys(1) == {"key"}
    old_id = hosts.etcd.get_member_id(1)
    hosts.launchers[1].stop()
    shutil.rmtree(hosts.launchers[1].directory / "metadata/1/data")
    (hosts.launchers[1].directory / "metadata/bootstrapped").unlink()
    hosts.start_hosts(1)
    assert hosts.read_keys(1) == {"key"} and hosts.etcd.get_member_id(1) != old_id
