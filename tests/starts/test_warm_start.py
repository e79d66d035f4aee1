"""`initial_centers_from_job` on real processes, and in `reference`."""

import json
import shutil
from contextlib import ExitStack
from types import SimpleNamespace

import numpy as np
import pyarrow as pa
import pytest

from coded_kmeans import Client, JobSpec
from coded_kmeans.errors import CodedKMeansError, InvalidInputError, NotFoundError, RefusedError, UnavailableError
from coded_kmeans.evaluation.reference_state import load_state, save_state
from coded_kmeans.lloyd.reference import Reference
from coded_kmeans.lloyd.reference_history import ReleaseHistory
from tests.cli.support import CommandRunner, wait_until
from tests.cluster.test_exactness import pause_workers
from tests.coordinator.support import start_cluster
from tests.starts.support import (
    JOB_TIMEOUT_SECONDS,
    create_job,
    create_reference,
    finish_job,
    list_chunked_uploads,
    set_seeding_version,
)
from tests.upgrade.test_upgrade import ARCHIVES, ITERATION_COUNT, UpgradedCluster

GROUP_SIZE = 6
SOURCE_ROWS = {
    "a": np.array([[0, 0], [2, 4], [100, 100], [104, 100]] * 2 + [[1, 2], [102, 101]]),
    "b": np.array([[250, 240], *[[1, 2], [102, 101]] * 5]),
}
"""Their clusters have 10, 10 and 1 rows."""
NEXT_ROWS = {"a": np.array([[5, 5], [9, 1], [3, 3]] * 3), "b": np.array([[7, 7], [8, 0]] * 3)}
"""All are in one of those clusters, so the others inherit their centers and flags."""


@pytest.fixture(scope="module")
def cluster():
    with start_cluster(2 * GROUP_SIZE, GROUP_SIZE) as running_cluster:
        yield running_cluster


def run_source(cluster, uploads=SOURCE_ROWS, **options):
    job = create_job(3, **options)
    job_id = cluster.admin.create_job(job)
    return job_id, finish_job(cluster, job_id, uploads, create_reference(job.parameters, uploads.values()))


def continue_reference(job, source, uploads, flags_all_centers=False, minimum_source_count=0):
    """For a source that started from a file, the job must have no new holder. A history must be of "a" and "b"."""
    is_withheld = source.is_withheld | (source.cluster_counts < minimum_source_count)
    sums = source.history and source.history.list_sums("ab")
    history = sums and ReleaseHistory.create(sums, list(uploads), len(is_withheld))
    reference = Reference.create_from_state(
        job.parameters, source.quantized_centers, is_withheld, len(uploads), source.fallback, history
    )
    counts = source.cluster_counts if source.cluster_counts.any() else None  # A source of an earlier release has none.
    reference.reseed_centers(counts, list_chunked_uploads(uploads.values()))
    reference.is_withheld |= flags_all_centers
    return reference


def wait_for_deletion(cluster, job_id):
    indexes = range(len(cluster.config.worker_addresses))
    wait_until(lambda: not any(cluster.list_objects(index, job_id) for index in indexes))


@pytest.fixture(scope="module")
def source(cluster):
    return run_source(cluster)


@pytest.mark.parametrize(("release_size", "withheld_count"), [(1, 1), (10, 1), (11, 2)])
def test_flags_are_inherited_and_a_higher_threshold_flags_all(cluster, source, release_size, withheld_count):
    job = create_job(3, initial_centers_from_job=source[0], minimum_release_size=release_size)
    expected = continue_reference(job, source[1], NEXT_ROWS, flags_all_centers=release_size > 10)
    assert finish_job(cluster, cluster.admin.create_job(job), NEXT_ROWS, expected).is_withheld.sum() == withheld_count


def test_higher_cluster_count_keeps_the_indexes_and_reseeds_the_added_clusters(cluster, source, tmp_path):
    job = create_job(5, initial_centers_from_job=source[0])
    patterns = np.repeat([[10, 200], [200, 10]], 6, axis=0) + np.arange(12)[:, None] % 3
    uploads = {holder: np.vstack([rows, patterns]) for holder, rows in SOURCE_ROWS.items()}
    expected = load_source_state(tmp_path, job, create_job(3), list(SOURCE_ROWS), source[1], uploads)
    finish_job(cluster, cluster.admin.create_job(job), uploads, expected)
    rows = np.vstack(list(SOURCE_ROWS.values()))
    np.testing.assert_array_equal(expected.assign(rows), source[1].assign(rows))
    assert sorted(expected.released_quantized_centers[3:].tolist()) == [[11, 201], [201, 11]]


def test_withheld_center_continues_its_cluster(cluster, source):
    job, uploads = create_job(3, initial_centers_from_job=source[0]), {"b": np.array([[240, 240], [255, 230], [0, 0]])}
    expected = continue_reference(job, source[1], uploads)
    finish_job(cluster, cluster.admin.create_job(job), uploads, expected)
    assert expected.released_quantized_centers[source[1].is_withheld].tolist() == [[248, 235]]


@pytest.mark.parametrize("uploads", [NEXT_ROWS, {"b": NEXT_ROWS["b"][::2]}], ids=["two_holders", "one_holder"])
def test_new_holder_does_not_receive_the_records_that_a_sole_holder_could_download(cluster, uploads):
    """The only holder's rows are equal, so that two of the centers are never recomputed."""
    source_id, source = run_source(cluster, {"a": np.array([[0, 0], [100, 100], [250, 240]])})
    assert not source.is_withheld.any()
    job = create_job(3, initial_centers_from_job=source_id, minimum_release_size=1)
    expected = continue_reference(job, source, uploads, True, minimum_source_count=10)
    assert finish_job(cluster, cluster.admin.create_job(job), uploads, expected).is_withheld.sum() == 2


def draw_overlapping_rows(row_counts, seed):
    generator = np.random.default_rng(seed)
    return {holder: generator.integers(256, size=(count, 16)) for holder, count in row_counts.items()}


def load_source_state(tmp_path, job, source_job, source_holders, source, uploads):
    save_state(tmp_path / "state", source_job.parameters, source_holders, source, None)
    return load_state(tmp_path / "state", job.parameters, list(uploads), list_chunked_uploads(uploads.values()), None)[
        0
    ]


@pytest.mark.parametrize(("release_size", "holder"), [(None, "b"), (10, "b"), (11, "a")])
def test_released_centers_stay_after_a_new_holder_or_a_higher_threshold(cluster, tmp_path, release_size, holder):
    """A perturbation would move centers of overlapping clusters beyond each other."""
    source_uploads = draw_overlapping_rows({"a": 200}, seed=0)
    options = {"cluster_count": 4, "feature_count": 16, "iteration_count": 1, "minimum_release_size": release_size}
    source_job = create_job(
        **options | {"minimum_release_size": release_size and 10}, initial_centers=source_uploads["a"][:4]
    )
    source_id = cluster.admin.create_job(source_job)
    source = finish_job(
        cluster, source_id, source_uploads, Reference(source_job.parameters, source_job.initial_centers, holder_count=1)
    )
    job, uploads = (
        create_job(**options, initial_centers_from_job=source_id),
        draw_overlapping_rows({"a": 200, holder: 100}, seed=1),
    )
    expected = Reference.create_from_state(job.parameters, source.quantized_centers, np.ones(4, bool), len(uploads))
    loaded = load_source_state(tmp_path, job, source_job, ["a"], source, uploads)
    assert loaded.is_withheld.all() and np.array_equal(loaded.quantized_centers, source.quantized_centers)
    assert not finish_job(cluster, cluster.admin.create_job(job), uploads, expected).is_withheld.any()


@pytest.mark.parametrize(("minimum_cluster_size", "is_perturbed"), [(1, [0, 0, 1]), (11, [0, 1, 1]), (12, [1, 1, 1])])
def test_new_holder_perturbs_the_released_centers_that_may_be_rows(
    cluster, tmp_path, minimum_cluster_size, is_perturbed
):
    """A center that `minimum_cluster_size` has kept may be a row that the source inherited."""
    centers = np.array([[0, 0], [100, 100], [250, 240]])
    source_job = create_job(3, initial_centers=centers, minimum_cluster_size=minimum_cluster_size)
    source_id, source_uploads = cluster.admin.create_job(source_job), {"a": centers.repeat([11, 10, 9], axis=0)}
    source = finish_job(cluster, source_id, source_uploads, Reference(source_job.parameters, centers, holder_count=1))
    job = create_job(3, initial_centers_from_job=source_id, minimum_cluster_size=100)
    uploads = dict.fromkeys("ab", np.random.default_rng(0).integers(256, size=(60, 2)))
    expected = load_source_state(tmp_path, job, source_job, ["a"], source, uploads)
    assert (expected.quantized_centers != centers).any(axis=1).tolist() == is_perturbed
    assert finish_job(cluster, cluster.admin.create_job(job), uploads, expected).is_withheld.all()


def test_withheld_center_restarts_from_the_file_until_a_new_holder_joins(cluster, tmp_path):
    """Each job withholds the center of the remote row. Its source is deleted first."""
    job = create_job(3, initial_centers=np.array([[0, 0], [100, 100], [220, 220]]), minimum_release_size=10)
    job_id, holders, starts = cluster.admin.create_job(job), ["a"], []
    rows = np.vstack(list(SOURCE_ROWS.values()))
    reference = finish_job(cluster, job_id, {"a": rows}, Reference(job.parameters, job.initial_centers, holder_count=1))
    for uploads in ({"a": rows}, SOURCE_ROWS, {"a": rows, "b": rows[:3]}):
        source_id, source_job, job = (
            job_id,
            job,
            create_job(3, initial_centers_from_job=job_id, minimum_release_size=10),
        )
        job_id = cluster.admin.create_job(job)
        cluster.admin.delete_job(source_id)
        reference, holders = load_source_state(tmp_path, job, source_job, holders, reference, uploads), list(uploads)
        starts.append(reference.quantized_centers[2].tolist())
        assert finish_job(cluster, job_id, uploads, reference).quantized_centers[2].tolist() == [250, 240]
    assert [220, 220] == starts[0] != starts[1] == starts[2] != [250, 240]


def run_source_with_an_empty_cluster(cluster):
    job = create_job(3, initial_centers=np.array([[0, 0], [0, 255], [100, 100]]))
    job_id = cluster.admin.create_job(job)
    source = finish_job(cluster, job_id, SOURCE_ROWS, Reference(job.parameters, job.initial_centers))
    assert source.cluster_counts.tolist() == [10, 0, 11] and not source.is_withheld.any()
    return job_id, source


@pytest.mark.parametrize("minimum_cluster_size", [1, 2])
def test_empty_center_becomes_a_row_that_is_withheld(cluster, minimum_cluster_size):
    """With a minimum of 2 the row is never recomputed, so only the flag of the reseeding withholds it."""
    source_id, source = run_source_with_an_empty_cluster(cluster)
    job = create_job(3, initial_centers_from_job=source_id, minimum_cluster_size=minimum_cluster_size)
    job_id, expected = cluster.admin.create_job(job), continue_reference(job, source, SOURCE_ROWS)
    cluster.admin.delete_job(source_id)
    wait_for_deletion(cluster, source_id)
    finish_job(cluster, job_id, SOURCE_ROWS, expected)
    assert expected.cluster_counts.tolist() == [10, 1, 10]
    assert expected.is_withheld.tolist() == [False, True, True]  # The last center has lost only that row.
    assert (expected.quantized_centers[1].tolist() == [250, 240]) == (minimum_cluster_size == 1)


def test_reference_reseeds_from_a_state_unless_an_earlier_release_saved_it(tmp_path):
    runner, inputs = CommandRunner(tmp_path), ("a.npy", "b.npy", "--output-directory", "plain")
    keys = "cluster_count = 3\nfeature_count = 2\niteration_count = 2\nlower_bounds = 0\nupper_bounds = 255\n"
    (tmp_path / "first.toml").write_text(keys + 'initial_centers = "centers.npy"\n')
    (tmp_path / "next.toml").write_text(keys + 'initial_centers_from_job = "daily"\n')
    for name, rows in (SOURCE_ROWS | {"centers": [[0, 0], [0, 255], [100, 100]]}).items():
        np.save(tmp_path / f"{name}.npy", rows)

    def compute_outlier_label(job_file, state_option):
        runner.run_command("reference", job_file, *inputs, state_option, "state")
        return np.load(tmp_path / "plain/labels/b.npy")[0]

    assert compute_outlier_label("first.toml", "--save-state") == 2
    assert compute_outlier_label("next.toml", "--source-state") == 1
    assert np.isnan(np.load(tmp_path / "plain/centers.npy")[:, 0]).tolist() == [False, True, True]
    version_1_state = json.loads((tmp_path / "state").read_text()) | {"format_version": 1}
    del version_1_state["column_digest"], version_1_state["cluster_counts"], version_1_state["release_history"]
    (tmp_path / "state").write_text(json.dumps(version_1_state))
    assert compute_outlier_label("next.toml", "--source-state") == 2


def test_name_means_the_newest_job_that_has_succeeded(cluster):
    options = {"name": "nightly", "initial_centers_from_job": "nightly"}
    with pytest.raises(NotFoundError, match="no job with the id or name 'nightly' has succeeded"):
        cluster.admin.create_job(create_job(3, **options))
    job = create_job(3, initial_centers="k-means++", **options)
    previous_id, reference = run_source(cluster, initial_centers="k-means++", **options)
    assert cluster.admin.get_status(previous_id).start == "k-means++"
    for uploads in (NEXT_ROWS, SOURCE_ROWS):
        cluster.admin.cancel_job(cancelled_id := cluster.admin.create_job(job))
        status = cluster.admin.get_status(cluster.admin.create_job(job))
        assert (status.start, status.source_job_id, status.is_copying_centers) == ("job", previous_id, False)
        previous_id = status.job_id
        reference = finish_job(cluster, previous_id, uploads, continue_reference(job, reference, uploads))
    with pytest.raises(RefusedError, match="has no final centers; its state is cancelled"):
        cluster.admin.create_job(create_job(3, initial_centers_from_job=cancelled_id))


@pytest.mark.parametrize(
    ("options", "message"),
    [
        ({"cluster_count": 2}, "cluster_count is 2, but 3 in job"),
        ({"cluster_count": 1024}, "cluster_count 1024 adds at most 256 clusters"),
        ({"feature_count": 3}, "feature_count is 3, but 2 in job"),
        ({"feature_names": ["x", "y"]}, "feature_names is set, but not set in job"),
        ({"precision_bits": 9, "upper_bounds": 255}, "precision_bits is 9, but 8 in job"),
        ({"lower_bounds": [0, -1]}, r"lower_bounds\[1\] is -1.0, but 0.0 in job"),
        ({"upper_bounds": 254}, r"upper_bounds\[0\] is 254.0, but 255.0 in job"),
        ({"transforms": {"0": {"function": "log1p"}}}, "transforms differ"),
    ],
)
@pytest.mark.parametrize("initial_centers", [None, "k-means++"])
def test_other_coordinates_are_refused(cluster, source, options, message, initial_centers):
    job = create_job(
        initial_centers=initial_centers, initial_centers_from_job=source[0], **{"cluster_count": 3} | options
    )
    job_count = len(cluster.admin.list_jobs())
    with pytest.raises(InvalidInputError, match=message):
        cluster.admin.create_job(job)
    assert len(cluster.admin.list_jobs()) == job_count


def test_copy_outlasts_its_source_the_metadata_and_workers_that_were_down():
    with start_cluster(2 * GROUP_SIZE, GROUP_SIZE) as cluster:
        cluster.kill_processes("workers", 0)
        source_id, source = run_source(cluster)
        cluster.kill_processes("workers", 1)
        cluster.start_processes(except_workers=[1])  # Worker 0 is needed, and has no share of the source.
        job = create_job(3, initial_centers_from_job=source_id)
        job_id = cluster.admin.create_job(job)
        cluster.admin.delete_job(source_id)
        cluster.start_processes()
        wait_for_deletion(cluster, source_id)
        cluster.kill_processes("coordinators")
        shutil.rmtree(cluster.directory / "metadata/sqlite")
        cluster.start_processes()
        cluster.kill_processes("workers", 2)  # Worker 1 is needed, and has no share of the copy.
        finish_job(cluster, job_id, NEXT_ROWS, continue_reference(job, source, NEXT_ROWS))


def test_job_without_a_quorum_copies_later_or_fails_if_its_source_is_deleted_first(cluster, caplog):
    (kept_id, kept), (deleted_id, _) = run_source(cluster), run_source(cluster)
    jobs = [create_job(3, initial_centers_from_job=job_id) for job_id in (kept_id, deleted_id)]
    with Client(cluster.directory / "profiles/admin.toml", 8) as admin, cluster.exclude_workers(0, 1):
        job_ids = list(map(admin.create_job, jobs))
        assert caplog.text.count("has not copied its centers yet") == 2
        cluster.admin.delete_job(deleted_id)
        with pytest.raises(CodedKMeansError, match=f"job {deleted_id} was deleted before its centers were copied"):
            cluster.admin.wait_for_job(job_ids[1], timeout_seconds=JOB_TIMEOUT_SECONDS)
    finish_job(cluster, job_ids[0], NEXT_ROWS, continue_reference(jobs[0], kept, NEXT_ROWS))


def test_creation_with_too_many_paused_workers_reports_an_unknown_outcome_and_takes_effect(cluster, source):
    job = create_job(3, initial_centers_from_job=source[0], name="paused")
    with (
        Client(cluster.directory / "profiles/admin.toml", 8) as admin,
        pause_workers(cluster.launcher, [0, 1]),
        pytest.raises(UnavailableError, match="outcome is unknown"),
    ):
        admin.create_job(job)
    (job_id,) = (status.job_id for status in cluster.admin.list_jobs() if status.name == "paused")
    finish_job(cluster, job_id, NEXT_ROWS, continue_reference(job, source[1], NEXT_ROWS))


@pytest.mark.parametrize("release", ARCHIVES)
def test_source_of_an_earlier_release(tmp_path, release):
    """Before 0.3.0, it has no flags, or those of a weaker rule, so a center that is not recomputed is withheld."""
    upgraded = UpgradedCluster(tmp_path, release)
    bounds = {"lower_bounds": -1, "upper_bounds": 1, "precision_bits": 12, "iteration_count": 1}
    job = JobSpec.create(cluster_count=3, feature_count=2, initial_centers_from_job=upgraded.jobs["finished"], **bounds)
    centers = upgraded.expected[f"centers-{ITERATION_COUNT}"]
    uploads = {"a": centers[[0, 1] * 5] * 0.9, "b": centers[[0, 1] * 5] * 0.8}
    source = Reference(set_seeding_version(job.parameters, 2), centers)
    expected = continue_reference(job, source, uploads, flags_all_centers=upgraded.has_weaker_release_rule)
    with ExitStack() as stack:
        stack.callback(upgraded.launcher.stop)
        upgraded.start()
        profiles = {name: upgraded.launcher.directory / f"profiles/{name}.toml" for name in ("admin", "a", "b")}
        clients = {name: stack.enter_context(Client(path, JOB_TIMEOUT_SECONDS)) for name, path in profiles.items()}
        cluster = SimpleNamespace(admin=clients["admin"], clients=clients)
        finish_job(cluster, cluster.admin.create_job(job), uploads, expected)
    assert expected.is_withheld.tolist() == [False, False, upgraded.has_weaker_release_rule]


def test_command_line_and_reference_follow_one_job_file_over_two_nights(cluster, tmp_path):
    runner, profiles = CommandRunner(tmp_path), cluster.directory / "profiles"
    keys = "cluster_count = 3\nfeature_count = 2\niteration_count = 2\nlower_bounds = 0\nupper_bounds = 255\n"
    keys += 'name = "daily"\ninitial_centers_from_job = "daily"\n'
    (tmp_path / "strict.toml").write_text(keys)
    (tmp_path / "job.toml").write_text(keys + 'initial_centers = "k-means++"\n')
    reference, start = ("a.npy", "b.npy", "--output-directory", "plain"), "k-means++"
    for uploads, state_options in ((SOURCE_ROWS, ("--save-state", "state")), (NEXT_ROWS, ("--source-state", "state"))):
        job_id = runner.run_command("job", "create", "job.toml", "--profile", profiles / "admin.toml").strip()
        assert start in runner.run_command("job", "status", job_id, "--profile", profiles / "a.toml")
        for holder, rows in uploads.items():
            np.save(tmp_path / f"{holder}.npy", rows)
            cluster.clients[holder].upload(job_id, rows)
        cluster.admin.seal_job(job_id)
        cluster.admin.wait_for_job(job_id, timeout_seconds=JOB_TIMEOUT_SECONDS)
        runner.run_command("reference", "job.toml", *reference, *state_options)
        result, start = cluster.clients["a"].download(job_id), f"job {job_id}"
        np.testing.assert_array_equal(result.cluster_centers_, np.load(tmp_path / "plain/centers.npy"))
        assert len(result.withheld_clusters) == 1
    assert "needs --source-state" in runner.read_error("reference", "strict.toml", *reference)
    assert "is not a file of" in runner.read_error("reference", "job.toml", *reference, "--source-state", "job.toml")


def test_columns_must_match_the_source_even_after_a_job_of_arrays(cluster):
    holder, table = cluster.clients["a"], pa.table(list(SOURCE_ROWS["a"].T), ["income", "debt"])
    swapped, source_id = table.select(["debt", "income"]), None
    for data in (table, SOURCE_ROWS["a"], table):
        job_id = cluster.admin.create_job(create_job(2, initial_centers_from_job=source_id))
        if source_id:
            cluster.admin.delete_job(source_id)
            for operation in (holder.check_upload, holder.upload):
                with pytest.raises(InvalidInputError, match=r"columns differ .* initial_centers_from_job"):
                    operation(job_id, swapped)
        holder.upload(job_id, data)
        cluster.admin.seal_job(job_id)
        source_id = cluster.admin.wait_for_job(job_id, timeout_seconds=JOB_TIMEOUT_SECONDS).job_id


def test_reference_compares_columns_with_the_saved_state(tmp_path):
    runner, command = CommandRunner(tmp_path), ("reference", "job.toml", "--output-directory", "plain")
    keys = "cluster_count = 2\nfeature_count = 2\niteration_count = 1\nlower_bounds = 0\nupper_bounds = 10\n"
    (tmp_path / "job.toml").write_text(keys + 'initial_centers_from_job = "daily"\ninitial_centers = "k-means++"\n')
    (tmp_path / "a.csv").write_text("income,debt\n9,1\n1,8\n")
    (tmp_path / "swapped.csv").write_text("debt,income\n1,9\n8,1\n")
    np.save(tmp_path / "a.npy", [[9, 1], [1, 8]])
    runner.run_command(*command, "a.csv", "--save-state", "state")
    runner.run_command(*command, "a.npy", "--source-state", "state", "--save-state", "state")
    assert "order of the columns differ" in runner.read_error(*command, "swapped.csv", "--source-state", "state")
    runner.run_command(*command, "a.csv", "--source-state", "state")
    version_1_state = json.loads((tmp_path / "state").read_text()) | {"format_version": 1}
    del version_1_state["column_digest"]
    (tmp_path / "state").write_text(json.dumps(version_1_state))
    runner.run_command(*command, "a.csv", "--source-state", "state")
