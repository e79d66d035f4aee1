"""The settled entries in the metadata store. Keys are given without AUDIT_PREFIX."""

import asyncio
from collections.abc import Mapping

from coded_kmeans.api.audit_copies import TIME_DIGIT_COUNT, EncodedEntries, select_new_entries
from coded_kmeans.coordinator.context import Context
from coded_kmeans.coordinator.state.audit import format_time_key, get_entry_time
from coded_kmeans.coordinator.state.catalog import AUDIT_PREFIX, TRANSACTION_SIZE
from coded_kmeans.metadata.interface import Entry, MetadataStore

RETENTION_SECONDS = 3653 * 86400
WINDOW_DAYS = (1 / 8, 1, 8, 64, 512)
"""A range is read in these growing time windows, because etcd visits every key of a range, whatever the limit."""
CLOCK_MARGIN_SECONDS = 30 * 86400
"""A search for the entries that followed an event starts this long before it, in case the time was set back."""
END_KEY = "a"
"""Greater than the key of every entry, and less than the rest of PENDING_AUDIT_PREFIX."""


def _remove_prefixes(entries: list[Entry]) -> list[Entry]:
    return [each._replace(key=each.key.removeprefix(AUDIT_PREFIX)) for each in entries]


def get_values(entries: list[Entry]) -> EncodedEntries:
    return {each.key: each.value for each in entries}


async def read_prefix(store: MetadataStore, prefix: str, limit: int | None = None) -> list[Entry]:
    """Return the entries whose key starts with `prefix`, from one snapshot."""
    return _remove_prefixes(await store.get_range(AUDIT_PREFIX + prefix, limit=limit))


async def read_range(store: MetadataStore, start: str, end: str, limit: int) -> list[Entry]:
    """Return the first `limit` entries whose key is in [`start`, `end`)."""
    microseconds = start[:TIME_DIGIT_COUNT].ljust(TIME_DIGIT_COUNT, "0")
    start_time = int(microseconds) / 10**6 if microseconds.isdecimal() else 0.0
    entries: list[Entry] = []
    for window_end in (*(format_time_key(start_time + day_count * 86400) for day_count in WINDOW_DAYS), end):
        if start < (window_end := min(window_end, end)) and len(entries) < limit:
            entries += await store.get_range(
                AUDIT_PREFIX, AUDIT_PREFIX + start, limit - len(entries), AUDIT_PREFIX + window_end
            )
            start = window_end
    return _remove_prefixes(entries)


async def add_entries(context: Context, offered: Mapping[str, bytes], stored: list[Entry]) -> bool:
    """Write the union of `offered` and `stored`. Return False if one of the keys has changed since `stored`.

    The transactions are concurrent, so that one refresh of each coordinator's view follows many of them.
    """
    revisions, added = {each.key: each.revision for each in stored}, select_new_entries(offered, get_values(stored))
    keys = sorted(added)

    async def write_chunk(chunk: list[str]) -> bool:
        conditions = {AUDIT_PREFIX + key: revisions.get(key, 0) for key in chunk}
        return await context.catalog.write_in_chunks(conditions, {AUDIT_PREFIX + key: added[key] for key in chunk})

    chunks = (keys[start : start + TRANSACTION_SIZE] for start in range(0, len(keys), TRANSACTION_SIZE))
    return all(await asyncio.gather(*map(write_chunk, chunks)))


def find_first_retained_key(context: Context) -> str:
    """Entries with lower keys have expired. None has while the cluster's time is unknown."""
    timestamp = get_entry_time(context) - 1  # The lower bound of the time lags by the delay of the heartbeats.
    has_passed = timestamp > RETENTION_SECONDS and context.clock.has_time_passed(timestamp)
    return format_time_key(timestamp - RETENTION_SECONDS) if has_passed else ""


async def delete_expired_entries(context: Context) -> list[str]:
    """Delete up to TRANSACTION_SIZE of the entries that are older than RETENTION_SECONDS, and return their keys."""
    end = AUDIT_PREFIX + find_first_retained_key(context)
    expired = await context.catalog.store.get_range(AUDIT_PREFIX, limit=TRANSACTION_SIZE, end=end)
    await context.catalog.write_in_chunks({}, dict.fromkeys(each.key for each in expired))
    return [each.key for each in _remove_prefixes(expired)]
