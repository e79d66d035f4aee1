"""Feature transforms and null values: the job file, every input format, and the refusals."""

from decimal import Decimal

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet as pq
import pytest

from coded_kmeans import InvalidInputError, JobSpec, fit_initial_centers, load_job
from coded_kmeans.client.result import replace_result_files
from coded_kmeans.client.sources.row_check import check_sources
from coded_kmeans.client.sources.scanned_rows import read_quantized_chunks
from coded_kmeans.client.sources.source_files import open_job_sources
from coded_kmeans.lloyd.limits import check_parameters
from coded_kmeans.lloyd.parameters import FeatureTransform
from coded_kmeans.lloyd.transforms import invert_transforms

NAMES = ["balance", "count", "age", "flag"]
TRANSFORMS = {
    "balance": {"function": "arcsinh", "scale": 1000, "weight": 0.5, "null_value": 250},
    "count": {"function": "log1p", "null_value": 0},
    "age": {"offset": 45, "scale": 15},
}
JOB_FILE = """
initial_centers = "result"
iteration_count = 1
lower_bounds = -8
upper_bounds = 8
feature_names = ["x", "y"]
[transforms]
"""


def create_parameters(transforms=TRANSFORMS, feature_names=NAMES, **options):
    options = {"lower_bounds": -8, "upper_bounds": 8, "cluster_count": 2, "iteration_count": 1} | options
    return JobSpec.create(feature_names=feature_names, transforms=transforms, **options).parameters


def create_rows(row_count):
    generator = np.random.default_rng(0)
    columns = generator.normal(0, 1e5, row_count), *generator.integers([500, 90, 2], size=(row_count, 3)).T
    rows = np.column_stack(columns)
    rows[:, :2][generator.random((row_count, 2)) < 0.1] = np.nan
    return rows


def transform_with_numpy(rows):
    balance, count = np.nan_to_num(rows[:, 0], nan=250), np.nan_to_num(rows[:, 1], nan=0)
    return np.column_stack([np.arcsinh(balance / 1000) / 2, np.log1p(count), (rows[:, 2] - 45) / 15, rows[:, 3]])


def read_rows(data, parameters):
    return np.concatenate([rows for rows, _ in read_quantized_chunks(open_job_sources(data, parameters), parameters)])


def read_csv(tmp_path, text, nullable_names=("x", "y"), feature_names=("x", "y")):
    (tmp_path / "a.csv").write_text(text)
    parameters = create_parameters({name: {"null_value": 7} for name in nullable_names}, feature_names)
    return read_rows(tmp_path / "a.csv", parameters).tolist()


def test_all_formats_give_the_same_transformed_rows(tmp_path):
    rows, parameters = create_rows(70_000), create_parameters()
    original = rows.copy()
    table = pa.table({name: pa.array(rows[:, NAMES.index(name)], from_pandas=True) for name in sorted(NAMES)})
    np.save(tmp_path / "a.npy", rows)
    pq.write_table(table, tmp_path / "a.parquet")
    pa.csv.write_csv(table, tmp_path / "a.csv")
    expected = read_rows(rows, parameters)
    np.testing.assert_allclose(expected, transform_with_numpy(rows), rtol=1e-15)
    for data in (np.asfortranarray(rows), table, *tmp_path.iterdir()):
        np.testing.assert_array_equal(read_rows(data, parameters), expected)
        features = check_sources(open_job_sources(data, parameters), parameters).features
        assert [feature.null_value_count for feature in features] == np.isnan(rows).sum(axis=0).tolist()
    np.testing.assert_array_equal(rows, original)
    is_complete = ~np.isnan(rows).any(axis=1)
    np.testing.assert_allclose(invert_transforms(expected, parameters.transforms)[is_complete], rows[is_complete])


def test_nulls_of_every_column_type():
    columns = [[True, None], [None, 3], [Decimal("0.5"), None], [None, None], pa.array([None, 2], pa.float32())]
    parameters = create_parameters([{"null_value": 7}] * 5, (), feature_count=5)
    assert read_rows(pa.table(columns, list("abcde")), parameters).tolist() == [[1, 7, 0.5, 7, 7], [7, 3, 7, 7, 2]]
    assert read_rows(pa.table({"vector": [[1, None, 3, 4, 5]]}), parameters).tolist() == [[1, 7, 3, 4, 5]]


@pytest.mark.parametrize("marker", ["", '""', " ", "NaN", "nan", "NA", "NULL", "\\N", "#N/A"])
def test_csv_null_markers(tmp_path, marker):
    text = f"id,x,y\na,{marker},1\n\nb,{marker},{marker}\n"
    assert read_csv(tmp_path, text) == [[7, 1], [7, 7]]
    with pytest.raises(InvalidInputError, match=r"row 1\b.*'y'.* no null_value"):
        read_csv(tmp_path, text, ["x"])


def test_csv_record_of_empty_fields_is_refused_only_if_it_is_ambiguous(tmp_path):
    assert read_csv(tmp_path, "id,x,y\na,1,2\nb,,3\n,,\n", ["x"]) == [[1, 2], [7, 3]]
    with pytest.raises(InvalidInputError, match="either a blank line or a row of nulls"):
        read_csv(tmp_path, "x,y\n1,2\n,3\n,\n", ["x"])
    assert read_csv(tmp_path, "x,y\n1,\n\nNA,NA\n,3\n\n") == [[1, 7], [7, 7], [7, 3]]
    assert read_csv(tmp_path, 'x\n1\n""\n', ["x"], ["x"]) == [[1], [7]]
    for text, names in (("x,y\n1,2\n,\n", ["x", "y"]), ("x\n1\n\n", ["x"])):
        with pytest.raises(InvalidInputError, match="either a blank line or a row of nulls"):
            read_csv(tmp_path, text, names, names)


def test_stray_quotes_around_records_with_nulls_are_refused(tmp_path):
    with pytest.raises(InvalidInputError, match="ambiguous quoting"):
        read_csv(tmp_path, 'x,note,y\n1,"big,\nNA,55",2\n')


@pytest.mark.parametrize("clip", [False, True])
@pytest.mark.parametrize(
    ("column_index", "value", "message"),
    [
        (0, np.inf, "infinite"),
        (1, np.inf, "infinite"),
        (1, -1, "outside the domain of its log1p transform, which needs values above -1"),
        (1, -54321, "outside the domain"),
        (2, np.nan, "null or NaN"),
    ],
)
def test_invalid_values_are_refused_by_position(clip, column_index, value, message):
    rows = create_rows(10_000)
    rows[9000, column_index] = value
    with pytest.raises(InvalidInputError, match=f"row 9000 .*'{NAMES[column_index]}' is {message}") as error:
        read_rows(rows, create_parameters(clip=clip))
    assert "54321" not in str(error.value)


def test_bounds_and_clipping_apply_after_the_transforms():
    rows = create_rows(1000)
    rows[5, 1] = 3000
    with pytest.raises(InvalidInputError, match=r"row 5 .*'count' is above the upper bound 8.0 \(in transformed"):
        read_rows(rows, create_parameters())
    parameters = create_parameters(clip=True)
    features = check_sources(open_job_sources(rows, parameters), parameters).features
    assert [feature.clipped_value_count for feature in features] == [0, 1, 0, 0]
    with pytest.raises(InvalidInputError, match="column count is 3"):
        read_rows(rows[:, :3], parameters)
    with pytest.raises(InvalidInputError, match="overflows"):
        read_rows(np.array([[1e300]]), create_parameters({"x": {"scale": 1e-100}}, ["x"], clip=True))


@pytest.mark.parametrize(
    ("transforms", "message"),
    [
        ({"blance": {"scale": 2}}, r"in feature_names, got \['blance'\]"),
        ({"age": {"function": "log"}}, "log1p"),
        ({"age": {"mean": 1}}, "unknown field `mean`"),
        ({"age": {"scale": 0}}, "scale must be finite and positive"),
        ({"age": {"weight": -1}}, "weight must be finite and positive"),
        ({"age": {"offset": np.nan}}, "offset must be finite"),
        ({"age": {"scale": True}}, "got `bool`"),
        ({"age": {"null_value": 45}}, "null_value 45.0 is in input units"),
        ({"age": {"function": "log1p", "null_value": -1}}, "outside the bounds"),
        ({"clip": True}, r"must precede \[transforms\]"),
        ([{}], "list of 4"),
    ],
)
def test_invalid_transforms_are_refused(transforms, message):
    with pytest.raises(InvalidInputError, match=message):
        create_parameters(transforms)


def test_equivalent_spellings_and_the_service_check():
    parameters = create_parameters()
    by_index = {NAMES.index(name): entry for name, entry in TRANSFORMS.items()} | {3: {"scale": np.float32(1)}}
    assert create_parameters(by_index, (), feature_count=4).transforms == parameters.transforms
    assert create_parameters(parameters.transforms) == parameters
    assert create_parameters({"age": {"scale": 1}}).transforms == ()
    for transforms in (parameters.transforms[:3], (FeatureTransform(scale=0.0),) * 4):
        with pytest.raises(InvalidInputError, match="transforms"):
            check_parameters(msgspec.structs.replace(parameters, transforms=transforms))


def test_downloaded_centers_start_only_a_job_with_the_same_units(tmp_path):
    parameters, centers = create_parameters({"y": {"function": "log1p"}}, ["x", "y"]), np.eye(2)
    with replace_result_files(tmp_path / "result", parameters, 1, centers, centers.astype(np.int64)):
        pass
    np.testing.assert_allclose(np.load(tmp_path / "result/centers_in_input_units.npy"), [[1, 0], [0, np.e - 1]])
    (tmp_path / "job.toml").write_text(JOB_FILE + 'y = { function = "log1p", null_value = 0 }')
    np.testing.assert_array_equal(load_job(tmp_path / "job.toml").initial_centers, centers)
    for table in ("", 'x = { function = "log1p" }', 'y = { function = "log1p", scale = 2 }'):
        (tmp_path / "job.toml").write_text(JOB_FILE + table)
        with pytest.raises(InvalidInputError, match="other transforms"):
            load_job(tmp_path / "job.toml")
    with replace_result_files(tmp_path / "result", create_parameters((), ["x", "y"]), 1, centers, centers.astype(int)):
        pass
    assert not (tmp_path / "result/centers_in_input_units.npy").exists()


def test_fitted_centers_are_in_transformed_units():
    rows = create_rows(2000)
    expected = fit_initial_centers(transform_with_numpy(rows), cluster_count=3)
    table = pa.table([pa.array(column, from_pandas=True) for column in rows.T], NAMES)
    by_index = {NAMES.index(name): entry for name, entry in TRANSFORMS.items()}
    for data, names, transforms in ((table, NAMES, TRANSFORMS), (table, (), by_index), (rows, (), by_index)):
        actual = fit_initial_centers(data, cluster_count=3, feature_names=names, transforms=transforms)
        np.testing.assert_allclose(actual, expected)
