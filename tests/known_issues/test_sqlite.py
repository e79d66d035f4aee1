"""Coordinators that share a SQLite file."""

import asyncio
import contextlib

import pytest

from coded_kmeans.metadata.sqlite import SqliteStore


@pytest.mark.xfail(strict=True, raises=TimeoutError, reason="a paused process keeps SQLite's write lock")
def test_lease_of_a_coordinator_that_is_paused_inside_a_write_expires(tmp_path):
    async def read_expired_key():
        path = tmp_path / "metadata.sqlite"
        async with contextlib.AsyncExitStack() as stack:
            paused, other = SqliteStore(path), SqliteStore(path)
            stack.push_async_callback(other.close)
            stack.push_async_callback(paused.close)
            await paused.transact({}, {"key": b"value"}, await paused.grant_lease(1))
            paused._connection.execute("BEGIN IMMEDIATE")
            await asyncio.sleep(1.1)
            return await asyncio.wait_for(other.get("key"), 2)

    assert asyncio.run(read_expired_key()) is None
