"""The copies of one transaction, on three real etcd members."""

import asyncio
import time

import pytest

from coded_kmeans.errors import UnavailableError
from coded_kmeans.metadata.etcd import EtcdStore
from tests.support.etcd import start_etcd


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with start_etcd(tmp_path_factory.mktemp("transactions") / "cluster") as cluster:
        yield cluster


def intercept_first_copy(monkeypatch, handle_copy):
    """Pass `handle_copy` a function that sends the next transaction. Other requests are unchanged."""
    post_request = EtcdStore._post

    async def intercept_request(store, endpoint, path, request):
        if "compare" not in request:
            return await post_request(store, endpoint, path, request)
        monkeypatch.setattr(EtcdStore, "_post", post_request)
        return await handle_copy(lambda: post_request(store, endpoint, path, request))

    monkeypatch.setattr(EtcdStore, "_post", intercept_request)


@pytest.mark.parametrize("has_succeeded", [True, False])
@pytest.mark.parametrize("later_count", [0, 3], ids=["own slot", "overwritten slot"])
def test_copy_returns_the_outcome_of_a_lost_response(cluster, monkeypatch, has_succeeded, later_count):
    monkeypatch.setattr("coded_kmeans.metadata.etcd_transaction.SLOT_COUNT", 1)
    monkeypatch.setattr("coded_kmeans.metadata.etcd._COPY_DELAY_SECONDS", 60)

    async def check_store(store):
        async def drop_response(send_copy):
            await send_copy()
            await store.get("key")
            for _ in range(later_count):
                await store.transact({}, {"key": None})
            raise UnavailableError("connection reset")

        revision = await store.transact({}, {"key": b"old"})
        intercept_first_copy(monkeypatch, drop_response)
        outcome = await store.transact({"key": revision if has_succeeded else 0}, {"key": b"new"})
        assert outcome == (revision + 1 if has_succeeded else None)
        entry = ("key", b"new", revision + 1) if has_succeeded else ("key", b"old", revision)
        assert await store.get("key") == (None if later_count else entry)

    cluster.run_with_store(check_store)


@pytest.mark.parametrize("has_succeeded", [True, False])
def test_delayed_copy_changes_nothing_although_its_conditions_hold(cluster, monkeypatch, has_succeeded):
    delayed_copies = []

    async def delay_copy(send_copy):
        delayed_copies.append(send_copy)
        await asyncio.Event().wait()

    async def check_store(store):
        await store.transact({}, {"key": None if has_succeeded else b"old"})
        intercept_first_copy(monkeypatch, delay_copy)
        assert bool(await store.transact({"key": 0}, {"key": b"new"})) == has_succeeded
        await store.transact({}, {"key": None})
        await delayed_copies[0]()
        assert await store.get("key") is None

    cluster.run_with_store(check_store)


def test_transactions_that_share_slots_take_effect_once(cluster, monkeypatch):
    monkeypatch.setattr("coded_kmeans.metadata.etcd_transaction.SLOT_COUNT", 2)

    async def check_store(store):
        revisions = await asyncio.gather(*(store.transact({}, {f"shared/{index}": b""}) for index in range(8)))
        assert [entry.revision for entry in await store.get_range("shared/")] == revisions
        assert sorted(revisions) == list(range(min(revisions), min(revisions) + 8))

    cluster.run_with_store(check_store)


def test_no_copy_is_sent_to_a_store_that_was_rolled_back(cluster, monkeypatch):
    async def drop_copy(_):
        raise UnavailableError("connection refused")

    async def check_store(store):
        await store.get("key")
        store._revision, store._last_read_time = store._revision + 5, time.monotonic() + 60
        intercept_first_copy(monkeypatch, drop_copy)
        with pytest.raises(UnavailableError, match="lost writes during a transaction"):
            await store.transact({}, {"rolled back": b""})
        assert await store.get("rolled back") is None

    cluster.run_with_store(check_store)


@pytest.mark.parametrize("is_leader", [True, False], ids=["leader", "follower"])
def test_member_that_pauses_directly_after_a_read_fails_no_transaction(cluster, is_leader):
    index = (cluster.get_leader_index() + (not is_leader)) % 3

    async def check_store(store):
        revision = await store.transact({}, {"key": b"old"})
        await store.get("key")
        store._endpoints.sort(key=lambda each: each != cluster.config.etcd_endpoints[index])
        cluster.get_process(index).suspend()
        try:
            assert await store.transact({}, {"key": b"new"}) == revision + 1
        finally:
            cluster.get_process(index).resume()
        assert (await member_store.get("key")).revision == revision + 1
        await member_store.close()

    member_store = cluster.open_store([index])
    cluster.run_with_store(check_store)
