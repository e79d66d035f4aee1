"""The download of one committed iteration: the centers, any statistics, and the caller's labels."""

import contextlib
import functools
from collections.abc import Awaitable, Callable, Iterator
from typing import NamedTuple, TypeVar

import msgspec
import numpy as np
from numpy.typing import NDArray

from coded_kmeans.api.requests import LocateResult, ResultLocation, Segment
from coded_kmeans.api.worker_requests import ReadCenters, ReadLabels, ReadStatistics
from coded_kmeans.client.cluster_statistics import ReleasedStatistics
from coded_kmeans.client.connections.session import ProgressCallback, Session
from coded_kmeans.client.connections.task_scope import TaskScope
from coded_kmeans.client.result import Result, split_labels
from coded_kmeans.client.transfer.share_reader import ShareReader, get_result_group
from coded_kmeans.errors import CodedKMeansError, UnavailableError
from coded_kmeans.fields.field import Array
from coded_kmeans.lloyd.layout import WITHHELD, ShareLayout
from coded_kmeans.lloyd.quantization import dequantize_centers

Downloaded = TypeVar("Downloaded")

GROUP_FAILOVER_SECONDS = 1.0
"""Centers that have not arrived after this time are also requested from the next group."""
MAXIMUM_READ_SEGMENT_COUNT = 256
MAXIMUM_READ_BYTES = 16 * 2**20
"""The limit for the label shares of one read, from all workers together."""
CONCURRENT_READ_COUNT = 4


class _LabelTarget(NamedTuple):
    segment: Segment
    labels: NDArray[np.int32]
    """The segment's slice of the result."""


async def download_result(
    session: Session, job_id: str, iteration: int | None, on_progress: ProgressCallback
) -> Result:
    read_result = functools.partial(_read_result, session, job_id, on_progress)
    return await follow_transfers(session, job_id, iteration, read_result)


async def follow_transfers(
    session: Session, job_id: str, iteration: int | None, read: Callable[[ResultLocation], Awaitable[Downloaded]]
) -> Downloaded:
    """Return `read` of the iteration's location. Start again if a change of the shape has deleted those shares."""
    location = await locate_result(session, job_id, iteration)
    while True:
        try:
            return await read(location)
        except UnavailableError:
            with contextlib.suppress(CodedKMeansError):
                await session.get_cluster_status()
            if session.cluster.shape_number == location.shape_number:
                raise
        location = await locate_result(session, job_id, location.iteration)


async def _read_result(
    session: Session, job_id: str, on_progress: ProgressCallback, location: ResultLocation
) -> Result:
    download, parameters = Download(session, job_id, location), location.parameters
    row_counts = [sum(segment.row_count for segment in segments) for segments in location.uploads.values()]
    on_progress(0, sum(row_counts))
    quantized_centers, statistics = await download.read_centers(), await download.read_statistics()
    labels = await download.read_labels(list_segments(location), on_progress)
    return Result(
        column_digest=location.column_digest,
        job_id=job_id,
        job=location.job,
        parameters=parameters,
        iteration=location.iteration,
        is_final=location.iteration == parameters.iteration_count,
        cluster_centers_=np.where(
            quantized_centers == WITHHELD, np.nan, dequantize_centers(quantized_centers, parameters)
        ),
        quantized_centers=quantized_centers,
        labels_=labels,
        labels_by_upload=dict(zip(location.uploads, split_labels(labels, row_counts), strict=True)),
        released_statistics=statistics,
    )


async def locate_result(session: Session, job_id: str, iteration: int | None) -> ResultLocation:
    """Return a location whose `unverified_workers` include the excluded ones."""
    cluster_status = await session.confirm_cluster()
    location = await session.coordinator_pool.call(LocateResult(job_id, iteration), ResultLocation)
    await session.follow_configuration(location.shape_number)
    unverified_workers = location.unverified_workers + cluster_status.excluded_workers
    return msgspec.structs.replace(location, unverified_workers=unverified_workers)


def list_segments(location: ResultLocation) -> list[Segment]:
    return [segment for segments in location.uploads.values() for segment in segments]


class Download:
    def __init__(self, session: Session, job_id: str, location: ResultLocation) -> None:
        self._session, self._job_id, self._location = session, job_id, location
        self._layout = ShareLayout(get_result_group(session, location), location.parameters)

    async def read_labels(
        self, segments: list[Segment], on_progress: ProgressCallback = lambda *_: None
    ) -> NDArray[np.int32]:
        """Return the concatenated labels of `segments`."""
        labels, decoded_row_count = np.zeros(sum(segment.row_count for segment in segments), np.int32), 0
        if self._location.parameters.label_bits == 0:
            on_progress(len(labels), len(labels))
            return labels

        async def read_targets(targets: list[_LabelTarget]) -> None:
            nonlocal decoded_row_count
            await self._read_targets(targets)
            decoded_row_count += sum(segment.row_count for segment, _ in targets)
            on_progress(decoded_row_count, len(labels))

        async with TaskScope() as scope:
            for targets in self._plan_label_reads(segments, labels):
                await scope.wait_for_tasks(remaining_count=CONCURRENT_READ_COUNT - 1)
                scope.start_task(read_targets(targets))
            await scope.wait_for_tasks()
        return labels

    async def read_centers(self) -> Array:
        """Return the centers from the first group that delivers them, starting with one that has the caller's rows."""
        layout, group_count = self._layout, len(self._location.groups)
        request = ReadCenters(self._job_id, self._location.iteration, self._location.transfer_id)
        share_format, decode_centers = layout.get_format(self._location.release_kind), layout.decode_download
        first_group_index = next((segment.group_index for segment in list_segments(self._location)), 0)
        results: list[Array] = []
        errors: list[CodedKMeansError] = []

        async def read_from_group(group_index: int) -> None:
            try:
                reader = ShareReader(self._session, self._location, group_index, request, share_format, decode_centers)
                results.append(await reader.read_object())
            except CodedKMeansError as error:
                errors.append(error)

        async with TaskScope() as scope:
            for offset in range(group_count):
                scope.start_task(read_from_group((first_group_index + offset) % group_count))
                timeout_seconds = GROUP_FAILOVER_SECONDS if offset < group_count - 1 else None
                await scope.wait_until(lambda: results or scope.task_count == 0, timeout_seconds)
                if results:
                    return results[0]
        raise errors[0]

    async def read_statistics(self) -> ReleasedStatistics | None:
        """Return None unless the iteration is the final one of a job with outcomes."""
        location, layout = self._location, self._layout
        if not location.parameters.outcome_names or location.iteration < location.parameters.iteration_count:
            return None
        request = ReadStatistics(self._job_id, location.iteration, location.transfer_id)
        reader = ShareReader(
            self._session, location, 0, request, layout.get_format("statistics"), layout.decode_centers
        )
        return ReleasedStatistics(location.size_step_bits, tuple(map(tuple, (await reader.read_object()).tolist())))

    def _plan_label_reads(self, segments: list[Segment], labels: NDArray[np.int32]) -> Iterator[list[_LabelTarget]]:
        """Yield the segments of each read. They belong to one group."""
        layout = self._layout
        row_counts = [segment.row_count for segment in segments]
        segment_bytes = (
            layout.group.size * layout.get_format("labels", layout.count_blocks(max([1, *row_counts]))).byte_count
        )
        segment_count = max(1, min(MAXIMUM_READ_BYTES // segment_bytes, MAXIMUM_READ_SEGMENT_COUNT))
        targets_by_group: dict[int, list[_LabelTarget]] = {}
        for target in map(_LabelTarget, segments, split_labels(labels, row_counts)):
            targets_by_group.setdefault(target.segment.group_index, []).append(target)
        for targets in targets_by_group.values():
            for start in range(0, len(targets), segment_count):
                yield targets[start : start + segment_count]

    async def _read_targets(self, targets: list[_LabelTarget]) -> None:
        layout, group = self._layout, self._layout.group
        segment_names = tuple(segment.object_name for segment, _ in targets)
        request = ReadLabels(self._job_id, self._location.iteration, segment_names, self._location.transfer_id)
        block_counts = [layout.count_blocks(segment.row_count) for segment, _ in targets]
        share_format, group_index = layout.get_format("labels", sum(block_counts)), targets[0].segment.group_index
        reader = ShareReader(self._session, self._location, group_index, request, share_format, layout.decode_labels)
        padded_labels = await reader.read_object()
        padded_row_counts = [block_count * group.block_row_count for block_count in block_counts]
        for (segment, labels), values in zip(targets, split_labels(padded_labels, padded_row_counts), strict=True):
            labels[:] = values[: segment.row_count]
