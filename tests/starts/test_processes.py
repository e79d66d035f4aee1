"""k-means++ on real processes, whatever the groups, batches and faults, and through the command line."""

import shutil
from collections import Counter
from dataclasses import replace

import numpy as np
import pytest

from coded_kmeans.errors import InvalidInputError
from coded_kmeans.lloyd.reference import Reference
from coded_kmeans.lloyd.seeding.plan import SAMPLE_ROW_COUNT
from tests.cli.support import SMALL_CLUSTER, CommandRunner, wait_until
from tests.cluster.test_exactness import pause_workers
from tests.coordinator.support import start_cluster
from tests.starts.support import (
    JOB_TIMEOUT_SECONDS,
    compare_job,
    create_job,
    create_reference,
    create_uploads,
    finish_job,
    list_chunked_uploads,
    set_seeding_version,
    start_job,
)
from tests.starts.test_warm_start import run_source_with_an_empty_cluster

GROUP_SIZE = 6
OBJECT_HEADER_BYTES = 40


@pytest.fixture(scope="module")
def cluster():
    with start_cluster(2 * GROUP_SIZE, GROUP_SIZE, worker_memory_budget_bytes=2_000_000) as running_cluster:
        yield running_cluster


def test_sample_of_several_batches_in_both_groups_with_paused_workers(cluster):
    job = create_job(3, iteration_count=1, seed=5)
    uploads = dict(zip("ab", create_uploads(job.parameters, [SAMPLE_ROW_COUNT * 3 // 4] * 2), strict=True))
    job_id = cluster.admin.create_job(job)
    assert cluster.admin.get_status(job_id).start == "k-means++"
    with pause_workers(cluster.launcher, [1, GROUP_SIZE + 2]):
        finish_job(cluster, job_id, uploads, create_reference(job.parameters, uploads.values()))
    counts = Counter(task.group_index for task in cluster.admin.list_tasks(job_id) if task.kind == "sample")
    assert min(counts[0], counts[1]) > 1
    assert {"order", "pack", "trial"} <= {task.kind for task in cluster.admin.list_tasks(job_id)}


def test_warm_start_whose_sort_and_reseeding_take_several_tasks(cluster):
    source_id, source = run_source_with_an_empty_cluster(cluster)
    job = create_job(3, iteration_count=1, initial_centers_from_job=source_id)
    job_id, parts = cluster.admin.create_job(job), create_uploads(job.parameters, [70] * 33)
    for index, rows in enumerate(parts):
        cluster.clients["ab"[index % 2]].upload(job_id, rows, name=f"part-{index:02}")
    cluster.admin.seal_job(job_id)
    reference = Reference.create_from_state(job.parameters, source.quantized_centers, source.is_withheld, 2)
    reference.reseed_centers(source.cluster_counts, list_chunked_uploads(parts))
    compare_job(cluster, job_id, {"a": np.vstack(parts[::2]), "b": np.vstack(parts[1::2])}, reference)
    counts = Counter(task.kind for task in cluster.admin.list_tasks(job_id))
    assert counts["compare"] >= 1 and counts["reseed"] >= 2


def test_holder_names_upload_names_and_arrival_order_do_not_matter(cluster):
    job = create_job(minimum_release_size=1)
    uploads = create_uploads(job.parameters, [40, 40, 40, 7])
    reference = create_reference(job.parameters, uploads)
    reference.run_iteration(uploads)
    for holders, order in (("aabb", [0, 1, 2, 3]), ("baab", [3, 2, 0, 1])):
        job_id = cluster.admin.create_job(job)
        for number, (holder, index) in enumerate(zip(holders, order, strict=True)):
            cluster.clients[holder].upload(job_id, uploads[index], name=str(number))
        cluster.admin.seal_job(job_id)
        cluster.admin.wait_for_job(job_id, timeout_seconds=JOB_TIMEOUT_SECONDS)
        centers = cluster.clients["a"].download(job_id, iteration=1).quantized_centers
        np.testing.assert_array_equal(centers, reference.released_quantized_centers)


def test_chosen_row_that_is_never_recomputed_stays_withheld(cluster):
    """The outlier's cluster is below `minimum_cluster_size`, so only the initial flag hides it."""
    job = create_job(2, minimum_cluster_size=3)
    uploads = {"a": np.array([[1, 2], [3, 1], [2, 2], [0, 3]] * 3), "b": np.array([[250, 240]])}
    reference = finish_job(
        cluster, cluster.admin.create_job(job), uploads, create_reference(job.parameters, uploads.values())
    )
    assert reference.cluster_counts[reference.is_withheld].tolist() == [1]
    assert np.linalg.norm(reference.quantized_centers[reference.is_withheld] - [250, 240]) > 30


def restart_worker_without_disk(cluster, job_id):
    cluster.kill_processes("workers", 0)
    shutil.rmtree(cluster.get_data_directory(0))
    cluster.start_processes()
    cluster.kill_processes("workers", 1)  # The emptied worker is needed for the quorum.


def wipe_metadata(cluster, job_id):
    cluster.kill_processes("coordinators")
    shutil.rmtree(cluster.directory / "metadata/sqlite")
    cluster.start_processes()


def lose_every_state(cluster, job_id):
    cluster.kill_processes("workers")
    for index in range(GROUP_SIZE):
        for kind in ("sample", "seeding"):
            for path in cluster.get_data_directory(index).glob(f"{job_id}/{kind}-*"):
                path.unlink()
    cluster.start_processes()


def corrupt_one_sample(cluster, job_id):
    """The packed sample is an input of every round. Its new checksum is valid, so only the protocol can notice."""
    cluster.kill_processes("workers", 2)
    for name in cluster.list_objects(2, job_id, "sample"):
        size = (cluster.get_data_directory(2) / job_id / name).stat().st_size - OBJECT_HEADER_BYTES
        cluster.replace_object(2, f"{job_id}/{name}", bytes(size))
    cluster.start_processes()


@pytest.mark.parametrize(
    "inject_fault", [restart_worker_without_disk, wipe_metadata, lose_every_state, corrupt_one_sample]
)
def test_fault_between_rounds_does_not_change_the_result(inject_fault):
    job = create_job(40, iteration_count=1, minimum_release_size=1)
    uploads = dict(zip("ab", create_uploads(job.parameters, [150, 150]), strict=True))
    with start_cluster(GROUP_SIZE, GROUP_SIZE) as cluster:
        start_job(cluster, job_id := cluster.admin.create_job(job), uploads)
        wait_until(lambda: cluster.admin.get_status(job_id).chosen_center_count)
        cluster.admin.cancel_job(job_id)
        inject_fault(cluster, job_id)
        cluster.admin.retry_job(job_id)
        compare_job(cluster, job_id, uploads, create_reference(job.parameters, uploads.values()))
        wait_until(lambda: cluster.list_kinds(3, job_id).isdisjoint(["sample", "seeding"]))


def test_simulate_and_reference_agree_without_a_start_in_the_job_file(tmp_path):
    runner, keys = CommandRunner(tmp_path), "cluster_count = 3\niteration_count = 2\nseed = 3\n"
    (tmp_path / "job.toml").write_text(keys + "lower_bounds = [0, 0]\nupper_bounds = [255, 255]\n")
    for name, rows in zip("ab", create_uploads(create_job().parameters, [30, 30]), strict=True):
        np.save(tmp_path / f"{name}.npy", rows)
    runner.run_command("simulate", "job.toml", "a.npy", "b.npy", "--output-directory", "coded", *SMALL_CLUSTER)
    runner.run_command("reference", "job.toml", "b.npy", "a.npy", "--output-directory", "plain")
    for name in ("centers.npy", "labels/a.npy", "labels/b.npy"):
        assert (tmp_path / "coded" / name).read_bytes() == (tmp_path / "plain" / name).read_bytes()


def test_new_job_with_seeding_version_1_is_refused(cluster):
    job = create_job()
    with pytest.raises(InvalidInputError, match="seeding_version must be 4, got 1"):
        cluster.admin.create_job(replace(job, parameters=set_seeding_version(job.parameters, 1)))


@pytest.mark.parametrize(("options", "seeding_version"), [((), 4), (("--seeding-version", "1"), 1)])
def test_reference_reproduces_the_seeding_version(tmp_path, options, seeding_version):
    keys = "cluster_count = 4\nfeature_count = 2\niteration_count = 1\nprecision_bits = 8\n"
    (tmp_path / "job.toml").write_text(keys + "lower_bounds = 0\nupper_bounds = 255\n")
    parameters = set_seeding_version(create_job().parameters, seeding_version)
    reference = create_reference(parameters, uploads := create_uploads(parameters, [300]))
    reference.run_iteration(uploads)
    np.save(tmp_path / "a.npy", uploads[0])
    CommandRunner(tmp_path).run_command("reference", "job.toml", "a.npy", "--output-directory", "plain", *options)
    np.testing.assert_array_equal(np.load(tmp_path / "plain/centers.npy"), reference.centers)
