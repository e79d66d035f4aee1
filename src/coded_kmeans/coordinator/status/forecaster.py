"""Keeps `Context.finish_times` current. Every coordinator predicts them from its own view."""

import asyncio
import itertools

from msgspec.structs import replace

from coded_kmeans.api.tasks import AssignTask
from coded_kmeans.coordinator.context import Context
from coded_kmeans.coordinator.masks.inventory import find_objects, get_mask_plan
from coded_kmeans.coordinator.scheduling.group_driver import MAXIMUM_INLINE_CLUSTER_COUNT
from coded_kmeans.coordinator.state.progress import JobProgress
from coded_kmeans.coordinator.status.forecast import Forecast, PassCosts
from coded_kmeans.planning.masks import MaskPlan
from coded_kmeans.planning.sizing import BATCHES_IN_FLIGHT, FRAME_PRICE_BYTES, predict_task_cost
from coded_kmeans.planning.uplinks import find_worker_rate, is_uplink_limited


def _predict_pass_costs(progress: JobProgress, plan: MaskPlan | None, frame_price_bytes: int) -> PassCosts:
    """Take the largest batch as typical. Labels add under 1% to its traffic."""
    block_count, costs = max(batch.block_count for batch in progress.batches), {}
    for needs_totals, uses_masks in itertools.product((False, True), repeat=2):
        task = AssignTask(progress.job.parameters, (), block_count, "", True, needs_totals)
        if uses_masks and plan and plan.fits_batch(block_count):
            names = tuple(map(str, range(plan.count_batch_objects(block_count))))
            task = replace(task, masks=names, mask_format=plan.mask_format)
        cost = predict_task_cost(progress.layout.group, task)
        costs[needs_totals, uses_masks] = cost.sent_bytes + frame_price_bytes * cost.message_count
    return costs


class Forecaster:
    def __init__(self, context: Context) -> None:
        self._context = context
        self._forecasts: dict[str, tuple[Forecast, MaskPlan | None]] = {}

    async def update_finish_times(self) -> None:
        context, finish_times = self._context, {}
        jobs = {job_id: each for job_id, each in context.view.jobs.items() if each.job.state == "running"}
        self._forecasts = {job_id: each for job_id, each in self._forecasts.items() if job_id in jobs}
        for job_id, progress in jobs.items():
            if job_id not in self._forecasts:
                if not any(key.kind == "assign" for key in progress.results):
                    continue
                self._forecasts[job_id] = await self._create_forecast(progress)
            forecast, plan = self._forecasts[job_id]
            forecast.record_results(progress.list_effective_results())
            masked_pass_count = self._count_masked_passes(progress, plan, forecast.uses_masks) if plan else 0
            seconds = forecast.predict_remaining_seconds(context.clock.get_local_time(), masked_pass_count)
            if seconds is not None:
                finish_times[job_id] = context.get_time() + seconds
        context.finish_times.clear()
        context.finish_times.update(finish_times)

    async def _create_forecast(self, progress: JobProgress) -> tuple[Forecast, MaskPlan | None]:
        job, plan = progress.job, get_mask_plan(self._context, progress)
        bytes_per_second = find_worker_rate(self._context.cluster, self._context.view.placement.groups)
        frame_price_bytes = 0 if is_uplink_limited(bytes_per_second, job.lane_count) else FRAME_PRICE_BYTES
        if job.parameters.cluster_count <= MAXIMUM_INLINE_CLUSTER_COUNT:
            costs = _predict_pass_costs(progress, plan, frame_price_bytes)
        else:
            costs = await asyncio.to_thread(_predict_pass_costs, progress, plan, frame_price_bytes)
        return Forecast(job.row_count, job.parameters.iteration_count, job.sealed_at or 0, costs), plan

    def _count_masked_passes(self, progress: JobProgress, plan: MaskPlan, uses_masks: bool) -> float:
        """Running batches have taken their masks from the inventories: those of at most two passes."""
        context, batches = self._context, progress.batches
        bitmaps = find_objects(context, progress.job.job_id, plan).values()
        object_count = sum(bitmap.bit_count() >= progress.layout.group.quorum for bitmap in bitmaps)
        batch_object_count = plan.count_batch_objects(sum(each.block_count for each in batches) // len(batches))
        running_count = context.cluster.group_count * (BATCHES_IN_FLIGHT + context.count_lanes()) * uses_masks
        return object_count / batch_object_count / len(batches) + min(running_count / len(batches), 2)
