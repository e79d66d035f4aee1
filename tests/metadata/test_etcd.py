import asyncio
import http.client
import socketserver
import ssl
import threading
import time
from contextlib import closing

import pytest
import uvloop

from coded_kmeans.api.config import load_config
from coded_kmeans.cluster.etcd import MemberConfig
from coded_kmeans.errors import InvalidInputError, UnavailableError
from coded_kmeans.metadata.etcd import REQUEST_TIMEOUT_SECONDS, EtcdStore, _ResponseTooLargeError
from coded_kmeans.metadata.factory import open_store
from coded_kmeans.metadata.interface import KeyRange
from tests.support.etcd import run_with_store, start_etcd


@pytest.fixture
def cluster(tmp_path):
    with start_etcd(tmp_path / "cluster directory") as cluster:
        yield cluster


@pytest.mark.parametrize("fault", ["kill", "suspend"])
@pytest.mark.parametrize("is_leader", [True, False], ids=["leader", "follower"])
def test_lost_member_fails_no_request(cluster, fault, is_leader):
    lost_index = (cluster.get_leader_index() + (not is_leader)) % 3

    async def check_store(store):
        lease = await store.grant_lease(60)
        revision = await store.transact({}, {"key": b"old"}, lease)
        getattr(cluster.get_process(lost_index), fault)()
        while cluster.launcher.get_processes()["metadata"][lost_index].state == "running":
            await asyncio.sleep(0.01)
        start_time = time.monotonic()
        assert await store.transact({"key": revision}, {"key": b"new"}, lease)
        assert await store.renew_lease(lease)
        assert (await store.get("key")).value == b"new"
        assert time.monotonic() - start_time < REQUEST_TIMEOUT_SECONDS

    cluster.run_with_store(check_store, [(lost_index + offset) % 3 for offset in range(3)])


def test_lost_quorum_serves_nothing_until_it_returns(cluster):
    async def check_store(store):
        lease = await store.grant_lease(600)
        revision = await store.transact({}, {"key": b"old"})
        cluster.kill_member(1)
        cluster.kill_member(2)
        results = await asyncio.gather(
            store.get("key"),
            store.get_range(""),
            store.transact({"key": revision}, {"key": b"new"}),
            store.transact({"key": 0}, {"key": b"new"}),
            store.grant_lease(600),
            store.renew_lease(lease),
            return_exceptions=True,
        )
        assert [type(result) for result in results] == [UnavailableError] * 6
        await asyncio.to_thread(cluster.launcher.start, detach=False)
        assert await store.transact({"key": revision}, {"key": b"new"})

    cluster.run_with_store(check_store)


def test_resumed_member_returns_no_stale_value(cluster):
    cluster.run_with_store(lambda store: store.transact({}, {"key": b"old"}))
    leader_index = cluster.get_leader_index()
    leader = cluster.get_process(leader_index)
    leader.suspend()
    cluster.run_with_store(lambda store: store.transact({}, {"key": b"new"}), {0, 1, 2} - {leader_index})
    leader.resume()
    assert cluster.run_with_store(lambda store: store.get("key"), [leader_index]).value == b"new"


def test_lagging_member_returns_no_stale_value_without_a_request_to_the_leader(cluster, monkeypatch):
    """The member has missed the write, and is the first that the reader asks."""
    index, post_request, bodies = (cluster.get_leader_index() + 1) % 3, EtcdStore._post, []

    async def record_request(store, endpoint, path, request):
        bodies.append(request)
        return await post_request(store, endpoint, path, request)

    async def check_store(store):
        for value in (b"first", b"second", None):
            await store.get("key")
            cluster.get_process(index).suspend()
            await asyncio.to_thread(cluster.run_with_store, lambda writer, v=value: writer.transact({}, {"key": v}))
            store._endpoints.sort(key=lambda each: each != cluster.config.etcd_endpoints[index])
            with monkeypatch.context() as patch:
                patch.setattr(EtcdStore, "_post", record_request)
                cluster.get_process(index).resume()
                entry = await store.get("key")
            assert (entry and entry.value) == value

    cluster.run_with_store(check_store)
    assert bodies and all(body["serializable"] for body in bodies)


def test_ranges_that_exceed_one_response_come_from_one_snapshot(cluster, monkeypatch):
    post_request = EtcdStore._post

    async def check_store(store):
        async def limit_response(store, endpoint, path, request):
            if "success" in request and "compare" not in request:
                raise _ResponseTooLargeError
            if "range_end" in request:
                await store.transact({}, dict.fromkeys("ab", b"new"))
            return await post_request(store, endpoint, path, request)

        revision = await store.transact({}, dict.fromkeys("ab", b"old"))
        monkeypatch.setattr(EtcdStore, "_post", limit_response)
        assert await store.get_ranges([KeyRange("a"), KeyRange("b")]) == [[(key, b"old", revision)] for key in "ab"]

    cluster.run_with_store(check_store)


def test_transaction_that_loses_every_response_is_unavailable_and_applied_once(cluster, monkeypatch):
    post_request = EtcdStore._post

    async def drop_transaction_response(store, endpoint, path, request):
        response = await post_request(store, endpoint, path, request)
        if path == "kv/txn":
            raise UnavailableError("connection reset")
        return response

    async def check_store(store):
        revision = await store.transact({}, {"key": b"old"})
        monkeypatch.setattr(EtcdStore, "_post", drop_transaction_response)
        with pytest.raises(UnavailableError, match="connection reset"):
            await store.transact({}, {"key": b"applied"})
        assert await store.get("key") == ("key", b"applied", revision + 1)

    cluster.run_with_store(check_store)


def test_pages_come_from_one_snapshot(cluster, monkeypatch):
    keys = [f"key/{index}" for index in range(9)]
    post_hedged = EtcdStore._post_hedged

    async def check_store(store):
        async def overwrite_before_later_pages(store, path, request):
            if "revision" in request:
                await store.transact({}, dict.fromkeys(keys, b"new"))
            return await post_hedged(store, path, request)

        revision = await store.transact({}, dict.fromkeys(keys, b"old"))
        monkeypatch.setattr("coded_kmeans.metadata.etcd._PAGE_ENTRY_COUNT", 2)
        monkeypatch.setattr(EtcdStore, "_post_hedged", overwrite_before_later_pages)
        assert await store.get_range("key/") == [(key, b"old", revision) for key in keys]
        assert (await store.get(keys[-1])).value == b"new"

    cluster.run_with_store(check_store)


def test_wiped_member_rejoins_with_a_new_id_and_votes(cluster):
    cluster.run_with_store(lambda store: store.transact({}, {"key": b"saved"}))
    old_ids = [cluster.get_member_id(index) for index in range(3)]
    cluster.wipe_member(0)
    cluster.launcher.stop()
    cluster.launcher.start(detach=False)
    assert cluster.run_with_store(lambda store: store.get("key"), [0]).value == b"saved"
    assert cluster.get_member_id(0) not in old_ids
    assert [cluster.get_member_id(index) for index in (1, 2)] == old_ids[1:]
    cluster.kill_member(1)
    assert cluster.run_with_store(lambda store: store.transact({}, {"key": b"new"}))


def test_first_request_to_a_new_store_fails(cluster):
    """The key has the same revision in both stores, so the condition would hold."""

    def replace_store():
        for index in range(3):
            cluster.wipe_member(index)
        cluster.launcher.start(detach=False)
        cluster.write_keys("key", value=b"second")

    async def check_store(store):
        revision = await store.transact({}, {"key": b"first"})
        await asyncio.to_thread(replace_store)
        with pytest.raises(UnavailableError, match="has replaced cluster"):
            await store.transact({"key": revision}, {"key": b"stale"})
        assert await store.get("key") == ("key", b"second", revision)

    cluster.run_with_store(check_store)


def test_only_etcd_certificates_are_accepted(cluster):
    directory = cluster.launcher.directory
    member = load_config(directory / "metadata/0/config.toml", MemberConfig)

    def get_version(address, key_stem):
        context = ssl.create_default_context(cafile=cluster.config.etcd_ca_certificate)
        if key_stem:
            context.load_cert_chain(directory / f"{key_stem}.crt", directory / f"{key_stem}.key")
        with closing(http.client.HTTPSConnection(address, context=context, timeout=30)) as connection:
            connection.request("GET", "/version")
            return connection.getresponse().read()

    for address in (member.listen_address, member.peer_addresses[0]):
        assert b"etcdserver" in get_version(address, "coordinators/1/etcd")
        for key_stem in ("profiles/a", "profiles/admin", "workers/0/identity", None):
            with pytest.raises((ssl.SSLError, ConnectionError)):
                get_version(address, key_stem)


def test_connections_are_replaced_before_their_key_limit_without_failing_a_request(cluster, monkeypatch):
    monkeypatch.setattr("coded_kmeans.metadata.etcd.SESSION_BYTES", 20_000)
    sessions = set()

    async def write_values(store, key):
        for _ in range(20):
            assert await store.transact({}, {key: bytes(1000)})
            sessions.add(store._session)

    async def write_concurrently(store):
        await asyncio.gather(*(write_values(store, key) for key in "abcd"))

    cluster.run_with_store(write_concurrently)
    assert len(sessions) > 4 and all(session.closed for session in sessions)


def test_server_without_tls13_is_named_as_the_cause(cluster, monkeypatch):
    monkeypatch.setattr("coded_kmeans.metadata.etcd.REQUEST_TIMEOUT_SECONDS", 2.0)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.maximum_version = ssl.TLSVersion.TLSv1_2
    context.load_cert_chain(*cluster.credentials[1:])
    with socketserver.TCPServer(("127.0.0.1", 0), socketserver.BaseRequestHandler) as server:
        server.socket = context.wrap_socket(server.socket, server_side=True)
        threading.Thread(target=server.serve_forever).start()
        store = open_store(None, ["{}:{}".format(*server.server_address)], *cluster.credentials)
        try:
            with pytest.raises(UnavailableError, match=r"lacks TLS 1\.3; install etcd 3\.4"):
                run_with_store(store, lambda store: store.get("key"))
        finally:
            server.shutdown()


def test_endpoints_require_credentials(tmp_path):
    with pytest.raises(InvalidInputError, match="etcd_certificate"):
        open_store(tmp_path, ["127.0.0.1:1"])


def test_cancelled_requests_log_no_error_under_uvloop(cluster, caplog):
    async def cancel_requests(store):
        for index in range(200):
            task = asyncio.create_task(store.get("key"))
            await asyncio.sleep(index % 30 / 1000)
            task.cancel()
            await asyncio.wait([task])
        assert await store.get("key") is None
        await store.close()

    async def run_stores():
        await asyncio.gather(*(cancel_requests(cluster.open_store()) for _ in range(6)))

    uvloop.run(run_stores())
    assert [record.getMessage() for record in caplog.records if record.levelname == "ERROR"] == []
