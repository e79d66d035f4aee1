"""Coordinators that share a SQLite file."""

import asyncio
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from coded_kmeans.metadata.sqlite import _BUSY_TIMEOUT_SECONDS, SqliteStore
from coded_kmeans.metadata.sqlite_files import lock_database


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="nothing breaks the lock that orders the replacements")
def test_process_that_is_paused_while_it_replaces_the_file_blocks_no_other(tmp_path):
    with ThreadPoolExecutor() as executor, lock_database(path := tmp_path / "metadata.sqlite"):
        finished, _ = wait([future := executor.submit(SqliteStore, path)], _BUSY_TIMEOUT_SECONDS + 2)
    asyncio.run(future.result().close())
    assert finished
