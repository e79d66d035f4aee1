"""Start tasks that are never split."""

import pytest

from coded_kmeans.api.tasks import OrderTask, ReseedTask, SampledRows
from coded_kmeans.coding.group import GroupParameters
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
