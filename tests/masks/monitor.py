"""The simulation's invariants of stored masks."""

import contextlib
from collections import defaultdict
from unittest import mock

from coded_kmeans.api.tasks import AssignTask
from coded_kmeans.worker.attempt import WorkerAttempt


class MaskMonitor:
    """Observes what workers send, not how they keep their masks."""

    def __init__(self, cluster):
        self._cluster = cluster
        self.opening_attempts = defaultdict(set)
        """For each mask, the attempts in which any worker sent anything after the deal."""

    def _check_send(self, attempt, stage):
        plan, report_violation = attempt.plan, self._cluster.scheduler.report_violation
        worker_index = plan.workers[attempt.session.position]
        for name in plan.task.masks if isinstance(plan.task, AssignTask) else ():
            if stage != "deal":
                self.opening_attempts[name].add(plan.attempt_id)
                if len(self.opening_attempts[name]) > 1:
                    report_violation(f"{name} serves two attempts")
            elif name in self._cluster.disks[worker_index].objects:
                report_violation(f"worker {worker_index} deals before it has deleted {name}")

    @contextlib.contextmanager
    def patch_workers(self):
        send = WorkerAttempt.send

        def check_and_send(attempt, tag, messages, stage):
            self._check_send(attempt, stage)
            send(attempt, tag, messages, stage)

        with mock.patch.object(WorkerAttempt, "send", check_and_send):
            yield
