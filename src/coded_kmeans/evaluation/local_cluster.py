"""The temporary cluster of `demo`, `simulate` and `benchmark`."""

import tomllib
from collections.abc import Iterator, Sequence
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass, replace
from pathlib import Path

import tomli_w

from coded_kmeans.client.job_file import JobSpec
from coded_kmeans.client.result import Result
from coded_kmeans.client.sources.row_source import RowSource
from coded_kmeans.client.sync_client import Client
from coded_kmeans.cluster.launcher import LocalCluster
from coded_kmeans.cluster.temporary import start_temporary_cluster
from coded_kmeans.coding.group import choose_groups
from coded_kmeans.evaluation.comparison import Comparison, compare_with_reference
from coded_kmeans.evaluation.holders import (
    ADMINISTRATOR_PROFILE_NAME,
    create_holders,
    download_all,
    seal_and_wait,
    upload_all,
)
from coded_kmeans.evaluation.progress import ProgressDisplay
from coded_kmeans.lloyd.limits import check_job_limits


@dataclass(frozen=True)
class LocalClusterOptions:
    worker_count: int
    privacy_threshold: int
    fault_threshold: int
    group_size: int | None = None
    worker_memory_budget_bytes: int | None = None
    mask_storage_bytes: int | None = None
    compact_masks: bool = False

    def check_job(self, job: JobSpec, row_count: int) -> None:
        """Raise InvalidInputError if this cluster is impossible or cannot run `job` on `row_count` rows."""
        group, _ = choose_groups(self.worker_count, self.privacy_threshold, self.fault_threshold, self.group_size)
        check_job_limits(job.parameters, group, row_count)

    @contextmanager
    def start_cluster(self, holder_count: int, show_progress: ProgressDisplay) -> Iterator[LocalCluster]:
        with ExitStack() as stack:
            with show_progress(f"Starting {self.worker_count} workers"):
                context = start_temporary_cluster(
                    worker_count=self.worker_count,
                    privacy_threshold=self.privacy_threshold,
                    fault_threshold=self.fault_threshold,
                    holders=[f"holder-{index:04}" for index in range(holder_count)],
                    group_size=self.group_size,
                    worker_memory_budget_bytes=self.worker_memory_budget_bytes,
                    mask_storage_bytes=self.mask_storage_bytes,
                    compact_masks=self.compact_masks,
                )
                cluster = stack.enter_context(context)
            yield cluster


def allow_outcomes(profile: Path, outcome_names: Sequence[str]) -> None:
    keys = tomllib.loads(profile.read_text(encoding="utf-8")) | {"allowed_outcome_names": outcome_names}
    profile.write_text(tomli_w.dumps(keys), encoding="utf-8")


def simulate_holders(
    options: LocalClusterOptions, job: JobSpec, sources: Sequence[RowSource], show_progress: ProgressDisplay
) -> tuple[list[Result], list[Comparison]]:
    """Run `job` with one holder per source, without cutoff or required holders. Return the final results."""
    with options.start_cluster(len(sources), show_progress) as cluster:
        profile_directory = cluster.directory / "profiles"
        holders = create_holders(profile_directory, sources)
        for holder in holders if job.parameters.outcome_names else ():
            allow_outcomes(holder.profile, job.parameters.outcome_names)
        with Client(profile_directory / ADMINISTRATOR_PROFILE_NAME) as client:
            job_id = client.create_job(replace(job, cutoff=None, required_holders=(), minimum_holder_count=1))
            upload_all(holders, job_id, show_progress)
            seal_and_wait(client, job_id, show_progress)
        results = download_all(holders, job_id, show_progress)
        return results, compare_with_reference(job_id, job, holders, results, show_progress)
