"""Faults of workers that keep sending heartbeats, delayed duplicates of requests, and successive replacements."""

import contextlib
import itertools

from tests.simulation.corruption import CorruptionInjector
from tests.simulation.duplicates import draw_duplicate_delay, patch_request_duplication

DEGRADATION_KINDS = (
    "hang_disks",
    "hang_disk_writes",
    "fill_tolerated_disks",
    "make_disks_read_only",
    "make_disks_unreadable",
    "throttle_links",
    "block_mesh",
)
"""Each affects S workers of every group. The job must finish while one of these lasts."""


class DegradationInjector(CorruptionInjector):
    _is_duplicating = False

    @contextlib.contextmanager
    def patch_workers(self):
        def draw_delays():
            return [draw_duplicate_delay(self._random)] if self._is_duplicating else []

        def count_duplicate():
            self.coverage["duplicate_requests", "request"] += 1

        with super().patch_workers(), patch_request_duplication(draw_delays, count_duplicate):
            yield

    def _degrade_disks(self, state):
        machines = self._choose_tolerated_workers()
        disks = [self._cluster.disks[int(machine.identity.name)] for machine in machines]
        self._cluster.hung_hosts.update(machine.host for machine in machines if state.startswith("hung"))
        with contextlib.ExitStack() as stack:
            for disk in disks:
                stack.enter_context(disk.enter_state(state))
            yield [machine.host for machine in machines]

    def hang_disks(self):
        return self._degrade_disks("hung")

    def hang_disk_writes(self):
        return self._degrade_disks("hung writes")

    def make_disks_read_only(self):
        return self._degrade_disks("read-only")

    def make_disks_unreadable(self):
        return self._degrade_disks("unreadable")

    def throttle_links(self):
        """The links of S workers deliver about one socket buffer per period."""
        hosts = [machine.host for machine in self._choose_tolerated_workers()]
        links = list(itertools.product(hosts, self._choose_hosts_by_role()))
        links += [link[::-1] for link in links]
        period_seconds, is_active = self._random.choice([0.5, 1.0, 4.0]), True

        def block_for_period():
            if is_active:
                self._fabric.block_links(links)
                self._scheduler.call_later(period_seconds, self._fabric.unblock_links, links)
                self._scheduler.call_later(period_seconds + 2 * self._fabric.latency_seconds, block_for_period)

        block_for_period()
        yield hosts, period_seconds
        is_active = False

    def block_mesh(self):
        return self._isolate_machines(self._choose_tolerated_workers(), [each.host for each in self._cluster.workers])

    def duplicate_requests(self):
        self._is_duplicating = True
        yield None
        self._is_duplicating = False

    def replace_group(self):
        """Replace every member of a group, each as soon as the coordinator accepts it."""
        members = self._random.sample(self._random.choice(self._cluster.read_groups()), self._group.size)
        for index in members:
            self._workload.request_replacement(index, is_required=True)
        yield members
