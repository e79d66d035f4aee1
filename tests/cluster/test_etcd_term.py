"""Real etcd members that start without a running quorum, and the records that raise their Raft terms."""

import shutil
from concurrent.futures import ThreadPoolExecutor

import pytest

from coded_kmeans.cluster import etcd_identity, etcd_log, etcd_term
from coded_kmeans.cluster.etcd import build_member_command, post_request
from coded_kmeans.cluster.launcher import _wait_until
from tests.cluster.test_etcd_identity import flush_and_kill_member, load_member, read_keys, write_keys
from tests.support.etcd import start_etcd


@pytest.fixture
def cluster(tmp_path):
    with start_etcd(tmp_path / "cluster") as cluster:
        yield cluster


def get_term(cluster, index):
    return int(cluster.get_member_status(index)["raftTerm"])


def roll_back_follower(cluster, tmp_path):
    """Pause the leader, which alone has the key "lost", and stop the others. Return its index and its term."""
    lagging = cluster.get_leader_index()  # Each history then begins with an election from the same term.
    leader, follower = (index for index in range(3) if index != lagging)
    member = load_member(cluster, follower)
    flush_and_kill_member(cluster, follower)
    shutil.copytree(member.data_directory, tmp_path / "disk")
    cluster.launcher.start(detach=False)
    cluster.kill_member(lagging)
    write_keys(cluster, *["lost"] * 20)
    if (status := cluster.get_member_status(follower)).get("leader") == status["header"]["member_id"]:
        request = {"targetID": cluster.get_member_id(leader)}
        post_request(member, member.endpoints[follower], "maintenance/transfer-leadership", request)
    read_keys(cluster, leader)
    lost_term = get_term(cluster, leader)
    cluster.get_process(leader).suspend()
    cluster.wipe_member(follower)
    (tmp_path / "disk").rename(member.data_directory)
    return leader, lost_term


@pytest.mark.parametrize("later_keys", [["later"], ["new"] * 30], ids=["shorter", "overwritten"])
def test_leader_of_a_lost_history_is_deposed_and_repaired(cluster, tmp_path, monkeypatch, later_keys):
    """After 30 writes, no key of the new history has a revision that the lost one has reached."""
    monkeypatch.setattr(etcd_identity, "STALL_TIMEOUT_SECONDS", 2)
    leader, lost_term = roll_back_follower(cluster, tmp_path)
    others = [index for index in range(3) if index != leader]
    cluster.launcher.start(detach=False)
    write_keys(cluster, "new")
    assert all(get_term(cluster, index) > lost_term for index in others)
    member_ids = list(map(cluster.get_member_id, others))
    cluster.get_process(leader).resume()
    assert _wait_until(lambda: cluster.get_member_status(leader).get("leader") in member_ids, 60)
    write_keys(cluster, *later_keys)
    cluster.launcher.start(detach=False)
    assert [read_keys(cluster, index) for index in range(3)] == [sorted({"new", *later_keys})] * 3
    assert list(map(cluster.get_member_id, others)) == member_ids


def test_term_is_raised_only_without_a_running_quorum_and_despite_torn_writes(cluster, monkeypatch):
    monkeypatch.setattr(etcd_term, "PEER_TIMEOUT_SECONDS", 30)
    write_keys(cluster, "key")
    follower = (cluster.get_leader_index() + 1) % 3
    cluster.kill_member(follower)
    cluster.launcher.start(detach=False)
    assert read_keys(cluster, follower) == ["key"] and get_term(cluster, follower) < 1000
    assert cluster.run_with_store(lambda store: store.transact({}, {"zeros": bytes(2000)}))
    cluster.launcher.stop()
    for index in range(3):
        with max(load_member(cluster, index).list_log_segments()).open("r+b") as file:
            file.seek(etcd_log._find_segment_end(file.read()).offset)
            file.write((2056).to_bytes(8, "little") + b"\x08\2\x10\1\x1a\x81\x10" + b"x" * 500 + bytes(1548) + b"x")
    cluster.launcher.start(detach=False)
    assert all(read_keys(cluster, index) == ["key", "zeros"] and get_term(cluster, index) > 1000 for index in range(3))


def test_concurrent_start_waits_for_the_election_with_the_running_member(cluster, monkeypatch):
    """Members 1 and 2 would otherwise elect each other with raised terms, without the vote of member 0."""
    monkeypatch.setattr(etcd_term, "ELECTION_WAIT_SECONDS", 120, raising=False)
    first, second = load_member(cluster, 1), load_member(cluster, 2)
    cluster.kill_member(1)
    cluster.kill_member(2)
    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(etcd_term.advance_terms, [second])
        etcd_term.advance_terms([first])
        commands = {cluster.launcher._load_processes("metadata")[1]: build_member_command(first)}
        cluster.launcher._start_processes(commands, cluster.launcher._start_watchdog())
        future.result()
    assert etcd_log.read_raft_state(max(second.list_log_segments())).term < 1000 < get_term(cluster, 0)


def test_members_of_one_directory_start_in_turn_beside_a_running_one(cluster, monkeypatch):
    monkeypatch.setattr(etcd_term, "ELECTION_WAIT_SECONDS", 60)
    raised_paths = []
    monkeypatch.setattr(etcd_term, "append_term", lambda path, _: raised_paths.append(path))
    cluster.kill_member(1)
    cluster.kill_member(2)
    cluster.launcher.start(detach=False)
    assert raised_paths == [max(load_member(cluster, 1).list_log_segments())]


@pytest.fixture(scope="module")
def segment(tmp_path_factory):
    with start_etcd(tmp_path_factory.mktemp("segment") / "cluster") as cluster:
        path = max(load_member(cluster, 0).list_log_segments())
        with pytest.raises(OSError):
            etcd_log.append_term(path, lambda term: term + 1)
    return path.read_bytes()[: 2**17]


@pytest.mark.parametrize("offset", range(9))
def test_segment_with_a_corrupt_length_or_header_is_unchanged(segment, tmp_path, offset):
    path = tmp_path / "segment.wal"
    path.write_bytes(segment)
    etcd_log.append_term(path, lambda term: term + 1)
    data = bytearray(path.read_bytes())
    assert data != segment
    data[etcd_log._find_segment_end(segment).offset + offset] ^= 1
    path.write_bytes(data)
    etcd_log.append_term(path, lambda term: term + 1)
    assert path.read_bytes() == data
