"""Keeps the periodic scans of the inventories from visiting the objects of jobs that have not changed."""

from collections.abc import Callable
from typing import Generic, TypeVar

from coded_kmeans.coordinator.context import Context
from coded_kmeans.coordinator.state.progress import JobProgress, LiveObject
from coded_kmeans.mpc.runtime.messages import build_bitmap

Result = TypeVar("Result")


class InventoryCache(Generic[Result]):
    """`scan_job` may depend only on the job's records, the placement and the locations of the job's objects."""

    def __init__(self, context: Context, scan_job: Callable[[Context, JobProgress], Result]) -> None:
        self._context, self._scan_job = context, scan_job
        self._entries: dict[str, tuple[JobProgress, object, Result]] = {}

    def scan_jobs(self) -> dict[str, Result]:
        """Return the result for each job of the view."""
        context, entries = self._context, {}
        for job_id, progress in context.view.jobs.items():
            state = context.registry.get_inventory_version(job_id), context.view.placement
            if not (entry := self._entries.get(job_id)) or entry[0] is not progress or entry[1] != state:
                entry = progress, state, self._scan_job(context, progress)
            entries[job_id] = entry
        self._entries = entries
        return {job_id: result for job_id, (_, _, result) in entries.items()}


def list_incomplete_objects(context: Context, progress: JobProgress) -> dict[str, LiveObject]:
    """Return the live objects that a connected member of their group lacks."""
    connected, locations = build_bitmap(context.registry.links), context.registry.location_bitmaps
    bitmaps = [build_bitmap(members) & connected for members in context.view.placement.groups]
    objects = progress.live_objects.items()
    return {name: each for name, each in objects if bitmaps[each.group_index] & ~locations.get(name, 0)}
