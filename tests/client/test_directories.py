"""The order of a directory's files, and directories whose files are not simply the table."""

import os

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from coded_kmeans import InvalidInputError
from coded_kmeans.client.sources.source_files import get_default_name
from tests.support.inputs import EXPECTED_ROWS, NAMES, read_rows


def test_directory_order_and_refusals(tmp_path):
    for name, value in {"part-2.csv": 4, "part-10.csv": 3, "a/z.csv": 2, "B.csv": 1, ".git/a.csv": 9}.items():
        (tmp_path / name).parent.mkdir(exist_ok=True)
        (tmp_path / name).write_text(f"x,y\n{value},0\n")
    (tmp_path / "_SUCCESS").touch()
    (tmp_path / "empty.csv").write_text("x,y\n")
    assert [x for x, _ in read_rows(tmp_path)] == [1, 2, 3, 4]
    assert [x for x, _ in read_rows([tmp_path / "part-2.csv", tmp_path / "a"])] == [4, 2]
    assert get_default_name([tmp_path / "part-2.csv", f"{tmp_path}/a/"]) == "part-2.csv+a"
    with pytest.raises(InvalidInputError, match="same file"):
        read_rows([tmp_path, tmp_path / "B.csv"])
    (tmp_path / "swapped.csv").write_text("y,x\n0,5\n")
    assert read_rows(tmp_path)[-1] == [5, 0]
    with pytest.raises(InvalidInputError, match="names or order of their columns"):
        read_rows(tmp_path, ())
    (tmp_path / "rows.xlsx").touch()
    with pytest.raises(InvalidInputError, match=r"rows\.xlsx: unsupported"):
        read_rows(tmp_path)


def write_directory(directory, extra_files):
    """Write one Parquet file of EXPECTED_ROWS. Return its path."""
    path = directory / "data" / "day=1" / "part-0.parquet"
    path.parent.mkdir(parents=True)
    pq.write_table(pa.table(list(zip(*EXPECTED_ROWS, strict=True)), names=NAMES), path)
    for name, content in extra_files.items():
        (directory / name).parent.mkdir(parents=True, exist_ok=True)
        (directory / name).write_text(content)
    return path


@pytest.mark.parametrize(
    ("marker", "message"),
    [
        ("_delta_log/00000000000000000000.json", "Delta Lake"),
        (".hoodie/hoodie.properties", "Hudi"),
        ("metadata/00001-a.metadata.json", "Iceberg"),
        ("snapshot/snapshot-1", "Paimon"),
        ("_spark_metadata/0", "Spark streaming"),
        ("data/_temporary/0/part-1.parquet", "still running or has failed"),
        ("data/.spark-staging-1/part-1.parquet", "still running or has failed"),
        ("data/day=1/.part-1.inprogress.a", "still running or has failed"),
        ("data/day=1/_started_12", "still running or has failed"),
        ("data/day=1/_committed_12", "overwritten Databricks output"),
    ],
)
def test_table_is_refused_from_its_root_a_partition_a_file_and_a_link(tmp_path, marker, message):
    path = write_directory(tmp_path / "[table]", {marker: '{"added": [], "removed": ["part-0.parquet"]}'})
    (tmp_path / "link").symlink_to(path.parent)
    (tmp_path / "links").mkdir()
    (tmp_path / "links" / "a.parquet").symlink_to(path)
    for data in (tmp_path, *path.parents[:3], [path], tmp_path / "link", tmp_path / "links"):
        with pytest.raises(InvalidInputError, match=message):
            read_rows(data)


@pytest.mark.parametrize(
    ("marker", "message"),
    [
        ("delta_0000002_0000002_0000/bucket_00000", "transactional Hive table"),
        ("_transactions/1.txn", "unknown table format"),
        ("_day=2/part-0.csv", "partition with a hidden name"),
        ("part-1.parquet._COPYING_", "unsupported file type"),
        ("part-1.parquet", "not a valid .parquet file"),
        ("README", "are missing"),
    ],
)
def test_directory_with_other_content_is_refused(tmp_path, marker, message):
    write_directory(tmp_path, {marker: "text"})
    with pytest.raises(InvalidInputError, match=message):
        read_rows(tmp_path)


def test_finished_output_without_extensions_is_read(tmp_path):
    names = ["_SUCCESS", "_started_1", "_committed_1", "_metadata", ".part-0.crc", "__pycache__/a.pyc"]
    files = dict.fromkeys(names, '{"removed": ["vacuumed.parquet"]}') | {"text-0000": "x,y\n7,8\n"}
    path = write_directory(tmp_path, files)
    path.rename(path.with_name("000000_0"))
    assert read_rows(tmp_path) == [*EXPECTED_ROWS, [7, 8]]


def test_pipe_is_refused_without_being_opened(tmp_path):
    os.mkfifo(tmp_path / "rows")
    with pytest.raises(InvalidInputError, match="unsupported file type"):
        read_rows(tmp_path)
