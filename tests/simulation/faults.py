"""Starts each fault at an event of its phase, and ends it after its duration.

Any number of machines may be unavailable for a while. Only the workers at S fixed positions of each group lose data.
"""

import functools
import itertools
import math
from collections import Counter, deque

from tests.simulation import metadata

DATA_LOSS_KINDS = (
    "wipe_and_pause_workers",
    "wipe_running_worker",
    "roll_back_disk",
    "damage_objects",
    "replace_worker",
)
ROTATION_PERIODS = (0.2, 1.0, 5.0, 30.0)
PERMANENT_FAULT_KINDS = (
    "rotate_pauses",
    "isolate_coordinator_from_group",
    "stop_tolerated_workers",
    "fill_tolerated_disks",
    "isolate_tolerated_workers",
    "kill_coordinator",
    "pause_coordinator",
    "isolate_coordinator",
)
"""The job must finish while one of these lasts."""
FAULT_KINDS = (
    *DATA_LOSS_KINDS,
    "pause_workers",
    "kill_workers",
    "fill_disks",
    "isolate_tolerated_workers",
    "isolate_coordinator",
    "cut_worker_power",
    "cut_all_power",
    "kill_coordinator",
    "pause_coordinator",
    "skew_clock",
    "fail_metadata_requests",
    "lose_metadata_quorum",
    "partition_both_ways",
    "partition_one_way",
    "block_random_links",
    "reset_connections",
    "replay_frames",
    "kill_holder",
    "lose_responses",
    "cancel_and_retry_job",
)
"""Each is a method of FaultInjector: a generator that starts the fault, yields once and ends the fault."""
ROLE_FAULT_KINDS = ("pause_sender", "kill_sender", "isolate_sender")
"""Their phase is a task kind and a role of `get_hop_role`."""


class FaultInjector:
    def __init__(self, cluster, workload, faults):
        self._cluster, self._workload, self._scheduler = cluster, workload, cluster.scheduler
        self._random, self._fabric, self._group = cluster.scheduler.random, cluster.fabric, cluster.config.group
        self._pending_faults = list(faults)
        self._event_counts = Counter()
        self._lossy_positions = self._random.sample(range(self._group.size), self._group.fault_threshold)
        self.coverage = Counter()
        """The number of started faults by kind and phase. A protocol phase includes the task kind and the stage."""
        self.end_time = 0.0
        """When the last fault that has started ends, or when it started if it is permanent."""
        self._is_rotating = False
        self._rotation_pause = iter(())
        self._permanent_faults = []
        self._allows_permanent_faults = True
        self._senders = deque()
        """The victims of the role faults that are about to start."""

    @property
    def has_role_faults(self):
        return any(fault.kind in ROLE_FAULT_KINDS for fault in self._pending_faults)

    def end_permanent_faults(self):
        self._allows_permanent_faults = False
        self._stop_rotation()
        for fault, steps in self._permanent_faults:
            self._scheduler.call_later(0, self._end_fault, fault, steps)
        self._permanent_faults.clear()

    def observe_phase(self, description):
        phase = description.partition(":")[0]
        self._event_counts[phase] += 1
        for fault in self._pending_faults:
            if (fault.phase, fault.event_number) == (phase, self._event_counts[phase]):
                self.coverage[fault.kind, description] += 1
                duration_seconds = fault.duration_seconds if fault.duration_seconds < math.inf else 0
                self.end_time = max(self.end_time, self._scheduler.now + fault.delay_seconds + duration_seconds)
                self._scheduler.call_later(fault.delay_seconds, self._start_fault, fault)

    def send_in_role(self, role, attempt, messages, send_messages):
        """A role fault at this hop starts after a random number of its `messages`."""
        self.observe_phase(phase := f"{attempt.plan.task.__struct_config__.tag}/{role}")
        event = phase, self._event_counts[phase]
        if fault_count := sum((fault.phase, fault.event_number) == event for fault in self._pending_faults):
            machine = self._cluster.workers[attempt.plan.workers[attempt.session.position]]
            self._senders += [machine] * fault_count
            sent_count = self._random.randint(0, len(messages))
            unsent = [(position, bytes(payload)) for position, payload in messages[sent_count:]]
            machine.loop.call_later(0.001, send_messages, unsent)
            messages = messages[:sent_count]
        send_messages(messages)

    def _start_fault(self, fault):
        steps = getattr(self, fault.kind)()
        self._cluster.log_event(f"start {fault}: {next(steps)}")
        if fault.duration_seconds < math.inf:
            self._scheduler.call_later(fault.duration_seconds, self._end_fault, fault, steps)
        elif self._allows_permanent_faults:
            self._permanent_faults.append((fault, steps))
        else:
            self._end_fault(fault, steps)

    def _end_fault(self, fault, steps):
        self._cluster.log_event(f"end {fault.kind}")
        next(steps, None)

    def start_rotation(self, period_seconds):
        """Keep S workers paused, different ones each period: anywhere, in one group, or in every group."""
        groups, count = self._cluster.read_groups(), self._group.fault_threshold
        populations = self._random.choice([[sum(groups, ())], [self._random.choice(groups)], groups])

        def pause_next_workers(previous_indexes):
            next(self._rotation_pause, None)
            if self._is_rotating:
                candidates = [[index for index in each if index not in previous_indexes] for each in populations]
                indexes = [index for each in candidates for index in self._random.sample(each, count)]
                self._rotation_pause = self._pause_machines([self._cluster.workers[index] for index in indexes])
                self._cluster.log_event(f"pause {next(self._rotation_pause)}")
                self._scheduler.call_later(period_seconds, pause_next_workers, indexes)

        self._is_rotating = True
        pause_next_workers([])

    def _stop_rotation(self):
        self._is_rotating = False
        next(self._rotation_pause, None)

    def _choose_workers(self, count=None):
        count = count or self._random.choice([1, self._group.fault_threshold, self._group.fault_threshold + 1])
        members = self._random.choice(self._cluster.read_groups())
        return [self._cluster.workers[index] for index in self._random.sample(members, count)]

    def _choose_tolerated_workers(self):
        """Return S workers of every group."""
        groups, count = self._cluster.read_groups(), self._group.fault_threshold
        return [self._cluster.workers[index] for members in groups for index in self._random.sample(members, count)]

    def _choose_lossy_indexes(self):
        members = self._random.choice(self._cluster.read_groups())
        return [members[position] for position in self._lossy_positions]

    def _choose_coordinator(self):
        """Prefer the owners of leases."""
        owners = self._cluster.read_records("lease/", int)
        return self._cluster.coordinators[self._random.choice([*owners, *range(len(self._cluster.coordinators))])]

    def _pause_machines(self, machines):
        loops = [machine.loop for machine in machines]
        for loop in loops:
            loop.pause()
        yield [loop.name for loop in loops]
        for loop in loops:
            loop.resume()

    def _kill_machines(self, machines, change_disks=lambda: None, is_power_loss=False):
        hosts = [machine.host for machine in machines]
        links = list(itertools.product(self._list_hosts(), hosts)) if is_power_loss else []
        links += [link[::-1] for link in links]
        self._fabric.block_links(links)
        for machine in machines:
            machine.kill(is_power_loss)
        change_disks()
        yield hosts
        self._fabric.unblock_links(links)
        for machine in machines:
            machine.start()

    def _block_links(self, links):
        self._fabric.block_links(links)
        yield links if len(links) < 12 else f"{len(links)} links from {sorted({sender for sender, _ in links})}"
        self._fabric.unblock_links(links)

    def _list_hosts(self):
        return [metadata.HOST, *(machine.host for machine in self._cluster.machines)]

    def _draw_partition(self):
        hosts = self._list_hosts()
        side = self._random.sample(hosts, self._random.choice([1, 2, len(hosts) // 2]))
        side = self._random.choice([side, side, [self._choose_coordinator().host]])
        sides = self._random.sample([side, [host for host in hosts if host not in side]], 2)
        return list(itertools.product(*sides))

    def _choose_hosts_by_role(self):
        prefix = self._random.choice(["", "worker", ("coordinator", "metadata"), ("holder", "admin")])
        return [host for host in self._list_hosts() if host.startswith(prefix)]

    def _isolate_machines(self, machines, hosts):
        """Block one or both directions between `machines` and the others of `hosts`."""
        isolated_hosts = [machine.host for machine in machines]
        other_hosts = [host for host in hosts if host not in isolated_hosts]
        outbound = list(itertools.product(isolated_hosts, other_hosts))
        inbound = [link[::-1] for link in outbound]
        return self._block_links(self._random.choice([outbound, inbound, outbound + inbound]))

    def _fill_disks(self, machines):
        disks = [self._cluster.disks[int(machine.identity.name)] for machine in machines]
        for disk in disks:
            disk.full_count += 1
        yield [machine.host for machine in machines]
        for disk in disks:
            disk.full_count -= 1

    def pause_sender(self):
        return self._pause_machines([self._senders.popleft()])

    def kill_sender(self):
        return self._kill_machines([self._senders.popleft()], is_power_loss=self._random.random() < 0.5)

    def isolate_sender(self):
        """Its heartbeats continue."""
        return self._isolate_machines([self._senders.popleft()], [each.host for each in self._cluster.workers])

    def stop_tolerated_workers(self):
        cut_power = functools.partial(self._kill_machines, is_power_loss=True)
        stop_machines = self._random.choice([self._pause_machines, self._kill_machines, cut_power])
        return stop_machines(self._choose_tolerated_workers())

    def fill_tolerated_disks(self):
        return self._fill_disks(self._choose_tolerated_workers())

    def isolate_tolerated_workers(self):
        return self._isolate_machines(self._choose_tolerated_workers(), self._choose_hosts_by_role())

    def isolate_coordinator(self):
        return self._isolate_machines([self._choose_coordinator()], self._choose_hosts_by_role())

    def isolate_coordinator_from_group(self):
        hosts = [machine.host for machine in self._choose_workers(self._group.size)]
        return self._isolate_machines([self._choose_coordinator()], hosts)

    def rotate_pauses(self):
        self.start_rotation(period_seconds := self._random.choice(ROTATION_PERIODS))
        yield period_seconds
        self._stop_rotation()

    def pause_workers(self):
        return self._pause_machines(self._choose_workers())

    def kill_workers(self):
        return self._kill_machines(self._choose_workers())

    def _choose_engines(self):
        """Return one engine of each of some workers, or of all workers of a group."""
        machines = self._choose_workers(self._random.choice([None, self._group.size]))
        machines = [machine for machine in machines if machine.engines]
        self._cluster.engine_fault_hosts.update(machine.host for machine in machines)
        return [self._random.choice(list(machine.engines.values())) for machine in machines]

    def kill_engines(self):
        for engine in (engines := self._choose_engines()):
            engine.send_kill_signal()
        yield [engine.loop.name for engine in engines]

    def hang_engines(self):
        """Only their workers end this fault."""
        for engine in (engines := self._choose_engines()):
            engine.loop.pause()
        yield [engine.loop.name for engine in engines]

    def exceed_fault_threshold(self):
        """The workload ends this fault, after it has seen the state `paused`."""
        stop_machines = self._random.choice([self._pause_machines, self._kill_machines])
        machines = self._choose_workers(self._group.fault_threshold + 1)
        steps, worker_index = stop_machines(machines), int(machines[0].identity.name)
        group_index = next(index for index, each in enumerate(self._cluster.read_groups()) if worker_index in each)
        description = next(steps)
        self._workload.expect_pause(group_index, functools.partial(next, steps, None))
        yield description

    def wipe_and_pause_workers(self):
        indexes = self._choose_lossy_indexes()
        for index in indexes:
            self._cluster.workers[index].kill()
            self._cluster.disks[index].wipe()
            self._cluster.workers[index].start()
        members = next(members for members in self._cluster.read_groups() if indexes[0] in members)
        others = self._random.sample([index for index in members if index not in indexes], len(indexes))
        self._cluster.log_event(f"wiped workers {indexes}")
        return self._pause_machines([self._cluster.workers[index] for index in others])

    def wipe_running_worker(self):
        index = self._random.choice(self._choose_lossy_indexes())
        self._cluster.disks[index].wipe()
        yield index

    def roll_back_disk(self):
        index = self._random.choice(self._choose_lossy_indexes())
        roll_back = functools.partial(self._cluster.disks[index].roll_back, self._random)
        return self._kill_machines([self._cluster.workers[index]], roll_back)

    def damage_objects(self):
        indexes = self._choose_lossy_indexes()
        for index in indexes:
            self._cluster.disks[index].damage_objects(self._random)
        yield indexes

    def fill_disks(self):
        return self._fill_disks(self._choose_workers())

    def replace_worker(self):
        """The replaced worker is killed or keeps running, and returns with its disk."""
        index = self._random.choice(self._choose_lossy_indexes())
        self._workload.request_replacement(index)
        return self._kill_machines([self._cluster.workers[index]] if self._random.random() < 0.7 else [])

    def revoke_worker(self):
        """The revoked worker keeps running. It is replaced at the fault's end."""
        index = self._random.choice(self._choose_lossy_indexes())
        self._workload.request_revocation(index)
        yield index
        self._workload.request_replacement(index)

    def cut_worker_power(self):
        return self._kill_machines(self._choose_workers(), is_power_loss=True)

    def cut_all_power(self):
        machines = self._cluster.workers + self._cluster.coordinators
        return self._kill_machines(machines, lambda: [disk.lose_power() for disk in self._cluster.disks], True)

    def kill_coordinator(self):
        return self._kill_machines([self._choose_coordinator()], is_power_loss=self._random.random() < 0.3)

    def pause_coordinator(self):
        return self._pause_machines([self._choose_coordinator()])

    def skew_clock(self):
        machine, skew_seconds = self._choose_coordinator(), self._random.choice([-86400, -3, -0.5, 0.5, 3, 86400])
        machine.clock_skew_seconds += skew_seconds
        yield machine.host, skew_seconds
        machine.clock_skew_seconds -= skew_seconds

    def fail_metadata_requests(self):
        """As during the election after the loss of an etcd member."""
        self._cluster.metadata_failure_count += 1
        yield None
        self._cluster.metadata_failure_count -= 1

    def lose_metadata_quorum(self):
        return self._block_links([(machine.host, metadata.HOST) for machine in self._cluster.coordinators])

    def partition_both_ways(self):
        links = self._draw_partition()
        return self._block_links(links + [link[::-1] for link in links])

    def partition_one_way(self):
        return self._block_links(self._draw_partition())

    def block_random_links(self):
        links = itertools.permutations(self._list_hosts(), 2)
        return self._block_links([link for link in links if self._random.random() < 0.15])

    def reset_connections(self):
        probability = self._random.choice([0.05, 0.2, 1.0])
        connections = [each for each in self._fabric.connections if self._random.random() < probability]
        for connection in connections:
            connection.reset()
        yield f"{len(connections)} connections"

    def replay_frames(self):
        self._fabric.replay_recorded_frames(self._random.choice([0.2, 3.0]))
        self._fabric.duplicate_probability = 0.2
        yield None
        self._fabric.duplicate_probability = 0.0

    def kill_holder(self):
        return self._kill_machines([self._random.choice(self._workload.holders)])

    def lose_responses(self):
        """Hold the coordinators' responses to all clients, and then drop them with their connections."""
        clients = [machine for machine in self._cluster.machines if machine.identity.role in ("holder", "admin")]
        links = [(coordinator.host, client.host) for coordinator in self._cluster.coordinators for client in clients]
        self._fabric.block_links(links)
        yield None
        for connection in list(self._fabric.connections):
            if connection.identity.role in ("holder", "admin") and connection.peer.role == "coordinator":
                connection.reset()
        self._fabric.unblock_links(links)

    def cancel_and_retry_job(self):
        self._workload.request_cancellation()
        yield None
