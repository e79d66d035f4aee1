"""CSV files, named columns, data frames, directories, clipping and initial centers. No cluster is involved."""

import json
import traceback
from decimal import Decimal

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from coded_kmeans import InvalidInputError, JobSpec, fit_initial_centers, load_job
from coded_kmeans.client.sources import csv_source
from coded_kmeans.client.sources.row_check import FeatureUsage, check_sources
from coded_kmeans.client.sources.row_source import open_source
from coded_kmeans.client.sources.source_files import get_default_name, open_sources
from coded_kmeans.lloyd.quantization import dequantize_centers, quantize_rows
from coded_kmeans.lloyd.reference import Reference

NAMES = ("x", "y")
EXPECTED_ROWS = [[1.5, -2], [1000, 0.1]]


def read_rows(data, feature_names=NAMES):
    sources = open_sources(data, feature_names)
    return np.concatenate([chunk for source in sources for chunk in source.read_chunks(1000)]).tolist()


def create_parameters(**options):
    defaults = {"initial_centers": [[0, 0], [9, 9]], "lower_bounds": 0, "upper_bounds": [255, 10], "precision_bits": 8}
    return JobSpec.create(iteration_count=1, **defaults | options).parameters


@pytest.mark.parametrize(
    "content",
    [
        b"x,y\n1.5,-2\n1000,0.1",
        b"\xef\xbb\xbfx,y\r\n1.5,-2\r\n1e3,0.1\r\n\r\n",
        b"\n\ny;x\n-2;1.5\n\n0.1;1000\n",
        b"X\tY\r1.5\t-2\r1000\t.1\r",
        b'id|"x"| y |a,b\n"a|\n""b"|"1.5"| -2|\nM\xfcller|1000|0.1|\n',
        b"x,y,currency\n1.5,-2,SUM\n1000,0.1,SUM\n",
        b"x,y,name\n1.5,-2,Total\n1000,0.1,Total Energies\n",
        b'x,y,note\n1.5,-2,5" disk\n1000,0.1,"a,\nTotal,"\n',
        b",x,y,X,\n0,1.5,-2,7,\n1,1000,0.1,7,\n",
    ],
)
def test_csv_variants_give_the_same_rows(tmp_path, content):
    (tmp_path / "a.csv").write_bytes(content)
    assert read_rows(tmp_path / "a.csv") == EXPECTED_ROWS


@pytest.mark.parametrize(
    ("content", "feature_names", "message"),
    [
        (b"1,77\n3,4\n", (), "must be a header"),
        (b"1,77\n3,4\n", NAMES, r"columns \['x', 'y'\] are missing from the first line"),
        (b"", NAMES, "must be a header"),
        (b"x,y\n\n", NAMES, "0 rows"),
        (b"x,y,x\n1,2,3\n", NAMES, "'x' is ambiguous"),
        (b"a,b;c\n1,2;3\n", (), "delimiter is ambiguous"),
        ("x,y\n1,2\n".encode("utf-16"), NAMES, "UTF-16"),
        (b"x;y\n1;2\n\n3;77,5\n", NAMES, r"row 1 \(0-based index\), column 'y' .* decimal comma"),
        (b"x,y\n1,2\n1,77,5\n", NAMES, "row 1 .* has 3 fields, but the header has 2"),
        (b"x,y\n1,2\n77,\n", NAMES, "row 1, column 1 .*'y'.* is null"),
        (b"id,x,y\na,1,2\nb,76,2\nTotal,77,4\n\n", NAMES, "last line .* totals in column 'id'"),
        (b';x;y\r\n0;1;2\r\n"GRAND TOTAL:";77;4', (), "last line .* totals"),
        (b'x,y,id\n1,2,"a"\n3,4,"77\n5,6,c\n', NAMES, "quote on line 2 from the end is never closed"),
        (b'x,y,id\n1,2,77\n3,4,"\n5,6,c\n', NAMES, "quote on line 2 from the end"),
        pytest.param(b'x,y,id\n3,4,"b\n' + b"1,2,a\n" * 750_000, NAMES, "unclosed quote", id="distant-quote"),
        (b"x\n1\n\n77\n", (), "row 1, column 0 .* is null"),
        pytest.param(b"x,y\n" + b"1,2\n" * 500_000 + b"77a,2\n", NAMES, "row 500000 .*'x'", id="second-block"),
    ],
)
def test_ambiguous_csv_names_the_cause_and_omits_the_value(tmp_path, content, feature_names, message):
    (tmp_path / "a.csv").write_bytes(content)
    with pytest.raises(InvalidInputError, match=message) as error:
        read_rows(tmp_path / "a.csv", feature_names)
    assert "77" not in str(error.value).removeprefix(f"{tmp_path / 'a.csv'}: ")


@pytest.mark.parametrize("line_ending", ["\n", "\r\n", "\r"])
@pytest.mark.parametrize("note", ["a", '"a"', '5" disk', '"a\n1,2,b\n3,4,c"'])
def test_csv_rows_do_not_depend_on_block_boundaries(tmp_path, monkeypatch, line_ending, note):
    ids = [note if index > 200 else "a" for index in range(400)]
    lines = ["", "x,y,id", *(f"{index},{-index},{value}" for index, value in enumerate(ids))]
    (tmp_path / "a.csv").write_bytes(line_ending.join(lines).encode())
    for block_bytes in range(40, 70):
        monkeypatch.setattr(csv_source, "BLOCK_BYTES", block_bytes)
        blocks, id_blocks = zip(*open_source(tmp_path / "a.csv", NAMES).read_blocks("id"), strict=True)
        assert np.concatenate(blocks).tolist() == [[index, -index] for index in range(400)]
        assert pa.chunked_array(id_blocks).to_pylist() == [value.strip('"') for value in ids]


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


def test_directory_order_and_refusals(tmp_path):
    for name, value in {"part-2.csv": 4, "part-10.csv": 3, "a/z.csv": 2, "B.csv": 1, ".hidden/a.csv": 9}.items():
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


def test_downloaded_center_at_a_rounded_up_bound_starts_the_next_job(tmp_path):
    parameters = create_parameters(upper_bounds=[255, 10.6])
    np.save(tmp_path / "centers.npy", dequantize_centers(np.array([[255, 11]]), parameters))
    keys = "lower_bounds = 0\nupper_bounds = [255, 10.6]\nprecision_bits = 8\niteration_count = 1"
    (tmp_path / "job.toml").write_text(f"{keys}\ninitial_centers = '.'\nfeature_names = ['x', 'y']")
    with pytest.raises(InvalidInputError, match="not a complete download"):
        load_job(tmp_path / "job.toml")
    (tmp_path / "result.json").write_text(json.dumps({"feature_names": ["y", "x"]}))
    with pytest.raises(InvalidInputError, match="unlike this job"):
        load_job(tmp_path / "job.toml")
    (tmp_path / "result.json").write_text(json.dumps({"feature_names": NAMES}))
    assert quantize_rows(load_job(tmp_path / "job.toml").initial_centers, parameters, "").tolist() == [[255, 11]]


def test_fitted_centers_find_separated_clusters():
    means = np.array([[0, 0], [0, 30], [40, 0], [50, 50]])
    generator = np.random.default_rng(0)
    rows = np.repeat(means, [150_000, 20_000, 5000, 3000], axis=0) + generator.normal(size=(178_000, 2))
    centers = fit_initial_centers(rows, cluster_count=4)
    assert np.linalg.norm(means[:, None] - centers, axis=2).min(axis=1).max() < 0.5


def test_fitted_centers_are_never_outliers_or_repeated_rows():
    rows = np.concatenate([np.random.default_rng(0).normal(size=(400, 3)), np.full((100, 3), 9.0), [[1e4, 0, 0]]])
    centers = fit_initial_centers(rows, cluster_count=8, minimum_row_count=10)
    assert np.linalg.norm(rows[:, None] - centers, axis=2).min() > 1e-3
    assert centers[:, 0].max() < 1e4 / 9
    for unusable_rows in (rows[:30], np.ones((500, 3))):
        with pytest.raises(InvalidInputError, match="use more rows"):
            fit_initial_centers(unusable_rows, cluster_count=2)


def test_traceback_of_an_unconvertible_frame_quotes_no_value():
    value = "-".join(["secret", "value"])

    class Frame:
        def __arrow_c_stream__(self, requested_schema=None):
            raise ValueError(f"could not convert {value!r}")

    with pytest.raises(InvalidInputError, match="cannot convert") as error:
        open_source(Frame())
    assert value not in "".join(traceback.format_exception(error.value))
