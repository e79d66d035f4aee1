"""A worker's copy of the audit log. It deletes an object only after it has stored the same entries in another."""

import asyncio
import logging
from collections.abc import Mapping

from coded_kmeans.api.audit_copies import (
    EncodedEntries,
    decode_segment,
    encode_segment,
    format_segment_name,
    is_audit_name,
    is_change_name,
    is_segment_name,
    parse_pending_key,
    parse_segment_prefix,
    select_new_entries,
    select_overlapping_segments,
)
from coded_kmeans.api.control import MergeAuditSegment
from coded_kmeans.api.records import decode_record
from coded_kmeans.errors import InvalidInputError
from coded_kmeans.net.interface import Buffer
from coded_kmeans.worker.shares import ShareStore

logger = logging.getLogger(__name__)


class AuditStore:
    def __init__(self, store: ShareStore) -> None:
        self._store, self._merge_lock = store, asyncio.Lock()
        self._merged_prefixes: set[str] = set()
        """Those with a running or waiting merge."""

    async def store_pending_entries(self, entries: Mapping[str, bytes]) -> None:
        """`entries` are by object name. Raise OSError unless those of changes are stored."""
        for name, data in entries.items():
            try:
                if name not in self._store.names:
                    await self._write_object(name, data)
            except OSError as error:
                if is_change_name(name):
                    raise
                logger.warning("cannot store audit entry %s: %s", name, error)

    async def read_object(self, name: str) -> Buffer:
        """Return no bytes if the object is missing or damaged."""
        return await self._store.read(name) or b""

    async def merge_segment(self, message: MergeAuditSegment, payload: Buffer) -> None:
        """Ignore a second message for one prefix, so that a slow disk accumulates none. Coordinators repeat them."""
        if message.prefix not in self._merged_prefixes:
            self._merged_prefixes.add(message.prefix)
            try:
                async with self._merge_lock:
                    await self._replace_segments(message, decode_record(bytes(payload), dict[str, bytes]))
            finally:
                self._merged_prefixes.remove(message.prefix)

    async def _replace_segments(self, message: MergeAuditSegment, entries: EncodedEntries) -> None:
        names = sorted(filter(is_audit_name, self._store.names))
        obsolete_names, written_names = set(), set()
        for name in select_overlapping_segments(names, message.prefix):
            if (data := await self._store.read(name)) is None:
                continue
            obsolete_names.add(name)
            if (segment := decode_segment(name, data)) is None:
                logger.warning("audit segment %s is malformed", name)
                continue
            inside = {key: segment.pop(key) for key in list(segment) if key.startswith(message.prefix)}
            entries |= select_new_entries(inside, entries)
            written_names |= await self._write_segment(parse_segment_prefix(name), segment)
        entries = {key: data for key, data in entries.items() if key >= message.first_key}
        written_names |= await self._write_segment(message.prefix, entries)
        for name in names:
            if not is_segment_name(name) and ((key := parse_pending_key(name)) in entries or key < message.first_key):
                obsolete_names.add(name)
        if deleted_names := sorted(obsolete_names - written_names):
            await self._store.delete(deleted_names)

    async def _write_segment(self, prefix: str, entries: EncodedEntries) -> set[str]:
        """Return the segment's name, or none if `entries` is empty."""
        if not entries:
            return set()
        await self._write_object(name := format_segment_name(prefix, entries), encode_segment(entries))
        return {name}

    async def _write_object(self, name: str, data: bytes) -> None:
        if not is_audit_name(name):
            raise InvalidInputError(f"{name!r} is not the name of an audit object")
        await self._store.write(name, data)
