"""The comparisons that decide whether an etcd member rejoins empty."""

import errno
import io
import itertools
from pathlib import Path
from types import SimpleNamespace

import pytest

from coded_kmeans.cluster import etcd_identity
from coded_kmeans.cluster.etcd_log import RaftState


def build_page(revisions, is_truncated):
    entries = [{"key": key, "mod_revision": str(revision)} for key, revision in revisions.items()]
    return {"header": {"revision": "10"}, "count": "4", "kvs": entries, "more": is_truncated}


@pytest.mark.parametrize(
    ("revisions", "is_truncated", "expected"),
    [
        ({"b": 10, "a": 10, "c": 9}, False, False),
        ({"b": 10, "a": 10, "d": 9}, True, False),
        ({"a": 10, "b": 10, "d": 9}, False, True),
        ({"a": 10, "d": 10, "c": 9}, True, True),
    ],
)
def test_order_of_the_keys_of_one_transaction_is_no_contradiction(monkeypatch, revisions, is_truncated, expected):
    monkeypatch.setattr(etcd_identity, "post_request", lambda *_: build_page(revisions, is_truncated))
    page = build_page({"a": 10, "b": 10, "c": 9}, is_truncated)
    assert etcd_identity._contradicts_response(None, "", page) == expected


@pytest.fixture
def member(tmp_path, monkeypatch):
    """Its database has 50 records, which cross the chunk boundaries at every offset."""
    monkeypatch.setattr(etcd_identity, "_CHUNK_BYTES", 7, raising=False)
    (tmp_path / "member/snap").mkdir(parents=True)
    records = (revision.to_bytes(8) + b"_" + bytes(8) + b"\n\3key" for revision in range(50))
    (tmp_path / "member/snap/db").write_bytes(b"".join(records))
    return SimpleNamespace(data_directory=tmp_path)


def test_records_are_read_across_chunks(member):
    assert etcd_identity._read_records(member) == {(revision, b"key") for revision in range(50)}


def test_database_with_an_unreadable_sector_has_no_records(member, monkeypatch):
    class DamagedFile(io.FileIO):
        def read(self, size):
            if self.tell() > 500:
                raise OSError(errno.EIO, "Input/output error")
            return super().read(size)

    with monkeypatch.context() as patch:
        patch.setattr(Path, "open", lambda path, _: DamagedFile(path))
        records = etcd_identity._read_records(member)
    assert not records


@pytest.mark.parametrize(
    ("state", "snapshot_growth", "leader", "expected"),
    [
        pytest.param(RaftState(5, 10, 3), 0, "a", True, id="rejects entries"),
        pytest.param(RaftState(5, 10, 5), 0, "a", False, id="has accepted an entry"),
        pytest.param(RaftState(4, 10, 3), 0, "a", False, id="has an earlier term"),
        pytest.param(RaftState(5, 20, 0), 0, "a", False, id="has a new segment"),
        pytest.param(RaftState(5, 10, 3), 1, "a", False, id="receives a snapshot"),
        pytest.param(RaftState(5, 10, 3), 0, "unreachable", False, id="is partitioned from the leader"),
        pytest.param(None, 0, "a", False, id="has an unreadable log"),
    ],
)
def test_only_a_member_that_rejects_entries_is_stalled(monkeypatch, state, snapshot_growth, leader, expected):
    def get_status(member, endpoint, *_):
        return {"header": {"member_id": endpoint}, "leader": leader, "raftTerm": "5", "raftIndex": "20"}

    sizes = itertools.count(step=snapshot_growth)
    monkeypatch.setattr(etcd_identity, "STALL_TIMEOUT_SECONDS", -1)
    monkeypatch.setattr(etcd_identity, "post_request", get_status)
    monkeypatch.setattr(etcd_identity, "find_peer_quorum", lambda *_: [0, 1, 2])
    monkeypatch.setattr(etcd_identity, "_read_progress", lambda _: (state, {"tmp": next(sizes)}))
    assert etcd_identity.is_member_stalled(SimpleNamespace(endpoints="abcde", quorum=3), {}) == expected
