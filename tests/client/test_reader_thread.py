"""Each pass over a caller's RowSource runs on one thread."""

import sqlite3
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import numpy as np
import pytest

from coded_kmeans import JobSpec
from coded_kmeans.client.scoring import read_blocks
from coded_kmeans.client.sources.scanned_rows import UploadScan, read_quantized_chunks

PARAMETERS = JobSpec.create(cluster_count=2, lower_bounds=[0, 0], upper_bounds=9, iteration_count=1).parameters
PASSES = {
    "first pass": lambda source: UploadScan([source], PARAMETERS).read_chunks(),
    "second pass": lambda source: read_quantized_chunks([source], PARAMETERS),
    "verification": lambda source: next(read_blocks([source], PARAMETERS, None)),
}


class SqlSource:
    name = "query"

    def __init__(self, *queries):
        self.queries, self.thread, self.is_closed = queries, None, False

    def read_chunks(self, row_count):
        self.thread, connection = threading.current_thread(), sqlite3.connect(":memory:")
        try:
            for query in self.queries:
                yield np.array(connection.execute(query).fetchall() * row_count)
        finally:
            connection.close()
            self.is_closed = True

    def check_cleanup(self):
        self.thread.join(60)
        assert self.is_closed
        assert not self.thread.is_alive()


@pytest.mark.parametrize("start_pass", PASSES.values(), ids=PASSES)
@pytest.mark.parametrize("is_abandoned", [False, True])
def test_row_source_is_iterated_and_closed_on_one_thread(start_pass, is_abandoned):
    source = SqlSource("select 1, 2", "select 3, 4")
    with ThreadPoolExecutor(1) as executor, closing(start_pass(source)) as chunks:
        executor.submit(next, chunks).result()
        assert is_abandoned or len(list(chunks)) == 1
    source.check_cleanup()


def test_exception_of_a_row_source_reaches_the_consumer():
    source = SqlSource("select 1, 2", "select * from missing")
    with pytest.raises(sqlite3.OperationalError, match="no such table"):
        list(read_quantized_chunks([source], PARAMETERS))
    source.check_cleanup()


def test_row_source_is_read_directly_if_no_thread_can_start(monkeypatch):
    def refuse_start(_):
        raise RuntimeError("can't create new thread at interpreter shutdown")

    with monkeypatch.context() as patch:
        patch.setattr(threading.Thread, "start", refuse_start)
        assert len(list(read_quantized_chunks([SqlSource("select 1, 2")], PARAMETERS))) == 1
