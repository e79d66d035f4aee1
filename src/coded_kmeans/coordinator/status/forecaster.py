"""Keeps `Context.finish_times` current. Every coordinator predicts them from its own view."""

import asyncio
import itertools

from msgspec.structs import replace

from coded_kmeans.api.link_reports import list_worker_sites
from coded_kmeans.api.tasks import AssignTask
from coded_kmeans.coordinator.context import Context
from coded_kmeans.coordinator.masks.inventory import find_objects, get_mask_plan
from coded_kmeans.coordinator.scheduling.group_driver import MAXIMUM_INLINE_CLUSTER_COUNT
from coded_kmeans.coordinator.state.inventory_cache import InventoryCache
from coded_kmeans.coordinator.state.progress import JobProgress
from coded_kmeans.coordinator.status.forecast import Forecast, PassCost, PassCosts
from coded_kmeans.mpc.runtime.messages import build_bitmap, iterate_bitmap
from coded_kmeans.planning.masks import MaskPlan
from coded_kmeans.planning.sizing import BATCHES_IN_FLIGHT, FRAME_PRICE_BYTES, predict_task_cost
from coded_kmeans.planning.uplinks import find_worker_rate


def _predict_pass_costs(progress: JobProgress, plan: MaskPlan | None, bytes_per_second: float) -> PassCosts:
    """Take the largest batch as typical. Labels add under 1% to its traffic.

    `bytes_per_second` is what the uplinks leave one worker of each group together.
    """
    block_count, costs = max(batch.block_count for batch in progress.batches), {}
    batch_count = sum(batch.block_count for batch in progress.batches) / block_count
    for needs_totals, uses_masks in itertools.product((False, True), repeat=2):
        task = AssignTask(progress.job.parameters, (), block_count, "", True, needs_totals)
        if uses_masks and plan and plan.fits_batch(block_count):
            names = tuple(map(str, range(plan.count_batch_objects(block_count))))
            task = replace(task, masks=names, mask_format=plan.mask_format)
        cost = predict_task_cost(progress.layout.group, task)
        costs[needs_totals, uses_masks] = PassCost(
            cost.sent_bytes + FRAME_PRICE_BYTES * cost.message_count, batch_count * cost.sent_bytes / bytes_per_second
        )
    return costs


def _find_row_holders(context: Context, progress: JobProgress) -> int:
    """Return the bitmap of the members that hold all of a running job's rows in their group."""
    if progress.job.state != "running":
        return 0
    bitmaps = list(map(build_bitmap, context.view.placement.groups))
    for segment in (each for manifest in progress.manifests for each in manifest.segments):
        bitmaps[segment.group_index] &= context.registry.location_bitmaps.get(segment.object_name, 0)
    return sum(bitmaps)


def _count_absent_sites(context: Context, row_holders: int) -> int:
    """Count the inventory's sites without a responsive member among `row_holders`. A wiped site awaits its repair."""
    sites, workers = list_worker_sites(context.cluster), list(iterate_bitmap(row_holders))
    present_sites = {sites[index] for index in context.registry.get_responsive_workers(workers)}
    return sum(site.name not in present_sites for site in context.cluster.sites)


class Forecaster:
    def __init__(self, context: Context) -> None:
        self._context, self._row_holders = context, InventoryCache(context, _find_row_holders)
        self._forecasts: dict[str, tuple[Forecast, MaskPlan | None]] = {}

    async def update_finish_times(self) -> None:
        context, finish_times = self._context, {}
        jobs = {job_id: each for job_id, each in context.view.jobs.items() if each.job.state == "running"}
        self._forecasts = {job_id: each for job_id, each in self._forecasts.items() if job_id in jobs}
        row_holders = self._row_holders.scan_jobs() if context.cluster.sites else {}
        for job_id, progress in jobs.items():
            if job_id not in self._forecasts:
                if not any(key.kind == "assign" for key in progress.results):
                    continue
                self._forecasts[job_id] = await self._create_forecast(progress)
            forecast, plan = self._forecasts[job_id]
            site_count = _count_absent_sites(context, row_holders.get(job_id, 0))
            forecast.record_absent_sites(now := context.clock.estimate_time(), site_count)
            forecast.record_results(progress.list_effective_results())
            masked_pass_count = self._count_masked_passes(progress, plan, forecast.uses_masks) if plan else 0
            seconds = forecast.predict_remaining_seconds(now, masked_pass_count)
            if seconds is not None:
                finish_times[job_id] = now + seconds
        context.finish_times.clear()
        context.finish_times.update(finish_times)

    async def _create_forecast(self, progress: JobProgress) -> tuple[Forecast, MaskPlan | None]:
        job, plan = progress.job, get_mask_plan(self._context, progress)
        groups = self._context.view.placement.groups
        bytes_per_second = len(groups) * find_worker_rate(self._context.cluster, groups)
        if job.parameters.cluster_count <= MAXIMUM_INLINE_CLUSTER_COUNT:
            costs = _predict_pass_costs(progress, plan, bytes_per_second)
        else:
            costs = await asyncio.to_thread(_predict_pass_costs, progress, plan, bytes_per_second)
        return Forecast(job.row_count, job.parameters.iteration_count, job.sealed_at or 0, costs), plan

    def _count_masked_passes(self, progress: JobProgress, plan: MaskPlan, uses_masks: bool) -> float:
        """Running batches have taken their masks from the inventories: those of at most two passes."""
        context, batches = self._context, progress.batches
        bitmaps = find_objects(context, progress.job.job_id, plan).values()
        object_count = sum(bitmap.bit_count() >= progress.layout.group.quorum for bitmap in bitmaps)
        batch_object_count = plan.count_batch_objects(sum(each.block_count for each in batches) // len(batches))
        running_count = context.cluster.group_count * (BATCHES_IN_FLIGHT + context.count_lanes()) * uses_masks
        return object_count / batch_object_count / len(batches) + min(running_count / len(batches), 2)
