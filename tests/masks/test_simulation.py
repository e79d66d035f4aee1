"""Jobs with masks in the seeded simulation: single use, the fallback, and usability under pauses."""

import asyncio
import contextlib
import functools
from dataclasses import replace
from unittest import mock

import msgspec
import numpy as np
import pytest

from coded_kmeans.api.objects import is_mask_name
from coded_kmeans.api.tasks import AssignTask, PrepareTask, RepairTask
from coded_kmeans.client.job_file import JobSpec
from coded_kmeans.coordinator.masks.pool import MaskPool
from coded_kmeans.coordinator.scheduling.attempt import Attempt
from coded_kmeans.coordinator.scheduling.attempt_state import Success
from coded_kmeans.coordinator.scheduling.group_driver import GroupDriver
from coded_kmeans.coordinator.state.cluster.leases import format_group_resource
from coded_kmeans.planning import masks as mask_planning
from coded_kmeans.worker.attempt import WorkerAttempt
from coded_kmeans.worker.shares import ShareStore
from tests.masks.monitor import MaskMonitor
from tests.simulation.disk import SimulatedDisk
from tests.simulation.faults import FaultInjector
from tests.simulation.runner import run_scenario
from tests.simulation.scenario import FIRST_CHECKED_SEED, FIRST_CORRUPTION_SEED, Upload, draw_scenario
from tests.simulation.slicing import use_smallest_slices

BATCH_COUNT, PASS_COUNT, WORKER_COUNT = 4, 3, 9


class MaskedRun:
    """Runs a scenario with an `expected_row_count`, and records its attempts."""

    def __init__(self, scenario, seed=0, prepare_cluster=lambda cluster, injector: None):
        self.attempts = []
        """The plan, the start time and the outcome of each."""
        row_count, run_attempt = sum(len(upload.rows) for upload in scenario.uploads), Attempt.run

        async def record_attempt(attempt, **options):
            self.attempts.append(record := [attempt.plan, asyncio.get_running_loop().time(), None])
            record[2] = await run_attempt(attempt, **options)
            return record[2]

        def add_monitor(cluster, injector):
            self.monitor = MaskMonitor(cluster)
            patches.enter_context(self.monitor.patch_workers())
            prepare_cluster(cluster, injector)

        with contextlib.ExitStack() as patches:
            for owner, name, value in (
                (JobSpec, "create", functools.partial(JobSpec.create, expected_row_count=row_count)),
                (Attempt, "run", record_attempt),
                (mask_planning, "MINIMUM_OBJECT_UNITS", 1),
            ):
                patches.enter_context(mock.patch.object(owner, name, value))
            patches.callback(mask_planning.plan_masks.cache_clear)
            self.violations = run_scenario(scenario, seed, prepare_cluster=add_monitor).violations

    def count_prepared_objects(self):
        return sum(plan.task.object_count for plan, _, _ in self.attempts if isinstance(plan.task, PrepareTask))

    def list_batches(self, is_masked):
        """Return the outcomes of the assignment attempts with or without masks."""
        return [
            outcome
            for plan, _, outcome in self.attempts
            if isinstance(plan.task, AssignTask) and bool(plan.task.masks) == is_masked
        ]


def create_scenario(**changes):
    """Twelve batch passes on 9 workers with T = S = 2 and E = 2, and no fault."""
    scenario, generator = draw_scenario(0), np.random.default_rng(0)
    cluster = msgspec.structs.replace(
        scenario.cluster,
        privacy_threshold=2,
        fault_threshold=2,
        group_size=WORKER_COUNT,
        group_count=1,
        worker_addresses=tuple(f"worker-{index}:1" for index in range(WORKER_COUNT)),
        **changes.pop("cluster_changes", {}),
    )
    rows = generator.random((BATCH_COUNT * 2 * cluster.group.block_row_count, 1))
    defaults = {
        "cluster": cluster,
        "latency_seconds": 0.004,
        "batch_block_limit": 2,
        "iteration_count": PASS_COUNT - 1,
        "precision_bits": 2,
        "initial_centers": generator.random((2, 1)),
        "uploads": (Upload("a", "upload", 0.0, rows),),
        "seal_seconds": 30.0,
        "has_cutoff": False,
        "mode": "faults",
        "faults": (),
    }
    return replace(scenario, **defaults | changes)


def call_at_stage(action, stage):
    """Return a `prepare_cluster` that calls `action(cluster)` once, when an assignment enters `stage`."""

    def prepare_cluster(cluster, injector):
        descriptions = []

        def observe_phase(description):
            if description == f"protocol:assign/{stage}":
                descriptions.append(description)
                if len(descriptions) == 1:
                    cluster.scheduler.call_later(0, action, cluster)
            injector.observe_phase(description)

        cluster.on_phase = observe_phase

    return prepare_cluster


def restart_with_old_masks(worker_count):
    """Return a `prepare_cluster` that cuts the power after the first openings, and restores the disks' masks."""

    def prepare_cluster(cluster, injector):
        saved = []

        def save_masks(_):
            saved.extend(
                {name: data for name, data in disk.objects.items() if is_mask_name(name)} for disk in cluster.disks
            )

        def restart_workers(_):
            for machine, disk, masks in list(zip(cluster.workers, cluster.disks, saved, strict=True))[:worker_count]:
                machine.kill()
                disk.lose_power()
                disk.objects |= masks
                machine.start()

        cluster.scheduler.call_later(29.0, save_masks, None)
        call_at_stage(restart_workers, "argmin")(cluster, injector)

    return prepare_cluster


def reuse_first_masks(monkeypatch, interval):
    """Give the first batch's masks to every `interval`-th batch, as a zombie or rolled-back coordinator might."""
    add_masks, create_attempt, tasks, started_keys = MaskPool.add_masks, GroupDriver._create_attempt, [], set()

    def record_start(driver, ready, *arguments):
        started_keys.add(ready.key)
        return create_attempt(driver, ready, *arguments)

    def reuse_masks(pool, job_id, task, workers):
        tasks.append(add_masks(pool, job_id, task, workers)[0])
        if sum(key.kind == "assign" for key in started_keys) % interval:
            return task, set()
        return msgspec.structs.replace(task, masks=tasks[0].masks, mask_format=tasks[0].mask_format), set()

    monkeypatch.setattr(MaskPool, "add_masks", reuse_masks)
    monkeypatch.setattr(GroupDriver, "_create_attempt", record_start)


@pytest.fixture
def reusing_coordinator(monkeypatch):
    """It reuses the masks once in each pass."""
    reuse_first_masks(monkeypatch, BATCH_COUNT)


@pytest.fixture
def masks_survive_restarts(monkeypatch):
    """A defect: a new process uses the masks that it finds on its disk."""
    initialize = ShareStore.__init__

    def initialize_with_masks(store, objects, *arguments):
        initialize(store, objects, *arguments)
        store._mask_sizes = dict.fromkeys(filter(is_mask_name, objects.list_names()), 1)
        store.names.update(store._mask_sizes)

    monkeypatch.setattr(ShareStore, "__init__", initialize_with_masks)


@pytest.mark.parametrize("compact_masks", [False, True])
def test_every_batch_uses_masks(compact_masks):
    run = MaskedRun(create_scenario(cluster_changes={"compact_masks": compact_masks}))
    assert not run.violations and not run.list_batches(is_masked=False)
    assert run.list_batches(is_masked=True) == [Success()] * BATCH_COUNT * PASS_COUNT
    assert run.count_prepared_objects() == len(run.monitor.opening_attempts)


@pytest.mark.parametrize("period_seconds", [1.0, 5.0, 30.0])
def test_masks_are_usable_after_rotating_pauses(period_seconds):
    """S workers are paused at all times, so every other worker must hold every mask."""
    scenario = create_scenario(mode="rotation", rotation_seconds=period_seconds, seal_seconds=400.0)
    run = MaskedRun(scenario)
    assert not run.violations and not run.list_batches(is_masked=False)
    assert run.count_prepared_objects() == len(run.monitor.opening_attempts)


def run_rotation_with_small_buffers(period_seconds, seed, paused_indexes=()):
    """A socket buffer holds few frames, so a paused leader keeps some that a resumed worker needs.

    `paused_indexes` has the workers of the first periods. The later ones are drawn.
    """

    def pause_scheduled_workers(injector, machines):
        indexes = next(schedule, None)
        return pause_machines(injector, [injector._cluster.workers[each] for each in indexes] if indexes else machines)

    schedule, pause_machines = iter(paused_indexes), FaultInjector._pause_machines
    scenario = create_scenario(
        mode="rotation",
        rotation_seconds=period_seconds,
        seal_seconds=150.0,
        batch_block_limit=8,
        latency_seconds=0.05,
        socket_buffer_bytes=256,
    )
    with use_smallest_slices(), mock.patch.object(FaultInjector, "_pause_machines", pause_scheduled_workers):
        return MaskedRun(scenario, seed)


@pytest.mark.parametrize(("period_seconds", "seed"), [(1.0, 0), (5.0, 0), (30.0, 0), (30.0, 13)])
def test_batches_of_many_slices_use_all_masks_under_rotating_pauses(period_seconds, seed):
    """A resumed worker must run at the same time as each leader. A drawn schedule changes with every trace and may
    prevent that (journal/bugs/unreliable-fault-tests.md), so seed 13 has a fixed one.
    """
    paused_indexes = [(1, 5), (0, 4), (1, 3), (5, 6), (0, 2), (6, 4), (1, 0)] if seed == 13 else []
    run = run_rotation_with_small_buffers(period_seconds, seed, paused_indexes)
    assert not run.violations and not run.list_batches(is_masked=False)
    assert run.count_prepared_objects() == len(run.monitor.opening_attempts) > len(run.list_batches(is_masked=True))


def test_preparation_that_waits_for_a_member_ends_with_its_job(monkeypatch):
    """Worker 0 is responsive and never finishes. The simulation requires an idle cluster 30 s after the job."""
    run_program = WorkerAttempt._run_program

    async def run_or_wait(attempt):
        if isinstance(attempt.plan.task, PrepareTask) and attempt.session.position == 0:
            await asyncio.Event().wait()
        await run_program(attempt)

    monkeypatch.setattr(WorkerAttempt, "_run_program", run_or_wait)
    run = MaskedRun(create_scenario(seal_seconds=8.0))
    assert not run.violations and run.list_batches(is_masked=True) == [Success()] * BATCH_COUNT * PASS_COUNT
    assert any(isinstance(plan.task, PrepareTask) and outcome == Success() for plan, _, outcome in run.attempts)


def test_small_budget_covers_a_part_of_the_job():
    peak_sizes = []

    def prepare_cluster(cluster, _):
        def measure_disks():
            for disk in cluster.disks:
                peak_sizes.append(sum(len(data) for name, data in disk.objects.items() if is_mask_name(name)))

        cluster.scheduler.call_later(29.0, measure_disks)

    MaskedRun(create_scenario(), prepare_cluster=prepare_cluster)
    budget_bytes = max(peak_sizes) * 2 // 3
    peak_sizes.clear()
    scenario = create_scenario(cluster_changes={"mask_storage_bytes": budget_bytes})
    run = MaskedRun(scenario, prepare_cluster=prepare_cluster)
    assert not run.violations and budget_bytes / 2 < max(peak_sizes) <= budget_bytes
    assert run.list_batches(is_masked=True) and run.list_batches(is_masked=False)
    assert all(outcome == Success() for _, _, outcome in run.attempts)


def test_preparation_never_overlaps_a_running_job_or_starts_during_another_attempt():
    run = MaskedRun(create_scenario(seal_seconds=2.0))
    is_preparation = [isinstance(plan.task, PrepareTask) for plan, _, _ in run.attempts]
    first_batch = next(index for index, (plan, _, _) in enumerate(run.attempts) if isinstance(plan.task, AssignTask))
    assert not run.violations and any(is_preparation) and not any(is_preparation[first_batch:])


def test_batches_compute_their_masks_after_damage_to_stored_ones():
    def damage_masks(cluster):
        for disk in cluster.disks[:3]:
            disk.objects |= {name: None for name in disk.objects if is_mask_name(name)}

    run = MaskedRun(create_scenario(), prepare_cluster=call_at_stage(damage_masks, "argmin"))
    assert not run.violations and {Success()} == set(run.list_batches(is_masked=False))
    assert any(outcome != Success() for outcome in run.list_batches(is_masked=True))


def test_masks_are_prepared_again_after_restarts():
    def prepare_cluster(cluster, _):
        for machine in cluster.workers[:3]:
            cluster.scheduler.call_later(25.0, machine.kill)
            cluster.scheduler.call_later(26.0, machine.start)

    run = MaskedRun(create_scenario(seal_seconds=60.0), prepare_cluster=prepare_cluster)
    assert not run.violations and not run.list_batches(is_masked=False)


@pytest.mark.parametrize("worker_count", [0, 2, WORKER_COUNT])
def test_workers_refuse_a_used_mask_whatever_their_disks_hold(reusing_coordinator, worker_count):
    run = MaskedRun(create_scenario(), prepare_cluster=restart_with_old_masks(worker_count))
    assert not run.violations and run.monitor.opening_attempts
    assert [outcome.kind for outcome in run.list_batches(is_masked=True)[1:]] == ["lost"] * (PASS_COUNT - 1)


def test_concurrent_attempts_with_the_same_masks_open_at_most_once(monkeypatch):
    reuse_first_masks(monkeypatch, 1)
    run = MaskedRun(create_scenario())
    assert not run.violations and len(run.list_batches(is_masked=True)) == BATCH_COUNT * PASS_COUNT


def test_quorums_alone_protect_against_s_rolled_back_disks(reusing_coordinator, masks_survive_restarts):
    run = MaskedRun(create_scenario(), prepare_cluster=restart_with_old_masks(2))
    assert not run.violations and run.monitor.opening_attempts


def test_monitor_detects_masks_that_survive_a_rollback_of_all_disks(reusing_coordinator, masks_survive_restarts):
    run = MaskedRun(create_scenario(), prepare_cluster=restart_with_old_masks(WORKER_COUNT))
    assert any("serves two attempts" in violation for violation in run.violations)


def test_workers_never_repair_a_mask():
    """The coordinator asks for a repair of worker 0's share."""
    tasks, names = [], []

    def prepare_cluster(cluster, _):
        async def request_repair(context):
            names.append(next(filter(is_mask_name, cluster.disks[0].objects)))
            element_count = len(cluster.disks[0].objects.pop(names[0]))
            fence = context.view.leases[format_group_resource(0)].revision
            task, members = RepairTask(True, {names[0]: element_count}, (0,), 2), context.get_members(0)
            attempt = Attempt(
                context.registry, cluster.config.group, task=task, group_index=0, fence=fence, workers=members
            )
            outcome = await attempt.run()
            attempt.end()
            return outcome.kind, names[0] in cluster.disks[0].objects

        def start_repair():
            machine = cluster.coordinators[0]
            tasks.append(machine.loop.create_task(request_repair(machine.service._context)))

        cluster.scheduler.call_later(15.0, start_repair)

    run = MaskedRun(create_scenario(), prepare_cluster=prepare_cluster)
    assert not run.violations and tasks[0].result() == ("stalled", False)


def test_monitor_detects_a_deal_before_the_deletion(monkeypatch):
    monkeypatch.setattr(SimulatedDisk, "delete_durably", lambda disk, names: None)
    assert any("before it has deleted" in violation for violation in MaskedRun(create_scenario()).violations)


def run_seed(seed):
    """The seals are later than in the seed's own schedule, which leaves time for a preparation."""

    def delay_seal(job):
        return replace(job, seal_seconds=job.seal_seconds + 10, other_jobs=tuple(map(delay_seal, job.other_jobs)))

    return MaskedRun(delay_seal(draw_scenario(seed)), seed)


@pytest.mark.parametrize("seed", [30_011, 50_011])
def test_batch_takes_no_mask_that_a_paused_worker_has_yet_to_receive(seed):
    scenario = draw_scenario(seed)
    assert scenario.mode == "rotation"
    assert not MaskedRun(replace(scenario, seal_seconds=scenario.seal_seconds + 6), seed).violations


@pytest.mark.parametrize("first_seed", [0, FIRST_CHECKED_SEED, FIRST_CORRUPTION_SEED])
def test_seeded_faults(first_seed):
    runs = {seed: run_seed(seed) for seed in range(first_seed, first_seed + 5)}
    assert {seed: run.violations for seed, run in runs.items() if run.violations} == {}
    assert any(run.monitor.opening_attempts for run in runs.values())


@pytest.mark.parametrize("is_compact", [False, True])
def test_masks_are_used_in_their_own_format_after_the_setting_changes(is_compact):
    def prepare_cluster(cluster, _):
        def change_setting():
            for machine in cluster.coordinators:
                vars(machine.service._context)["cluster"] = msgspec.structs.replace(
                    cluster.config, compact_masks=not is_compact
                )

        cluster.scheduler.call_later(29.0, change_setting)

    scenario = create_scenario(iteration_count=1, cluster_changes={"compact_masks": is_compact})
    run = MaskedRun(scenario, prepare_cluster=prepare_cluster)
    assert not run.violations
    assert run.list_batches(is_masked=True) == [Success()] * 2 * BATCH_COUNT
