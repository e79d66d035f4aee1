"""The coordinator's tasks for a warm start from a job of seeding version 2, in the simulation."""

from dataclasses import replace
from unittest import mock

import numpy as np
import pytest

from coded_kmeans.coordinator.handlers import creation
from coded_kmeans.lloyd.reference import Reference
from tests.simulation.recovery import start_recovery_cluster
from tests.starts.support import create_job, create_reference, set_seeding_version
from tests.starts.test_warm_start import load_source_state
from tests.support.lloyd_cases import iterate_reference


def run_job(cluster, job, uploads, reference):
    """Compare the result with `reference`, and return the job's id."""
    job_id = cluster.call("admin", "create_job", job)
    for holder, rows in uploads.items():
        cluster.call(holder, "upload", job_id, rows)
    cluster.call("admin", "seal_job", job_id)
    cluster.call("admin", "wait_for_job", job_id)
    for iteration in iterate_reference(reference, uploads.values(), job.parameters.iteration_count):
        for holder, rows in uploads.items():
            result = cluster.call(holder, "download", job_id, iteration=iteration)
            np.testing.assert_array_equal(result.quantized_centers, reference.released_quantized_centers)
            np.testing.assert_array_equal(result.labels_, reference.assign(rows))
    return job_id


@pytest.mark.parametrize(
    ("release_size", "holders", "is_offset_small"),
    [(None, "ab", True), (2000, "ab", False), (None, "a", False)],
    ids=["large_cluster", "small_cluster", "projection"],
)
def test_withheld_center_is_perturbed_as_in_the_reference(tmp_path, release_size, holders, is_offset_small):
    rows = np.random.default_rng(0).integers(256, size=(2001, 16))
    uploads = {"a": rows[:-1], "b": rows[-1:]}
    options = {"cluster_count": 2, "feature_count": 16, "iteration_count": 1, "minimum_release_size": release_size}
    options |= {"precision_bits": 16, "upper_bounds": 255}
    source_job = create_job(**options, initial_centers=rows[:2])
    source_job = replace(source_job, parameters=set_seeding_version(source_job.parameters, 2))
    source = Reference(source_job.parameters, rows[:2])
    with start_recovery_cluster() as cluster:
        with mock.patch.object(creation, "SEEDING_VERSION", 2):
            source_id = run_job(cluster, source_job, uploads, source)
        job, uploads = (
            create_job(**options, initial_centers_from_job=source_id),
            {each: uploads[each] for each in holders},
        )
        expected = load_source_state(tmp_path, job, source_job, ["a", "b"], source, uploads)
        distance = np.abs(expected.centers - source.centers).max()
        assert 0 < distance <= 8 if is_offset_small else distance > 32
        run_job(cluster, job, uploads, expected)


def test_chain_from_an_earlier_version_keeps_its_centers_within_narrow_bounds(tmp_path):
    """`minimum_cluster_size` keeps the source's perturbed centers, which exceed the bounds of the flags."""
    limits = [255, 200, 1, 1]
    rows = np.random.default_rng(0).integers(np.add(limits, 1), size=(40, len(limits)))
    uploads = {"a": rows[:25], "b": rows[25:]}
    options = {"cluster_count": 3, "feature_count": 4, "iteration_count": 1, "upper_bounds": limits}
    options |= {"minimum_cluster_size": 14}
    job = create_job(**options)
    job = replace(job, parameters=set_seeding_version(job.parameters, 2))
    reference = create_reference(job.parameters, list(uploads.values()))
    with start_recovery_cluster() as cluster:
        with mock.patch.object(creation, "SEEDING_VERSION", 2):
            job_id = run_job(cluster, job, uploads, reference)
        assert (reference.quantized_centers > limits).any()
        for _ in range(2):
            source_job, job = job, create_job(**options, initial_centers_from_job=job_id)
            reference = load_source_state(tmp_path, job, source_job, ["a", "b"], reference, uploads)
            assert (reference.quantized_centers <= limits).all()
            assert (reference.fallback.quantized_centers <= limits).all()
            job_id = run_job(cluster, job, uploads, reference)
