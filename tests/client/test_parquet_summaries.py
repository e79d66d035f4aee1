"""The parts of a Parquet dataset must have the row count that its `_metadata` declares."""

import shutil
from unittest import mock

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from coded_kmeans import InvalidInputError
from coded_kmeans.client.sources import parquet_summaries
from tests.support.inputs import read_rows, write_manifest

TABLE = pa.table({"x": [1.0, 2.0], "y": [3.0, 4.0], "day": [1, 2]})
EXPECTED_ROWS = [[1, 3], [2, 4]]


@pytest.fixture(params=[None, ["day"]])
def parts(request, tmp_path):
    collector = []
    options = {"basename_template": "part.{i}.parquet", "max_rows_per_file": 1, "row_group_size": 1}
    pq.write_to_dataset(TABLE, tmp_path, request.param, metadata_collector=collector, use_threads=False, **options)
    paths = sorted(tmp_path.rglob("*.parquet"))
    pq.write_metadata(pq.read_schema(paths[0]), tmp_path / "_metadata", collector)
    return paths


@pytest.mark.parametrize("is_shell_pattern", [False, True])
@pytest.mark.parametrize("row_count", [1, 4])
def test_missing_or_stale_part_is_refused(tmp_path, parts, row_count, is_shell_pattern):
    if row_count == 1:
        parts[1].unlink()
    else:
        pq.write_table(TABLE, parts[1].with_name("part.2.parquet"))
    with pytest.raises(InvalidInputError, match=f"_metadata declares 2 rows.* have {row_count}"):
        read_rows(sorted(tmp_path.rglob("*.parquet")) if is_shell_pattern else tmp_path)


def test_complete_dataset_and_its_parts_are_read(tmp_path, parts):
    pq.write_table(TABLE.slice(0, 0), tmp_path / "empty.parquet")
    (tmp_path / ".snapshot").mkdir()
    pq.write_table(TABLE, tmp_path / ".snapshot/part.0.parquet")
    assert read_rows(tmp_path) == EXPECTED_ROWS
    (tmp_path / "README.md").write_text("text")
    (tmp_path / "current").symlink_to(".")
    assert read_rows(parts[0]) == EXPECTED_ROWS[:1]


def test_summary_with_only_a_schema_is_ignored(tmp_path, parts):
    pq.write_metadata(pq.read_schema(parts[0]), tmp_path / "_metadata")
    assert read_rows(tmp_path) == EXPECTED_ROWS


@pytest.mark.parametrize("parts", [["day"]], indirect=True)
@pytest.mark.parametrize("is_removed", [False, True])
def test_partition_is_read_whatever_happens_to_the_others(tmp_path, monkeypatch, parts, is_removed):
    if is_removed:
        shutil.rmtree(parts[1].parent)
    else:
        shutil.copytree(parts[1].parent, tmp_path / "day=3")
    monkeypatch.setattr(
        parquet_summaries, "_read_row_count", lambda path: 1 if path == parts[0] else pytest.fail(f"{path} was read")
    )
    assert read_rows(parts[0].parent) == EXPECTED_ROWS[:1]


def test_each_of_many_datasets_is_compared_only_with_its_own_inputs(tmp_path):
    paths = [tmp_path / f"day-{index}" / "part.0.parquet" for index in range(20)]
    for path in paths:
        path.parent.mkdir()
        pq.write_table(pa.table({"x": [1.0]}), path)
        pq.read_metadata(path).write_metadata_file(path.with_name("_metadata"))
    with mock.patch.object(parquet_summaries, "_is_whole_dataset", return_value=True) as comparison:
        parquet_summaries.check_parquet_summaries(paths, [])
    assert [call.args for call in comparison.call_args_list] == [(path.parent, {path}) for path in paths]


@pytest.mark.parametrize("name", ["README", "docs/schema.md"])
@pytest.mark.parametrize("stem", ["part", "data"])
def test_other_file_does_not_disable_the_row_count(tmp_path, name, stem):
    collector = []
    for index in range(3):
        pq.write_table(TABLE, tmp_path / f"{stem}-{index}.parquet", metadata_collector=collector)
    pq.write_metadata(TABLE.schema, tmp_path / "_metadata", collector)
    (tmp_path / f"{stem}-1.parquet").unlink()
    (tmp_path / name).parent.mkdir(exist_ok=True)
    (tmp_path / name).write_text("nightly export")
    with pytest.raises(InvalidInputError, match=r"_metadata declares 6 rows.* have 4"):
        read_rows(sorted(tmp_path.glob("*.parquet")))


@pytest.mark.parametrize("stem_length", [1, 16, 119, 120, 200])
def test_stale_part_in_place_of_a_missing_one_is_refused(tmp_path, stem_length):
    collector = []
    pq.write_table(TABLE, path := tmp_path / f"{'a' * stem_length}.parquet", metadata_collector=collector)
    collector[0].set_file_path(path.name)
    pq.write_metadata(TABLE.schema, tmp_path / "_metadata", collector)
    assert read_rows(tmp_path) == EXPECTED_ROWS
    path.rename(tmp_path / "stale.parquet")
    with pytest.raises(InvalidInputError, match=f"{path.name} is missing"):
        read_rows(tmp_path)


@pytest.mark.parametrize("parts", [["day"]], indirect=True)
def test_stale_part_of_a_selected_partition_is_refused(parts):
    shutil.copy(parts[0], parts[0].with_name("stale.parquet"))
    with pytest.raises(InvalidInputError, match=r"does not list .*stale\.parquet"):
        read_rows(parts[0].parent)
    assert read_rows(parts[1].parent) == EXPECTED_ROWS[1:]


def test_manifest_replaces_an_outdated_summary(tmp_path, parts):
    parts[0].unlink()
    write_manifest(tmp_path, 1)
    assert read_rows(tmp_path) == read_rows(parts[1:]) == EXPECTED_ROWS[1:]


def write_dataset(directory, table, name):
    collector = []
    pq.write_table(table, directory / name, metadata_collector=collector, store_schema=False)
    collector[0].set_file_path(name)
    pq.write_metadata(table.schema, directory / "_metadata", collector, store_schema=False)


def test_statistics_are_not_read_as_part_names(tmp_path):
    """A `Statistics.min` of a string has the same Thrift encoding as a `file_path`."""
    write_dataset(
        tmp_path, TABLE.append_column("source", pa.array([b"ledger.parquet"] * 2, pa.binary(14))), "a.parquet"
    )
    content = (tmp_path / "_metadata").read_bytes()
    # fastparquet writes the deprecated fields max (1) and min (2) before null_count (3). pyarrow omits them.
    null_count = b"\x36\x00\x28\x0eledger.parquet"
    assert content.count(null_count) == 1
    footer = content[4:-8].replace(null_count, b"\x18\x0eledger.parquet" * 2 + b"\x16" + null_count[1:])
    (tmp_path / "_metadata").write_bytes(b"PAR1" + footer + len(footer).to_bytes(4, "little") + b"PAR1")
    assert pq.read_metadata(tmp_path / "_metadata").row_group(0).column(3).statistics.min == b"ledger.parquet"
    assert read_rows(tmp_path) == EXPECTED_ROWS


def test_renamed_part_without_an_extension_is_refused(tmp_path):
    write_dataset(tmp_path, TABLE, "000000_0")
    (tmp_path / "000000_0").rename(tmp_path / "000001_0")
    with pytest.raises(InvalidInputError, match="000000_0 is missing"):
        read_rows(tmp_path)


def test_damaged_column_metadata_does_not_abort_the_process(tmp_path):
    write_dataset(tmp_path, TABLE, "part.parquet")
    content = (tmp_path / "_metadata").read_bytes()
    # Making column x required contradicts its definition level histogram.
    optional_field = b"\x25\x02\x18\x01x"
    assert content.count(optional_field) == 1
    (tmp_path / "_metadata").write_bytes(content.replace(optional_field, b"\x25\x00\x18\x01x"))
    with pytest.raises(InvalidInputError, match="_metadata: the file is damaged"):
        read_rows(tmp_path)


@pytest.mark.parametrize("parts", [["day"]], indirect=True)
def test_selected_part_must_have_its_declared_row_count(parts):
    pq.write_table(TABLE.drop_columns("day"), parts[0])
    with pytest.raises(InvalidInputError, match=r"_metadata declares 1 rows for .*day=1.*, which has 2"):
        read_rows(parts[0].parent)


@pytest.mark.parametrize("parts", [["day"]], indirect=True)
def test_unreadable_partition_disables_no_check_of_another(parts, monkeypatch):
    monkeypatch.setattr(parquet_summaries, "_is_whole_dataset", mock.Mock(side_effect=PermissionError))
    assert read_rows(parts[0].parent) == EXPECTED_ROWS[:1]
    shutil.copy(parts[0], parts[0].with_name("stale.parquet"))
    with pytest.raises(InvalidInputError, match="does not list"):
        read_rows(parts[0].parent)
