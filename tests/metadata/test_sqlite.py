import asyncio
import itertools
import os
import signal
import sqlite3
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager
from pathlib import Path

import pytest

from coded_kmeans.errors import CodedKMeansError, UnavailableError
from coded_kmeans.metadata.sqlite import SqliteStore
from coded_kmeans.metadata.sqlite_files import fence_database, read_file_ids
from tests.support.etcd import run_with_store

INCREMENT_SCRIPT = """
import asyncio, os, pathlib, signal, sys
from coded_kmeans.metadata.sqlite import SqliteStore

async def increment_counter():
    store = SqliteStore(pathlib.Path(sys.argv[1]))
    success_count = 0
    while success_count < 20:
        _, value, revision = await store.get("counter") or (None, b"0", 0)
        success_count += bool(await store.transact({"counter": revision}, {"counter": b"%d" % (int(value) + 1)}))
    os.kill(os.getpid(), signal.SIGKILL)

asyncio.run(increment_counter())
"""


def test_processes_share_a_new_file_and_commits_survive_sigkill(tmp_path):
    path = tmp_path / "metadata.sqlite"
    processes = [subprocess.Popen([sys.executable, "-c", INCREMENT_SCRIPT, path]) for _ in range(5)]
    assert [process.wait() for process in processes] == [-9] * 5
    assert run_with_store(SqliteStore(path), lambda store: store.get("counter")).value == b"100"


def test_locked_database_does_not_block_the_event_loop(tmp_path):
    path = tmp_path / "metadata.sqlite"

    async def check_store(store):
        with closing(sqlite3.connect(path, isolation_level=None)) as connection:
            connection.execute("BEGIN IMMEDIATE")
            assert await store.get("key") is None
            transaction = asyncio.create_task(store.transact({}, {"key": b""}))
            await asyncio.sleep(0.2)
            assert not transaction.done()
        assert await transaction

    run_with_store(SqliteStore(path), check_store)


def test_newer_schema_is_refused(tmp_path):
    path = tmp_path / "metadata.sqlite"
    with closing(sqlite3.connect(path)) as connection:
        connection.execute("PRAGMA user_version = 2")
    with pytest.raises(CodedKMeansError, match="schema version 2"):
        SqliteStore(path)


def test_damaged_file_is_reported_and_kept(tmp_path):
    path = tmp_path / "metadata.sqlite"
    path.write_bytes(b"damaged" * 1000)
    with pytest.raises(UnavailableError, match="not a database"):
        SqliteStore(path)
    assert path.read_bytes() == b"damaged" * 1000


def test_store_opens_with_the_connect_signature_of_python_315(tmp_path, monkeypatch):
    connect = sqlite3.connect
    monkeypatch.setattr(sqlite3, "connect", lambda database, **options: connect(database, **options))
    assert run_with_store(SqliteStore(tmp_path / "metadata.sqlite"), lambda store: store.transact({}, {"key": b""}))


@pytest.mark.parametrize("pattern", ["*", "metadata.sqlite"])
def test_processes_share_one_store_after_its_files_are_deleted(tmp_path, monkeypatch, pattern):
    monkeypatch.setattr("coded_kmeans.metadata.sqlite._RECREATION_DELAY_SECONDS", 0, raising=False)

    async def scenario():
        earlier = SqliteStore(tmp_path / "metadata.sqlite")
        lease = await earlier.grant_lease(60)
        await earlier.transact({}, {"deleted": b""})
        for path in list(tmp_path.glob(pattern)):
            path.unlink()
        later = SqliteStore(tmp_path / "metadata.sqlite")
        await later.transact({}, {"later": b""}, await later.grant_lease(60))
        with pytest.raises(UnavailableError, match="was deleted or replaced"):
            await earlier.transact({}, {"unconfirmed": b""})
        await earlier.transact({}, {"earlier": b""})
        assert not await earlier.renew_lease(lease)
        for store in (earlier, later, SqliteStore(tmp_path / "metadata.sqlite")):
            assert [entry.key for entry in await store.get_range("")] == ["earlier", "later"]
            await store.close()

    asyncio.run(scenario())


def test_replaced_file_is_opened_without_the_log_of_its_predecessor(tmp_path, monkeypatch):
    monkeypatch.setattr("coded_kmeans.metadata.sqlite._RECREATION_DELAY_SECONDS", 0)
    path, copy_path = tmp_path / "metadata.sqlite", tmp_path / "copy"

    async def scenario():
        stores = [SqliteStore(path), SqliteStore(path)]
        await stores[0].transact({}, {"copied": b""})
        with closing(sqlite3.connect(path)) as source, closing(sqlite3.connect(copy_path)) as target:
            source.backup(target)
        await stores[0].transact({}, {"lost": b""})
        copy_path.replace(path)
        for index, store in enumerate(stores):
            with pytest.raises(UnavailableError, match="was deleted or replaced"):
                await store.get("copied")
            await store.transact({}, {str(index): b""})
        for store in stores:
            assert [entry.key for entry in await store.get_range("")] == ["0", "1", "copied"]
            await store.close()

    asyncio.run(scenario())


PAUSED_WRITER_SCRIPT = """
import asyncio, os, pathlib, signal, sys
from coded_kmeans.errors import UnavailableError
from coded_kmeans.metadata import sqlite

async def write_with_pause():
    sqlite._RECREATION_DELAY_SECONDS = 0
    store = sqlite.SqliteStore(pathlib.Path(sys.argv[1]))
    await store.transact({}, {"confirmed": b""})
    await store.transact({}, {"leased": b""}, await store.grant_lease(1))
    store._connection.set_trace_callback(lambda sql: sql == "COMMIT" and signal.raise_signal(signal.SIGSTOP))
    try:
        await store.transact({}, {"interrupted": b""})
    except UnavailableError:
        await store.transact({}, {"resumed": b""})
    await store.close()

asyncio.run(write_with_pause())
"""


@pytest.fixture
def paused_writer(tmp_path, monkeypatch):
    monkeypatch.setattr("coded_kmeans.metadata.sqlite._RECREATION_DELAY_SECONDS", 0)
    monkeypatch.setattr("coded_kmeans.metadata.sqlite._BUSY_TIMEOUT_SECONDS", 1.1)
    with subprocess.Popen([sys.executable, "-c", PAUSED_WRITER_SCRIPT, tmp_path / "metadata.sqlite"]) as process:
        assert os.WIFSTOPPED(os.waitpid(process.pid, os.WUNTRACED)[1])
        yield process
        process.kill()


@contextmanager
def assert_duration_below(limit_seconds):
    start_time = time.monotonic()
    yield
    assert time.monotonic() - start_time < limit_seconds


async def list_keys(store):
    return [entry.key for entry in await store.get_range("")]


@pytest.mark.parametrize("is_read", [False, True])
def test_process_that_is_paused_inside_a_write_blocks_no_other(tmp_path, paused_writer, is_read):
    async def check_store(store):
        await asyncio.sleep(1.1 * is_read)  # A read needs the lock once a lease has expired.
        with assert_duration_below(2), pytest.raises(UnavailableError):
            await (store.get("leased") if is_read else store.transact({}, {"blocked": b""}))
        with assert_duration_below(2):
            assert await store.transact({}, {"other": b""})
            assert await list_keys(store) == ["confirmed", "other"]
        paused_writer.send_signal(signal.SIGCONT)
        assert paused_writer.wait() == 0

    run_with_store(SqliteStore(tmp_path / "metadata.sqlite"), check_store)
    assert run_with_store(SqliteStore(tmp_path / "metadata.sqlite"), list_keys) == ["confirmed", "other", "resumed"]


@pytest.mark.parametrize("step_index", range(4))
def test_interrupted_replacement_of_a_locked_file_loses_nothing(tmp_path, paused_writer, step_index):
    path, step_indices = tmp_path / "metadata.sqlite", itertools.count()

    def interrupt_call(function):
        return lambda *args, **kwargs: sys.exit() if next(step_indices) == step_index else function(*args, **kwargs)

    with pytest.raises(UnavailableError):
        run_with_store(SqliteStore(path), lambda store: store.transact({}, {"blocked": b""}))
    with pytest.MonkeyPatch.context() as patch:
        for name in ("replace", "unlink"):
            patch.setattr(Path, name, interrupt_call(getattr(Path, name)))
        with pytest.raises(SystemExit):
            SqliteStore(path)
    paused_writer.send_signal(signal.SIGCONT)
    assert paused_writer.wait() == 0
    keys = set(run_with_store(SqliteStore(path), list_keys))
    assert keys - {"interrupted"} == {"confirmed", "resumed"}  # The paused write had an unknown outcome.


@pytest.mark.parametrize("is_closing", [False, True])
def test_process_that_is_paused_while_it_opens_or_closes_the_file_blocks_no_other(tmp_path, monkeypatch, is_closing):
    def pause_first_call(path):
        if not is_paused.is_set():
            is_paused.set()
            assert is_resumed.wait(5), "the other process is blocked"
        return read_file_ids(path)

    path, is_paused, is_resumed = tmp_path / "metadata.sqlite", threading.Event(), threading.Event()
    stores = [SqliteStore(path), SqliteStore(path)]
    monkeypatch.setattr("coded_kmeans.metadata.sqlite.read_file_ids", pause_first_call)
    with ThreadPoolExecutor() as executor:
        future = executor.submit(lambda: asyncio.run((stores[1] if is_closing else SqliteStore(path)).close()))
        is_paused.wait()
        assert run_with_store(SqliteStore(path), lambda store: store.transact({}, {"key": b""}))
        is_resumed.set()
        future.result()
    for store in stores:
        asyncio.run(store.close())


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can create files for another user")
def test_files_that_root_creates_belong_to_the_owner_of_the_directory(tmp_path):
    os.chown(tmp_path, 1, 1)
    run_with_store(SqliteStore(path := tmp_path / "data" / "metadata.sqlite"), list_keys)
    assert path.stat().st_uid == 1
    fence_database(path)
    run_with_store(SqliteStore(path), list_keys)
    assert {each.stat().st_uid for each in tmp_path.rglob("*")} == {1}
