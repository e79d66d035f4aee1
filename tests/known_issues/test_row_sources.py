"""A caller's own RowSource."""

import asyncio
import sqlite3
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import numpy as np
import pytest

from coded_kmeans import JobSpec
from coded_kmeans.client.sources.scanned_rows import ScannedRows


@pytest.mark.xfail(strict=True, raises=sqlite3.ProgrammingError, reason="journal/bugs/row-source-changes-threads.md")
def test_row_source_is_iterated_on_one_thread():
    class SqlSource:
        name = "query"

        def read_chunks(self, row_count):
            with closing(sqlite3.connect(":memory:")) as connection:
                loop.set_default_executor(second_executor)  # Otherwise the pool may reuse this thread.
                yield np.array(connection.execute("select 1, 2").fetchmany(row_count))

    parameters = JobSpec.create(cluster_count=2, lower_bounds=[0, 0], upper_bounds=9, iteration_count=1).parameters
    with (
        ThreadPoolExecutor(1) as first_executor,
        ThreadPoolExecutor(1) as second_executor,
        closing(asyncio.new_event_loop()) as loop,
    ):
        loop.set_default_executor(first_executor)
        loop.run_until_complete(ScannedRows.scan_sources([SqlSource()], parameters))
