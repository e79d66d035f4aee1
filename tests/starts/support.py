"""Jobs and rows for the tests of k-means++ and of warm starts, and their comparison with the reference."""

import itertools

import numpy as np

from coded_kmeans import JobSpec
from coded_kmeans.api.tasks import PackTask, SampleTask, SeedTask
from coded_kmeans.lloyd.layout import encode_rows
from coded_kmeans.lloyd.reference import Reference
from coded_kmeans.lloyd.seeding.plan import choose_sampled_rows
from tests.support.lloyd_cases import iterate_reference

JOB_TIMEOUT_SECONDS = 600


def create_job(cluster_count=4, feature_count=2, precision_bits=8, iteration_count=2, **options):
    """The quantization step is 1."""
    return JobSpec.create(
        cluster_count=cluster_count,
        feature_count=feature_count,
        precision_bits=precision_bits,
        iteration_count=iteration_count,
        **{"lower_bounds": 0, "upper_bounds": 2**precision_bits - 1} | options,
    )


def create_uploads(parameters, row_counts, seed=0):
    generator, limit = np.random.default_rng(seed), 2**parameters.precision_bits
    return [generator.integers(limit, size=(count, parameters.feature_count)) for count in row_counts]


def create_reference(parameters, uploads, holder_count=None):
    chunked = [(len(rows), np.array_split(rows, 3)) for rows in uploads]
    return Reference.create_from_uploads(parameters, chunked, holder_count or len(chunked))


def run_seeding(runner, uploads, round_count=2, store_rows=None):
    """Run the tasks of k-means++ on a TaskRunner, with one batch per upload. Return each task with its outputs."""
    parameters, uploads, history = runner.parameters, sorted(uploads, key=len), []
    row_counts = tuple(map(len, uploads))

    def run_task(task):
        history.append((task, runner.run_task(task)))
        return history[-1][1]

    samples, sizes = [], []
    for rows in uploads:
        shares = store_rows(rows) if store_rows else encode_rows(rows, runner.group)
        indexes = tuple(choose_sampled_rows(parameters, len(rows), sum(row_counts)).tolist())
        task = SampleTask(
            parameters, (runner.store_shares(shares),), runner.layout.count_blocks(len(rows)), indexes, None
        )
        samples.append(run_task(task)["sample"])
        sizes.append(len(indexes))
    ranges = tuple(itertools.pairwise(itertools.accumulate(sizes, initial=0)))
    sample, state = run_task(PackTask(parameters, tuple(samples), ranges, row_counts))["sample"], None
    for first in range(0, parameters.cluster_count, round_count):
        end = min(first + round_count, parameters.cluster_count)
        state = run_task(SeedTask(parameters, sum(sizes), sample, state, first, end)).get("seeding")
    return history


def start_job(cluster, job_id, uploads):
    """`uploads` has the rows by holder."""
    for holder, rows in uploads.items():
        cluster.clients[holder].upload(job_id, rows)
    cluster.admin.seal_job(job_id)


def compare_job(cluster, job_id, uploads, reference):
    """Wait for the job, and compare every download with `reference`, which is then at the final iteration."""
    status = cluster.admin.wait_for_job(job_id, timeout_seconds=JOB_TIMEOUT_SECONDS)
    for iteration in iterate_reference(reference, uploads.values(), status.parameters.iteration_count):
        for holder, rows in uploads.items():
            result = cluster.clients[holder].download(job_id, iteration=iteration)
            np.testing.assert_array_equal(result.quantized_centers, reference.released_quantized_centers)
            np.testing.assert_array_equal(result.labels_, reference.assign(rows))
    return reference


def finish_job(cluster, job_id, uploads, reference):
    start_job(cluster, job_id, uploads)
    return compare_job(cluster, job_id, uploads, reference)
