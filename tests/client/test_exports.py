"""Every record of an export is read once and with its own id, or the export is refused with the cause."""

import bz2
import json
import struct
import uuid
from datetime import date, datetime

import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from coded_kmeans import CsvFiles, FeatureTransform, InvalidInputError, JobSpec
from coded_kmeans.client.center_estimates import Predictor
from coded_kmeans.client.score_tables import create_score_tables, write_score_tables
from coded_kmeans.client.scoring import Scorer
from coded_kmeans.client.sources.csv import records as csv_records
from coded_kmeans.client.sources.scanned_rows import count_upload_rows
from coded_kmeans.client.sources.source_files import open_job_sources, open_sources
from tests.support.inputs import NAMES, read_rows

FEATURES = {"x": [1.0, 2.0], "y": [0, 1]}
UUIDS = [uuid.UUID(int=1), uuid.UUID(int=2)]


def create_parameters(**options):
    return JobSpec.create(
        cluster_count=1, feature_names=NAMES, lower_bounds=0, upper_bounds=9, iteration_count=1, **options
    ).parameters


def write_files(directory, contents):
    for name, content in contents.items():
        (directory / name).parent.mkdir(parents=True, exist_ok=True)
        (directory / name).write_text(content)


def score_rows(data, id_column="id"):
    parameters = create_parameters()
    return Scorer(parameters, np.zeros((1, 2), np.int64)).score_sources(open_job_sources(data, parameters), id_column)


def save_ids(data, directory, id_column="id"):
    """Return the first column of the saved scores."""
    predictor = Predictor(create_parameters(), np.zeros((1, 2), np.int64), [])
    predictions = map(predictor.predict_labels, score_rows(data, id_column))
    write_score_tables(create_score_tables(predictions, np.ones(1), id_column, {}), directory / "out")
    return pq.read_table(directory / "out").column(0).to_pylist()


@pytest.mark.parametrize("feature_names", [NAMES, ()])
@pytest.mark.parametrize(
    "name", ["_NULL_/b.csv", "__DEFAULT_PARTITION__/1/b.csv", "__EMPTY__/000000_0", ".net/b.csv", "_other.csv", ".csv"]
)
def test_rows_under_a_hidden_name_are_refused(tmp_path, name, feature_names):
    write_files(tmp_path, {"a.csv": "x,y\n1,2\n", name: "x,y\n3,4\n"})
    with pytest.raises(InvalidInputError, match=rf"{name}.* hidden name"):
        read_rows(tmp_path, feature_names)


@pytest.mark.parametrize("feature_names", [NAMES, ()])
def test_hidden_markers_and_the_copies_of_tools_are_skipped(tmp_path, feature_names):
    copies = dict.fromkeys(["a.csv", ".ipynb_checkpoints/a.csv", ".snapshot/0/a.csv", "__MACOSX/._a.csv"], "x,y\n1,2\n")
    write_files(tmp_path, copies | {"_manifest.csv": "file,size\na.csv,8\n", "._a.csv": "\0\5", "_SUCCESS": ""})
    pq.write_table(pa.table(FEATURES), tmp_path / "_metadata")
    assert read_rows(tmp_path, feature_names) == [[1, 2]]


@pytest.mark.parametrize(
    ("numbers", "message"), [((0, 1), None), ((0,), "lists part-1.* is missing"), ((0, 1, 2), "does not list part-2")]
)
def test_files_must_agree_with_their_commit_marker(tmp_path, numbers, message):
    markers = {
        "_committed_6": {"added": ["part-0-tid-6-a.csv"]},
        "_committed_7": {"added": ["part-0-tid-7-a.csv", "part-1-tid-7-a.csv"], "removed": ["part-0-tid-6-a.csv"]},
    }
    write_files(tmp_path, {name: json.dumps(marker) for name, marker in markers.items()})
    write_files(tmp_path, {f"part-{number}-tid-7-a.csv": f"x,y\n{number},0\n" for number in numbers})
    if message is None:
        assert read_rows(tmp_path) == [[0, 0], [1, 0]]
    else:
        with pytest.raises(InvalidInputError, match=message):
            read_rows(tmp_path)


def test_ordinary_names_are_no_table_markers(tmp_path):
    names = ["snapshot/snapshot-2027-01-08.csv", "metadata/accounts.metadata.json", "e/delta_20270107_20270108/a.csv"]
    write_files(tmp_path, dict.fromkeys(names, "x,y\n1,2\n"))
    assert read_rows(tmp_path / "e") == [[1, 2]]


@pytest.mark.timeout(60)
def test_symbolic_link_cycles_are_refused(tmp_path):
    for name in ("current", "latest"):
        (tmp_path / name).symlink_to(".")
    with pytest.raises(InvalidInputError, match="cycle"):
        read_rows(tmp_path)


@pytest.mark.parametrize("suffix", ["gz", "zst", "bz2"])
def test_compressed_part_of_0_bytes_is_truncated(tmp_path, suffix):
    write_files(tmp_path, {"a.csv": "x,y\n1,2\n", f"b.csv.{suffix}": ""})
    with pytest.raises(InvalidInputError, match="truncated"):
        read_rows(tmp_path)


@pytest.mark.parametrize(("suffix", "codec"), [("gz", "gzip"), ("bz2", None)])
def test_no_flipped_bit_of_a_later_stream_removes_rows(tmp_path, suffix, codec):
    first, second = (
        pa.compress(text, codec, asbytes=True) if codec else bz2.compress(text) for text in (b"x,y\n1,2\n", b"3,5\n")
    )
    path, refusal_count = tmp_path / f"a.csv.{suffix}", 0
    for index, bit in [(0, 0), *((index, 1) for index in range(len(second)))]:
        path.write_bytes(first + second[:index] + bytes([second[index] ^ bit]) + second[index + 1 :])
        try:
            assert read_rows(path) == [[1, 2], [3, 5]]
        except InvalidInputError:
            assert bit
            refusal_count += 1
    assert refusal_count > len(second) // 2


@pytest.mark.parametrize("transforms", [(), (FeatureTransform(scale=2.0),) * 2])
def test_masked_values_of_a_row_source_are_refused(transforms):
    class MaskedSource:
        name = "masked"

        def read_chunks(self, row_count):
            yield np.ma.masked_equal([[1.0, 2.0], [3.0, 4.0]], 3)

    with pytest.raises(InvalidInputError, match="masked values"):
        count_upload_rows([MaskedSource()], create_parameters(transforms=transforms))
    with pytest.raises(InvalidInputError, match="masked values"):
        list(score_rows(MaskedSource(), None))


@pytest.mark.parametrize(
    ("ids", "expected"),
    [
        (pl.Series(UUIDS), UUIDS),
        (pl.Series(["a", "b"], dtype=pl.Categorical), ["a", "b"]),
        (pl.Series([{"bank": "a"}, {"bank": "b"}]), [{"bank": "a"}, {"bank": "b"}]),
        (pl.Series([10**30, None], dtype=pl.Int128), [str(10**30), None]),
    ],
)
def test_ids_of_a_polars_frame_are_saved(tmp_path, ids, expected):
    assert save_ids(pl.DataFrame(FEATURES | {"id": ids}), tmp_path) == expected


@pytest.mark.parametrize(
    ("values", "dtype"),
    [([-(2**127), 74123456789012345678901], pl.Int128), ([0, 2**128 - 2], pl.UInt128), ([None, -1], pl.Int128)],
)
def test_128_bit_ids_of_a_parquet_file_are_saved_as_text(tmp_path, values, dtype):
    paths = [tmp_path / "a.parquet", tmp_path / "b.parquet"]
    columns = FEATURES | {"id": ["a", "b"], "nested": [{"p": 1, "q": 2}] * 2}
    pl.DataFrame(columns | {"Large": pl.Series(values, dtype=dtype)}).write_parquet(paths[0])
    pl.DataFrame(columns | {"large": [7, -8]}).write_parquet(paths[1])
    assert save_ids(paths[0], tmp_path) == ["a", "b"]
    assert save_ids(paths, tmp_path, "large") == [None if each is None else str(each) for each in [*values, 7, -8]]


@pytest.mark.parametrize(
    "change_frame",
    [
        lambda frame: frame.set_index(pd.RangeIndex(1, 3, name="id")).drop(columns="id"),
        lambda frame: frame.set_index("id", drop=False),
        lambda frame: frame[["id", "note", "x", "y", "note"]],
        lambda frame: frame.astype({"y": pd.SparseDtype(int, 0)}),
    ],
)
def test_ordinary_pandas_frame_is_scored(tmp_path, change_frame):
    assert save_ids(change_frame(pd.DataFrame(FEATURES | {"id": [1, 2], "note": [1, "a"]})), tmp_path) == [1, 2]


def test_masked_value_in_a_vector_column_is_refused():
    frame = pd.DataFrame({"vector": [np.ma.array([3.0, 4.0]), np.ma.array([1.0, 2.0], mask=[False, True])]})
    assert next(open_sources(frame[:1])[0].read_chunks(10)).tolist() == [[3, 4]]
    with pytest.raises(InvalidInputError, match="non-numeric"):
        open_sources(frame)


@pytest.mark.parametrize("subtype", [int, bool, np.uint8, float])
def test_fill_value_of_a_sparse_pandas_column_is_a_null(subtype):
    column = pd.arrays.SparseArray([1, np.nan, 0], dtype=pd.SparseDtype(subtype, np.nan))
    (source,) = open_sources(pd.DataFrame({"x": column}), ["x"], nullable_indexes={0})
    np.testing.assert_array_equal(next(source.read_chunks(10)), [[1], [np.nan], [0]])


@pytest.mark.parametrize(
    "parts",
    [
        [pa.array(["a", "b"]), pa.array(["c", "d"], pa.large_string()), pa.array(["e", "f"]).dictionary_encode()],
        [pa.array([1, 2], pa.int32()), pa.array([2**40, 4])],
    ],
)
def test_parts_may_store_their_ids_in_different_widths(tmp_path, parts):
    paths = [tmp_path / f"{index}.parquet" for index in range(len(parts))]
    for path, ids in zip(paths, parts, strict=True):
        pq.write_table(pa.table(FEATURES | {"id": ids}), path)
    assert save_ids(paths, tmp_path) == [each for ids in parts for each in ids.to_pylist()]


def test_block_of_categorical_ids_does_not_carry_every_category(tmp_path):
    ids = pa.array(10**15 + np.arange(row_count := 2**18)).cast(pa.string())
    table = pa.table({"id": ids.dictionary_encode(), "x": np.zeros(row_count), "y": np.zeros(row_count)})
    pq.write_table(table, tmp_path / "a.parquet")
    assert max(block.ids.nbytes for block in score_rows(tmp_path / "a.parquet")) < ids.nbytes / 2


@pytest.mark.parametrize("id_type", [pa.decimal128(38, 0), pa.float32()])
def test_ids_are_never_converted_to_another_floating_point_type(tmp_path, id_type):
    for index, each in enumerate([id_type, pa.float64()]):
        pq.write_table(pa.table(FEATURES | {"id": pa.array([1, 2], each)}), tmp_path / f"{index}.parquet")
    with pytest.raises(InvalidInputError, match="type differs"):
        list(score_rows(tmp_path))


def test_hidden_file_with_a_vector_column_is_refused(tmp_path):
    for name in ("a.parquet", "_NULL_.parquet"):
        pq.write_table(pa.table({"vector": [[1.0, 2.0]]}), tmp_path / name)
    with pytest.raises(InvalidInputError, match="hidden name"):
        read_rows(tmp_path, ())


@pytest.mark.parametrize("column_name", ["ID", b"id"])
def test_index_does_not_replace_a_column(tmp_path, column_name):
    frame = pd.DataFrame(FEATURES | {column_name: [7, 8]}, pd.RangeIndex(2, name="id"))
    assert save_ids(frame, tmp_path) == [7, 8]


def create_object_frame(library, columns):
    if library is pd:
        return pd.DataFrame({name: pd.Series(values, dtype=object) for name, values in columns.items()})
    return pl.DataFrame([pl.Series(name, values, pl.Object) for name, values in columns.items()])


@pytest.mark.parametrize("library", [pd, pl])
@pytest.mark.parametrize("float_type", [np.float16, np.longdouble])
def test_float_objects_beside_integers_keep_their_fractions(library, float_type):
    frame = create_object_frame(library, {"x": [3, float_type(1.5)], "y": [0, 1]})
    (source,) = open_job_sources(frame, create_parameters())
    assert next(source.read_chunks(2)).tolist() == [[3, 0], [1.5, 1]]


@pytest.mark.parametrize("float_type", [np.float16, np.longdouble])
def test_float_arrays_beside_integer_lists_keep_their_fractions(float_type):
    frame = pd.DataFrame({"vector": [np.array([1.5, 1], float_type), [3, 0]]})
    (source,) = open_job_sources(frame, create_parameters())
    assert next(source.read_chunks(2)).tolist() == [[1.5, 1], [3, 0]]


@pytest.mark.parametrize("library", [pd, pl])
@pytest.mark.parametrize("other_id", [datetime(2027, 1, 2, 3, 4), 7])
def test_id_objects_beside_dates_become_text(tmp_path, library, other_id):
    frame = create_object_frame(library, {"id": [date(2027, 1, 2), other_id], **FEATURES})
    assert save_ids(frame, tmp_path) == ["2027-01-02", str(other_id)]


@pytest.mark.parametrize("options", [{}, {"index": False}, {"quoting": 1, "encoding": "utf-8-sig", "sep": ";"}])
@pytest.mark.parametrize("block_bytes", [100, 10_000])
def test_repeated_header_of_numeric_names_is_refused(tmp_path, monkeypatch, options, block_bytes):
    monkeypatch.setattr(csv_records, "BLOCK_BYTES", block_bytes)
    pd.DataFrame(np.random.default_rng(0).normal(size=(30, 3))).to_csv(path := tmp_path / "a.csv", **options)
    path.write_bytes(2 * path.read_bytes())
    with pytest.raises(InvalidInputError, match=r"row 30 .*repeats the header"):
        list(open_sources(path, ["0", "1", "2"])[0].read_chunks(100))


@pytest.mark.parametrize(
    ("content", "allow_totals"),
    [("id,0,1\na,4,7\nb,0,1\n", False), ("0,1\n4.5,7.0\n0.0,1.0\n", False), ("0,1\n4,7\n0,1\n", True)],
)
def test_record_with_the_values_of_numeric_names_is_read(tmp_path, content, allow_totals):
    (path := tmp_path / "a.csv").write_text(content)
    (rows,) = open_sources(CsvFiles(path, allow_totals=allow_totals), ["0", "1"])[0].read_chunks(10)
    assert rows[1].tolist() == [0, 1]


def test_first_id_of_a_block_keeps_its_byte_order_mark(tmp_path):
    (path := tmp_path / "a.csv").write_text("\ufeffid,x,y\n\ufeffA,1,2\n\ufeffB,3,5\n")
    assert save_ids(path, tmp_path) == ["\ufeffA", "\ufeffB"]


def compress_pzstd_frame(data):
    frame = pa.compress(data, "zstd", asbytes=True)
    return struct.pack("<III", 0x184D2A50, 4, len(frame)) + frame


def test_pzstd_file_that_ends_in_the_header_of_a_frame_is_refused(tmp_path):
    first_frame, second_frame = map(compress_pzstd_frame, (b"x,y\n1,2\n", b"3,5\n"))
    (path := tmp_path / "a.csv.zst").write_bytes(first_frame + second_frame)
    assert len(next(open_sources(path, ["x", "y"])[0].read_chunks(10))) == 2
    for byte_count in range(1, len(second_frame)):
        path.write_bytes(first_frame + second_frame[:byte_count])
        with pytest.raises(InvalidInputError, match=r"(?i)truncated"):
            list(open_sources(path, ["x", "y"])[0].read_chunks(10))


@pytest.mark.parametrize("name", ["Händler", "Größe", "ä°"])
def test_repeated_numeric_header_in_another_encoding_is_refused(tmp_path, name):
    (path := tmp_path / "a.csv").write_text(2 * f"{name},0,1\na,4,7\nb,5,9\n", encoding="cp1252")
    with pytest.raises(InvalidInputError, match=r"row 2 .*repeats the header"):
        list(open_sources(path, ["0", "1"])[0].read_chunks(100))


@pytest.mark.parametrize("has_time", [False, True])
def test_tuple_id_of_a_date_and_a_time_keeps_the_time(tmp_path, has_time):
    timestamp = pd.Timestamp("2020-01-01 05:00").to_pydatetime()
    value = timestamp.date(), timestamp if has_time else timestamp.date()
    expected = str(value) if has_time else list(value)
    assert save_ids(pd.DataFrame(FEATURES | {"id": [value, None]}), tmp_path) == [expected, None]


@pytest.mark.parametrize("has_time", [False, True])
@pytest.mark.parametrize("create_id", [lambda value: {"card": 1, "at": value}, lambda value: [[value]]])
def test_nested_ids_of_dates_and_times_keep_the_time(tmp_path, create_id, has_time):
    timestamp = datetime(2027, 1, 1, 9)
    ids = [create_id(timestamp.date()), create_id(timestamp if has_time else timestamp.date())]
    assert save_ids(pd.DataFrame(FEATURES | {"id": ids}), tmp_path) == (list(map(str, ids)) if has_time else ids)


def test_empty_directory_among_the_paths_is_reported(tmp_path, caplog):
    write_files(tmp_path, {"retail/a.csv": "x,y\n1,2\n", "business/_SUCCESS": ""})
    assert read_rows([tmp_path / "retail", tmp_path / "business"]) == [[1, 2]]
    assert f"{tmp_path / 'business'}: the directory has no visible files" in caplog.text
    assert "retail" not in caplog.text
