"""Finds the totals that no task reads again. Each batch of each pass stores one such object."""

import asyncio
from dataclasses import dataclass, field

from coded_kmeans.api.objects import format_object_name, parse_object_name
from coded_kmeans.coordinator.context import Context
from coded_kmeans.coordinator.state.catalog import format_pass_prefix
from coded_kmeans.coordinator.state.live_objects import has_update, list_update_outputs
from coded_kmeans.coordinator.state.speculation import can_speculate

UNRECORDED_SECONDS = 60.0
"""Exceeds the usual time from an attempt's first stored output to its result. A wrong deletion costs only time."""


@dataclass
class _ConsumedTotals:
    pass_count: int = 0
    names: set[str] = field(default_factory=set)


class ObsoleteTotals:
    def __init__(self, context: Context) -> None:
        self._context = context
        self._jobs: dict[str, _ConsumedTotals] = {}

    async def find_names(self) -> set[str]:
        """Return the stored totals and partial results of the running jobs' passes whose update has a result."""
        context, names = self._context, set()
        jobs = {job_id: each for job_id, each in context.view.jobs.items() if each.job.state == "running"}
        self._jobs = {job_id: self._jobs.get(job_id, _ConsumedTotals()) for job_id in jobs}
        for job_id, totals in self._jobs.items():
            while has_update(jobs[job_id], totals.pass_count):
                results = await context.catalog.read_results(format_pass_prefix(job_id, totals.pass_count))
                totals.names.update(format_object_name(job_id, "totals", each.attempt_id) for each in results)
                for update in (each for each in results if each.key.is_partial_update):
                    history = format_object_name(job_id, "history", update.attempt_id)
                    totals.names.update(list_update_outputs(update), [history])
                parts = (each for each in results if each.key.kind == "part")
                totals.names.update(format_object_name(job_id, "labels", each.attempt_id) for each in parts)
                totals.pass_count += 1
            names |= (context.registry.location_bitmaps.keys() & totals.names) - jobs[job_id].live_objects.keys()
        return names


class UnrecordedTotals:
    """A failover or a rollback can leave the totals of a speculative batch without a result.

    Nothing then tells which upload they come from, and that upload may be withdrawn.
    """

    def __init__(self, context: Context) -> None:
        self._context, self._loop = context, asyncio.get_running_loop()
        self._first_times: dict[str, float] = {}

    def _list_names(self) -> set[str]:
        return {
            name
            for job_id, progress in self._context.view.jobs.items()
            if progress.job.sealed_at is None and can_speculate(progress.job)
            for name in self._context.registry.job_objects.get(job_id, ())
            if parse_object_name(name)[1] == "totals" and name not in progress.live_objects
        }

    async def find_names(self) -> set[str]:
        """Return the stored totals of unsealed jobs that no result has named for UNRECORDED_SECONDS."""
        now = self._loop.time()
        self._first_times = {name: self._first_times.get(name, now) for name in self._list_names()}
        if names := {name for name, time in self._first_times.items() if now > time + UNRECORDED_SECONDS}:
            await self._context.view.refresh()
            return names & self._list_names() if self._context.view.is_reconciled else set()
        return set()
