"""Which etcd releases are accepted, and the recovery of real members on separate loopback hosts."""

import itertools
import os
import secrets
import shutil
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from random import Random

import pytest

from coded_kmeans.api.config import CoordinatorConfig, load_config
from coded_kmeans.cluster import etcd
from coded_kmeans.cluster.directory import initialize_bundles, initialize_cluster
from coded_kmeans.cluster.etcd_bootstrap import PROPOSER_TIMEOUT_SECONDS, TokenElection
from coded_kmeans.cluster.inventory import Host, Inventory
from coded_kmeans.cluster.launcher import LocalCluster, MemberStartError
from coded_kmeans.errors import CodedKMeansError
from tests.support.etcd import EtcdCluster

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
    assert write_etcd_stub(tmp_path, *release) == Path(etcd.find_etcd())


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

    def replace_store(self):
        """Hosts 0, 3 and 4 start an empty store, while hosts 1 and 2 are down with the earlier one."""
        for launcher in self.launchers:
            launcher.stop()
        shutil.rmtree(self.launchers[0].directory / "metadata/0/data")
        for index in (0, 3, 4):
            (self.launchers[index].directory / "metadata/bootstrapped").unlink()
        self.start_hosts(0, 3, 4)
        self.etcd.run_with_store(lambda store: store.transact({}, {"later": b""}), [0, 3, 4])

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
            launcher.stop()


@pytest.fixture
def hosts(new_hosts):
    new_hosts.save_value_and_wipe_members()
    return new_hosts


def test_two_of_five_members_rejoin_concurrently(hosts):
    hosts.start_hosts(3, 4)
    hosts.assert_recovered()


def test_two_of_five_members_rejoin_in_turn_and_the_workers_run_meanwhile(hosts, monkeypatch):
    # Without a quorum, no etcd release can add a member.
    hosts.launchers[2].stop()
    with monkeypatch.context() as patch:
        patch.setattr(etcd, "REQUEST_TIMEOUT_SECONDS", 1.0)
        patch.setattr("coded_kmeans.cluster.launcher.REJOIN_TIMEOUT_SECONDS", 1.0)
        with pytest.raises(MemberStartError, match="etcd member 3 cannot rejoin"):
            hosts.start_hosts(3)
    assert [worker.state for worker in hosts.launchers[3].get_processes()["workers"]] == ["running"]

    hosts.start_hosts(2)
    # An earlier attempt of host 3 removed its member. Host 4 then joins a cluster of fewer than five members.
    member = load_config(hosts.launchers[3].directory / "metadata/3/config.toml", etcd.MemberConfig)
    hosts.etcd.run_with_store(lambda store: store.get("key"), [2])
    etcd.remove_member(member, member.endpoints[0])
    hosts.start_hosts(4)
    hosts.start_hosts(3)
    hosts.assert_recovered()


def test_members_of_a_replaced_store_rejoin_without_its_data(hosts):
    hosts.replace_store()
    hosts.start_hosts(1, 2)
    hosts.assert_old_data_is_gone()


def test_members_of_a_replaced_store_that_start_first_do_not_disturb_the_new_one(hosts):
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


def poll_peers(elections, index, peer_indexes, now):
    votes = {each: elections[each].vote for each in peer_indexes if each != index and elections[each].vote}
    return elections[index].update_vote(votes, now)


def test_follower_keeps_its_vote_while_the_proposer_may_be_starting():
    elections = late, proposer, follower = [TokenElection(index, quorum=2) for index in range(3)]
    assert [poll_peers(elections, index, [], 0) for index in range(3)] == [None] * 3
    assert [poll_peers(elections, index, [1, 2], 0) for index in (2, 1)] == [None] * 2
    assert follower.update_vote({1: proposer.vote}, 0) is None
    assert proposer.update_vote({2: follower.vote}, 0) == proposer.vote.token
    assert [poll_peers(elections, index, [0, 2], 0) for index in (2, 0)] == [None] * 2
    for now, expected_token in ((PROPOSER_TIMEOUT_SECONDS, None), (PROPOSER_TIMEOUT_SECONDS + 1, late.vote.token)):
        assert follower.update_vote({0: late.vote}, now) is None
        assert late.update_vote({2: follower.vote}, now) == expected_token


@pytest.mark.parametrize("last_start_time", [0, 10, 25])
def test_majority_elects_a_token_while_the_first_proposer_keeps_crashing(last_start_time):
    elections, winners = {index: TokenElection(index, quorum=2) for index in range(3)}, set()
    for now in range(last_start_time + 40):
        indexes = [index for index, is_up in enumerate((now % 4 < 2, True, now >= last_start_time)) if is_up]
        for index in indexes:
            if poll_peers(elections, index, indexes, now):
                winners.add(index)
                elections[index] = TokenElection(index, quorum=2)
    assert winners >= {0, 1}


def test_tie_between_two_proposers_without_a_link_ends():
    elections, tokens = {index: TokenElection(index, quorum=3) for index in range(4)}, set()
    for index, peer_indexes in ((0, []), (1, []), (2, [1]), (3, [1]), (1, [2, 3]), (3, [1])):
        poll_peers(elections, index, peer_indexes, 0)
    assert elections[3].vote.token == elections[1].vote.token
    for index, peer_indexes in ((2, [0]), (3, [0, 1]), (0, [2, 3]), (2, [0, 1])):
        poll_peers(elections, index, peer_indexes, 0)
    assert [elections[index].vote.token for index in (2, 3)] == [elections[index].vote.token for index in (0, 1)]
    for now, index in itertools.product(range(int(PROPOSER_TIMEOUT_SECONDS) + 3), elections):
        tokens.add(poll_peers(elections, index, [each for each in elections if {each, index} != {0, 1}], now))
    assert tokens == {None, elections[0].vote.token}


@pytest.mark.parametrize("member_count, quorum", [(3, 2), (4, 3), (5, 3)])
def test_majority_elects_a_token_whichever_other_links_are_blocked(member_count, quorum):
    """A link has a direction. The case of 4 members is that of 5 with one host down."""
    for seed in range(300):
        random, elections = Random(seed), {index: TokenElection(index, quorum) for index in range(member_count)}
        links = {link for link in itertools.permutations(elections, 2) if random.random() < 0.5}
        links.update(itertools.permutations(random.sample(range(member_count), quorum), 2))
        assert any(
            poll_peers(elections, index, [each for each in elections if (index, each) in links], now)
            for now, index in itertools.product(range(2 * int(PROPOSER_TIMEOUT_SECONDS)), elections)
        ), f"no token with the links {sorted(links)}"


def measure_election_seconds(seed, restart_delays):
    """Members 0 and 1 of five exit whenever they win, and are restarted after a delay."""
    random, elections = Random(seed), {index: TokenElection(index, quorum=3) for index in range(5)}
    start_times, now = [random.uniform(0, 20) for _ in elections], 0.0
    while (now := now + random.uniform(0, 0.4)) < 1000:
        running = [index for index in elections if start_times[index] <= now]
        if (index := random.randrange(5)) in running and poll_peers(elections, index, running, now):
            if index > 1:
                break
            elections[index], start_times[index] = TokenElection(index, quorum=3), now + random.uniform(*restart_delays)
    return now


@pytest.mark.parametrize("restart_delays", [(1, 10), (10, 40)])
def test_three_members_elect_a_token_within_two_minutes_while_two_keep_crashing(restart_delays):
    assert max(measure_election_seconds(seed, restart_delays) for seed in range(200)) < 120
