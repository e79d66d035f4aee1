"""Preserves the audit log of a release before 0.5.0, which only its etcd members have (journal/etcd-api-only.md).

A stale member of such a store can have the ids of the current one, and overwrite it. So before a member first starts,
its entries are exported from a copy of its directory. Each store that serves then gets the union of all exports.
"""

import asyncio
import logging
import shutil
import subprocess
import time
from contextlib import suppress
from pathlib import Path

from coded_kmeans.cluster.addresses import allocate_addresses, get_host, get_port
from coded_kmeans.cluster.etcd import MemberConfig, build_isolated_command
from coded_kmeans.coordinator.audit.stored_entries import RETENTION_SECONDS
from coded_kmeans.coordinator.recovery.snapshot import Snapshot, read_snapshot, write_snapshot
from coded_kmeans.coordinator.state.audit import format_time_key
from coded_kmeans.coordinator.state.catalog import AUDIT_IMPORT_PREFIX, AUDIT_PREFIX, Catalog
from coded_kmeans.errors import CodedKMeansError, UnavailableError
from coded_kmeans.metadata.etcd import EtcdStore
from coded_kmeans.metadata.factory import create_etcd_ssl_context
from coded_kmeans.net.addresses import format_address

EXPORT_TIMEOUT_SECONDS = 300.0

logger = logging.getLogger(__name__)


def export_audit_log(member: MemberConfig, path: Path) -> None:
    """Write the audit entries of the stopped `member` to `path`, unless etcd cannot run on its files."""
    directory = member.data_directory / "export"
    shutil.rmtree(directory, ignore_errors=True)
    try:
        directory.mkdir(mode=0o700)
        shutil.copytree(member.data_directory / "member", directory / "member")
        [address] = allocate_addresses(1)
        command = build_isolated_command(member, directory, address)
        with subprocess.Popen(command, cwd=directory, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as process:
            try:
                values = asyncio.run(_read_entries(member, address, process))
            finally:
                process.kill()
    finally:
        shutil.rmtree(directory, ignore_errors=True)
    if values is None:
        logger.warning("etcd cannot run on the files of member %d, so its audit entries were not saved", member.index)
    else:
        write_snapshot(path, Snapshot("", values))


async def _read_entries(
    member: MemberConfig, address: str, process: subprocess.Popen[bytes]
) -> dict[str, bytes] | None:
    """Return None if `process`, which listens on `address`, exits."""
    host, deadline = get_host(member.endpoints[member.index]), time.monotonic() + EXPORT_TIMEOUT_SECONDS
    context = create_etcd_ssl_context(member.ca_certificate, member.certificate, member.private_key)
    store = EtcdStore([format_address(host, get_port(address))], context, {host: get_host(address)})
    try:
        while process.poll() is None:
            with suppress(UnavailableError):
                return {entry.key: entry.value for entry in await store.get_range(AUDIT_PREFIX)}
            if time.monotonic() > deadline:
                raise CodedKMeansError(
                    f"a copy of etcd member {member.index} did not serve within {EXPORT_TIMEOUT_SECONDS:.0f} seconds"
                )
        return None
    finally:
        await store.close()


def import_audit_log(member: MemberConfig, path: Path) -> None:
    """Add the unexpired entries of the export `path` to the serving store of `member`, once for each store."""
    context = create_etcd_ssl_context(member.ca_certificate, member.certificate, member.private_key)
    store, import_key = EtcdStore(member.endpoints, context, member.routes), f"{AUDIT_IMPORT_PREFIX}{member.index}"

    async def add_entries() -> None:
        try:
            if await store.get(import_key) or not (exported := read_snapshot(path).values.items()):
                return
            first_key = AUDIT_PREFIX + format_time_key(time.time() - RETENTION_SECONDS)
            stored_keys = {entry.key for entry in await store.get_range(AUDIT_PREFIX)}
            values = {key: value for key, value in exported if key >= first_key and key not in stored_keys}
            await Catalog(store).write_in_chunks({}, values | {import_key: b""})
        finally:
            await store.close()

    asyncio.run(add_entries())
