"""Named columns, list columns, data frames, and the rules of an upload's rows. No cluster is involved."""

import asyncio
import traceback
from decimal import Decimal

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from coded_kmeans import InvalidInputError
from coded_kmeans.client.sources.formats import open_source
from coded_kmeans.client.sources.row_check import FeatureUsage, check_sources
from coded_kmeans.client.sources.scanned_rows import ScannedRows, count_upload_rows
from coded_kmeans.client.sources.source_files import open_sources
from coded_kmeans.lloyd.quantization import quantize_rows
from coded_kmeans.lloyd.reference import Reference
from tests.support.inputs import EXPECTED_ROWS, NAMES, create_parameters, read_rows


def test_nan_in_a_csv_file_is_reported_as_nan(tmp_path):
    (tmp_path / "a.csv").write_text("x,y\n1,2\n3,NaN\n")
    with pytest.raises(InvalidInputError, match=r"row 1, column 1 .* is NaN"):
        check_sources(open_sources(tmp_path / "a.csv"), create_parameters())


def test_tables_are_matched_by_name(tmp_path):
    table = pa.table({"id": ["a", None], "Y": [Decimal(-2), Decimal("0.1")], "x": np.array([1.5, 1000], "f4")})
    pq.write_table(table, tmp_path / "a.parquet")
    for data in (table, table.to_batches()[0], tmp_path / "a.parquet"):
        assert read_rows(data) == EXPECTED_ROWS
        with pytest.raises(InvalidInputError, match=r"columns \['z'\] are missing"):
            read_rows(data, ("x", "z"))
        with pytest.raises(InvalidInputError, match="id column 'X' is a feature"):
            next(open_source(data, NAMES).read_blocks("X"))


def test_clipping_is_counted_and_matches_the_reference():
    rows, clipped_rows = np.array([[-5, 3], [300, 11], [255, 10], [7, 3]]), [[0, 3], [255, 10], [255, 10], [7, 3]]
    with pytest.raises(InvalidInputError, match=r"row 0 \(0-based index\), column 'x' is below"):
        check_sources(open_sources(rows), create_parameters(feature_names=NAMES))
    parameters = create_parameters(feature_names=NAMES, clip=True, maximum_clipped_fraction=0.5)
    features = check_sources(open_sources(rows), parameters).features
    assert features == [FeatureUsage("x", 256, 3, 2), FeatureUsage("y", 11, 2, 1)]
    assert quantize_rows(rows, parameters, "rows").tolist() == clipped_rows
    reference = Reference(parameters, np.array([[0, 0], [200, 9]]))
    assert reference.compute_totals(rows).tolist() == [[7, 6, 2], [510, 20, 2]]
    for value in (np.nan, np.inf):
        for operation in (reference.assign, lambda rows: quantize_rows(rows, parameters, "rows")):
            with pytest.raises(InvalidInputError, match=r"NaN|infinite"):
                operation(np.array([[value, 0]]))


@pytest.mark.parametrize(("minimum_cluster_size", "expected"), [(1, [[2, 2], [8, 8]]), (2, [[2, 2], [9, 9]])])
def test_small_cluster_keeps_its_center_in_the_reference(minimum_cluster_size, expected):
    reference = Reference(create_parameters(minimum_cluster_size=minimum_cluster_size), np.array([[0, 0], [9, 9]]))
    reference.run_iteration([np.array([[1, 1], [3, 3], [8, 8]])])
    assert reference.quantized_centers.tolist() == expected


@pytest.mark.parametrize(
    ("options", "message"),
    [
        ({"feature_names": ["x"]}, "1 names for 2 features"),
        ({"feature_names": ["x", "X"]}, "differ in more than case"),
        ({"feature_names": "xy"}, "list of strings"),
        ({"clip": "no"}, "boolean"),
        ({"clip": True, "initial_centers": [[0, 11]]}, "above the upper bound"),
        ({"minimum_cluster_size": 0}, "minimum_cluster_size must be between"),
        ({"name": "0123456789abcdef"}, "not 16 hexadecimal digits"),
        ({"required_holders": ["a b"]}, "required_holders must be"),
    ],
)
def test_invalid_job_options_are_refused(options, message):
    with pytest.raises(InvalidInputError, match=message):
        create_parameters(**options)


def test_traceback_of_an_unconvertible_frame_quotes_no_value():
    value = "-".join(["secret", "value"])

    class Frame:
        def __arrow_c_stream__(self, requested_schema=None):
            raise ValueError(f"could not convert {value!r}")

    with pytest.raises(InvalidInputError, match="cannot convert") as error:
        open_source(Frame())
    assert value not in "".join(traceback.format_exception(error.value))


@pytest.mark.parametrize("list_type", [pa.list_(pa.float64()), pa.large_list(pa.float64()), pa.list_(pa.float64(), 2)])
@pytest.mark.parametrize("feature_names", [(), NAMES])
def test_one_list_column_is_the_feature_vector(tmp_path, list_type, feature_names):
    table = pa.table({"id": np.arange(10_000), "embedding": pa.array(EXPECTED_ROWS * 5000, list_type)})
    pq.write_table(table, tmp_path / "a.parquet")
    (tmp_path / "b.csv").write_text("x,y\n7,8\n")
    assert read_rows(table.slice(1), feature_names) == (EXPECTED_ROWS * 5000)[1:]
    assert read_rows(tmp_path, feature_names) == [*EXPECTED_ROWS * 5000, [7, 8]]
    _, ids = next(open_source(tmp_path / "a.parquet", feature_names).read_blocks("id"))
    assert ids[:2].to_pylist() == [0, 1]


@pytest.mark.parametrize(
    ("columns", "message"),
    [
        ({"v": [[1, 2]] * 4096 + [[1]] * 2}, "row 4096 .* another length"),
        ({"v": [[1, 2], None]}, "row 1 .* null"),
        ({"v": [[1, 2], [3, None]]}, "row 1 .*'y' is NaN"),
        ({"v": [[1, 2, 3]]}, "column count is 3"),
        ({"v": [[1, 2]], "w": [[1, 2]]}, "are missing"),
        ({"v": [[1, 2]], "x": [1]}, r"\['y'\] are missing"),
    ],
)
def test_invalid_list_column_is_refused(columns, message):
    with pytest.raises(InvalidInputError, match=message):
        count_upload_rows(open_sources(pa.table(columns), NAMES), create_parameters(feature_names=NAMES))


def scan_rows(sources, parameters, **options):
    return asyncio.run(ScannedRows.scan_sources(sources, parameters, **options))


@pytest.mark.parametrize("check", [scan_rows, check_sources, count_upload_rows])
def test_clipped_fraction_is_limited_per_feature_over_the_whole_upload(tmp_path, check):
    parameters = create_parameters(feature_names=NAMES, clip=True)
    np.save(tmp_path / "a.npy", [[-1, 11], [256, 77]])
    np.save(tmp_path / "b.npy", np.ones((198, 2)))
    check(open_sources(tmp_path), parameters)
    np.save(tmp_path / "b.npy", [[1, 1]] * 197 + [[1, 77]])
    with pytest.raises(InvalidInputError, match=r"feature 'y' has 3 of 200 .* fraction of 0\.015, .* is 0\.01 \(1 of"):
        check(open_sources(tmp_path), parameters)
    check(open_sources(tmp_path), msgspec.structs.replace(parameters, maximum_clipped_fraction=0.015))


@pytest.mark.parametrize("check", [scan_rows, check_sources])
def test_two_files_with_the_same_rows_need_permission(tmp_path, check):
    np.save(tmp_path / "a.npy", [[1, 2], [3, 4]])
    (tmp_path / "b.csv").write_text("x,y\n1,2\n3,5\n")
    check(open_sources(tmp_path), create_parameters())
    (tmp_path / "c.csv").write_text("x,y\n1.0,2\n3,4\n")
    with pytest.raises(InvalidInputError, match=r"a\.npy and .*c\.csv have the same rows"):
        check(open_sources(tmp_path), create_parameters())
    check(open_sources(tmp_path), create_parameters(), allow_duplicate=True)


def test_content_fingerprint_depends_on_the_rows_and_the_key_but_not_on_files(tmp_path):
    def compute(data, key=b"key", job_id="job"):
        return scan_rows(open_sources(data), create_parameters()).compute_content_fingerprint(key, job_id)

    rows = np.array([[1, 2], [3, 4]])
    np.save(tmp_path / "a.npy", rows[:1])
    (tmp_path / "b.csv").write_text("x,y\n3,4\n")
    assert compute(tmp_path) == compute(rows)
    assert len({compute(rows), compute(rows + 1), compute(rows, key=b"other"), compute(rows, job_id="other")}) == 4
