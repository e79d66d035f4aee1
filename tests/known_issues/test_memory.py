"""Memory that nothing limits."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from tests.client.test_exports import score_rows


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="pyarrow holds a row group's page of all categories")
def test_memory_for_categorical_ids_does_not_grow_with_the_row_count(tmp_path):
    def measure_peak_bytes(row_count):
        ids = pa.array(10**15 + np.arange(row_count)).cast(pa.string()).dictionary_encode()
        table = pa.table({"id": ids, "x": np.zeros(row_count), "y": np.zeros(row_count)})
        pq.write_table(table, path := tmp_path / f"{row_count}.parquet", row_group_size=2**17)
        initial_bytes = pa.total_allocated_bytes()
        return max(pa.total_allocated_bytes() for _ in score_rows(path)) - initial_bytes

    assert measure_peak_bytes(2**20) < 2 * measure_peak_bytes(2**17)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="pyarrow holds a whole page of each column")
def test_memory_for_one_page_per_column_does_not_grow_with_the_row_count(tmp_path):
    def measure_peak_bytes(row_count):
        table = pa.table({"id": np.arange(row_count), "x": np.zeros(row_count), "y": np.zeros(row_count)})
        options = {"use_dictionary": False, "data_page_size": 2**30, "max_rows_per_page": row_count}
        pq.write_table(table, path := tmp_path / f"{row_count}.parquet", row_group_size=row_count, **options)
        initial_bytes = pa.total_allocated_bytes()
        return max(pa.total_allocated_bytes() for _ in score_rows(path)) - initial_bytes

    assert measure_peak_bytes(2**20) < 2 * measure_peak_bytes(2**17)
