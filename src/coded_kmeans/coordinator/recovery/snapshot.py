"""Logical snapshots of the metadata store, which are independent of its implementation.

A snapshot file is a magic string, a format version byte, the SHA-256 digest of the rest, and a MessagePack Snapshot.
"""

import asyncio
import hashlib
import secrets
from collections.abc import Mapping
from contextlib import suppress
from pathlib import Path

import msgspec

from coded_kmeans.api.configuration import Configuration
from coded_kmeans.api.earlier_configuration import ConfigurationEvidence
from coded_kmeans.api.records import JobRecord, Manifest, decode_record
from coded_kmeans.coordinator.recovery.machine import begin_restore, finish_restore
from coded_kmeans.coordinator.state.catalog import (
    AUDIT_PREFIX,
    COORDINATOR_PREFIX,
    GENERATION_KEY,
    HISTORY_PREFIX,
    JOB_PREFIX,
    LEASE_PREFIX,
    PLACEMENT_KEY,
    RECONCILER_KEY,
    REVOCATION_PREFIX,
    VERSION_KEY,
    Catalog,
    Generation,
    encode_records,
    format_data_prefix,
)
from coded_kmeans.coordinator.state.cluster.leases import LEASE_SECONDS, SKEW_PREFIX
from coded_kmeans.errors import InvalidInputError, RefusedError, UnavailableError
from coded_kmeans.metadata.interface import MetadataStore
from coded_kmeans.storage.files import write_private_file

MAGIC = b"coded-kmeans metadata snapshot\n"
FORMAT_VERSION = 4
"""Version 1 has the same structure, and only records of format version 1."""
LEASE_POLL_SECONDS = 0.1
_DIGEST_BYTES = 32


class Snapshot(msgspec.Struct, frozen=True):
    cluster_id: str
    values: dict[str, bytes]
    generation_number: int = 0
    fence_id: str = ""
    configuration: Configuration | None = None
    """None if the coordinator had not stored it, as before release 0.5.0."""

    @property
    def job_count(self) -> int:
        return sum(key.startswith(JOB_PREFIX) for key in self.values)

    def check_configuration(self, configuration: Configuration, source: str) -> None:
        """Raise ConfigurationError if the snapshot contradicts `configuration`, which is from the file `source`."""
        if self.configuration:
            configuration.check_stored(source, [self.configuration], "the snapshot")
            return
        evidence = ConfigurationEvidence()
        if placement := self.values.get(PLACEMENT_KEY):
            evidence.add_placement(placement)
        for job_key in (key for key in self.values if key.startswith(JOB_PREFIX)):
            with suppress(msgspec.DecodeError, UnicodeDecodeError):  # A reconciliation restores a damaged record.
                job = decode_record(self.values[job_key], JobRecord)
                prefix = format_data_prefix(job.job_id, "manifest/")
                manifests = [
                    decode_record(each, Manifest) for key, each in self.values.items() if key.startswith(prefix)
                ]
                evidence.add_job(job, manifests)
        evidence.check_configuration(configuration, source, "the snapshot's records")


def _is_snapshot_key(key: str) -> bool:
    is_leased = key.startswith((LEASE_PREFIX, COORDINATOR_PREFIX, SKEW_PREFIX, RECONCILER_KEY))
    return key not in (VERSION_KEY, GENERATION_KEY) and not is_leased and not key.startswith(HISTORY_PREFIX)


async def create_snapshot(store: MetadataStore, cluster_id: str) -> Snapshot:
    """Read the store at one revision. Coordinators may be running."""
    values = {entry.key: entry.value for entry in await store.get_range("")}
    generation = decode_record(values[GENERATION_KEY], Generation) if GENERATION_KEY in values else Generation()
    if generation.state != "active":
        raise RefusedError("the metadata store is empty or not reconciled with the workers; start the cluster first")
    values = {key: value for key, value in values.items() if _is_snapshot_key(key)}
    return Snapshot(cluster_id, values, generation.number, generation.fence_id)


async def _begin_restore(catalog: Catalog) -> tuple[Generation, int]:
    """Start a new generation once no coordinator has a lease. That of a killed one expires after LEASE_SECONDS."""
    loop = asyncio.get_running_loop()
    deadline = loop.time() + LEASE_SECONDS + 1
    while True:
        version = await catalog.store.get(VERSION_KEY)
        if not (coordinators := await catalog.store.get_range(COORDINATOR_PREFIX)):
            previous, _ = await catalog.read_generation()
            generation = begin_restore(previous, secrets.token_hex(8))
            conditions = {VERSION_KEY: version.revision if version else 0}
            if revision := await catalog.write(conditions, {GENERATION_KEY: generation}):
                return generation, revision
        if loop.time() > deadline:
            indexes = [int(entry.key.removeprefix(COORDINATOR_PREFIX)) for entry in coordinators]
            raise RefusedError(f"coordinators {indexes} are running; stop every coordinator before a restore")
        await asyncio.sleep(LEASE_POLL_SECONDS)


async def restore_snapshot(
    store: MetadataStore, cluster_id: str, snapshot: Snapshot, audit_entry: Mapping[str, object] | None = None
) -> str:
    """Replace the store's content and return the new generation's id. Coordinators use no partial restore.

    The store keeps its audit entries and revocations. `audit_entry` precedes the first change.
    """
    if snapshot.cluster_id != cluster_id:
        raise InvalidInputError(f"the snapshot is of cluster {snapshot.cluster_id}, not of cluster {cluster_id}")
    catalog = Catalog(store)
    (await catalog.read_generation())[0].check_cluster(cluster_id)
    generation, revision = await _begin_restore(catalog)
    kept_prefixes = AUDIT_PREFIX, REVOCATION_PREFIX
    keys = (entry.key for entry in await store.get_range("") if not entry.key.startswith(kept_prefixes))
    values = encode_records(audit_entry or {}) | dict.fromkeys(filter(_is_snapshot_key, keys))
    values |= snapshot.values
    generation = finish_restore(generation, snapshot.generation_number, snapshot.fence_id)
    values |= encode_records({GENERATION_KEY: generation})
    if not await catalog.write_in_chunks({GENERATION_KEY: revision}, values):
        raise UnavailableError("another restore has started, so this one was abandoned")
    return generation.generation_id


def write_snapshot(path: Path, snapshot: Snapshot) -> None:
    content = msgspec.msgpack.encode(snapshot)
    write_private_file(path, MAGIC + bytes([FORMAT_VERSION]) + hashlib.sha256(content).digest() + content)


def read_snapshot(path: Path) -> Snapshot:
    try:
        with path.open("rb") as file:
            if file.read(len(MAGIC)) != MAGIC:
                raise InvalidInputError(f"{path} is not a metadata snapshot")
            version, digest, content = file.read(1), file.read(_DIGEST_BYTES), file.read()
    except OSError as error:
        raise InvalidInputError(f"cannot read {path}: {error.strerror}") from error
    if version and not 1 <= version[0] <= FORMAT_VERSION:
        raise InvalidInputError(f"{path} has format version {version[0]}; this release reads 1 to {FORMAT_VERSION}")
    if hashlib.sha256(content).digest() != digest:
        raise InvalidInputError(f"{path} is truncated or damaged: its checksum does not match")
    return msgspec.msgpack.decode(content, type=Snapshot)
