"""Jobs and rows for the tests of k-means++ and of warm starts, and their comparison with the reference."""

import itertools
import operator

import msgspec
import numpy as np

from coded_kmeans import JobSpec
from coded_kmeans.api.tasks import CopyTask, PerturbTask, ReseedTask, SampleTask, SeedTask
from coded_kmeans.lloyd.layout import encode_centers, encode_rows
from coded_kmeans.lloyd.reference import Reference
from coded_kmeans.lloyd.seeding.plan import SeedingPlan, choose_sampled_rows, count_omitted_uploads, count_sampled_rows
from coded_kmeans.planning.sample_tasks import SampleTasks
from coded_kmeans.planning.seeding import list_reseeding_splits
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


def list_chunked_uploads(uploads):
    return [(len(rows), np.array_split(rows, 3)) for rows in uploads]


def create_reference(parameters, uploads, holder_count=None):
    return Reference.create_from_uploads(parameters, list_chunked_uploads(uploads), holder_count or len(uploads))


def run_sampling(runner, uploads, store_rows=None, is_reseeding=False):
    """Extract, order and pack the sample on a TaskRunner, with one batch per upload.

    Return each task with its outputs, and the first arguments of the tasks that read the sample.
    """
    parameters, uploads, history = runner.parameters, sorted(uploads, key=len), []
    del uploads[: count_omitted_uploads(parameters, list(map(len, uploads)))]
    row_counts = tuple(map(len, uploads))
    for rows, sampled_count in zip(uploads, count_sampled_rows(parameters, row_counts, is_reseeding), strict=True):
        shares = store_rows(rows) if store_rows else encode_rows(rows, runner.group)
        indexes = tuple(choose_sampled_rows(parameters, len(rows), sampled_count).tolist())
        task = SampleTask(
            parameters, (runner.store_shares(shares),), runner.layout.count_blocks(len(rows)), indexes, None
        )
        history.append((task, runner.run_task(task)))
    starts = itertools.accumulate((len(task.row_indexes) for task, _ in history), initial=0)
    later_tasks = SampleTasks(runner.layout, row_counts, [[each] for each in itertools.pairwise(starts)], 1)

    def run_tasks(tasks):
        history.extend(results := [(task, runner.run_task(task)) for task in tasks])
        return tuple(outputs["sample"] for _, outputs in results)

    extracted = tuple(outputs["sample"] for _, outputs in history)
    compared = [(name,) for name in run_tasks(later_tasks.list_compare_tasks(extracted))]
    ordered = run_tasks(later_tasks.list_order_tasks(extracted, compared))
    packed = run_tasks(later_tasks.list_pack_tasks(extracted, ordered))
    return history, (parameters, later_tasks.plan.row_count, packed)


def run_perturbation(runner, history, sample, uploads, center_count, counts=None):
    """Extend `history`, whose last task has stored the seed points."""
    cluster_count, (release, fallback) = (
        runner.parameters.cluster_count,
        map(history[-1][1].get, ("release", "fallback")),
    )
    for first in range(0, cluster_count, center_count) if runner.parameters.seeding_version > 1 else ():
        end, row_count = min(first + center_count, cluster_count), sum(map(len, uploads))
        task = PerturbTask(*sample, history[-1][1]["seeding"], first, end, release, row_count, counts, 10, fallback)
        history.append((task, runner.run_task(task)))
    return history


def run_seeding(runner, uploads, round_count=2, store_rows=None, is_perturbed=True):
    """Return each task of k-means++ with its outputs."""
    history, sample = run_sampling(runner, uploads, store_rows)
    cluster_count, state = runner.parameters.cluster_count, None
    for first in range(0, cluster_count, round_count):
        task = SeedTask(*sample, state, first, min(first + round_count, cluster_count))
        history.append((task, runner.run_task(task)))
        state = history[-1][1].get("seeding")
    return run_perturbation(runner, history, sample, uploads, round_count + 1) if is_perturbed else history


def run_reseeding(
    runner,
    uploads,
    centers,
    counts,
    flags,
    call_encoder=operator.call,
    is_perturbed=True,
    projects_centers=False,
    minimum_source_count=0,
    fallback=None,
):
    """As `run_seeding`, for a warm start whose source has these quantized `centers`, `counts` and `flags`.

    It has a new holder, so a `fallback` from a file is perturbed. The job may have more clusters than `centers`.
    """
    history, sample = run_sampling(runner, uploads, lambda rows: call_encoder(encode_rows, rows, runner.group), True)
    release = np.column_stack([centers * (1 - flags[:, None]), flags])
    names = [
        runner.store_shares(call_encoder(encode_centers, each, runner.group)) for each in (centers, counts, release)
    ]
    fallback_name = fallback and runner.store_shares(call_encoder(encode_centers, fallback[0], runner.group))
    if added_count := runner.parameters.cluster_count - len(centers):
        task = CopyTask(runner.parameters, names[0], names[2], names[1], fallback_name or names[0], added_count)
        history.append((task, copies := runner.run_task(task)))
        names, fallback_name = (
            [copies[kind] for kind in ("centers", "counts", "release")],
            fallback and copies["fallback"],
        )
    perturbs_fallback = not fallback or fallback.is_from_file
    options = projects_centers and perturbs_fallback, fallback_name, perturbs_fallback, 10, True, added_count
    splits = list_reseeding_splits(runner.layout, SeedingPlan(*sample[:2], added_count), 1, projects_centers)
    for first, end in itertools.pairwise([0, *splits, None]):
        task = ReseedTask(*sample, *names, minimum_source_count, first, end, history[-1][1].get("seeding"), *options)
        history.append((task, runner.run_task(task)))
    return run_perturbation(runner, history, sample, uploads, 7, names[1]) if is_perturbed else history


def get_last_outputs(history):
    return {kind: name for _, outputs in history for kind, name in outputs.items()}


def set_seeding_version(parameters, seeding_version):
    return msgspec.structs.replace(parameters, seeding_version=seeding_version)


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
