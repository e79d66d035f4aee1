"""The behaviour that every MetadataStore has."""

import asyncio
import os
import secrets
import time

import pytest

from coded_kmeans.errors import InvalidInputError, UnavailableError
from coded_kmeans.metadata.factory import open_store
from coded_kmeans.metadata.interface import MAXIMUM_VALUE_BYTES, Entry, KeyRange
from tests.support.etcd import run_with_store, start_etcd


@pytest.fixture(scope="module", params=["sqlite", "etcd"])
def create_store(request, tmp_path_factory):
    directory = tmp_path_factory.mktemp(request.param)
    if request.param == "sqlite":
        yield lambda: open_store(directory)
    else:
        with start_etcd(directory) as cluster:
            yield cluster.open_store


@pytest.fixture
def run_scenario(create_store):
    return lambda scenario: run_with_store(create_store(), scenario)


@pytest.fixture
def key():
    return secrets.token_hex(8)


@pytest.mark.parametrize("page_entry_count", [2, 4096])
def test_ranges_come_from_one_snapshot(run_scenario, key, page_entry_count, monkeypatch):
    """They need two requests to etcd, and a further one for each page."""
    monkeypatch.setattr("coded_kmeans.metadata.etcd._PAGE_ENTRY_COUNT", page_entry_count)
    keys = [f"{key}/{index}" for index in range(5)]
    ranges = [KeyRange(key), KeyRange(key, keys[1], keys[3]), KeyRange(key + "x"), *[KeyRange.from_key(keys[4])] * 70]

    async def overwrite_keys(store):
        for _ in range(30):
            await store.transact({}, dict.fromkeys(keys, b"value"))

    async def check_store(store):
        revision = await store.transact({}, dict.fromkeys(keys, b"value"))
        writer = asyncio.create_task(overwrite_keys(store))
        while not writer.done():
            results = await store.get_ranges(ranges)
            previous_revision, revision = revision, results[0][0].revision
            entries = [Entry(each, b"value", revision) for each in keys]
            assert revision >= previous_revision and results == [entries, entries[1:3], [], *[entries[4:]] * 70]
        await writer
        assert await store.get_ranges([]) == []

    run_scenario(check_store)


def test_writes_have_increasing_revisions(run_scenario, key):
    async def check_store(store):
        assert await store.get(key) is None
        first_revision = await store.transact({}, {key: b"\0\xff", key + "x": b""})
        assert first_revision > 0
        assert await store.get(key) == Entry(key, b"\0\xff", first_revision)
        assert await store.get(key + "x") == Entry(key + "x", b"", first_revision)
        delete_revision = await store.transact({}, {key: None})
        assert await store.get(key) is None
        assert await store.transact({key: 0}, {key: b"\0\xff"}) > delete_revision > first_revision
        assert await store.get("") is None

    run_scenario(check_store)


def test_failed_condition_applies_no_write(run_scenario, key):
    async def check_store(store):
        revision = await store.transact({key: 0}, {key: b"old"})
        other_key = key + "/other"
        for conditions in ({key: 0}, {key: revision + 1}, {key: revision, other_key: revision}):
            assert await store.transact(conditions, {key: None, other_key: b"new"}) is None
            assert await store.transact(conditions, {}) is None
        assert await store.get_range(key) == [Entry(key, b"old", revision)]
        assert await store.transact({key: revision}, {}) >= revision
        assert await store.transact({}, {other_key: None}) >= revision
        new_revision = await store.transact({key: revision, other_key: 0}, {key: None, other_key: b"new"})
        assert await store.get_range(key) == [Entry(other_key, b"new", new_revision)]

    run_scenario(check_store)


def test_range_has_a_start_and_a_limit(run_scenario, key):
    keys = [f"{key}/{index}" for index in range(5)]

    async def check_store(store):
        await store.transact({}, dict.fromkeys([key, *keys, key + "0"], b""))
        for start, limit, expected in [
            ("", 2, keys[:2]),
            (key, 9, keys),
            (keys[1], None, keys[1:]),
            (keys[1] + "0", 2, keys[2:4]),
            (key + "0", 1, []),
        ]:
            assert [entry.key for entry in await store.get_range(key + "/", start, limit)] == expected
        for end, expected in [(keys[3], keys[1:3]), (key + "1", keys[1:]), (keys[1], []), (key, [])]:
            assert [entry.key for entry in await store.get_range(key + "/", keys[1], end=end)] == expected

    run_scenario(check_store)


def test_range_is_ordered_and_treats_prefix_as_text(run_scenario, key):
    suffixes = ["", "/", "/%", "/%a", "/_", "/'; --", "/A", "/a", "/a\0b", "/é", "/\uffff", "/\U0010ffff", "0"]
    keys = [key + suffix for suffix in suffixes]

    async def check_store(store):
        await store.transact({}, {name: name.encode() for name in reversed(keys)})
        for prefix in [*keys, key + "/missing", ""]:
            entries = [entry for entry in await store.get_range(prefix) if entry.key.startswith(key)]
            expected = [(name, name.encode()) for name in sorted(keys) if name.startswith(prefix)]
            assert [(entry.key, entry.value) for entry in entries] == expected

    run_scenario(check_store)


def test_concurrent_increments_are_atomic_and_ranges_are_snapshots(run_scenario, create_store, key):
    async def increment_counter():
        store = create_store()
        success_count = 0
        while success_count < 10:
            first, second = await store.get_range(key)
            assert first.value == second.value
            value = b"%d" % (int(first.value) + 1)
            if await store.transact({first.key: first.revision}, {first.key: value, second.key: value}):
                success_count += 1
        await store.close()

    async def check_store(store):
        await store.transact({}, {key + "/0": b"0", key + "/1": b"0"})
        await asyncio.gather(*(increment_counter() for _ in range(4)))
        assert [entry.value for entry in await store.get_range(key)] == [b"40", b"40"]

    run_scenario(check_store)


def test_limits_are_usable_and_enforced(run_scenario, key):
    keys = [f"{key}/{index:03}" for index in range(129)]

    async def check_store(store):
        lease = await store.grant_lease(600)
        writes = dict.fromkeys(keys[:128], b"x") | {name: os.urandom(MAXIMUM_VALUE_BYTES) for name in keys[:6]}
        revision = await store.transact(dict.fromkeys(writes, 0), writes)
        assert {entry.key: entry.value for entry in await store.get_range(key)} == writes
        assert await store.transact(dict.fromkeys(writes, revision), dict.fromkeys(writes), lease)
        for conditions, invalid_writes in (
            (dict.fromkeys(keys, 0), {}),
            ({}, dict.fromkeys(keys, b"")),
            ({}, {key: bytes(MAXIMUM_VALUE_BYTES + 1)}),
            ({}, {"": b""}),
        ):
            with pytest.raises(InvalidInputError):
                await store.transact(conditions, invalid_writes)
        assert await store.get_range(key) == []
        assert all(entry.key for entry in await store.get_range(""))

    run_scenario(check_store)


def test_revoked_lease_deletes_its_keys_and_fails_transactions(run_scenario, key):
    async def check_store(store):
        lease = await store.grant_lease(600)
        await store.transact({}, {key + "/leased": b"", key + "/detached": b""}, lease)
        revision = await store.transact({}, {key + "/detached": b"kept"})
        assert await store.renew_lease(lease)
        await store.revoke_lease(lease)
        await store.revoke_lease(lease)
        assert await store.grant_lease(600) != lease
        assert not await store.renew_lease(lease)
        for writes in ({key + "/detached": None, key: b""}, {key + "/detached": None}, {}):
            assert await store.transact({}, writes, lease) is None
        assert await store.get_range(key) == [Entry(key + "/detached", b"kept", revision)]

    run_scenario(check_store)


def test_lease_expires_unless_renewed(run_scenario, key):
    async def check_store(store):
        start_time = time.monotonic()
        renewed_lease, expiring_lease = await store.grant_lease(4), await store.grant_lease(4)
        await store.transact({}, {key + "/renewed": b""}, renewed_lease)
        await store.transact({}, {key + "/expiring": b""}, expiring_lease)
        while await store.get(key + "/expiring"):
            assert await store.renew_lease(renewed_lease)
            assert time.monotonic() - start_time < 30
            await asyncio.sleep(0.1)
        assert time.monotonic() - start_time >= 4
        assert not await store.renew_lease(expiring_lease)
        assert await store.get(key + "/renewed")
        assert await store.transact({key + "/expiring": 0}, {key + "/expiring": b""}, renewed_lease)

    run_scenario(check_store)


def test_closed_store_is_unavailable(run_scenario, key):
    async def check_store(store):
        await store.get(key)
        await store.close()
        with pytest.raises(UnavailableError, match="closed"):
            await store.get(key)

    run_scenario(check_store)
