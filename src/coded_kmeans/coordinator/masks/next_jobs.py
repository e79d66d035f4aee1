"""Masks for a recurring job that is yet to be created (journal/next-job-masks.md).

Behind slow uplinks a preparation takes longer than a nightly job is open. So it starts when the previous job of that
name, the *predecessor*, succeeds. Those objects are named after the predecessor. The next job uses them like its own if
its format is the same, because a mask depends on nothing else. None of this is stored in the metadata.
"""

import asyncio
from typing import NamedTuple

from msgspec.structs import replace

from coded_kmeans.api.config import ClusterConfig
from coded_kmeans.api.objects import is_mask_name
from coded_kmeans.api.records import JobRecord, Manifest
from coded_kmeans.coordinator.context import Context
from coded_kmeans.coordinator.state.progress import JobProgress
from coded_kmeans.lloyd.layout import ShareLayout
from coded_kmeans.planning.mask_choice import Resources, predict_preparation_seconds, prefers_leader_masks
from coded_kmeans.planning.masks import plan_masks
from coded_kmeans.planning.uplinks import find_worker_rate

PERIOD_SECONDS = 24 * 3600.0
"""The next cutoff is expected this long after the predecessor's. If no job exists by then, the masks are deleted."""
OPEN_TIME_FRACTION = 0.5
"""Of the time for which the predecessor was open. A shorter preparation waits for the job, and leaves it slack."""


class NextJob(NamedTuple):
    """What the masks depend on, as in `JobProgress`. The record has the predecessor's id."""

    job: JobRecord
    layout: ShareLayout
    manifests: tuple[Manifest, ...] = ()


def can_precede_job(job: JobRecord) -> bool:
    return job.state == "succeeded" and bool(job.name and job.cutoff and job.parameters.expected_row_count)


def find_predecessor(context: Context, name: str | None) -> JobRecord | None:
    jobs = (each.job for each in context.view.jobs.values() if each.job.name == name and not each.has_replaced_shape)
    return max(filter(can_precede_job, jobs), key=lambda job: job.order_key, default=None)


def list_owner_ids(context: Context, job_id: str) -> list[str]:
    """Return the ids of the jobs after which the masks of `job_id` may be named."""
    progress = context.view.jobs.get(job_id)
    if progress and progress.job.state != "succeeded" and (predecessor := find_predecessor(context, progress.job.name)):
        return [job_id, predecessor.job_id]
    return [job_id]


def measure_earlier_preparation(context: Context, name: str | None) -> float:
    """Return for how many seconds masks have been prepared for a new job with `name`."""
    job = find_predecessor(context, name)
    if job and job.ended_at and any(map(is_mask_name, context.registry.job_objects.get(job.job_id, ()))):
        return max(context.get_time() - job.ended_at, 0.0)
    return 0.0


def _predict_next_job(cluster: ClusterConfig, job: JobRecord, resources: Resources) -> NextJob | None:
    """Return None unless the successor of `job` would get leader masks, and be open too briefly to prepare them."""
    job = replace(job, parameters=replace(job.parameters, expected_row_count=job.row_count), row_count=0)
    layout, cutoff = job.get_layout(cluster), job.cutoff or 0.0
    sizes = job.batch_block_limit, layout.count_blocks(job.segment_row_count), job.lane_count
    resources = resources._replace(preparation_seconds=cutoff + PERIOD_SECONDS - (job.ended_at or cutoff))
    if not prefers_leader_masks(cluster, layout, *sizes, resources):
        return None
    plan = plan_masks(cluster, layout, *sizes, uses_leader_masks=True)
    if not plan or predict_preparation_seconds(cluster, plan, resources) < OPEN_TIME_FRACTION * (
        cutoff - job.created_at
    ):
        return None
    return NextJob(replace(job, uses_leader_masks=True), layout)


class NextJobs:
    def __init__(self, context: Context) -> None:
        self._context = context
        self._predictions: dict[str, NextJob | None] = {}
        """By the id of the predecessor."""

    def list_predecessors(self) -> list[JobProgress]:
        """Return the recent jobs whose successor neither is open or running, nor has succeeded."""
        newest: dict[str | None, JobProgress] = {}
        for each in sorted(self._context.view.jobs.values(), key=lambda each: each.job.order_key):
            if each.job.state in ("open", "running", "succeeded"):
                newest[each.job.name] = each
        return [
            each
            for each in newest.values()
            if can_precede_job(each.job)
            and not (each.has_replaced_shape or self._context.cluster.target_shape)
            and not self._context.clock.has_time_passed((each.job.cutoff or 0) + PERIOD_SECONDS)
        ]

    async def refresh_predictions(self) -> None:
        context, cluster, predictions = self._context, self._context.cluster, {}
        for job in (each.job for each in self.list_predecessors()):
            if job.job_id not in self._predictions:
                rate = find_worker_rate(cluster, list(map(context.get_members, range(cluster.group_count))))
                arguments = cluster, job, Resources(rate, context.count_lanes())
                self._predictions[job.job_id] = await asyncio.to_thread(_predict_next_job, *arguments)
            predictions[job.job_id] = self._predictions[job.job_id]
        self._predictions = predictions

    def list_jobs(self) -> list[NextJob]:
        return [job for each in self.list_predecessors() if (job := self._predictions.get(each.job.job_id))]
