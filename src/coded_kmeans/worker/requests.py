"""A worker's answers to clients. Only a job's holders read its committed centers, and each only its own labels."""

import asyncio
import functools
import logging
import resource
import time
from collections.abc import Callable

import numpy as np
import psutil

from coded_kmeans.api.config import ClusterConfig
from coded_kmeans.api.messages import Done, Message
from coded_kmeans.api.migrations import decode_commit
from coded_kmeans.api.objects import (
    ObjectKind,
    format_staged_name,
    format_staged_prefix,
    format_uploaded_name,
    parse_object_name,
    parse_staged_byte_count,
)
from coded_kmeans.api.records import (
    Commit,
    Seal,
    decode_record,
    format_commit_name,
    format_revocation_name,
    list_layout_batches,
)
from coded_kmeans.api.result_transfers import ResultTransfer, format_transfer_name
from coded_kmeans.api.worker_requests import (
    ConfirmRevocations,
    GetMetrics,
    ReadCenters,
    ReadLabels,
    ReadStatistics,
    StageMetrics,
    StoreShare,
    WorkerMetrics,
    WorkerRequest,
)
from coded_kmeans.coding.linear_checksum import TRAILER_BYTES, contradicts_trailer, find_trailer_field, remove_trailer
from coded_kmeans.errors import CodedKMeansError, InvalidInputError, PermissionDeniedError, UnavailableError
from coded_kmeans.fields.field import Array
from coded_kmeans.fields.prime import PRIME, PRIME_FIELD
from coded_kmeans.lloyd.commitment import has_commitment
from coded_kmeans.lloyd.layout import ShareLayout
from coded_kmeans.net.interface import Buffer, Identity
from coded_kmeans.worker.engine_messages import ProcessUsage
from coded_kmeans.worker.shares import ShareStore

MAXIMUM_STAGED_COUNT = 2**14
"""Objects per holder. The largest upload has 4,096."""
LOGGED_READ_CACHE_SIZE = 4096
_STARTED_AT = time.time()

logger = logging.getLogger(__name__)


def _log_read(holder: str, kind: ObjectKind, job_id: str, iteration: int) -> None:
    """The audit log has only the requests to coordinators, which a modified client can omit."""
    logger.info("job %s: holder %s read a share of the %s of iteration %d", job_id, holder, kind, iteration)


class RequestHandler:
    def __init__(
        self,
        cluster: ClusterConfig,
        store: ShareStore,
        stages: dict[str, StageMetrics],
        get_sent_bytes: Callable[[], int],
        get_engine_usage: Callable[[], ProcessUsage] = ProcessUsage,
    ) -> None:
        self._cluster, self._store, self._stages, self._get_sent_bytes = cluster, store, stages, get_sent_bytes
        self._get_engine_usage = get_engine_usage
        self._log_first_read = functools.lru_cache(LOGGED_READ_CACHE_SIZE)(_log_read)

    def adopt_configuration(self, cluster: ClusterConfig) -> None:
        self._cluster = cluster

    async def handle_request(self, peer: Identity, request: WorkerRequest, payload: Buffer) -> tuple[Message, Buffer]:
        match peer.role, request:
            case ("holder", StoreShare(kind="upload") as share) | ("admin", StoreShare(kind="centers") as share):
                await self._store_share(peer, share, payload)
                return Done(), b""
            case "holder", ReadCenters(job_id, iteration) as read:
                payload = await self._read_centers(peer.name, read)
                self._log_first_read(peer.name, "centers", job_id, iteration)
                return Done(), payload
            case "holder", ReadStatistics(job_id, iteration) as read:
                payload = await self._read_statistics(peer.name, read)
                self._log_first_read(peer.name, "statistics", job_id, iteration)
                return Done(), payload
            case "holder", ReadLabels(job_id, iteration) as read:
                payload = await self._read_labels(peer.name, read)
                self._log_first_read(peer.name, "labels", job_id, iteration)
                return Done(), payload
            case "admin", ConfirmRevocations(revocation_ids):
                if not all(format_revocation_name(each) in self._store.names for each in revocation_ids):
                    raise UnavailableError("the worker has not stored every revocation")
                return Done(), b""
            case "admin", GetMetrics():
                return await asyncio.to_thread(self._measure_process, self._get_sent_bytes()), b""
            case "holder", StoreShare(kind="centers"):
                raise PermissionDeniedError(
                    f"holder {peer.name!r} may not create a job; use the profile of the administrator"
                )
        raise PermissionDeniedError(f"{peer.role} {peer.name!r} may not send this {type(request).__name__} request")

    async def _store_share(self, owner: Identity, request: StoreShare, payload: Buffer) -> None:
        data = memoryview(b"".join([payload, request.commitment, request.trailer]))
        payload = data[: len(data) - len(request.trailer)]
        if not payload or len(payload) % 8 or np.frombuffer(payload, PRIME_FIELD.dtype).max() >= PRIME:
            raise InvalidInputError(f"the payload of {len(payload)} bytes is not an array of 8-byte field elements")
        if request.kind == "upload":
            if not has_commitment(request.encoding_id):
                raise InvalidInputError("the encoding_id of a segment must be a commitment to its shares")
            name = format_staged_name(request.job_id, owner.name, len(payload), request.key, request.encoding_id)
            self._check_quota(owner.name, name, len(payload))
        else:
            name = format_uploaded_name(
                request.job_id, "centers", owner, request.key, len(payload), request.encoding_id
            )
        if request.trailer:
            self._check_trailer(request, name, data)
        try:
            await self._store.write(name, data)
        except OSError as error:
            raise UnavailableError(f"the worker cannot store the share: {error.strerror}") from error

    def _check_trailer(self, request: StoreShare, name: str, data: memoryview) -> None:
        is_expected = request.kind == "centers" and self._cluster.group.has_linear_checksums
        if not is_expected or len(request.trailer) != TRAILER_BYTES:
            raise InvalidInputError(f"unexpected trailer of {len(request.trailer)} bytes for kind {request.kind!r}")
        if find_trailer_field(data) is not PRIME_FIELD or contradicts_trailer(name, data):
            raise UnavailableError("the share differs from its linear checksum")

    def _check_quota(self, holder: str, name: str, byte_count: int) -> None:
        """A holder's staged objects may occupy as much disk as remains free. The coordinators limit validated rows."""
        prefix = format_staged_prefix(holder)
        sizes = [parse_staged_byte_count(each) for each in self._store.staged_names if prefix in each]
        is_exceeded = len(sizes) >= MAXIMUM_STAGED_COUNT or sum(sizes) + 2 * byte_count > self._store.free_bytes
        if is_exceeded and name not in self._store.staged_names:
            raise UnavailableError(
                f"holder {holder!r} has reached its limit on this worker: {len(sizes)} unvalidated shares of "
                f"{sum(sizes)} bytes, with {self._store.free_bytes} bytes free"
            )

    async def _read_object(self, name: str) -> memoryview:
        if (data := await self._store.read(name)) is None:
            raise UnavailableError(f"the worker does not hold {name}")
        return data

    async def _read_commit(
        self, holder: str, request: ReadCenters | ReadStatistics | ReadLabels
    ) -> tuple[Commit, Seal, ShareLayout]:
        """Return the commit with the objects of the requested transfer, and their layout."""
        job_id, iteration = request.job_id, request.iteration
        if iteration < 1 or format_commit_name(job_id, iteration) not in self._store.names:
            raise UnavailableError(f"the worker knows of no committed iteration {iteration} of job {job_id}")
        seal = await self._read_seal(holder, job_id)
        commit = decode_commit(await self._read_object(format_commit_name(job_id, iteration)), seal.job)
        if request.transfer_id is None:
            return commit, seal, seal.job.get_layout(self._cluster)
        name = format_transfer_name(job_id, request.transfer_id)
        transfer = decode_record(await self._read_object(name), ResultTransfer)
        if iteration > len(transfer.iterations):
            raise UnavailableError(f"{name} has only {len(transfer.iterations)} iterations")
        return transfer.rename_objects(job_id, commit), seal, transfer.get_layout(self._cluster, seal.job)

    async def _read_result(self, name: str, job_id: str, kind: ObjectKind) -> memoryview:
        """A wrong commit record must not release rows, totals or the results of another job."""
        if parse_object_name(name)[:2] != (job_id, kind):
            raise CodedKMeansError(f"a commit record names {name}, which is not a {kind} object of job {job_id}")
        return remove_trailer(await self._read_object(name))

    async def _read_seal(self, holder: str, job_id: str) -> Seal:
        seal = decode_record(await self._read_object(format_commit_name(job_id, 0)), Seal)
        if not any(manifest.holder == holder for manifest in seal.manifests):
            raise PermissionDeniedError(f"holder {holder!r} has no upload in job {job_id}")
        return seal

    async def _read_centers(self, holder: str, request: ReadCenters) -> Buffer:
        job_id, iteration = request.job_id, request.iteration
        commit, _, _ = await self._read_commit(holder, request)
        for name in commit.releases:
            if name in self._store.names:
                return await self._read_result(name, job_id, commit.release_kind)
        raise UnavailableError(f"the worker does not hold the centers of iteration {iteration} of job {job_id}")

    async def _read_statistics(self, holder: str, request: ReadStatistics) -> Buffer:
        commit, _, _ = await self._read_commit(holder, request)
        if commit.statistics is None:
            raise InvalidInputError(f"iteration {request.iteration} of job {request.job_id} has no statistics")
        return await self._read_result(commit.statistics, request.job_id, "statistics")

    async def _read_labels(self, holder: str, request: ReadLabels) -> Buffer:
        job_id, segment_names = request.job_id, request.segment_names
        commit, seal, layout = await self._read_commit(holder, request)
        manifests = [manifest for manifest in seal.manifests if manifest.holder == holder]
        requested = set(segment_names)
        if not requested <= {segment.object_name for manifest in manifests for segment in manifest.segments}:
            raise PermissionDeniedError(f"holder {holder!r} does not own every requested segment")
        if len(requested) < len(segment_names):
            raise InvalidInputError("segment_names contains a duplicate")
        labels: dict[str, Array] = {}
        for batch in list_layout_batches(seal.job, seal.manifests, layout):
            names = batch.object_names
            if not requested.isdisjoint(names):
                data = np.frombuffer(await self._read_result(commit.labels[batch.index], job_id, "labels"), np.uint8)
                bits = data.reshape(layout.get_format("labels", batch.block_count).shape)
                labels |= dict(zip(names, np.split(bits, np.cumsum(batch.block_counts[:-1]), axis=1), strict=True))
        return np.concatenate([labels[name] for name in segment_names], axis=1).tobytes()

    def _measure_process(self, sent_bytes: int) -> WorkerMetrics:
        engine_usage = self._get_engine_usage()
        return WorkerMetrics(
            cpu_seconds=time.process_time() + engine_usage.cpu_seconds,
            peak_memory_bytes=resource.getrusage(resource.RUSAGE_SELF).ru_maxrss * 1024 + engine_usage.resident_bytes,
            open_file_count=psutil.Process().num_fds(),
            sent_bytes=sent_bytes,
            stages=dict(self._stages),
            started_at=_STARTED_AT,
        )
