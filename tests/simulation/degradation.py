"""Faults of workers that keep sending heartbeats, delayed duplicates of requests, and successive replacements."""

import contextlib
import itertools

from tests.simulation.corruption import CorruptionInjector
from tests.simulation.duplicates import draw_duplicate_delay, patch_request_duplication
from tests.simulation.faults import ROTATION_PERIODS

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
SITE_FAULT_KINDS = ("cut_off_site", "kill_site", "pause_site", "throttle_site", "block_mesh_of_site")
"""Each affects the workers of one site. Rotating pauses of other workers use the rest of each group's slack."""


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
        return self._throttle_machines(self._choose_tolerated_workers())

    def _throttle_machines(self, machines):
        """Their links deliver about one socket buffer per period."""
        hosts = [machine.host for machine in machines]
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

    def _fail_site(self, start_fault):
        site_hosts = {host.address for host in self._random.choice(self._cluster.config.sites).hosts}
        machines = [machine for machine in self._cluster.workers if machine.host in site_hosts]
        period_seconds, is_active, pause = self._random.choice(ROTATION_PERIODS), True, iter(())

        def pause_next_workers():
            nonlocal pause
            next(pause, None)
            if is_active:
                paused = []
                for members in self._cluster.read_groups():
                    others = [each for each in map(self._cluster.workers.__getitem__, members) if each not in machines]
                    paused += self._random.sample(others, len(others) - self._group.quorum)
                next(pause := self._pause_machines(paused))
                self._scheduler.call_later(period_seconds, pause_next_workers)

        fault = start_fault(machines)
        pause_next_workers()
        yield next(fault), period_seconds
        is_active = False
        next(pause, None)
        next(fault, None)

    def cut_off_site(self):
        def cut_links(machines):
            hosts = [machine.host for machine in machines]
            links = list(itertools.product(hosts, [host for host in self._list_hosts() if host not in hosts]))
            return self._block_links([*links, *(link[::-1] for link in links)])

        return self._fail_site(cut_links)

    def kill_site(self):
        return self._fail_site(self._kill_machines)

    def pause_site(self):
        return self._fail_site(self._pause_machines)

    def throttle_site(self):
        return self._fail_site(self._throttle_machines)

    def block_mesh_of_site(self):
        hosts = [machine.host for machine in self._cluster.workers]
        return self._fail_site(lambda machines: self._isolate_machines(machines, hosts))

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
