"""Faults that flip bits in the workers' messages, local arrays and stored shares, and that set clocks wrong."""

import statistics
from collections import Counter
from unittest import mock

from coded_kmeans.api.objects import parse_object_name
from coded_kmeans.api.records import JobRecord, decode_record
from coded_kmeans.coordinator.state.catalog import JOB_PREFIX, VERSION_KEY
from coded_kmeans.coordinator.state.cluster.clock import DELAY_SECONDS
from coded_kmeans.coordinator.state.cluster.suspects import SUSPECT_PREFIX, SuspectRecord, format_suspect_key
from coded_kmeans.worker.attempt import WorkerAttempt
from tests.simulation.bit_flips import create_flipping_methods, flip_bit, get_stage
from tests.simulation.faults import FaultInjector

TRANSIENT_CORRUPTION_KINDS = ("flip_sent_bit", "flip_received_bit", "flip_computed_bit")
PERMANENT_CORRUPTION_KINDS = ("corrupt_sender", "corrupt_dealer", "corrupt_receiver", "corrupt_arithmetic")
"""One worker stays faulty. The job must finish, and no other worker may be excluded."""
CLOCK_SKEWS_SECONDS = (-400 * 86400, -86400, -60, 60, 86400, 400 * 86400)


class CorruptionInjector(FaultInjector):
    def __init__(self, cluster, workload, faults):
        super().__init__(cluster, workload, faults)
        self._pending_flips = Counter()
        """The number of single flips that are due, by seam and worker index."""
        self._conditions = {}
        """By seam and worker index, whether a permanent fault applies to a given stage, or role in slices, and peer."""
        self.faulty_workers = set()
        self.suspect_workers, self.excluded_workers = set(), set()
        """The workers that have ever had such a record."""
        cluster.on_transaction = self._check_transaction

    def _check_transaction(self, writes):
        self._check_blame(writes)
        self._check_deadlines(writes)

    def _check_deadlines(self, writes):
        """Only a cutoff seals a job that has one, and nothing deletes a job before the workload's last step."""
        cluster, members = self._cluster, sum(self._cluster.read_groups(), ())
        true_time = statistics.median(cluster.workers[index].get_wall_time() for index in members)
        for key, value in writes.items():
            if key.startswith(JOB_PREFIX) and (job := cluster.read_record(key, JobRecord)):
                if value is None:
                    is_early = not self._workload.is_deleting(job.job_id)
                else:
                    is_sealed = job.state == "open" and decode_record(value, JobRecord).state != "open"
                    is_early = is_sealed and job.cutoff is not None and true_time < job.cutoff - DELAY_SECONDS
                if is_early:
                    self._scheduler.report_violation(f"{key} was sealed or deleted before its time")

    def _check_blame(self, writes):
        for key, value in writes.items():
            if key.startswith(SUSPECT_PREFIX) and value is not None:
                index, state = int(key.removeprefix(SUSPECT_PREFIX)), decode_record(value, SuspectRecord).state
                (self.excluded_workers if state == "excluded" else self.suspect_workers).add(index)
                if state == "excluded" and index not in self.faulty_workers:
                    self._scheduler.report_violation(f"healthy worker {index} was excluded")

    def _is_flip_due(self, seam, attempt, peer_index):
        index, stage = attempt.plan.workers[attempt.session.position], get_stage(attempt)
        role = attempt.sender_role if seam == "sent" else None
        if self._pending_flips[seam, index] and self._random.random() < 0.2:
            self._pending_flips[seam, index] -= 1
            self.coverage[f"{seam} bit", f"flip:{attempt.plan.task.__struct_config__.tag}/{stage}"] += 1
            self._cluster.log_event(f"worker {index} flips a {seam} bit in stage {stage}")
        elif not ((condition := self._conditions.get((seam, index))) and condition(role or stage, peer_index)):
            return False
        self._cluster.corrupted_workers.add(index)
        if seam == "computed":
            self._cluster.miscomputing_workers.add(index)
        return True

    def patch_workers(self):
        return mock.patch.multiple(WorkerAttempt, **create_flipping_methods(self._is_flip_due, self._random))

    def _choose_worker_index(self):
        return self._random.choice(self._random.choice(self._cluster.read_groups()))

    def _flip_once(self, seam):
        self._pending_flips[seam, index := self._choose_worker_index()] += 1
        yield index

    def flip_sent_bit(self):
        return self._flip_once("sent")

    def flip_received_bit(self):
        return self._flip_once("received")

    def flip_computed_bit(self):
        return self._flip_once("computed")

    def corrupt_stored_shares(self, index=None):
        """Change a worker's row shares under valid checksums. Only the positions that may lose data are chosen."""
        index = self._random.choice(self._choose_lossy_indexes()) if index is None else index
        objects = self._cluster.disks[index].objects
        self._cluster.corrupted_workers.add(index)
        names = [name for name, data in objects.items() if data and parse_object_name(name)[1] == "rows"]
        for name in names:
            objects[name] = bytes(flip_bit(objects[name], self._random))
        yield index

    def _corrupt_permanently(self, seam, index, condition):
        """At the fault's end the hardware is fixed, and the operator readmits the worker."""
        self.faulty_workers.add(index)
        self._conditions[seam, index] = condition
        yield seam, index
        del self._conditions[seam, index]
        self._readmit_worker(index)

    def _readmit_worker(self, index):
        """It is repeated, because an attempt that failed before the fix may still exclude the worker."""
        if format_suspect_key(index) in self._cluster.database.entries:
            self._cluster.database.transact({}, {format_suspect_key(index): None, VERSION_KEY: b""}, None)
        self._scheduler.call_later(1.0, self._readmit_worker, index)

    def corrupt_sender(self, index=None):
        """Every message after the deal is wrong, so that all receivers point at the sender."""
        index = self._choose_worker_index() if index is None else index
        return self._corrupt_permanently("sent", index, lambda stage, _: stage not in ("prepare", "deal"))

    def corrupt_dealer(self, index=None, receiver=None):
        """The shares that it deals to one worker are wrong, which makes that worker look faulty to all others."""
        if index is None:
            index, receiver = self._random.sample(self._random.choice(self._cluster.read_groups()), 2)
        return self._corrupt_permanently("sent", index, lambda stage, peer: stage == "deal" and peer == receiver)

    def _corrupt_role(self, role, index, receiver):
        index = self._choose_worker_index() if index is None else index
        return self._corrupt_permanently("sent", index, lambda each, peer: each == role and receiver in (None, peer))

    def corrupt_leader(self, index=None, receiver=None):
        """Its dealings to `receiver`, or to all workers, change after its own check."""
        return self._corrupt_role("leader", index, receiver)

    def corrupt_follower(self, index=None, receiver=None):
        """Its replies are wrong. Only one leader sees each."""
        return self._corrupt_role("follower", index, receiver)

    def corrupt_anchor(self, index=None, receiver=None):
        """Its pads for `receiver`, or for all workers, change after its own check."""
        return self._corrupt_role("anchor", index, receiver)

    def corrupt_receiver(self, index=None):
        """Some of the messages that it receives change in its memory, so that it points at healthy senders."""
        index = self._choose_worker_index() if index is None else index
        return self._corrupt_permanently("received", index, lambda *_: self._random.random() < 0.1)

    def corrupt_arithmetic(self, index=None):
        index = self._choose_worker_index() if index is None else index
        return self._corrupt_permanently("computed", index, lambda *_: True)

    def skew_minority_of_clocks(self):
        """A coordinator's clock and those of other machines: as many as S silent workers per group leave room for."""
        cluster, members = self._cluster, sum(self._cluster.read_groups(), ())
        count = len(members) // 2 - cluster.config.group_count * self._group.fault_threshold - 1
        machines = [
            self._choose_coordinator(),
            *(cluster.workers[index] for index in self._random.sample(members, count)),
        ]
        skew_seconds = self._random.choice(CLOCK_SKEWS_SECONDS)
        for machine in machines:
            machine.clock_skew_seconds += skew_seconds
        yield [machine.host for machine in machines], skew_seconds
        for machine in machines:
            machine.clock_skew_seconds -= skew_seconds
