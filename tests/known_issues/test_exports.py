"""Exports that are misjudged, because a valid one and a wrong one have the same bytes."""

import shutil

import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from coded_kmeans import InvalidInputError
from coded_kmeans.client.sources.scanned_rows import count_upload_rows
from coded_kmeans.client.sources.source_files import CountedData, open_sources
from tests.client.test_exports import FEATURES, save_ids
from tests.coordinator.support import start_cluster
from tests.support.inputs import create_parameters, read_rows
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


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="journal/bugs/zero-byte-part-is-read-as-empty.md")
def test_truncated_parquet_part_without_an_extension_is_refused(tmp_path):
    pq.write_table(pa.table(FEATURES), tmp_path / "000000_0")
    (tmp_path / "000001_0").touch()
    with pytest.raises(InvalidInputError):
        read_rows(tmp_path)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="an export of one file gives the same argument")
def test_pattern_that_matches_the_only_remaining_part_needs_a_record_count(tmp_path):
    pq.write_table(pa.table(FEATURES), tmp_path / "part-0.parquet")
    with pytest.raises(InvalidInputError):
        read_rows(CountedData(list(tmp_path.glob("part-*")), is_count_required=True))


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="a last line may lack its line break")
def test_cut_inside_the_last_number_is_refused_with_a_record_count(tmp_path):
    (path := tmp_path / "a.csv").write_text("x,y\n1,2\n3,57\n"[:-2])
    with pytest.raises(InvalidInputError):
        read_rows(CountedData(path, record_count=2))


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="different records may have equal features")
def test_files_that_overlap_in_part_are_refused(tmp_path):
    for name, content in (("a.csv", "x,y\n1,2\n3,5\n"), ("b.csv", "x,y\n3,5\n7,4\n")):
        (tmp_path / name).write_text(content)
    with pytest.raises(InvalidInputError):
        count_upload_rows(open_sources(tmp_path), create_parameters())
