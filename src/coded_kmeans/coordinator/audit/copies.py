"""The audit objects in the workers' inventories, and the reading of them."""

import asyncio
from collections.abc import Callable
from typing import TypeVar

from coded_kmeans.api.audit_copies import AUDIT_SCOPE, is_audit_name, is_segment_name
from coded_kmeans.api.control import HUNG_MESSAGE
from coded_kmeans.coordinator.context import Context
from coded_kmeans.coordinator.state.cluster.registry import WorkerLink
from coded_kmeans.mpc.runtime.messages import build_bitmap, iterate_bitmap

READ_TIMEOUT_SECONDS = 5.0
READ_RETRY_SECONDS = 30.0
"""For this long after a failed read, a worker counts as down."""
REPORT_TIMEOUT_SECONDS = 0.5

Content = TypeVar("Content")


class WorkerCopies:
    """Sets of workers are bitmaps of their indexes."""

    def __init__(self, context: Context) -> None:
        self._context, self._loop = context, asyncio.get_running_loop()
        self._retry_times: dict[int, float] = {}
        self._names: tuple[int, list[str]] = -1, []

    def get_inventory_version(self) -> int:
        return self._context.registry.get_inventory_version(AUDIT_SCOPE)

    def _list_names(self) -> list[str]:
        if self._names[0] != (version := self.get_inventory_version()):
            self._names = (
                version,
                sorted(filter(is_audit_name, self._context.registry.job_objects.get(AUDIT_SCOPE, ()))),
            )
        return self._names[1]

    def list_segment_names(self) -> list[str]:
        return list(filter(is_segment_name, self._list_names()))

    def list_pending_names(self) -> list[str]:
        return [name for name in self._list_names() if not is_segment_name(name)]

    def get_locations(self, name: str) -> int:
        return self._context.registry.location_bitmaps.get(name, 0)

    def _select_workers(self, condition: Callable[[WorkerLink], bool]) -> int:
        registry = self._context.registry
        indexes = registry.get_responsive_workers(list(registry.links))
        return build_bitmap(index for index in indexes if condition(registry.links[index]))

    def get_writable_workers(self) -> int:
        return self._select_workers(lambda link: not link.heartbeat.write_error)

    def get_readable_workers(self) -> int:
        now = self._loop.time()
        return self._select_workers(
            lambda link: link.heartbeat.write_error != HUNG_MESSAGE and self._retry_times.get(link.index, 0) <= now
        )

    def has_read_quorum(self, workers: int = -1) -> bool:
        """Return whether the readable `workers` hold each entry that Q members of each group have stored."""
        workers &= self.get_readable_workers() & ~self._context.get_unread_record_bitmap()
        return max(self._context.count_members(workers)) >= self._context.read_quorum

    async def refresh_inventories(self) -> None:
        """Wait until 2 S + 1 members of a group have reported what they stored before this call, or for a timeout."""
        context, deadline = self._context, self._loop.time() + REPORT_TIMEOUT_SECONDS
        links = [context.registry.links[index] for index in iterate_bitmap(self.get_readable_workers())]
        reports = {link.request_report(): link.index for link in links}
        while pending := [each for each in reports if not each.done()]:
            reported = build_bitmap(index for report, index in reports.items() if report.done())
            if max(context.count_members(reported)) >= context.read_quorum or self._loop.time() >= deadline:
                return
            await asyncio.wait(pending, timeout=deadline - self._loop.time(), return_when=asyncio.FIRST_COMPLETED)

    async def fetch_object(self, name: str, decode: Callable[[bytes], Content | None]) -> Content | None:
        """Return None once no readable worker holds `name`. Calls must not overlap. `decode` detects damage."""
        while workers := self.get_locations(name) & self.get_readable_workers():
            links = map(self._context.registry.links.__getitem__, iterate_bitmap(workers))
            link = max(links, key=lambda each: each.last_seen)
            if (content := decode(await link.read_record(name, READ_TIMEOUT_SECONDS))) is not None:
                return content
            if name in link.objects and not link.connection.is_closed:
                self._retry_times[link.index] = self._loop.time() + READ_RETRY_SECONDS
        return None
