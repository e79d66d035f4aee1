"""One rotation of faults during a batch, and a fixture that lists the abandoned batches."""

import pytest

from coded_kmeans.api.tasks import AssignTask
from coded_kmeans.coordinator.scheduling.attempt import Attempt
from coded_kmeans.coordinator.scheduling.attempt_state import Failure

FAULT_SECONDS = 30


@pytest.fixture
def batch_failures(monkeypatch):
    async def record_failure(attempt, **options):
        outcome = await run_attempt(attempt, **options)
        if isinstance(outcome, Failure) and isinstance(attempt.plan.task, AssignTask):
            failures.append(outcome)
        return outcome

    failures, run_attempt = [], Attempt.run
    monkeypatch.setattr(Attempt, "run", record_failure)
    return failures


def bind_rotation(pause_time, stage, create_fault):
    """Workers 7 and 8 of 9 are paused until the first batch enters `stage`. Then workers 0 and 1 have the fault."""

    def prepare_cluster(cluster, injector):
        def start_fault():
            next(pause, None)
            next(fault := create_fault(cluster, injector, cluster.workers[:2]))
            cluster.scheduler.call_later(FAULT_SECONDS, next, fault, None)

        def observe_phase(description):
            if description == f"protocol:assign/{stage}":
                cluster.on_phase = lambda _: None
                cluster.scheduler.call_later(0, start_fault)

        pause, cluster.on_phase = injector._pause_machines(cluster.workers[7:]), observe_phase
        cluster.scheduler.call_at(pause_time, next, pause)

    return prepare_cluster
