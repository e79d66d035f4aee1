"""A caller's own RowSource."""

import asyncio
import sqlite3
from contextlib import closing

import numpy as np
import pytest

from coded_kmeans import JobSpec
from coded_kmeans.client.sources.scanned_rows import ScannedRows


@pytest.mark.xfail(strict=True, raises=sqlite3.ProgrammingError, reason="journal/bugs/row-source-changes-threads.md")
def test_row_source_with_a_connection_of_the_calling_thread_is_read():
    class SqlSource:
        name = "query"

        def read_chunks(self, row_count):
            yield np.array(connection.execute("select 1, 2").fetchmany(row_count))

    parameters = JobSpec.create(cluster_count=2, lower_bounds=[0, 0], upper_bounds=9, iteration_count=1).parameters
    with closing(sqlite3.connect(":memory:")) as connection:
        asyncio.run(ScannedRows.scan_sources([SqlSource()], parameters))
