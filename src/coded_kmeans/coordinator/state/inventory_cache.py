"""Keeps the periodic scans of the inventories from visiting the objects of jobs that have not changed."""

from collections import defaultdict
from collections.abc import Callable
from typing import Generic, NamedTuple, TypeVar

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


class LocationClass(NamedTuple):
    """The objects of one job that the same connected workers hold. Decisions by location visit only these classes."""

    group_index: int
    locations: int
    first_name: str
    byte_count: int


class IncompleteObjects(NamedTuple):
    objects: dict[str, LiveObject]
    classes: list[LocationClass]


def list_incomplete_objects(context: Context, progress: JobProgress) -> IncompleteObjects:
    """Return the live objects that a connected member of their group lacks."""
    connected, locations = build_bitmap(context.registry.links), context.registry.location_bitmaps
    bitmaps = [build_bitmap(members) & connected for members in context.view.placement.groups]
    live_objects = progress.live_objects.items()
    objects = {name: each for name, each in live_objects if bitmaps[each.group_index] & ~locations.get(name, 0)}
    names = defaultdict(list)
    for name, each in objects.items():
        names[each.group_index, locations.get(name, 0)].append(name)
    classes = [
        LocationClass(*key, class_names[0], sum(objects[name].format.byte_count for name in class_names))
        for key, class_names in names.items()
    ]
    return IncompleteObjects(objects, classes)
