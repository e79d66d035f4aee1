"""Memory that nothing limits."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from coded_kmeans.api.tasks import UpdateTask
from coded_kmeans.coding.group import GroupParameters
from coded_kmeans.lloyd.release import choose_release_rule
from tests.client.test_exports import score_rows
from tests.planning.test_task_memory import check_task_size
from tests.starts.support import create_job


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="admission counts only batches, validations and masks")
def test_update_of_many_center_values_fits_512_mib():
    parameters = create_job(256, 128, 16).parameters
    task = UpdateTask(parameters, 10**6, ("totals",), "centers", None, choose_release_rule(parameters, 4, 1))
    check_task_size(GroupParameters(15, 4, 4, 2), task, 512 << 20)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="pyarrow holds a row group's page of all categories")
def test_memory_for_categorical_ids_does_not_grow_with_the_row_count(tmp_path):
    def measure_peak_bytes(row_count):
        ids = pa.array(10**15 + np.arange(row_count)).cast(pa.string()).dictionary_encode()
        table = pa.table({"id": ids, "x": np.zeros(row_count), "y": np.zeros(row_count)})
        pq.write_table(table, path := tmp_path / f"{row_count}.parquet", row_group_size=2**17)
        initial_bytes = pa.total_allocated_bytes()
        return max(pa.total_allocated_bytes() for _ in score_rows(path)) - initial_bytes

    assert measure_peak_bytes(2**20) < 2 * measure_peak_bytes(2**17)
