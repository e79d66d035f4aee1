"""Snapshot files, and their restore into a store."""

import asyncio

import pytest

from coded_kmeans.coordinator.recovery import snapshot as snapshot_module
from coded_kmeans.coordinator.recovery.snapshot import (
    MAGIC,
    Snapshot,
    create_snapshot,
    read_snapshot,
    restore_snapshot,
    write_snapshot,
)
from coded_kmeans.coordinator.state.catalog import GENERATION_KEY, Catalog, Generation
from coded_kmeans.errors import InvalidInputError, RefusedError, UnavailableError
from coded_kmeans.metadata.interface import MAXIMUM_VALUE_BYTES
from coded_kmeans.metadata.sqlite import SqliteStore
from tests.support.etcd import run_with_store, start_etcd

LARGE_VALUE = bytes(MAXIMUM_VALUE_BYTES * 2 // 3)
VALUES = {f"data/{index}": b"x" for index in range(250)} | {f"job/{index}": LARGE_VALUE for index in range(3)}
SNAPSHOT = Snapshot("cluster", VALUES)


@pytest.fixture(params=["sqlite", "etcd"])
def store(request, tmp_path):
    if request.param == "sqlite":
        yield SqliteStore(tmp_path / "metadata.sqlite")
    else:
        with start_etcd(tmp_path) as etcd:
            yield etcd.open_store()


class InterruptedStore:
    """Fails every transaction after the first `transaction_count`."""

    def __init__(self, store, transaction_count):
        self.get, self.get_range = store.get, store.get_range
        self._store, self._remaining_count = store, transaction_count

    async def transact(self, *arguments):
        if not self._remaining_count:
            raise UnavailableError("interrupted")
        self._remaining_count -= 1
        return await self._store.transact(*arguments)


def test_restore_is_marked_incomplete_until_its_last_transaction(store):
    async def scenario(store):
        catalog = Catalog(store)
        await store.transact({}, {"job/newer": b"x"})
        for transaction_count in (1, 2, 4):
            with pytest.raises(UnavailableError):
                await restore_snapshot(InterruptedStore(store, transaction_count), "cluster", SNAPSHOT)
            assert (await catalog.read_generation())[0].state == "restoring"
        generation_id = await restore_snapshot(store, "cluster", SNAPSHOT)
        assert (await catalog.read_generation())[0] == Generation(generation_id, "reconciling", snapshot_number=0)

        await catalog.write({}, {GENERATION_KEY: Generation(generation_id, "active")})
        await catalog.write({}, {"lease/group/0": 0, "coordinator/0": 0}, await store.grant_lease(60))
        assert await create_snapshot(store, "cluster") == SNAPSHOT

    run_with_store(store, scenario)


def test_restore_refuses_a_leased_coordinator_and_another_cluster(tmp_path, monkeypatch):
    monkeypatch.setattr(snapshot_module, "LEASE_SECONDS", -1)

    async def scenario():
        store = SqliteStore(tmp_path / "metadata.sqlite")
        with pytest.raises(InvalidInputError, match="not of cluster other"):
            await restore_snapshot(store, "other", SNAPSHOT)
        await store.transact({}, {"coordinator/1": b"x"}, await store.grant_lease(60))
        with pytest.raises(RefusedError, match=r"coordinators \[1\] are running"):
            await restore_snapshot(store, "cluster", SNAPSHOT)
        assert [entry.key for entry in await store.get_range("")] == ["coordinator/1"]
        await store.close()

    asyncio.run(scenario())


@pytest.mark.parametrize(
    ("change_content", "message"),
    [
        (lambda content: b"", "not a metadata snapshot"),
        (lambda content: MAGIC, "truncated or damaged"),
        (lambda content: content[:-1], "truncated or damaged"),
        (lambda content: content[:-1] + b"\1", "truncated or damaged"),
        (lambda content: MAGIC + b"\5" + content[len(MAGIC) + 1 :], "format version 5"),
    ],
)
def test_invalid_file_is_refused(tmp_path, change_content, message):
    path = tmp_path / "snapshot"
    write_snapshot(path, SNAPSHOT)
    assert (read_snapshot(path), path.stat().st_mode & 0o777, list(tmp_path.iterdir())) == (SNAPSHOT, 0o600, [path])
    path.write_bytes(change_content(path.read_bytes()))
    with pytest.raises(InvalidInputError, match=message):
        read_snapshot(path)
