"""An attempt is kept while its local work advances, and is abandoned if it only waits for a disk or an object."""

import asyncio
from dataclasses import replace
from unittest import mock

import numpy as np
import pytest

from coded_kmeans.api.objects import is_mask_name, is_staged_name
from coded_kmeans.api.tasks import ValidateTask
from coded_kmeans.coordinator.maintenance import validation
from coded_kmeans.coordinator.scheduling.attempt_state import STALL_SECONDS, Failure, Success
from coded_kmeans.worker import shares
from coded_kmeans.worker.attempt import WorkerAttempt
from coded_kmeans.worker.shares import ShareStore
from tests.masks.test_simulation import MaskedRun, create_scenario
from tests.simulation.disk import SimulatedDisk
from tests.simulation.scheduler import ProcessLoop
from tests.simulation.slicing import use_smallest_slices

SEGMENT_COUNT = 4
STALL = Failure("stalled", "group 0 made no progress")


def is_rows_name(name):
    return "/rows-" in name


def delay_disk(monkeypatch, method_name, get_delay_seconds):
    """Make each call of `method_name` occupy its thread for `get_delay_seconds(name)` of virtual time."""
    method, run_in_executor, delays = getattr(SimulatedDisk, method_name), ProcessLoop.run_in_executor, []

    def record_delay(disk, name, *arguments):
        delays.append(get_delay_seconds(name))
        return method(disk, name, *arguments)

    def measure_call(function, *arguments):
        delays.clear()
        return function(*arguments), sum(delays)

    async def run_slowly(loop, executor, function, *arguments):
        result, delay_seconds = await run_in_executor(loop, executor, measure_call, function, *arguments)
        await asyncio.sleep(delay_seconds)
        return result

    monkeypatch.setattr(SimulatedDisk, method_name, record_delay)
    monkeypatch.setattr(ProcessLoop, "run_in_executor", lambda loop, *each: loop.create_task(run_slowly(loop, *each)))
    # A simulated thread runs at one instant, so only separate calls can advance at separate times.
    monkeypatch.setattr(shares, "OBJECTS_PER_READ", 1)
    monkeypatch.setattr(shares, "READ_THREAD_COUNT", 1)


def run_job():
    """Run one upload of SEGMENT_COUNT segments, which make one validation and one batch."""
    scenario = create_scenario(batch_block_limit=SEGMENT_COUNT, iteration_count=1, seal_seconds=60.0)
    rows = np.random.default_rng(0).random((SEGMENT_COUNT * scenario.cluster.group.block_row_count, 1))
    with mock.patch.object(validation, "choose_validation_block_limit", return_value=SEGMENT_COUNT):
        run = MaskedRun(replace(scenario, uploads=(replace(scenario.uploads[0], rows=rows),)))
    assert not run.violations
    return run


def list_validations(run):
    """Return the segment count and the outcome of each attempt that was not cancelled."""
    return [
        (len(plan.task.inputs), outcome)
        for plan, _, outcome in run.attempts
        if outcome and isinstance(plan.task, ValidateTask)
    ]


@pytest.mark.parametrize(("method_name", "is_slow"), [("write", is_rows_name), ("read", is_staged_name)])
def test_validation_may_use_the_disk_for_longer_than_the_stall_timeout(monkeypatch, method_name, is_slow):
    delay_disk(monkeypatch, method_name, lambda name: is_slow(name) * STALL_SECONDS / 2)
    assert list_validations(run_job()) == [(SEGMENT_COUNT, Success())]


def test_kernels_on_the_event_loop_are_progress(monkeypatch):
    open_commitment = WorkerAttempt._open_commitment

    async def open_after_delay(*arguments):
        await asyncio.sleep(STALL_SECONDS / 2)
        return await open_commitment(*arguments)

    monkeypatch.setattr(WorkerAttempt, "_open_commitment", open_after_delay)
    assert list_validations(run_job()) == [(SEGMENT_COUNT, Success())]


def test_batch_may_take_masks_for_longer_than_the_stall_timeout(monkeypatch):
    delay_disk(monkeypatch, "read", lambda name: is_mask_name(name) * STALL_SECONDS * 0.75)
    with use_smallest_slices():
        run = run_job()
    assert max(len(getattr(plan.task, "masks", ())) for plan, _, _ in run.attempts) >= 2
    assert (run.list_batches(True), run.list_batches(False)) == ([Success()] * 2, [])


@pytest.mark.parametrize(("method_name", "is_hung"), [("write", is_rows_name), ("read", is_staged_name)])
def test_hung_disk_stalls_a_validation(monkeypatch, method_name, is_hung):
    def get_delay_seconds(name):
        return is_hung(name) * max(2 * STALL_SECONDS - asyncio.get_running_loop().time(), 0)

    delay_disk(monkeypatch, method_name, get_delay_seconds)
    assert list_validations(run_job()) == [(SEGMENT_COUNT, STALL), (SEGMENT_COUNT, Success())]


def test_missing_object_stalls_a_validation(monkeypatch):
    read_objects = ShareStore.read_objects

    def add_missing_name(store, names, *arguments):
        is_missing = asyncio.get_running_loop().time() < STALL_SECONDS and is_staged_name(names[0])
        return read_objects(store, [*names, "job/rows-missing"] if is_missing else names, *arguments)

    monkeypatch.setattr(ShareStore, "read_objects", add_missing_name)
    assert list_validations(run_job()) == [(SEGMENT_COUNT, STALL), (SEGMENT_COUNT, Success())]
