"""One fault of a leader or an anchor, at a chosen point of a run or of an epoch's deal."""

import functools
import math
from typing import NamedTuple

from coded_kmeans.coding.group import GroupParameters
from coded_kmeans.mpc.runtime.session import HOP_BYTES, PREFIX_BYTES, TAG_BYTES, get_step_number
from coded_kmeans.mpc.slices.messages import HEADER, SEEDS, SHARES, RunSchedule, RunSelection
from tests.slices.history import START_SECONDS, RecordedCluster

FAULT_KINDS = (
    "pause",
    "pause_within_hop",
    "kill",
    "cut_all_links",
    "cut_peer_links",
    "cut_outbound_links",
    "cut_inbound_links",
    "cut_coordinator_link",
    "reset_connections",
    "lose_outbound_frame",
    "lose_inbound_frame",
)
"""Each is a method of `FaultTarget`: a generator that starts the fault, yields once, and ends it."""
MODES = ("permanent", "zombie", "no slack")
"""The fault ends after the batch; or when a further run has started; or, with S other workers down, after a while."""
MAXIMUM_FAULT_SECONDS = 12.0


class Case(NamedTuple):
    group: GroupParameters
    block_count: int
    point: tuple | None = None
    kind: str = "pause"
    mode: str = "permanent"
    seed: int = 0
    has_stored_masks: bool = False

    def create_cluster(self):
        cluster = RecordedCluster(self.group, self.block_count, seed=self)
        if self.has_stored_masks:
            cluster.store_masks()
        return cluster


class FaultTarget:
    def __init__(self, cluster, position):
        self._cluster, self._position, self._machine = cluster, position, cluster.workers[position]
        self._random = cluster.scheduler.random
        self._peers = [machine.host for machine in cluster.workers if machine is not self._machine]

    def _choose_peers(self):
        return self._random.sample(self._peers, self._random.randint(1, len(self._peers)))

    def _block_links(self, receivers, senders):
        host = self._machine.host
        links = [*((host, each) for each in receivers), *((each, host) for each in senders)]
        self._cluster.fabric.block_links(links)
        yield
        self._cluster.fabric.unblock_links(links)

    def _list_connections(self, peers):
        connections = self._cluster.fabric.connections
        return [each for each in connections if each.loop is self._machine.loop and each._link[1] in peers]

    def _lose_frame(self, connection):
        """Lose the last frame in flight on `connection`, or else its next one. Later frames arrive."""
        receiver, remaining_count = connection.remote, max(len(connection._in_flight), 1)
        on_frame = receiver._on_frame

        def skip_frame(header, payload):
            nonlocal remaining_count
            remaining_count -= 1
            if remaining_count:
                on_frame(header, payload)

        receiver._on_frame = on_frame and skip_frame
        yield

    def pause(self):
        loop, pause = self._machine.loop, [self._position, self._cluster.scheduler.now, math.inf]
        self._cluster.history.pauses.append(pause)
        loop.pause()
        yield
        loop.resume()
        pause[2] = self._cluster.scheduler.now

    def pause_within_hop(self):
        """Some peers receive the worker's last frames only when it resumes."""
        yield from zip(self.pause(), self._block_links(self._choose_peers(), ()), strict=True)

    def kill(self):
        next(self.reset_connections())
        self._machine.kill()
        yield
        self._machine.start()

    def cut_all_links(self):
        hosts = [*self._peers, self._cluster.coordinators[0].host]
        return self._block_links(hosts, hosts)

    def cut_peer_links(self):
        return self._block_links(self._peers, self._peers)

    def cut_outbound_links(self):
        return self._block_links(self._peers, ())

    def cut_inbound_links(self):
        return self._block_links((), self._peers)

    def cut_coordinator_link(self):
        hosts = [self._cluster.coordinators[0].host]
        return self._block_links(*self._random.choice([(hosts, hosts), (hosts, ()), ((), hosts)]))

    def reset_connections(self):
        for connection in self._list_connections(self._choose_peers()):
            connection.reset()
        yield

    def lose_outbound_frame(self):
        return self._lose_frame(self._random.choice(self._list_connections(self._peers)))

    def lose_inbound_frame(self):
        return self._lose_frame(self._random.choice(self._list_connections(self._peers)).remote)


def observe_points(cluster, on_point):
    """Call `on_point` with each point of the protocol, and with the leader or the anchor that has reached it."""
    steps, size = set(), cluster.group.size

    def observe_send(sender, tag):
        if len(tag) > TAG_BYTES:
            _, step, flags = HEADER.unpack(tag[PREFIX_BYTES:])
            if flags & (SHARES | SEEDS):
                on_point(("step", step), sender)
        elif get_step_number(tag) in steps:
            on_point(("epoch hop", int.from_bytes(tag[-HOP_BYTES:])), sender)

    def observe_decision(decision):
        random = cluster.scheduler.random
        if isinstance(decision, RunSelection):
            on_point(("selection", 0), random.choice(decision.run_ids) % size)
        elif isinstance(decision, RunSchedule):
            steps.add(decision.step)
            for epoch in decision.opened_epochs:
                on_point(("epoch opened", epoch), random.choice(list(cluster.registry.links)))
            for epoch, anchors in decision.agreed_epochs.items():
                on_point(("epoch agreed", epoch), random.choice(anchors))
            for run_id in decision.started_runs:
                on_point(("run started", 0), run_id % size)

    cluster.on_send, cluster.on_decision = observe_send, observe_decision


@functools.cache
def list_points(group, block_count, has_stored_masks=False):
    """Return the points of a history without a fault."""
    cluster, points = Case(group, block_count, has_stored_masks=has_stored_masks).create_cluster(), set()
    observe_points(cluster, lambda point, _: points.add(point))
    cluster.run()
    return sorted(points)


def record_history(case, down_count=0):
    """Return the history of `case`. The first worker to reach its point is the fault's target.

    In the modes with slack, `down_count` other workers are down from the start.
    """
    cluster, faults, run_count = case.create_cluster(), [], 0
    scheduler, random, group = cluster.scheduler, cluster.scheduler.random, case.group

    def end_fault():
        for fault in faults:
            next(fault, None)

    def handle_point(point, position):
        nonlocal run_count
        run_count += point[0] == "run started"
        if point == case.point and not faults:
            faults.append(getattr(FaultTarget(cluster, position), case.kind)())
            scheduler.call_later(0, next, faults[0])
            if case.mode != "permanent":
                seconds = MAXIMUM_FAULT_SECONDS * (1 if case.mode == "zombie" else random.random())
                scheduler.call_later(seconds, end_fault)
        elif case.mode == "zombie" and point[0] == "run started" and run_count > cluster.history.program.slice_count:
            run_seconds = 2 * len(cluster.history.program.exchanges) * cluster.fabric.latency_seconds
            scheduler.call_later(random.uniform(0, 1.5 * run_seconds), end_fault)

    for machine in random.sample(cluster.workers, group.fault_threshold if case.mode == "no slack" else down_count):
        scheduler.call_at(START_SECONDS / 2, machine.kill)
    observe_points(cluster, handle_point)
    history = cluster.run(on_finish=end_fault)
    assert faults or case.point is None, f"no worker has reached {case.point}"
    return history
