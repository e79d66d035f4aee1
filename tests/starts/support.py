"""Jobs and rows for the tests of k-means++ and of warm starts, and their comparison with the reference."""

from contextlib import ExitStack, contextmanager

import numpy as np

from coded_kmeans import Client, JobSpec
from coded_kmeans.lloyd.reference import Reference

HOLDERS = ("a", "b", "c")
JOB_TIMEOUT_SECONDS = 600


def create_job(cluster_count=4, feature_count=2, precision_bits=12, iteration_count=2, **options):
    options = {"lower_bounds": 0, "upper_bounds": 2**precision_bits - 1} | options
    return JobSpec.create(
        cluster_count=cluster_count,
        feature_count=feature_count,
        precision_bits=precision_bits,
        iteration_count=iteration_count,
        **options,
    )


def create_uploads(parameters, row_counts, seed=0):
    generator, limit = np.random.default_rng(seed), 2**parameters.precision_bits
    return [generator.integers(limit, size=(count, parameters.feature_count)).astype(float) for count in row_counts]


def create_reference(parameters, uploads, holder_count=None):
    chunked = [(len(rows), np.array_split(rows, 3)) for rows in uploads]
    return Reference.create_from_uploads(parameters, chunked, holder_count or len(uploads))


@contextmanager
def open_clients(cluster):
    """Yield the clients by name."""
    with ExitStack() as stack:
        yield {
            name: stack.enter_context(Client(cluster.directory / "profiles" / f"{name}.toml"))
            for name in ("admin", *HOLDERS)
        }


def finish_job(clients, job_id, uploads, reference):
    """Upload the rows of each holder in `uploads`, run the job, and compare every iteration with `reference`."""
    for holder, rows in uploads.items():
        clients[holder].upload(job_id, rows)
    clients["admin"].seal_job(job_id)
    compare_job(clients, job_id, uploads, reference)


def compare_job(clients, job_id, uploads, reference):
    status = clients["admin"].wait_for_job(job_id, timeout_seconds=JOB_TIMEOUT_SECONDS)
    for iteration in range(1, status.parameters.iteration_count + 1):
        reference.run_iteration(uploads.values())
        for holder, rows in uploads.items():
            result = clients[holder].download(job_id, iteration=iteration)
            np.testing.assert_array_equal(result.quantized_centers, reference.released_quantized_centers)
            np.testing.assert_array_equal(result.labels_, reference.assign(rows))
