"""The metadata store for one machine: a SQLite file that several processes may share."""

import asyncio
import secrets
import sqlite3
import time
from collections.abc import Callable, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from typing import TypeVar

from coded_kmeans.errors import CodedKMeansError, UnavailableError
from coded_kmeans.metadata.interface import Entry, KeyRange
from coded_kmeans.metadata.keys import check_transaction, get_key_range
from coded_kmeans.metadata.sqlite_files import (
    fence_database,
    is_fenced,
    lock_database,
    read_file_ids,
    remove_log,
    replace_fenced_database,
)
from coded_kmeans.storage.files import create_missing_path

SCHEMA_VERSION = 1

_BUSY_TIMEOUT_SECONDS = 10.0
_RECREATION_DELAY_SECONDS = 2.0
"""Lets the removal of a directory finish before a process that had it open creates it again."""
_SCHEMA = f"""
BEGIN IMMEDIATE;
CREATE TABLE store (revision INTEGER NOT NULL);
INSERT INTO store VALUES (1);
CREATE TABLE leases (id INTEGER PRIMARY KEY AUTOINCREMENT, ttl_seconds INTEGER NOT NULL, expires_at REAL NOT NULL);
CREATE TABLE entries (
    key BLOB PRIMARY KEY,
    revision INTEGER NOT NULL,
    lease INTEGER REFERENCES leases ON DELETE CASCADE,
    value BLOB NOT NULL
);
CREATE INDEX entries_by_lease ON entries (lease);
PRAGMA user_version = {SCHEMA_VERSION};
COMMIT;
"""

Result = TypeVar("Result")


class SqliteStore:
    """Implements MetadataStore. Lease expiry uses the wall clock, which all processes and reboots share."""

    def __init__(self, path: Path, check_volume: Callable[[], None] = lambda: None) -> None:
        """`check_volume` runs before each opening of `path`, and raises CodedKMeansError to prevent it."""
        self._path, self._check_volume = path, check_volume
        self._open_connection()
        self._executor = ThreadPoolExecutor(max_workers=1, thread_name_prefix="sqlite")
        self._is_closed = False

    def _open_connection(self) -> None:
        try:
            self._check_volume()
        except (CodedKMeansError, OSError) as error:
            raise UnavailableError(f"metadata store {self._path}: {error}") from error
        try:
            create_missing_path((path := self._path).parent, is_directory=True)
            # The switch to WAL ignores the busy timeout, so processes take turns to open a file that has no log.
            with lock_database(path, lambda: is_fenced(path) or not read_file_ids(path)) as is_exclusive:
                if is_exclusive:
                    _prepare_files(path)
                self._connection = _open_database(path)
                self._file_ids = read_file_ids(self._path)
        except (OSError, sqlite3.Error) as error:
            raise UnavailableError(f"metadata store {self._path}: {error}") from error
        self._recreation_time: float | None = None

    def _check_files(self) -> None:
        """Processes that open the path later would share no data with a connection to deleted or replaced files."""
        if self._recreation_time is None and (is_fenced(self._path) or read_file_ids(self._path) != self._file_ids):
            self._schedule_recreation()
        if self._recreation_time is not None:
            raise UnavailableError(f"metadata store {self._path} was deleted or replaced")

    def _schedule_recreation(self) -> None:
        self._close_connection()
        self._recreation_time = time.monotonic() + _RECREATION_DELAY_SECONDS

    def _has_orphaned_log(self) -> bool:
        file_ids, own_ids = read_file_ids(self._path), self._file_ids
        return bool(file_ids and own_ids and file_ids[0] != own_ids[0] and file_ids[1] == own_ids[1])

    def _close_connection(self) -> None:
        """SQLite would apply the write-ahead log of a replaced database to its successor."""
        with suppress(OSError), lock_database(self._path, self._has_orphaned_log) as is_exclusive:
            if is_exclusive and self._has_orphaned_log():
                remove_log(self._path)
            self._connection.close()  # It can delete the log by name, so no replacement may run meanwhile.
        self._connection.close()
        self._file_ids = None  # Other files can now get these inode numbers.

    async def get(self, key: str) -> Entry | None:
        [entries] = await self._read_ranges([KeyRange.from_key(key)])
        return entries[0] if entries else None

    async def get_range(self, prefix: str, start: str = "", limit: int | None = None, end: str = "") -> list[Entry]:
        return (await self._read_ranges([KeyRange(prefix, start, end)], limit))[0]

    async def get_ranges(self, ranges: Sequence[KeyRange]) -> list[list[Entry]]:
        return await self._read_ranges(ranges)

    async def transact(
        self, conditions: Mapping[str, int], writes: Mapping[str, bytes | None], lease: int | None = None
    ) -> int | None:
        check_transaction(conditions, writes)

        def apply_writes() -> int | None:
            execute = self._connection.execute
            if lease is not None and not execute("SELECT 1 FROM leases WHERE id = ?", (lease,)).fetchall():
                return None
            for key, expected_revision in conditions.items():
                rows = execute("SELECT revision FROM entries WHERE key = ?", (key.encode(),)).fetchall()
                if (rows[0][0] if rows else 0) != expected_revision:
                    return None
            if writes:
                execute("UPDATE store SET revision = revision + 1")
            [(revision,)] = execute("SELECT revision FROM store")
            for key, value in writes.items():
                if value is None:
                    execute("DELETE FROM entries WHERE key = ?", (key.encode(),))
                else:
                    execute("REPLACE INTO entries VALUES (?, ?, ?, ?)", (key.encode(), revision, lease, value))
            return int(revision)

        return await self._run_transaction(apply_writes)

    async def grant_lease(self, ttl_seconds: int) -> int:
        def insert_lease() -> int:
            lease = 1 + secrets.randbits(62)  # A process may still renew an id that it got from a replaced file.
            statement = "INSERT INTO leases VALUES (?, ?, ?)"
            self._connection.execute(statement, (lease, ttl_seconds, time.time() + ttl_seconds))
            return lease

        return await self._run_transaction(insert_lease)

    async def renew_lease(self, lease: int) -> bool:
        statement = "UPDATE leases SET expires_at = ? + ttl_seconds WHERE id = ?"
        return await self._run_transaction(
            lambda: self._connection.execute(statement, (time.time(), lease)).rowcount == 1
        )

    async def revoke_lease(self, lease: int) -> None:
        statement = "DELETE FROM leases WHERE id = ?"
        await self._run_transaction(lambda: self._connection.execute(statement, (lease,)).rowcount)

    async def close(self) -> None:
        if not self._is_closed:
            self._is_closed = True
            closed = self._executor.submit(self._close_connection)
            self._executor.shutdown(wait=False)
            await asyncio.wrap_future(closed)

    async def _read_ranges(self, ranges: Sequence[KeyRange], limit: int | None = None) -> list[list[Entry]]:
        def select_entries() -> list[list[Entry]]:
            # Expiry is committed before it is observed, so a concurrent renewal cannot undo it.
            if self._connection.execute("SELECT 1 FROM leases WHERE expires_at <= ?", (time.time(),)).fetchall():
                self._delete_expired_leases()
            statement = "SELECT key, value, revision FROM entries WHERE key >= ? AND key < ? ORDER BY key LIMIT ?"
            with self._connection:
                self._connection.execute("BEGIN")
                results = (self._connection.execute(statement, (*get_key_range(*each), limit or -1)) for each in ranges)
                return [[Entry(key.decode(), value, revision) for key, value, revision in rows] for rows in results]

        return await self._run_in_thread(select_entries)

    def _delete_expired_leases(self) -> None:
        self._connection.execute("DELETE FROM leases WHERE expires_at <= ?", (time.time(),))

    async def _run_transaction(self, operation: Callable[[], Result]) -> Result:
        def run_atomically() -> Result:
            with self._connection:
                self._connection.execute("BEGIN IMMEDIATE")
                self._delete_expired_leases()
                return operation()

        return await self._run_in_thread(run_atomically)

    async def _run_in_thread(self, operation: Callable[[], Result]) -> Result:
        def run_on_current_files() -> Result:
            if self._recreation_time is not None and time.monotonic() >= self._recreation_time:
                self._open_connection()
            self._check_files()
            try:
                result = operation()
            except sqlite3.OperationalError as error:
                if error.sqlite_errorcode == sqlite3.SQLITE_BUSY:
                    self._check_files()
                    fence_database(self._path)
                    self._schedule_recreation()
                raise
            self._check_files()
            return result

        if self._is_closed:
            raise UnavailableError(f"metadata store {self._path} is closed")
        try:
            return await asyncio.get_running_loop().run_in_executor(self._executor, run_on_current_files)
        except (OSError, sqlite3.DatabaseError) as error:
            raise UnavailableError(f"metadata store {self._path}: {error}") from error


def _prepare_files(path: Path) -> None:
    if not path.exists():  # A process may still have the log of a deleted file.
        remove_log(path)
    replace_fenced_database(path)
    create_missing_path(path)


def _open_database(path: Path) -> sqlite3.Connection:
    connection = sqlite3.connect(path, timeout=_BUSY_TIMEOUT_SECONDS, isolation_level=None, check_same_thread=False)
    try:
        [(version,)] = connection.execute("PRAGMA user_version")
        if version > SCHEMA_VERSION:
            raise CodedKMeansError(f"{path} has schema version {version}; this release reads {SCHEMA_VERSION}")
        connection.executescript("PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL; PRAGMA foreign_keys = ON;")
        if version == 0:
            connection.executescript(_SCHEMA)
        connection.execute("SELECT revision FROM store").fetchall()  # The first read creates the write-ahead log.
    except BaseException:
        connection.close()
        raise
    return connection
