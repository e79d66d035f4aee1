"""An etcd member with an earlier disk forms a quorum with a lagging one."""

from types import SimpleNamespace

import pytest

from coded_kmeans.cluster import etcd_term, launcher
from coded_kmeans.errors import UnavailableError
from tests.cluster.test_etcd_identity import lose_entry_of_member_zero, read_keys
from tests.support.etcd import start_etcd


@pytest.mark.xfail(strict=True, raises=(AssertionError, UnavailableError), reason="Raft trusts each member's disk")
def test_member_that_returns_from_a_partition_serves_the_keys_of_the_others(tmp_path, monkeypatch):
    with start_etcd(tmp_path / "cluster") as cluster:
        lose_entry_of_member_zero(cluster, tmp_path)
        monkeypatch.setattr(launcher, "find_peer_quorum", lambda *_: [])
        cluster.launcher.start(detach=False)
        assert read_keys(cluster, 0) == read_keys(cluster, 1)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="crashes without a rollback leave the same two disks")
def test_quorum_with_an_earlier_disk_has_every_confirmed_key(tmp_path):
    with start_etcd(tmp_path / "cluster") as cluster:
        lose_entry_of_member_zero(cluster, tmp_path)
        assert "lost" in read_keys(cluster, 1)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the clock orders the terms of two histories")
def test_member_whose_clock_is_rolled_back_with_its_disk_chooses_a_higher_term(monkeypatch):
    lost_term = etcd_term._choose_term(2)
    monkeypatch.setattr(etcd_term, "time", SimpleNamespace(time_ns=lambda: 10**18))
    assert etcd_term._choose_term(2) > lost_term
