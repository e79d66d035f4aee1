"""An etcd member that returns with entries which the others have lost, and that no `cluster up` has compared."""

import pytest

from coded_kmeans.cluster import launcher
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
