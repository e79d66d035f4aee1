"""Marks the slow and the large tests, and starts the longest tests first (journal/test-scheduling.md)."""

import pytest

from tests.large_modules import is_test_large
from tests.slow_modules import is_module_slow

LONG_TEST_PREFIXES = (
    "tests/cli/test_bank_guide.py",
    "tests/cli/test_operator_guide.py",
    "tests/cli/test_plan.py::test_plan_matches_a_local_run",
    "tests/cli/test_three_nights.py",
    "tests/faults/test_planted_bugs.py",
    "tests/faults/test_scenarios.py",
    "tests/masks/test_privacy.py::test_binary_dealings",
    "tests/masks/test_privacy.py::test_label_masks",
    "tests/privacy/test_assignment.py::test_early_batch",
    "tests/privacy/test_assignment.py::test_prime_messages",
    "tests/privacy/test_controls.py::test_zeroed_pads_in_a_whole_iteration",
    "tests/privacy/test_distribution.py",
    "tests/privacy/test_holder_counts.py",
    "tests/privacy/test_openings.py::test_prime_messages",
    "tests/privacy/test_packed_update.py",
    "tests/privacy/test_perturbation.py",
    "tests/privacy/test_rank.py::test_conversion_with_a_reassigned_pivot[T3",
    "tests/privacy/test_rank.py::test_prime_messages",
    "tests/privacy/test_recomputed_tasks.py",
    "tests/privacy/test_reseeding.py",
    "tests/privacy/test_seeding.py",
    "tests/simulation/test_schedules.py::test_planted_bug_is_detected",
    "tests/simulation/test_schedules.py::test_schedules_with_stored_masks",
    "tests/simulation/test_schedules.py::test_trace_depends_only_on_seed",
    "tests/sites/test_real_networks.py",
    "tests/starts/test_corruption.py::test_no_worker_stores_a_wrong_output[PerturbTask",
    "tests/starts/test_corruption.py::test_no_worker_stores_a_wrong_output[ReseedTask",
    "tests/starts/test_programs.py::test_any_job",
    "tests/starts/test_reseeding.py::test_any_job",
    "tests/upgrade/test_procedure.py",
)
LONG_SCENARIO_MARKERS = ("[mix_faults]", "[fill_disks]", "[interrupt_", "[replace_workers_in_succession]")
SHORT_SCENARIO_MARKERS = (
    "[rotate_pauses_",
    "_after_acknowledgement]",
    "_without_quorum]",
    "_after_commit]",
    "[replay_messages]",
)
"""These fault scenarios run about one job, and the others several."""


def pytest_itemcollected(item):
    if is_module_slow(item.path):
        item.add_marker("slow")
    if is_test_large(item):
        item.add_marker("large")


def compute_start_rank(item):
    if any(marker in item.name for marker in LONG_SCENARIO_MARKERS):
        return 0
    return 2 if any(marker in item.name for marker in SHORT_SCENARIO_MARKERS) else 1


@pytest.hookimpl(trylast=True)
def pytest_collection_modifyitems(config, items):
    """`--dist worksteal` gives each worker one consecutive slice, and idle workers steal from the end of a slice."""
    worker_count = getattr(config, "workerinput", {}).get("workercount")
    if worker_count is None:
        return
    long_items = [item for item in items if item.nodeid.startswith(LONG_TEST_PREFIXES)]
    long_items.sort(key=compute_start_rank)
    short_items = [item for item in items if not item.nodeid.startswith(LONG_TEST_PREFIXES)]
    ordered_items = []
    for index in range(worker_count):
        slice_size = (len(items) - len(ordered_items)) // (worker_count - index)
        own_long_items = long_items[index::worker_count]
        short_count = max(0, slice_size - len(own_long_items))
        ordered_items += own_long_items + short_items[:short_count]
        del short_items[:short_count]
    assert len(ordered_items) == len(items)
    items[:] = ordered_items
