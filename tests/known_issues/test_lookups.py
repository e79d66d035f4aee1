"""The start of an etcd member while the name server does not answer for one of its peers."""

import socket
import time
from types import SimpleNamespace

import pytest

from coded_kmeans.cluster.directory import initialize_cluster
from coded_kmeans.cluster.etcd_peers import PEER_TIMEOUT_SECONDS, fetch_peer_states


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the timeout of a socket does not cover its lookup")
def test_peer_timeout_covers_the_lookup_of_its_name(tmp_path, monkeypatch):
    def fail_lookup(*_):
        time.sleep(2 * PEER_TIMEOUT_SECONDS)
        raise socket.gaierror(socket.EAI_AGAIN, "Temporary failure in name resolution")

    directory = tmp_path / "cluster"
    initialize_cluster(
        directory, worker_count=4, privacy_threshold=1, fault_threshold=1, holders=["a"], metadata="etcd"
    )
    member = SimpleNamespace(
        ca_certificate=directory / "etcd-ca.crt",
        certificate=directory / "coordinators/0/etcd.crt",
        private_key=directory / "coordinators/0/etcd.key",
        peer_addresses=["down.test:2380"],
        routes={},
    )
    monkeypatch.setattr(socket, "getaddrinfo", fail_lookup)
    started_at = time.monotonic()
    fetch_peer_states(member, [])
    assert time.monotonic() - started_at < 2 * PEER_TIMEOUT_SECONDS
