"""Enumerates the histories of a few steps, and recovers from a crash after each change of a durable record.

A history continues from the end of a step, or from a crash within it while a record has its first copy. Of states that
are equal up to ids and a permutation of the workers, only the first is continued or recovered.
"""

import itertools
from collections import Counter
from random import Random
from typing import NamedTuple

from tests.simulation.search.states import State, ViolationError
from tests.simulation.search.steps import GROUP_SIZE, REQUEST_FACTS, Probe, Step, create_root, start_search_cluster


class Node(NamedTuple):
    state: State
    history: tuple
    """The steps, with the index of the state at which a crash has ended one."""
    origin: State | None = None
    """For the end of a step, the state from which `running_steps` reproduce the running processes."""
    running_steps: tuple[Step, ...] = ()


class Violation(NamedTuple):
    message: str
    history: tuple

    def __str__(self):
        return "\n".join((self.message, *(f"    {each}" for each in self.history)))


def _list_certain_facts(state):
    return tuple(name for name, value in state.facts.items() if value)


class Explorer:
    def __init__(self, group_count=1, seed=0, requests=tuple(REQUEST_FACTS), faults=None):
        self.root, self.counts, self.violations = create_root(group_count), Counter(), []
        self._config, self._seed, self._random = self.root.config, seed, Random(seed)
        self._requests = [each for each in requests if each != "replace" or group_count == 1]
        self._faults = faults or ("none", "failover", "standby", "restart", "empty", "rollback", "restore")
        self._probed_keys, self._state_keys = set(), set()

    def _list_outages(self, state):
        """Return none, one member of each group, or all members of one of two groups."""
        groups = state.read_placement(self._config).groups
        _, values = state.describe_differences(self._config, state.stores[-1], range(len(state.disks)))
        outages = {tuple(values[index] for index in workers): workers for workers in zip(*groups, strict=True)}
        return [(), *outages.values(), *(groups if len(groups) > 1 else ())]

    def list_steps(self, node, loses_disks=False):
        steps, store_count = [], len(node.state.stores)
        for fault, down_workers, request in itertools.product(
            self._faults, self._list_outages(node.state), self._requests
        ):
            if fault in ("none", "failover") and not node.origin:
                continue
            store_indexes = {"rollback": range(store_count - 1), "restore": range(store_count)}.get(fault, [-1])
            steps += [Step(fault, down_workers, request, index) for index in store_indexes]
        if loses_disks and not node.state.lost_workers and node.state.facts["replaced"] is False:
            lost_workers = self._random.choice(list(zip(*node.state.read_placement(self._config).groups, strict=True)))
            steps += [step._replace(lost_workers=lost_workers) for step in steps[::5] if not step.keeps_processes]
        return steps

    def _list_probes(self, state):
        """Return each probe, and whether enough workers run that it must get a response."""
        groups, probes = state.read_placement(self._config).groups, []
        positions = list(zip(*groups, strict=True))
        # A replacement counts as the loss of a disk until the spare has the records.
        is_replacing = state.facts["replaced"] is not False and self._has_incomplete_spare(state)
        losses = [()] if state.lost_workers or is_replacing else positions
        for store_index, lost_workers, down_workers in itertools.product(
            (None, *range(len(state.stores))), losses, positions
        ):
            if lost_workers != down_workers:
                probes.append((Probe(store_index, lost_workers, down_workers), state.facts["replaced"] is False))
        for store_index, members in itertools.product(range(len(state.stores)), groups if len(groups) > 1 else ()):
            probes.append((Probe(store_index, (), members), False))
        return probes

    def _has_incomplete_spare(self, state):
        return not state.records[GROUP_SIZE] >= set().union(*state.records)

    def _run_checked(self, state, history, function, on_state=None):
        """Return the final state, or None after a violation."""
        with start_search_cluster(self.root, state, self._seed, on_state) as cluster:
            try:
                function(cluster)
            except ViolationError as error:
                self.violations.append(Violation(str(error), history))
                return None
            return cluster.capture_state()

    def probe_state(self, node):
        state = node.state
        for probe, must_respond in self._list_probes(state):
            store = self.root.empty_store if probe.store_index is None else state.stores[probe.store_index]
            workers = sorted(set(range(len(state.disks))) - {*probe.lost_workers, *probe.down_workers})
            key = state.compute_key(self._config, store, workers), _list_certain_facts(state)
            if key not in self._probed_keys:
                self._probed_keys.add(key)
                self.counts["recoveries"] += 1
                self._run_checked(state, (*node.history, probe), lambda each: each.run_probe(probe, must_respond))  # noqa: B023

    def run_step(self, node, step):
        """Return a node for each state within the step, and last for its end."""
        origin, earlier_steps = (node.origin, node.running_steps) if step.keeps_processes else (node.state, ())
        states, history = [], (*node.history, step)

        def run_steps(cluster):
            for each in earlier_steps:
                cluster.run_step(each)
            states.clear()
            cluster.run_step(step)

        self.counts["steps"] += 1
        final_state = self._run_checked(origin, history, run_steps, states.append)
        nodes = [Node(state, (*history, f"crash at state {index}")) for index, state in enumerate(states)]
        return [*nodes, Node(final_state, history, origin, (*earlier_steps, step))] if final_state else []

    def expand_node(self, node, step):
        """Check the new states of `step`, and return those of them from which a history continues."""
        successors = []
        for each in self.run_step(node, step):
            state = each.state
            differences = state.compute_key(self._config, state.stores[-1], range(len(state.disks)))
            key = differences, tuple(state.facts.items()), len(state.stores), bool(each.origin)
            if key not in self._state_keys:
                self._state_keys.add(key)
                self.counts["states"] += 1
                self.probe_state(each)
                if each.origin:
                    self._run_checked(each.state, (*each.history, "audit"), lambda cluster: cluster.check_audit_log())
                if each.origin or each.state.has_single_copy():
                    successors.append(each)
        return successors

    def iterate_histories(self, depth):
        """Check all histories of up to `depth` steps in a seeded order, and yield after each step."""
        nodes = [Node(self.root.state, ())]
        for _ in range(depth):
            edges = [(node, step) for node in nodes for step in self.list_steps(node)]
            self._random.shuffle(edges)
            self.counts["bound"], nodes = self.counts["steps"] + len(edges), []
            for node, step in edges:
                nodes += self.expand_node(node, step)
                yield

    def iterate_samples(self, depth):
        """Check random histories of `depth` steps without end, also with a disk that is lost between two steps."""
        while True:
            node = Node(self.root.state, ())
            for _ in range(depth - 1):
                nodes = self.run_step(node, self._random.choice(self.list_steps(node, loses_disks=True)))
                crashes = [each for each in nodes[:-1] if each.state.has_single_copy()]
                node = self._random.choice(crashes + nodes[-1:] * (len(crashes) or 1) or [node])
            self.expand_node(node, self._random.choice(self.list_steps(node, loses_disks=True)))
            yield
