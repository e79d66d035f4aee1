"""Files and directories that would otherwise yield only some of their rows."""

import bz2
import errno
import gzip
import io
import os
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from coded_kmeans import CodedKMeansError, InvalidInputError
from coded_kmeans.client.sources.source_files import open_sources


def create_parquet(row_count, seed=0, **options):
    pq.write_table(
        pa.table({"x": np.random.default_rng(seed).random(row_count)}), sink := pa.BufferOutputStream(), **options
    )
    return sink.getvalue().to_pybytes()


def create_npy(array):
    np.save(file := io.BytesIO(), array)
    return file.getvalue()


def count_rows(path):
    return sum(len(chunk) for source in open_sources(path, ["x"]) for chunk in source.read_chunks(1000))


@pytest.mark.parametrize("options", [{}, {"write_page_index": True, "row_group_size": 30}])
@pytest.mark.parametrize("row_counts", [(100, 100), (100, 7, 100), (100, 0)])
def test_concatenated_parquet_files_are_refused(tmp_path, row_counts, options):
    parts = [create_parquet(row_count, seed, **options) for seed, row_count in enumerate(row_counts)]
    (tmp_path / "a.parquet").write_bytes(parts[0])
    assert count_rows(tmp_path) == 100
    (tmp_path / "b.parquet").write_bytes(b"".join(parts))
    with pytest.raises(InvalidInputError, match="concatenation of several files"):
        count_rows(tmp_path)


@pytest.mark.parametrize(
    ("name", "message"),
    [
        ("b.npy", "data after the array"),
        ("b.parquet", "declares 0 rows"),
        ("b.csv", "valid record"),
        ("b.txt", "row 0"),
    ],
)
def test_damaged_part_with_rows_does_not_count_as_empty(tmp_path, name, message):
    np.save(path := tmp_path / "a.npy", np.zeros((0, 1)))
    contents = {
        "b.npy": path.read_bytes() + bytes(80),
        "b.parquet": create_parquet(9).replace(b"\x16\x12\x19", b"\x16\x00\x19"),  # FileMetaData.num_rows
        "b.csv": b"1,2\n3,5\nx,y\n",
        "b.txt": b"x\n\n\n",
    }
    (tmp_path / "a.csv").write_text("x\n1\n")
    (tmp_path / "c.csv").write_text("x\r\n")
    assert count_rows(tmp_path) == 1
    (tmp_path / name).write_bytes(contents[name])
    with pytest.raises(InvalidInputError, match=f"{name}.*{message}"):
        count_rows(tmp_path)


@pytest.mark.parametrize("name", [".b.parquet.tmp", ".b.csv.Xa12bC"])
def test_hidden_part_with_a_temporary_suffix_is_refused(tmp_path, name):
    (tmp_path / "a.csv").write_text("x\n1\n")
    (tmp_path / ".a.csv.swp").write_bytes(b"b0VIM 9.0" + bytes(4000) + b"1\0x\0")
    assert count_rows(tmp_path) == 1
    (tmp_path / name).write_bytes(create_parquet(5) if "parquet" in name else b"x\n2\n")
    with pytest.raises(InvalidInputError, match="hidden name"):
        count_rows(tmp_path)


def test_hidden_part_that_is_still_being_written_is_refused(tmp_path):
    (tmp_path / "a.parquet").write_bytes(create_parquet(5))
    (tmp_path / ".a.parquet.sha256").write_text("0" * 64)
    assert count_rows(tmp_path) == 5
    (tmp_path / ".b.parquet.Xa12bC").write_bytes(create_parquet(100)[:400])
    with pytest.raises(InvalidInputError, match="hidden name"):
        count_rows(tmp_path)


CSV_PART = "".join(f"{value}\n" for value in ["x", *range(1000)]).encode()
HIDDEN_PARTS = {
    ".rsync-partial/b.parquet": create_parquet(100)[:400],
    "_b.parquet": create_parquet(100)[:400],
    ".rsync-partial/b.npy": create_npy(np.zeros(100))[:400],
    ".b.csv.gz.Xa12bC": gzip.compress(CSV_PART)[:400],
    ".rsync-partial/b.csv.bz2": bz2.compress(CSV_PART)[:400],
    ".b.csv.zst.tmp": pa.compress(CSV_PART, "zstd", asbytes=True)[:400],
    ".000001_0.Xa12bC": create_parquet(100),
    ".000002_0.Xa12bC": create_parquet(100)[:400],
    ".0001_part_00.tmp": CSV_PART,
}


@pytest.mark.parametrize("name", HIDDEN_PARTS)
def test_hidden_part_of_an_interrupted_copy_is_refused(tmp_path, name):
    (tmp_path / "a.parquet").write_bytes(create_parquet(5))
    (tmp_path / name).parent.mkdir(exist_ok=True)
    (tmp_path / name).write_bytes(HIDDEN_PARTS[name])
    with pytest.raises(InvalidInputError, match="hidden name"):
        count_rows(tmp_path)


@pytest.mark.parametrize("name", [".b.parquet.Xa12bC", ".000001_0.Xa12bC", ".rsync-partial", ".env", ".a.csv.swp"])
def test_unreadable_hidden_path_is_refused_if_it_may_have_rows(tmp_path, monkeypatch, name):
    def deny_access(function):
        def call_function(path, *arguments, **options):
            if str(path).endswith(name):  # Permission bits would not apply to root.
                raise PermissionError(errno.EACCES, "Permission denied", str(path))
            return function(path, *arguments, **options)

        return call_function

    (tmp_path / "a.csv").write_text("x\n1\n")
    (Path.mkdir if name == ".rsync-partial" else Path.touch)(tmp_path / name)
    monkeypatch.setattr(os, "scandir", deny_access(os.scandir))
    monkeypatch.setattr(Path, "open", deny_access(Path.open))
    if name in (".env", ".a.csv.swp"):
        assert count_rows(tmp_path) == 1
    else:
        with pytest.raises(InvalidInputError, match="may have rows under a hidden name: Permission denied"):
            count_rows(tmp_path)


def test_hidden_files_without_rows_are_skipped(tmp_path):
    (tmp_path / "a.parquet").write_bytes(create_parquet(5))
    pq.write_table(pa.table({"file": ["a.parquet"]}), tmp_path / "_index.parquet")
    (tmp_path / "_files.csv.gz").write_bytes(gzip.compress(b"file\na.parquet\n"))
    (tmp_path / "_names.npy").write_bytes(create_npy(np.array(["x"])))
    (tmp_path / "_export.log").write_text("first rows:\nx\n1\n")
    (tmp_path / "_manifest.json").write_text('{"columns": ["x"]}')
    (tmp_path / ".a.csv.gz.md5").write_text("0" * 32)
    (tmp_path / ".a.parquet.lock").touch()
    assert count_rows(tmp_path) == 5


@pytest.mark.parametrize("name", ["region=north/data.csv", "000000_0"])
def test_file_of_an_unfinished_write_is_refused(tmp_path, name):
    (path := tmp_path / name).parent.mkdir(exist_ok=True)
    path.write_text("x\n1\n")
    assert count_rows(path) == 1
    (tmp_path / ".hive-staging_1").mkdir()
    with pytest.raises(InvalidInputError, match="still running or has failed"):
        count_rows(path)


def test_error_of_stat_is_reported_with_its_cause(tmp_path, monkeypatch):
    def get_status(path, **options):
        if str(path).endswith("day=1") and errors:
            raise errors.pop()
        return original_function(path, **options)

    (tmp_path / "day=1").mkdir()
    original_function = os.stat
    errors = [OSError(errno.EIO, "Input/output error")]
    monkeypatch.setattr(os, "stat", get_status)
    with pytest.raises(InvalidInputError, match="Input/output error") as raised:
        count_rows(tmp_path)
    assert raised.value.__cause__.errno == errno.EIO


def test_stream_is_refused_after_a_partial_read():
    def fetch_batch(index):
        if index == 1:
            raise ConnectionError
        return batch

    batch = pa.record_batch([[1.5]], ["x"])
    reader = pa.RecordBatchReader.from_batches(batch.schema, map(fetch_batch, range(3)))
    with pytest.raises((OSError, InvalidInputError)):
        count_rows(reader)
    with pytest.raises(InvalidInputError, match="pass a new stream"):
        count_rows(reader)


def test_concatenation_with_a_larger_last_part_is_refused(tmp_path):
    values = np.random.default_rng(0).random(5000)
    with (tmp_path / "rows.parquet").open("wb") as file:
        for column in (np.where(values < 0.3, 0, values), values):
            pq.write_table(pa.table({"x": column}), sink := pa.BufferOutputStream(), use_dictionary=False)
            file.write(sink.getvalue())
    with pytest.raises(InvalidInputError, match="concatenation of several files"):
        count_rows(tmp_path)


@pytest.mark.parametrize(("name", "content"), [("part-0.csv", "3,5\n"), (".part-1.csv.Xa12bC", "x,y\n3,5\n")])
def test_rows_that_are_appended_or_hidden_after_the_last_read_are_refused(tmp_path, name, content):
    (tmp_path / "part-0.csv").write_text("x,y\n1,2\n")
    sources = open_sources(tmp_path)
    (tmp_path / "_SUCCESS").touch()
    sources.check_listing()
    with (tmp_path / name).open("a") as file:
        file.write(content)
    with pytest.raises(InvalidInputError, match=name):
        sources.check_listing()


@pytest.mark.parametrize(
    "name",
    ["_temporary/0/task_1_m_0", "_temporary/0/task_1_m_0/day=1", ".spark-staging-1", "_tmp.-ext-10000", "__magic/job"],
)
def test_file_in_the_staging_directory_of_a_write_is_refused(tmp_path, name):
    (path := tmp_path / name / "part-0.npy").parent.mkdir(parents=True)
    np.save(path, np.ones((2, 2)))
    with pytest.raises(InvalidInputError, match="still running or has failed"):
        open_sources([path])


@pytest.mark.parametrize("name", ["_temporary/export", "_tmp.exports"])
def test_export_below_a_directory_with_a_temporary_name_is_read(tmp_path, name):
    (path := tmp_path / name / "part-0.npy").parent.mkdir(parents=True)
    np.save(path, np.ones((2, 2)))
    assert len(open_sources([path])) == 1


def test_error_of_a_failed_stream_quotes_no_value():
    class FailingStream:
        def __arrow_c_stream__(self, requested_schema=None):
            raise OSError("cannot parse 4711")

    with pytest.raises(CodedKMeansError, match="cannot read") as error:
        open_sources(FailingStream())
    assert "4711" not in str(error.value)


@pytest.mark.parametrize("is_array", [False, True])
def test_hidden_part_without_the_suffix_of_its_format_is_refused(tmp_path, is_array):
    (tmp_path / "part-0.csv").write_text("x,y\n1,2\n")
    with (tmp_path / ".part-1.tmp").open("wb") as file:
        np.save(file, np.ones((2, 2))) if is_array else file.write(pa.compress(b"x,y\n3,5\n", "gzip"))
    with pytest.raises(InvalidInputError, match="hidden name"):
        open_sources(tmp_path)


@pytest.mark.parametrize("content", ['{"message":"Forbidden"}', "x,"])
def test_part_with_only_a_foreign_line_is_refused_without_feature_names(tmp_path, content):
    (tmp_path / "part-0.csv").write_text("x,y\n1,2\n")
    (tmp_path / "part-1.csv").write_text("X,Y\n")
    assert len(open_sources(tmp_path)) == 1
    (tmp_path / "part-2.csv").write_text(content)
    with pytest.raises(InvalidInputError, match=r"part-2\.csv"):
        open_sources(tmp_path)
