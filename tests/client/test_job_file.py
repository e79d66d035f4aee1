from datetime import UTC, datetime

import msgspec
import numpy as np
import pyarrow as pa
import pytest

from coded_kmeans.client.job_file import JobSpec, load_job
from coded_kmeans.errors import InvalidInputError
from coded_kmeans.lloyd.parameters import JobParameters

CENTERS = np.array([[0.125, 1], [2, 3], [4, 5]], np.float32)
ARGUMENTS = {"initial_centers": CENTERS, "lower_bounds": -8, "upper_bounds": [8, 9.5], "iteration_count": 20}
KEYS = {name: repr(value) for name, value in (ARGUMENTS | {"initial_centers": "centers.npy"}).items()}


def write_job(directory, encoding="utf-8", newline="\n", **overrides):
    np.save(directory / "centers.npy", CENTERS)
    text = "".join(f"{key} = {value}\n" for key, value in (KEYS | overrides).items() if value is not None)
    (directory / "job.toml").write_text(text, encoding, newline=newline)
    return directory / "job.toml"


def test_defaults_and_scalar_bounds(tmp_path):
    expected = JobParameters(
        cluster_count=3,
        iteration_count=20,
        precision_bits=16,
        lower_bounds=(-8.0, -8.0),
        upper_bounds=(8.0, 9.5),
    )
    for job in (load_job(write_job(tmp_path)), JobSpec.create(**ARGUMENTS)):
        assert (job.parameters, job.cutoff) == (expected, None)
        np.testing.assert_array_equal(job.initial_centers, CENTERS.astype(np.float64), strict=True)
        assert "0.125" not in repr(job)


def test_release_and_clipping_keys(tmp_path):
    parameters = load_job(write_job(tmp_path, minimum_release_size=5, maximum_clipped_fraction=1)).parameters
    assert (parameters.get_release_size(1), parameters.maximum_clipped_fraction) == (5, 1)
    stored = msgspec.to_builtins(parameters)
    del stored["minimum_release_size"], stored["maximum_clipped_fraction"]  # As stored by release 0.1.0.
    parameters = msgspec.convert(stored, JobParameters)
    assert [parameters.get_release_size(holder_count) for holder_count in (1, 2, 40)] == [1, 10, 10]
    assert parameters.maximum_clipped_fraction == 0.01


def test_all_keys_with_bom_and_crlf(tmp_path):
    path = write_job(
        tmp_path, "utf-8-sig", "\r\n", cluster_count=3, precision_bits=12, cutoff="2027-03-01T03:00:00+02:00"
    )
    job = load_job(str(path))
    assert (job.parameters.precision_bits, job.cutoff) == (12, datetime(2027, 3, 1, 1, tzinfo=UTC))


@pytest.mark.parametrize(
    ("key", "value", "message"),
    [
        ("iterations", "3", "unknown field"),
        ("iteration_count", None, "missing"),
        ("iteration_count", "2.5", "Expected `int`"),
        ("iteration_count", "0", "between 1 and 1000"),
        ("precision_bits", "true", "got `bool`"),
        ("precision_bits", "40", "overflow"),
        ("minimum_release_size", "0", "between 1 and"),
        ("maximum_clipped_fraction", "5", "between 0 and 1"),
        ("maximum_clipped_fraction", "nan", "between 0 and 1"),
        ("cluster_count", "4", "has 3 rows"),
        ("cutoff", "2027-03-01T01:00:00", "UTC offset"),
        ("cutoff", "2027-03-01", "datetime"),
        ("lower_bounds", "[0, 0, 0]", "a number or 2 numbers"),
        ("lower_bounds", "nan", "finite"),
        ("initial_centers", "'missing.npy'", "missing.npy: cannot read"),
    ],
)
def test_invalid_key_is_named_with_the_file(tmp_path, key, value, message):
    path = write_job(tmp_path, **{key: value})
    with pytest.raises(InvalidInputError, match=message) as error:
        load_job(path)
    assert str(error.value).startswith(f"{path}: ")
    assert key in str(error.value).removeprefix(str(path))


def test_unreadable_job_file_is_refused(tmp_path):
    with pytest.raises(InvalidInputError, match=r"job\.toml: cannot read"):
        load_job(tmp_path / "job.toml")
    with pytest.raises(InvalidInputError, match=r"job\.toml: .*TOML.*line 5"):
        load_job(write_job(tmp_path, cutoff="="))
    with pytest.raises(InvalidInputError, match="UTF-8"):
        load_job(write_job(tmp_path, "utf-16"))


def test_oversized_center_file_is_refused_and_not_truncated(tmp_path):
    np.save(tmp_path / "rows.npy", np.zeros((5000, 2)))
    with pytest.raises(InvalidInputError, match="more rows than the cluster limit of 1024"):
        load_job(write_job(tmp_path, initial_centers="'rows.npy'"))


@pytest.mark.parametrize(
    ("overrides", "message"),
    [
        ({"upper_bounds": 4.5}, "initial_centers: row 2, column 1 .* above the upper bound 4.5"),
        ({"initial_centers": [[0, np.nan]]}, "row 0, column 1 .* NaN"),
        ({"initial_centers": [[0, 1], [0]]}, "rectangular"),
        ({"initial_centers": "centers.npy"}, "an array or .k-means"),
        ({"initial_centers": [["1", "2"]]}, "real numbers"),
        ({"initial_centers": np.zeros((1, 1, 2))}, "shape"),
        ({"initial_centers": np.zeros((0, 2))}, "cluster_count"),
        ({"iteration_count": 2.0}, "must be an integer"),
        ({"cutoff": datetime(2027, 3, 1)}, "UTC offset"),
    ],
)
def test_create_validates_its_arguments(overrides, message):
    with pytest.raises(InvalidInputError, match=message):
        JobSpec.create(**ARGUMENTS | overrides)


def test_create_copies_the_centers_and_converts_numpy_scalars():
    centers = np.array([1.0, 2.0])
    job = JobSpec.create(
        initial_centers=centers, lower_bounds=np.float32(0), upper_bounds=np.array([3]), iteration_count=np.int64(2)
    )
    centers[0] = 9
    assert job.initial_centers.tolist() == [[1], [2]]
    assert (type(job.parameters.iteration_count), type(job.parameters.upper_bounds[0])) == (int, float)


@pytest.mark.parametrize(
    "arguments",
    [{"feature_count": 3}, {"feature_names": ["a", "b", "c"]}, {"lower_bounds": [0, 0, 0]}, {"upper_bounds": [1] * 3}],
)
def test_job_without_centers_finds_its_feature_count(arguments):
    defaults = {"lower_bounds": 0, "upper_bounds": 1, "iteration_count": 1}
    job = JobSpec.create(cluster_count=2, **defaults | arguments)
    assert (job.parameters.feature_count, job.initial_centers) == (3, None)
    with pytest.raises(InvalidInputError, match="cluster_count is required"):
        JobSpec.create(**defaults | arguments)
    with pytest.raises(InvalidInputError, match="the feature count is unknown"):
        JobSpec.create(cluster_count=2, **defaults)
    with pytest.raises(InvalidInputError, match="feature"):
        JobSpec.create(initial_centers=np.eye(2), **defaults | arguments)


def test_labelled_centers_and_bounds_are_matched_by_name():
    options = {"feature_names": ["x", "y"], "lower_bounds": 0, "iteration_count": 1}
    centers = pa.table({"y": [1.0, 2.0], "x": [3.0, 4.0]})
    assert JobSpec.create(initial_centers=centers, upper_bounds=9, **options).initial_centers.tolist() == [
        [3, 1],
        [4, 2],
    ]
    assert JobSpec.create(cluster_count=2, upper_bounds={"y": 5, "x": 6}, **options).parameters.upper_bounds == (6, 5)
    for arguments in (
        {"initial_centers": centers.rename_columns(["y", "z"]), "upper_bounds": 9},
        {"cluster_count": 2, "upper_bounds": {"y": 5, "z": 6}},
    ):
        with pytest.raises(InvalidInputError, match="'x'"):
            JobSpec.create(**arguments, **options)
