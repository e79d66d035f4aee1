"""Exports that are misjudged, because a valid one and a wrong one have the same bytes."""

import shutil

import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from coded_kmeans import InvalidInputError
from tests.client.test_exports import FEATURES, save_ids
from tests.coordinator.support import start_cluster
from tests.support.inputs import read_rows
from tests.unattended.test_participate import participate_under_new_key_and_name


@pytest.mark.xfail(strict=True, raises=InvalidInputError, reason="journal/bugs/range-index-ids-are-refused.md")
def test_consecutive_ids_of_a_pandas_index_are_read_from_parquet(tmp_path):
    for name, values in (("a.parquet", [1.0, 2.0]), ("reordered.parquet", [2.0, 1.0])):
        frame = pd.DataFrame({"x": values, "y": 0}, pd.RangeIndex(1000, 1002, name="id"))
        pq.write_table(pa.Table.from_pandas(frame).sort_by("x"), tmp_path / name)
    assert (tmp_path / "a.parquet").read_bytes() == (tmp_path / "reordered.parquet").read_bytes()
    assert save_ids(tmp_path / "a.parquet", tmp_path) == [1000, 1001]


@pytest.mark.xfail(strict=True, raises=InvalidInputError, reason="journal/bugs/lost-key-refuses-dated-names.md")
def test_withdrawal_under_a_lost_key_refuses_no_other_rows_with_a_new_name(monkeypatch):
    with start_cluster() as cluster:
        participate_under_new_key_and_name(cluster, monkeypatch, withdrawing_holder="a")


@pytest.mark.xfail(strict=True, raises=InvalidInputError, reason="a pattern over an incomplete dataset gives this path")
def test_only_partition_that_still_has_files_is_read(tmp_path):
    collector = []
    pq.write_to_dataset(pa.table(FEATURES | {"day": [1, 2]}), tmp_path, ["day"], metadata_collector=collector)
    pq.write_metadata(pa.table(FEATURES).schema, tmp_path / "_metadata", collector)
    next((tmp_path / "day=1").iterdir()).unlink()
    assert len(read_rows(tmp_path / "day=2")) == 1


@pytest.mark.xfail(
    strict=True, raises=InvalidInputError, reason="journal/bugs/partition-is-refused-for-other-partitions.md"
)
def test_partitions_stay_readable_when_the_only_other_one_is_deleted(tmp_path):
    table, collector = pa.table({"x": [1.0, 2.0, 4.0], "y": [3.0, 4.0, 5.0], "day": [1, 2, 3]}), []
    pq.write_to_dataset(table, tmp_path, ["day"], metadata_collector=collector)
    pq.write_metadata(table.drop_columns("day").schema, tmp_path / "_metadata", collector)
    shutil.rmtree(tmp_path / "day=1")
    assert len(read_rows([tmp_path / "day=2", tmp_path / "day=3"])) == 2


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="a shorter export has the same bytes")
def test_directory_without_a_record_count_that_has_lost_a_part_is_refused(tmp_path):
    for name in ("part-0.parquet", "part-1.parquet"):
        pq.write_table(pa.table(FEATURES), tmp_path / name)
    (tmp_path / "part-1.parquet").unlink()
    with pytest.raises(InvalidInputError):
        read_rows(tmp_path)
