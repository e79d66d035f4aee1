"""The steps of a job on behalf of several holders and an administrator. They need only the clients' profiles."""

import os
import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import dataclass
from multiprocessing.pool import ThreadPool
from pathlib import Path
from typing import TypeVar

from coded_kmeans.api.requests import MaskStatus
from coded_kmeans.client.result import Result
from coded_kmeans.client.sources.row_source import RowSource
from coded_kmeans.client.sync_client import Client
from coded_kmeans.errors import InvalidInputError
from coded_kmeans.evaluation.progress import Progress, ProgressDisplay

ADMINISTRATOR_PROFILE_NAME = "admin.toml"
MAX_CONCURRENT_HOLDERS = 8
UPLOAD_NAME = "rows"
MASK_POLL_SECONDS = 0.25

Value = TypeVar("Value")


@dataclass(frozen=True)
class Holder:
    profile: Path
    source: RowSource

    def upload_rows(self, job_id: str, on_progress: Callable[[int, int], None]) -> None:
        with Client(self.profile) as client:
            client.upload(job_id, self.source, name=UPLOAD_NAME, on_progress=on_progress)

    def download_result(self, job_id: str) -> Result:
        with Client(self.profile) as client:
            return client.download(job_id)

    def download_iterations(self, job_id: str, iterations: Iterable[int]) -> Iterator[Result]:
        """Yield one result at a time, over the same connections."""
        with Client(self.profile) as client:
            for iteration in iterations:
                yield client.download(job_id, iteration=iteration)


def create_holders(profile_directory: Path, sources: Sequence[RowSource]) -> list[Holder]:
    """Pair `sources` with the holder profiles in `profile_directory`, in the order of their file names."""
    profiles = sorted(path for path in profile_directory.glob("*.toml") if path.name != ADMINISTRATOR_PROFILE_NAME)
    if len(profiles) < len(sources):
        raise InvalidInputError(f"{profile_directory}: expected {len(sources)} holder profiles, found {len(profiles)}")
    return list(map(Holder, profiles, sources))


def upload_all(holders: Sequence[Holder], job_id: str, show_progress: ProgressDisplay) -> None:
    with show_progress("Uploading") as progress:
        percentages = [0] * len(holders)

        def upload_rows(index: int) -> None:
            def record_progress(done: int, total: int) -> None:
                percentages[index] = 100 * done // total
                progress.update(sum(percentages), 100 * len(holders))

            holders[index].upload_rows(job_id, record_progress)

        map_holders(upload_rows, len(holders))


def wait_for_masks(client: Client, job_id: str, show_progress: ProgressDisplay) -> MaskStatus:
    """Return once the open job has all the masks that it needs and that fit the workers' disk budgets."""
    with show_progress("Preparing masks") as progress:
        while masks := client.get_status(job_id).masks:
            is_complete = masks.coverage >= masks.maximum_coverage and not masks.degraded_coverage
            if is_complete and min(client.get_cluster_status().quorum_margins) >= 0:
                return masks
            progress.update(round(1000 * masks.coverage), max(round(1000 * masks.maximum_coverage), 1))
            time.sleep(MASK_POLL_SECONDS)
    raise InvalidInputError(f"job {job_id} is not open, or has no expected_row_count")


def seal_and_wait(client: Client, job_id: str, show_progress: ProgressDisplay) -> None:
    with show_progress("Sealing the job") as progress:
        client.seal_job(job_id)
        client.wait_for_job(job_id, on_status=progress.update_job)


def download_all(holders: Sequence[Holder], job_id: str, show_progress: ProgressDisplay) -> list[Result]:
    """Return each holder's result of the latest committed iteration."""
    with show_progress("Downloading") as progress:
        return map_holders(lambda index: holders[index].download_result(job_id), len(holders), progress)


def map_holders(function: Callable[[int], Value], holder_count: int, progress: Progress | None = None) -> list[Value]:
    """Return `function(index)` for each holder index, computed concurrently. The first exception propagates at once."""
    values = {}
    # Unlike ThreadPoolExecutor, ThreadPool does not wait for running calls after an exception or an interrupt.
    with ThreadPool(min(MAX_CONCURRENT_HOLDERS, max(2, os.cpu_count() or 1))) as pool:
        for index, value in pool.imap_unordered(lambda index: (index, function(index)), range(holder_count)):
            values[index] = value
            if progress:
                progress.update(len(values), holder_count)
    return [values[index] for index in range(holder_count)]
