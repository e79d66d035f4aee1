"""Start tasks that are never split, and the limits of the perturbation."""

import itertools

import numpy as np
import pytest

from coded_kmeans.api.tasks import OrderTask, ReseedTask, SampledRows
from coded_kmeans.coding.group import GroupParameters
from coded_kmeans.lloyd.reference import Reference
from coded_kmeans.lloyd.seeding import plan
from experiments.discrete_seed_leaks import list_estimates, pack_rows
from experiments.seed_leaks import create_parameters, find_seed_rows, list_uploads
from tests.planning.test_task_memory import check_task_size
from tests.starts.support import create_job

PARAMETERS, ROW_COUNT = create_job(64, 64, 16).parameters, 2**15
TASKS = {
    "reseeding": ReseedTask(PARAMETERS, 2**12, (), "", "", None, False),
    "order": OrderTask(PARAMETERS, SampledRows((), ROW_COUNT, ((0, ROW_COUNT),)), ((128, ROW_COUNT // 128),)),
}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the size of these tasks ignores the memory budget")
@pytest.mark.parametrize("name", TASKS)
def test_smallest_start_task_fits_512_mib_in_a_group_with_one_slot(name):
    check_task_size(GroupParameters(15, 4, 4, 2), TASKS[name], 512 << 20)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a cell with a single row hides it only by the offset")
def test_released_centers_reveal_no_flags_if_nearly_all_distinct_sampled_rows_are_seed_points(monkeypatch):
    monkeypatch.setattr(plan, "SAMPLE_ROW_COUNT", 64)
    rows = (np.random.default_rng(0).random((40_000, 64)) < 0.1).astype(float)
    rows[: len(rows) // 2] = 0
    parameters = create_parameters(2, 64, 32, lower_bounds=0, upper_bounds=1)
    holder_rows = rows[::2], rows[1::2]
    reference = Reference.create_from_uploads(parameters, list_uploads(holder_rows), 2)
    reference.run_iteration(*([each] for each in holder_rows), is_final=True)
    seed_rows = find_seed_rows(parameters, holder_rows)
    estimates = list_estimates(reference.centers[~reference.is_withheld], holder_rows[0].mean(axis=0))
    assert not estimates & pack_rows(seed_rows[seed_rows.sum(axis=1) > 4])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the perturbed centers of small clusters lose their rows")
def test_inertia_with_a_few_dense_rows_is_within_three_percent_of_seeding_version_1():
    generator = np.random.default_rng(0)
    rows = (generator.random((8000, 64)) < np.where(generator.random((8000, 1)) < 0.01, 0.4, 0.01)).astype(float)
    inertias = {1: 0, 2: 0}
    for version, seed in itertools.product(inertias, range(3)):
        parameters = create_parameters(version, 64, 32, lower_bounds=0, upper_bounds=1, seed=seed)
        reference = Reference.create_from_uploads(parameters, list_uploads([rows]), 1)
        for _ in range(10):
            reference.run_iteration([rows])
        inertias[version] += np.square(rows - reference.centers[reference.assign(rows)]).sum()
    assert inertias[2] < 1.03 * inertias[1]
