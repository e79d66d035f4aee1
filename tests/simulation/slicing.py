"""Batches and slices that suit the few rows of a simulated job."""

import contextlib
import dataclasses
from unittest import mock

from coded_kmeans.api.config import DEFAULT_MEMORY_BUDGET_BYTES
from coded_kmeans.api.tasks import AssignTask
from coded_kmeans.coordinator.handlers import creation
from coded_kmeans.coordinator.scheduling import attempt, group_driver
from coded_kmeans.mpc.masks import slicing
from coded_kmeans.planning import masks, sizing


def _clear_planning_caches():
    for module in (masks, sizing):
        for function in vars(module).values():
            if hasattr(function, "cache_clear"):
                function.cache_clear()


@contextlib.contextmanager
def use_smallest_slices():
    """Cut every batch into slices of one period of a mask."""
    _clear_planning_caches()
    try:
        with mock.patch.object(slicing, "MAXIMUM_MASK_UNITS", 1):
            yield
    finally:
        _clear_planning_caches()


@contextlib.contextmanager
def use_batch_block_limit(block_limit, memory_factor=1.0):
    """Shrink the batches to `block_limit`. Each reserves `memory_factor` times the memory that a real one would."""

    def predict_task_cost(group, task):
        cost = sizing.predict_task_cost(group, task)
        if not isinstance(task, AssignTask):
            return cost
        fraction = sizing.BATCH_BUDGET_FRACTION * task.block_count / block_limit * (0.6 if task.masks else 1)
        return dataclasses.replace(cost, fixed_bytes=int(memory_factor * fraction * DEFAULT_MEMORY_BUDGET_BYTES))

    with (
        mock.patch.object(creation, "choose_batch_block_limit", lambda *_: block_limit),
        mock.patch.object(attempt, "predict_task_cost", predict_task_cost),
        mock.patch.object(group_driver, "predict_task_cost", predict_task_cost),
    ):
        yield
