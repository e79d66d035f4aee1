"""Initial centers from a download, and from one member's rows."""

import json
from collections import Counter

import numpy as np
import pytest

from coded_kmeans import InvalidInputError, JobSpec, fit_initial_centers, load_job
from coded_kmeans.client.row_partition import _Splitter, partition_rows
from coded_kmeans.lloyd.quantization import dequantize_centers, quantize_rows
from coded_kmeans.lloyd.reference import Reference
from tests.cli.support import CommandRunner
from tests.coordinator.support import start_cluster
from tests.support.inputs import NAMES, create_parameters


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


@pytest.mark.parametrize("source", [".", "centers.npy"])
def test_withheld_centers_restart_by_splitting_a_cluster(tmp_path, caplog, source):
    np.save(tmp_path / "centers.npy", [[np.nan, np.nan], [10, 10], [26, 10], [np.nan, np.nan], [186, 10]])
    (tmp_path / "result.json").write_text("{}")
    keys = "lower_bounds = 0\nupper_bounds = 255\nprecision_bits = 8\niteration_count = 1"
    (tmp_path / "job.toml").write_text(f"{keys}\ninitial_centers = '{source}'")
    job = load_job(tmp_path / "job.toml")
    assert job.initial_centers.tolist() == [[176, 10], [10, 10], [26, 10], [11, 10], [186, 10]]
    assert "clusters [0, 3] are withheld" in caplog.text
    assert Reference(job.parameters, job.initial_centers).assign(job.initial_centers).tolist() == [0, 1, 2, 3, 4]


def test_withheld_centers_need_one_released_center():
    options = {"lower_bounds": 0, "upper_bounds": 16, "iteration_count": 1}
    centers = JobSpec.create(initial_centers=[np.nan, 16, np.nan], **options).initial_centers[:, 0]
    assert centers[:2].tolist() == [15, 16] and 15 < centers[2] < 16
    with pytest.raises(InvalidInputError, match="every center is withheld"):
        JobSpec.create(initial_centers=[np.nan, np.nan], **options)


@pytest.mark.parametrize("noise", [0, 1])
@pytest.mark.parametrize("copy_count", [1, 3])
def test_fitted_centers_do_not_reveal_an_outlier(noise, copy_count):
    """The mean of an outlier and 19 typical rows would be the outlier divided by 20."""
    generator = np.random.default_rng(0)
    blocks = [noise * generator.normal(size=(300, 3)), generator.normal(size=(300, 3)) + np.array([-30, 0, 0])]
    rows = np.concatenate([*blocks, np.tile([5000, 7000, 9000], (copy_count, 1))])
    for cluster_count in (1, 2, 6):
        assert np.abs(fit_initial_centers(rows, cluster_count=cluster_count)[:, 1:]).max() < 3


@pytest.mark.parametrize("group_size", [2, 3, 5, 10, 15, 19])
@pytest.mark.parametrize("group_count", [1, 3])
@pytest.mark.parametrize("distance", [30, 1000])
def test_fitted_centers_omit_groups_of_fewer_than_the_minimum_of_similar_outliers(group_size, group_count, distance):
    generator = np.random.default_rng(0)
    groups = distance * np.eye(4)[:group_count, None] + generator.normal(0, 0.01, (group_count, group_size, 4))
    rows = np.concatenate([generator.normal(size=(600, 4)), *groups])
    assert np.abs(fit_initial_centers(rows, cluster_count=6)).max() < 3


@pytest.mark.parametrize(
    ("row_count", "cluster_count", "density"), [(5000, 64, 0.02), (1000, 16, 0.02), (5000, 32, 0.01)]
)
def test_fitted_centers_of_sparse_flags(row_count, cluster_count, density):
    rows = (np.random.default_rng(0).random((row_count, 32)) < density).astype(float)
    assert len(np.unique(fit_initial_centers(rows, cluster_count=cluster_count), axis=0)) == cluster_count


@pytest.mark.parametrize("group_size", [5, 19])
@pytest.mark.parametrize("flag_count", [10, 200])
def test_fitted_centers_omit_a_remote_group_beside_equal_rows(group_size, flag_count):
    flags = np.repeat(np.eye(4), flag_count, axis=0)
    rows = np.concatenate([np.zeros((2000, 4)), flags, np.full((group_size, 4), -30.0)])
    assert fit_initial_centers(rows, cluster_count=1 + flag_count // 200).min() >= 0


def write_job_files(directory, first_keys="", next_keys=""):
    """Write a job, one that starts from its result in `result`, and the same rows in two column orders."""
    keys = "cluster_count = 2\nfeature_count = 2\niteration_count = 1\nlower_bounds = 0\nupper_bounds = 10\n"
    (directory / "first.toml").write_text(f"{keys}minimum_release_size = 1\n{first_keys}")
    (directory / "next.toml").write_text(f"{keys}initial_centers = 'result'\n{next_keys}")
    (directory / "a.csv").write_text("income,debt\n9,1\n9,2\n1,8\n1,9\n")
    (directory / "swapped.csv").write_text("debt,income\n1,9\n2,9\n8,1\n9,1\n")


def test_job_that_starts_from_a_download_refuses_other_columns(tmp_path):
    write_job_files(tmp_path)
    with start_cluster() as cluster:
        admin, holder = cluster.admin, cluster.clients["a"]
        holder.upload(job_id := admin.create_job(tmp_path / "first.toml"), tmp_path / "a.csv")
        admin.seal_job(job_id)
        admin.wait_for_job(job_id, timeout_seconds=120)
        holder.download(job_id).save(tmp_path / "result")
        job_id = admin.create_job(tmp_path / "next.toml")
        with pytest.raises(InvalidInputError, match="order of the columns differ"):
            holder.upload(job_id, tmp_path / "swapped.csv")
        assert holder.upload(job_id, tmp_path / "a.csv").row_count == 4


@pytest.mark.parametrize("first_keys", ["", "feature_names = ['Income', 'debt']"])
def test_reference_compares_columns_with_the_result_that_it_starts_from(tmp_path, first_keys):
    write_job_files(tmp_path, first_keys)
    runner, command = CommandRunner(tmp_path), ("reference", "next.toml", "--output-directory", "next")
    runner.run_command("reference", "first.toml", "a.csv", "--output-directory", "result")
    assert "order of the columns differ" in runner.read_error(*command, "swapped.csv")
    runner.run_command(*command, "a.csv")
    write_job_files(tmp_path, next_keys="feature_names = ['debt', 'Income']")
    with pytest.raises(InvalidInputError, match=r"initial_centers: .* feature_names"):
        load_job(tmp_path / "next.toml")
    write_job_files(tmp_path, next_keys="feature_names = ['Income', 'debt']")
    assert load_job(tmp_path / "next.toml").column_digest is None


def create_mostly_zero_rows():
    generator = np.random.default_rng(0)
    return (generator.random((5000, 1)) > 0.7) * generator.poisson(50, (5000, 12)), generator


def test_few_small_rows_beside_zero_rows_do_not_prevent_a_split():
    rows, generator = create_mostly_zero_rows()
    assert len(fit_initial_centers(np.concatenate([rows, generator.poisson(1, (8, 12))]), cluster_count=4)) == 4


def test_copies_of_one_record_beside_zero_rows_are_left_out():
    rows, _ = create_mostly_zero_rows()
    rows[:, 6:] = 0
    copies = np.tile([0, 0, 0, 0, 0, 0, 19, 44, 3, 31, 11, 5], (4, 1))
    centers = fit_initial_centers(np.concatenate([rows, copies]), cluster_count=8)
    assert not centers[centers.sum(axis=1).argmin(), 6:].any()


@pytest.mark.parametrize("copy_count", [5, 10, 19])
@pytest.mark.parametrize("deviation", [0, 0.01])
@pytest.mark.parametrize("is_sparse", [True, False])
def test_no_center_is_a_multiple_of_a_repeated_record(is_sparse, deviation, copy_count):
    record, generator = np.array([0, 0, 0, 0, 0, 0, 19, 44, 3, 31, 11, 5]), np.random.default_rng(2)
    if is_sparse:
        rows = (generator.random((3000, 12)) < 0.1) * generator.lognormal(3, 1, (3000, 12))
    else:
        rows = (generator.random((5000, 1)) > 0.7) * generator.poisson(50, (5000, 12))
    rows[:, 6:] = 0
    copies = record * generator.normal(1, deviation, (copy_count, 12))
    centers = fit_initial_centers(np.concatenate([rows, copies]), cluster_count=16)
    assert (centers @ record / np.linalg.norm(centers, axis=1) / np.linalg.norm(record)).max() < 0.99


@pytest.mark.parametrize("density", [0.03, 0.1, 0.5])
def test_scarce_rows_yield_disjoint_sets_without_a_dominant_row(density):
    generator = np.random.default_rng(0)
    rows = (generator.random((200, 32)) < density) * generator.poisson(3, (200, 32)).astype(float)
    sets = partition_rows(rows, 9, 20)
    assert len({each.mean(axis=0).tobytes() for each in sets}) == 9
    assert Counter(map(tuple, np.concatenate(sets))) <= Counter(map(tuple, rows))
    for each in sets:
        errors = np.square(each - each.mean(axis=0)).sum(axis=1)
        assert len(each) >= 20 and 0 < errors.max() <= 0.75 * errors.sum()


def test_random_splits_omit_surplus_copies_of_the_most_common_row():
    rows = np.vstack([np.zeros((5000, 8)), np.random.default_rng(0).normal(size=(60, 8))])
    parts = _Splitter(rows, 4, 20).split_randomly(rows)
    assert len(parts) == 2 and sum(map(len, parts)) <= 60 + 4 * 20


def test_no_center_approximates_one_of_several_repeated_records():
    generator = np.random.default_rng([0, 19, 8])
    rows, records = generator.normal(size=(1000, 16)), generator.normal(size=(10, 16)) * generator.choice([1, 3, 20])
    rows *= generator.random((1000, 1)) < 0.3
    centers = fit_initial_centers(np.vstack([rows, np.repeat(records, 19, axis=0)]), cluster_count=8)
    norms = np.outer(np.linalg.norm(centers, axis=1), np.linalg.norm(records, axis=1))
    assert (centers @ records.T / norms).max() < 0.97


@pytest.mark.parametrize("copy_count", [1, 3])
def test_split_does_not_follow_the_direction_of_an_outlier(copy_count):
    generator = np.random.default_rng(0)
    rows, record = generator.normal(size=(100_000, 32)), generator.normal(0, 50 / copy_count**0.5, 32)
    rows[:copy_count] = record
    (difference,) = np.diff(fit_initial_centers(rows, cluster_count=2), axis=0)
    assert abs(difference @ record) < 0.7 * np.linalg.norm(difference) * np.linalg.norm(record)


def test_no_center_has_the_direction_of_a_repeated_record_of_32_dense_features():
    generator = np.random.default_rng([103, 19, 10, 32, 8])
    rows = generator.normal(size=(2000, 32)) * (generator.random((2000, 1)) < 1)
    records = generator.normal(size=(10, 32)) * generator.choice([1, 3, 20])
    centers = fit_initial_centers(np.vstack([rows, np.repeat(records, 19, axis=0)]), cluster_count=8)
    norms = np.outer(np.linalg.norm(centers, axis=1), np.linalg.norm(records, axis=1))
    assert (centers @ records.T / norms).max() < 0.97


def test_split_does_not_follow_a_repeated_record_among_outliers():
    generator = np.random.default_rng(0)
    rows, record = generator.normal(0, 1, (100_000, 32)), generator.normal(0, 10, 32)
    rows[100:125] *= 10
    rows[:19] = record
    (difference,) = np.diff(fit_initial_centers(rows, cluster_count=2), axis=0)
    assert abs(difference @ record) < 0.97 * np.linalg.norm(difference) * np.linalg.norm(record)


@pytest.mark.parametrize("seed", range(6))
def test_no_center_has_the_direction_of_a_repeated_outlier_among_few_rows(seed):
    generator = np.random.default_rng([300, 8, 8, seed])
    rows, record = generator.normal(size=(300, 8)), generator.normal(0, 10, 8)
    rows[100:125] *= 10
    rows[:8] = record
    (difference,) = np.diff(fit_initial_centers(rows, cluster_count=2), axis=0)
    assert abs(difference @ record) < 0.97 * np.linalg.norm(difference) * np.linalg.norm(record)


@pytest.mark.parametrize("angle_degrees", [25, 180])
def test_split_does_not_follow_a_repeated_outlier_beside_a_dissimilar_one(angle_degrees):
    for seed in range(6):
        generator = np.random.default_rng(seed)
        rows, record = generator.normal(size=(20_000, 8)), generator.normal(0, 5, 8)
        orthogonal, angle = record[::-1] * np.repeat([1, -1], 4), np.radians(angle_degrees)
        rows[:19], rows[19] = record, np.cos(angle) * record + np.sin(angle) * orthogonal
        (difference,) = np.diff(fit_initial_centers(rows, cluster_count=2), axis=0)
        assert abs(difference @ record) < 0.97 * np.linalg.norm(difference) * np.linalg.norm(record)
