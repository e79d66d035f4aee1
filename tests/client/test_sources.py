import io
import json
import os
import subprocess
import sys
from decimal import Decimal

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from coded_kmeans.client.sources.formats import open_source
from coded_kmeans.errors import InvalidInputError

ROWS = np.arange(30).reshape(10, 3)


def assert_rows_equal(source, expected, chunk_row_counts=(1, 3, 5, 10, 11)):
    for row_count in chunk_row_counts:
        chunks = list(source.read_chunks(row_count))
        assert all(len(chunk) == row_count for chunk in chunks[:-1])
        assert 1 <= len(chunks[-1]) <= row_count
        np.testing.assert_array_equal(np.concatenate(chunks), expected)


def assert_refused(path, message):
    with pytest.raises(InvalidInputError, match=message) as error:
        list(open_source(path).read_chunks(1000))
    assert str(error.value).startswith(f"{path}: ")


def serialize_npy(array, version=None):
    buffer = io.BytesIO()
    np.lib.format.write_array(buffer, array, version)
    return buffer.getvalue()


def serialize_parquet(columns, **options):
    buffer = io.BytesIO()
    pq.write_table(pa.table(columns), buffer, **options)
    return buffer.getvalue()


def test_arrays_and_sources_are_accepted():
    source = open_source(ROWS)
    assert_rows_equal(source, ROWS)
    assert open_source(source) is source
    assert_rows_equal(open_source(ROWS[:, 1]), ROWS[:, 1:2])


@pytest.mark.parametrize("data", [[[1.0]], np.zeros((0, 2)), np.array(["a"]), np.ma.masked_equal(ROWS, 4)])
def test_invalid_in_memory_data_is_refused(data):
    with pytest.raises(InvalidInputError):
        open_source(data)


@pytest.mark.parametrize("order", ["C", "F"])
@pytest.mark.parametrize("dtype", ["?", "i1", ">u2", "i8", "f2", ">f4", "f8", "g"])
def test_npy_dtypes_byte_orders_and_memory_orders(tmp_path, dtype, order):
    np.save(tmp_path / "a.npy", ROWS.astype(dtype, order=order))
    assert_rows_equal(open_source(str(tmp_path / "a.npy")), ROWS.astype(dtype))


@pytest.mark.parametrize("version", [(1, 0), (2, 0), (3, 0)])
def test_npy_versions_with_one_dimension(tmp_path, version):
    path = tmp_path / "données [1].NPY"
    path.write_bytes(serialize_npy(ROWS[:, 0], version))
    assert_rows_equal(open_source(path), ROWS[:, :1])


INVALID_FILES = {
    "missing.npy": (None, "No such file"),
    "missing.parquet": (None, "No such file"),
    "text.xlsx": (b"1,2\n", "unsupported file type"),
    "zero_bytes.npy": (b"", "not a .npy file"),
    "text.npy": (b"1,2,3,4,5,6\n", "not a .npy file"),
    "truncated_header.npy": (serialize_npy(ROWS)[:40], "not a .npy file"),
    "damaged_header.npy": (serialize_npy(ROWS).replace(b"}", b"("), "not a .npy file"),
    "truncated.npy": (serialize_npy(ROWS)[:-1], "is truncated"),
    "concatenated.npy": (serialize_npy(ROWS) * 2, "data after the array"),
    "no_rows.npy": (serialize_npy(ROWS[:0]), "empty: 0 rows"),
    "three_dimensions.npy": (serialize_npy(np.zeros((2, 2, 2))), "1-D or 2-D"),
    "scalar.npy": (serialize_npy(np.array(1.0)), "1-D or 2-D"),
    "objects.npy": (serialize_npy(ROWS.astype(object)), "dtype object"),
    "complex.npy": (serialize_npy(ROWS.astype(complex)), "dtype complex128"),
    "zero_bytes.parquet": (b"", "not a valid .parquet file"),
    "truncated.parquet": (serialize_parquet({"x": [1.0]})[:-9], "not a valid .parquet file"),
    "no_rows.parquet": (serialize_parquet({"x": np.zeros(0)}), "empty: 0 rows"),
    "strings.parquet": (serialize_parquet({"x": [1], "city": ["a"]}), "column 1 .*'city'.*non-numeric type string"),
    "null.parquet": (serialize_parquet({"x": [1] * 9001, "y": [1] * 9000 + [None]}), "row 9000, column 1 .*'y'.*null"),
}


@pytest.mark.parametrize("name", INVALID_FILES)
def test_invalid_file_is_named_with_the_cause(tmp_path, name):
    content, message = INVALID_FILES[name]
    if content is not None:
        (tmp_path / name).write_bytes(content)
    assert_refused(tmp_path / name, message)


@pytest.mark.parametrize("name", ["a.npy", "a.parquet"])
def test_directory_is_refused(tmp_path, name):
    (tmp_path / name).mkdir()
    assert_refused(tmp_path / name, "(?i)is a directory")


def test_truncation_during_a_pass_is_detected(tmp_path):
    np.save(tmp_path / "a.npy", np.zeros(100_000))
    chunks = open_source(tmp_path / "a.npy").read_chunks(1000)
    next(chunks)
    os.truncate(tmp_path / "a.npy", 400_000)
    with pytest.raises(InvalidInputError, match="truncated while"):
        list(chunks)


def test_parquet_chunks_span_row_groups(tmp_path):
    rows = np.random.default_rng(0).normal(size=(20_000, 2))
    (tmp_path / "a.parquet").write_bytes(serialize_parquet({"b": rows[:, 0], "a": rows[:, 1]}, row_group_size=777))
    assert_rows_equal(open_source(tmp_path / "a.parquet"), rows, (100, 9999, 20_000, 50_000))


@pytest.mark.parametrize(
    ("index_columns", "expected"), [(["id"], [[1.5, 3, 1, 2.25]]), ([{"kind": "range"}], [[1.5, 7, 3, 1, 2.25]])]
)
def test_parquet_numeric_types_and_pandas_index(tmp_path, index_columns, expected):
    columns = {"a": np.array([1.5], "f2"), "id": [7], "b": np.array([3], "u1"), "c": [True], "d": [Decimal("2.25")]}
    table = pa.table(columns, metadata={"pandas": json.dumps({"index_columns": index_columns})})
    pq.write_table(table, tmp_path / "a.parquet")
    assert_rows_equal(open_source(tmp_path / "a.parquet"), expected)


def test_parquet_page_checksum_is_verified(tmp_path):
    content = bytearray(serialize_parquet({"x": np.random.default_rng(0).random(1000)}, write_page_checksum=True))
    content[2000] ^= 1
    (tmp_path / "a.parquet").write_bytes(content)
    assert_refused(tmp_path / "a.parquet", "checksum")


MEMORY_SCRIPT = """
import sys, psutil
from coded_kmeans.client.sources.formats import open_source
source, process = open_source(sys.argv[1]), psutil.Process()
initial_bytes = process.memory_info().rss
print(max(process.memory_info().rss for _ in source.read_chunks(10_000)) - initial_bytes, "pyarrow" in sys.modules)
"""


@pytest.mark.parametrize("name", ["C.npy", "F.npy", "one_row_group.parquet"])
def test_resident_memory_is_independent_of_file_size(tmp_path, name):
    path, rows = tmp_path / name, np.random.default_rng(0).random((12_000_000, 4))
    if path.suffix == ".npy":
        np.save(path, np.asarray(rows, order=path.stem))
    else:
        pq.write_table(pa.table(dict(zip("abcd", rows.T, strict=True))), path, row_group_size=len(rows))
    growth, has_pyarrow = subprocess.check_output([sys.executable, "-c", MEMORY_SCRIPT, path], text=True).split()
    path.unlink()
    assert int(growth) < rows.nbytes / 3
    assert has_pyarrow == str(path.suffix == ".parquet")
