"""Runs the schedule of one seed."""

import asyncio
import contextlib
import functools
import gc
import logging
import signal
import time
from collections import Counter
from dataclasses import dataclass
from random import Random
from unittest import mock

from coded_kmeans.api.objects import is_staged_name
from coded_kmeans.api.tasks import PrepareTask, RepairTask, ValidateTask
from coded_kmeans.mpc.runtime.deferred_input import WAIT_STAGE
from coded_kmeans.worker.attempt import WorkerAttempt
from tests.masks.monitor import MaskMonitor
from tests.simulation.cluster import SimulatedCluster
from tests.simulation.defects import encode_with_defect
from tests.simulation.degradation import DegradationInjector
from tests.simulation.roles import get_hop_role
from tests.simulation.scenario import draw_scenario
from tests.simulation.scheduler import Scheduler
from tests.simulation.slicing import use_batch_block_limit
from tests.simulation.workload import Workload

LIVENESS_TIMEOUT_SECONDS = 120.0
"""Virtual time from the end of the last fault to the end of the workload."""
ROTATION_TIMEOUT_SECONDS = 600.0
"""The same under rotating pauses, whose schedules have a network latency of up to 0.12 s."""

CPU_TIMEOUT_SECONDS = 60.0
"""Ends a callback that never returns, and callbacks that never let the virtual time advance."""
TASK_PHASES = {RepairTask: "repair", ValidateTask: "validation", PrepareTask: "preparation"}


@dataclass(frozen=True)
class Outcome:
    seed: int
    violations: list[str]
    trace_digest: str
    virtual_seconds: float
    cpu_seconds: float
    coverage: Counter
    withdrawal_counts: Counter
    used_mask_count: int


class _LogMonitor(logging.Handler):
    """An error record is an unexpected exception or a failed check that no fault or defect explains."""

    def __init__(self, cluster, scenario):
        super().__init__()
        self._cluster, self._scenario = cluster, scenario
        self._has_defects = any(each.defect for job in (scenario, *scenario.other_jobs) for each in job.uploads)
        self.validation_ids = set()

    def emit(self, record):
        loop = asyncio.get_running_loop()
        if not loop.is_killed:
            message = f"{loop.name}: {record.getMessage()}"
            self._cluster.log_event(message)
            is_abandoned_by_pauses = self._scenario.mode == "rotation" and "attempt abandoned" in message
            expects_failed_checks = self._cluster.corrupted_workers or (
                self._has_defects and not self.validation_ids.isdisjoint(message.split())
            )
            is_failed_check = "ProtocolError" in message or "InvalidUploadError" in message
            is_disk_timeout = loop.name in self._cluster.hung_hosts and "failed: TimeoutError" in message
            is_engine_fault = loop.name in self._cluster.engine_fault_hosts and record.name.endswith("supervisor")
            is_expected = (expects_failed_checks and is_failed_check) or is_disk_timeout or is_engine_fault
            if (record.levelno >= logging.ERROR and not is_expected) or is_abandoned_by_pauses:
                self._cluster.scheduler.report_violation(message)


@contextlib.contextmanager
def _patch_environment(cluster, injector, scenario, seed, mask_monitor):
    """Seed the random bytes, capture the log, shrink the batches and observe the protocol stages."""
    read_random_bytes, enter_stage = Random(f"bytes {seed}").randbytes, WorkerAttempt.enter_stage
    entered_stages, log_monitor, send = set(), _LogMonitor(cluster, scenario), WorkerAttempt.send

    def enter_and_observe(attempt, stage):
        enter_stage(attempt, stage)
        observe_stage(attempt, stage)

    def send_and_observe(attempt, tag, messages, stage):
        """Only the frames of a slice name its stages."""
        send_messages = functools.partial(send, attempt, tag, stage=stage)
        if role := get_hop_role(attempt, tag, stage):
            injector.send_in_role(role, attempt, list(messages), send_messages)
        else:
            send_messages(messages)
        observe_stage(attempt, stage)

    def observe_stage(attempt, stage):
        plan = attempt.plan
        if (plan.attempt_id, stage) not in entered_stages:
            entered_stages.add((plan.attempt_id, stage))
            phase = TASK_PHASES.get(type(plan.task), "protocol")
            is_staged_repair = phase == "repair" and all(map(is_staged_name, plan.task.element_counts))
            if phase == "validation" or is_staged_repair:  # Only these read shares that a holder may have got wrong.
                log_monitor.validation_ids.add(plan.attempt_id.hex())
            description = f"{phase}:{plan.task.__struct_config__.tag}/{stage}"
            cluster.log_event(f"group {plan.group_index} attempt {plan.attempt_id.hex()[:6]} {description}")
            cluster.on_phase(description)
            if stage == WAIT_STAGE:
                injector.observe_phase("early batch")

    logger = logging.getLogger("coded_kmeans")
    with (
        mock.patch("os.urandom", read_random_bytes),
        mock.patch("secrets.token_bytes", read_random_bytes),
        use_batch_block_limit(scenario.batch_block_limit, scenario.batch_memory_factor),
        mock.patch.multiple(WorkerAttempt, enter_stage=enter_and_observe, send=send_and_observe),
        mock.patch("coded_kmeans.client.transfer.upload.encode_rows", encode_with_defect),
        mock.patch("coded_kmeans.coordinator.scheduling.group_memory.MINIMUM_ENGINE_ATTEMPT_BYTES", 0),
        mask_monitor.patch_workers(),
        mock.patch.multiple(logger, handlers=[log_monitor], propagate=False),
    ):
        level = logger.level
        logger.setLevel(logging.INFO)
        try:
            yield
        finally:
            logger.setLevel(level)


@contextlib.contextmanager
def _limit_cpu_time(scheduler):
    """The virtual timeouts end a schedule whose time advances, so its result is independent of the host's speed."""
    checked_time, interval_seconds = scheduler.now, CPU_TIMEOUT_SECONDS / 2

    def check_progress(*_):
        nonlocal checked_time
        if scheduler.now == checked_time:
            raise TimeoutError(f"the virtual time has been {checked_time} for {interval_seconds} CPU seconds")
        checked_time = scheduler.now

    previous_handler = signal.signal(signal.SIGVTALRM, check_progress)
    signal.setitimer(signal.ITIMER_VIRTUAL, interval_seconds, interval_seconds)
    try:
        yield
    finally:
        signal.setitimer(signal.ITIMER_VIRTUAL, 0)
        signal.signal(signal.SIGVTALRM, previous_handler)


def run_seed(seed, is_verbose=False):
    return run_scenario(draw_scenario(seed), seed, is_verbose)


def run_scenario(scenario, seed, is_verbose=False, prepare_cluster=lambda cluster, injector: None):
    start_time = time.process_time()
    scheduler = Scheduler(Random(f"schedule {seed}"))
    cluster = SimulatedCluster(scheduler, scenario, is_verbose)
    cluster.log_event(scenario)
    workload = Workload(cluster, scenario)
    workload.injector = injector = DegradationInjector(cluster, workload, scenario.faults)
    cluster.on_phase = injector.observe_phase
    prepare_cluster(cluster, injector)
    mask_monitor = MaskMonitor(cluster)
    timeout_seconds = ROTATION_TIMEOUT_SECONDS if scenario.mode == "rotation" else LIVENESS_TIMEOUT_SECONDS
    with (
        _patch_environment(cluster, injector, scenario, seed, mask_monitor),
        injector.patch_workers(),
        _limit_cpu_time(scheduler),
    ):
        if scenario.mode == "rotation":
            injector.coverage["rotate_pauses", f"{scenario.rotation_seconds} s"] += 1
            # A worker that has never connected is not paused but down: it cannot join an attempt when it resumes.
            rotation_start_time = 30 * scenario.latency_seconds + scheduler.random.uniform(0, 0.5)
            scheduler.call_at(rotation_start_time, injector.start_rotation, scenario.rotation_seconds)
        scheduler.run_until(lambda: workload.is_finished or scheduler.now > injector.end_time + timeout_seconds)
        gc.collect()  # Reports the tasks whose exception was never retrieved.
        if not workload.is_finished and not scheduler.violations:
            scheduler.report_violation(f"timeout in step {workload.describe_steps()}")
        digest = cluster.trace_hash.hexdigest()
        for machine in cluster.machines:
            machine.kill()
    cpu_seconds = time.process_time() - start_time
    return Outcome(
        seed,
        scheduler.violations,
        digest,
        scheduler.now,
        cpu_seconds,
        injector.coverage,
        workload.withdrawal_counts,
        len(mask_monitor.opening_attempts),
    )
