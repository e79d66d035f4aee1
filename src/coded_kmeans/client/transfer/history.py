"""The released centers of all iterations up to one, and counts of the caller's labels, in bounded memory."""

import functools
import itertools
from collections.abc import Iterator, Sequence
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from coded_kmeans.api.requests import ResultLocation
from coded_kmeans.client.cluster_statistics import ReleasedStatistics
from coded_kmeans.client.connections.session import ProgressCallback, Session
from coded_kmeans.client.connections.task_scope import TaskScope
from coded_kmeans.client.transfer.download import Download, follow_transfers, list_segments, locate_result
from coded_kmeans.lloyd.parameters import JobParameters

WINDOW_ROW_COUNT = 2**20
"""Labels are compared for about this many rows at a time."""
CONCURRENT_ITERATION_COUNT = 4


@dataclass(frozen=True)
class History:
    job_id: str
    parameters: JobParameters
    quantized_centers: list[NDArray[np.int64]]
    """Of iterations 1 to n."""
    changed_label_counts: list[int]
    """Of iterations 2 to n: the caller's rows whose label differs from that of the preceding iteration."""
    cluster_sizes: list[int]
    """The caller's rows in each cluster of iteration n."""
    statistics: ReleasedStatistics | None = None


async def download_history(
    session: Session, job_id: str, iteration: int | None, on_progress: ProgressCallback
) -> History:
    """Read only what `download_result` reads for each iteration. `on_progress` counts the labels of all iterations."""
    read_history = functools.partial(_read_history, session, job_id, on_progress)
    return await follow_transfers(session, job_id, iteration, read_history)


async def _read_history(
    session: Session, job_id: str, on_progress: ProgressCallback, last_location: ResultLocation
) -> History:
    locations = {last_location.iteration: last_location}
    centers: dict[int, NDArray[np.int64]] = {}
    iterations = range(1, last_location.iteration + 1)

    async def read_centers(iteration: int) -> None:
        locations[iteration] = locations.get(iteration) or await locate_result(session, job_id, iteration)
        centers[iteration] = await Download(session, job_id, locations[iteration]).read_centers()

    async with TaskScope() as scope:
        for each in iterations:
            await scope.wait_for_tasks(remaining_count=CONCURRENT_ITERATION_COUNT - 1)
            scope.start_task(read_centers(each))
        await scope.wait_for_tasks()
    counts = await _count_labels(session, job_id, [locations[each] for each in iterations], on_progress)
    statistics = await Download(session, job_id, last_location).read_statistics()
    return History(job_id, last_location.parameters, [centers[each] for each in iterations], *counts, statistics)


async def _count_labels(
    session: Session, job_id: str, locations: Sequence[ResultLocation], on_progress: ProgressCallback
) -> tuple[list[int], list[int]]:
    """Return `changed_label_counts` and `cluster_sizes`. Every iteration has the same segments, in the same order."""
    row_counts = [segment.row_count for segment in list_segments(locations[-1])]
    windows = list(_split_segments(row_counts))
    changed_counts, sizes = [0] * len(locations), np.zeros(locations[-1].parameters.cluster_count, np.int64)
    reads = list(itertools.product(windows, range(len(locations))))
    labels_by_read: dict[int, NDArray[np.int32]] = {}
    previous_labels, label_count = np.empty(0, np.int32), 0

    async def read_labels(read_index: int) -> None:
        window, index = reads[read_index]
        download = Download(session, job_id, locations[index])
        labels_by_read[read_index] = await download.read_labels(list_segments(locations[index])[window])

    async with TaskScope() as scope:
        unstarted_reads = map(read_labels, range(len(reads)))
        for read_index, (_, index) in enumerate(reads):
            for read in itertools.islice(unstarted_reads, 1 if read_index else CONCURRENT_ITERATION_COUNT):
                scope.start_task(read)
            await scope.wait_until(functools.partial(labels_by_read.__contains__, read_index))
            labels = labels_by_read.pop(read_index)
            if index > 0:
                changed_counts[index] += int(np.count_nonzero(labels != previous_labels))
            if index == len(locations) - 1:
                sizes += np.bincount(labels, minlength=len(sizes))
            previous_labels, label_count = labels, label_count + len(labels)
            on_progress(label_count, sum(row_counts) * len(locations))
    return changed_counts[1:], sizes.tolist()


def _split_segments(row_counts: Sequence[int]) -> Iterator[slice]:
    """Yield consecutive ranges of segments. Each ends with the segment that reaches WINDOW_ROW_COUNT."""
    start, row_count = 0, 0
    for end, segment_row_count in enumerate(row_counts, 1):
        row_count += segment_row_count
        if row_count >= WINDOW_ROW_COUNT or end == len(row_counts):
            yield slice(start, end)
            start, row_count = end, 0
