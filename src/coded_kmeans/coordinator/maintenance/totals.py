"""Finds the totals that no task reads again. Each batch of each pass stores one such object."""

from dataclasses import dataclass, field

from coded_kmeans.api.objects import format_object_name
from coded_kmeans.coordinator.context import Context
from coded_kmeans.coordinator.state.catalog import format_pass_prefix
from coded_kmeans.coordinator.state.live_objects import has_update, list_update_outputs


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
                totals.names.update(*(list_update_outputs(each) for each in results if each.key.is_partial_update))
                parts = (each for each in results if each.key.kind == "part")
                totals.names.update(format_object_name(job_id, "labels", each.attempt_id) for each in parts)
                totals.pass_count += 1
            names |= (context.registry.location_masks.keys() & totals.names) - jobs[job_id].live_objects.keys()
        return names
