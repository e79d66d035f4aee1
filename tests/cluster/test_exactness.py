"""Centers and labels from real worker processes equal the reference at every iteration."""

import os
import signal
from collections import Counter
from contextlib import ExitStack, contextmanager
from dataclasses import replace

import msgspec
import numpy as np
import pytest

from coded_kmeans import Client
from coded_kmeans.cluster.temporary import start_temporary_cluster
from coded_kmeans.lloyd.reference import Reference
from tests.support.lloyd_cases import (
    EDGE_CASES,
    create_digits_case,
    create_random_case,
    create_slow_convergence_case,
    iterate_reference,
)

HOLDERS = ("a", "b", "c")
JOB_TIMEOUT_SECONDS = 600
GROUP_SIZE = 4


@pytest.fixture(scope="module")
def one_group_cluster():
    with start_temporary_cluster(worker_count=8, privacy_threshold=2, fault_threshold=1, holders=HOLDERS) as cluster:
        yield cluster


@pytest.fixture(scope="module")
def minimal_cluster():
    with start_temporary_cluster(worker_count=3, privacy_threshold=1, fault_threshold=0, holders=HOLDERS) as cluster:
        yield cluster


@pytest.fixture(scope="module")
def three_group_cluster():
    with start_temporary_cluster(
        worker_count=3 * GROUP_SIZE,
        privacy_threshold=1,
        fault_threshold=1,
        holders=HOLDERS,
        group_size=GROUP_SIZE,
        worker_memory_budget_bytes=200_000,
    ) as cluster:
        yield cluster


@contextmanager
def pause_workers(cluster, worker_indexes):
    pids = [worker.pid for worker in cluster.get_processes()["workers"] if worker.index in worker_indexes]
    with ExitStack() as stack:
        for pid in pids:
            os.kill(pid, signal.SIGSTOP)
            stack.callback(os.kill, pid, signal.SIGCONT)
        yield
        paused_indexes = [worker.index for worker in cluster.get_processes()["workers"] if worker.state == "paused"]
        assert paused_indexes == sorted(worker_indexes)


def check_case(cluster, case):
    """Run `case` and return its tasks. If it withholds a center, run it again with all released, to compare those."""
    tasks, has_withheld_centers = check_job(cluster, case)
    if has_withheld_centers:
        parameters = msgspec.structs.replace(case.job.parameters, minimum_release_size=1)
        assert not check_job(cluster, replace(case, job=replace(case.job, parameters=parameters)))[1]
    return tasks


def check_job(cluster, case):
    """Compare every download of every iteration with the reference. Return the tasks, and whether any withheld."""
    with ExitStack() as stack:
        admin, *holders = (
            stack.enter_context(Client(cluster.directory / "profiles" / f"{name}.toml")) for name in ("admin", *HOLDERS)
        )
        job_id = admin.create_job(case.job)
        for holder, rows in zip(holders, case.holder_rows, strict=True):
            holder.upload(job_id, rows)
        admin.seal_job(job_id)
        admin.wait_for_job(job_id, timeout_seconds=JOB_TIMEOUT_SECONDS)
        reference = Reference(case.job.parameters, case.job.initial_centers, holder_count=len(holders))
        has_withheld_centers = False
        for iteration in iterate_reference(reference, case.holder_rows, case.job.parameters.iteration_count):
            has_withheld_centers |= reference.is_withheld.any()
            for holder, rows in zip(holders, case.holder_rows, strict=True):
                result, message = holder.download(job_id, iteration=iteration), f"iteration {iteration}"
                assert result.iteration == iteration
                np.testing.assert_array_equal(result.quantized_centers, reference.released_quantized_centers, message)
                np.testing.assert_array_equal(result.cluster_centers_, reference.released_centers, message)
                np.testing.assert_array_equal(result.labels_, reference.assign(rows), message)
        return admin.list_tasks(job_id), has_withheld_centers


@pytest.mark.parametrize("name", EDGE_CASES)
def test_edge_case(one_group_cluster, name):
    check_case(one_group_cluster, EDGE_CASES[name]())


@pytest.mark.parametrize(("cluster_count", "feature_count"), [(1, 1), (1, 32), (2, 129), (37, 1), (64, 32)])
def test_cluster_and_feature_counts(one_group_cluster, cluster_count, feature_count):
    check_case(one_group_cluster, create_random_case(cluster_count, feature_count, precision_bits=16, row_count=300))


@pytest.mark.parametrize("precision_bits", range(8, 21))
def test_precision_bits_with_lowest_thresholds(minimal_cluster, precision_bits):
    check_case(minimal_cluster, create_random_case(precision_bits=precision_bits, seed=precision_bits))


def test_fifty_iterations_do_not_drift(minimal_cluster):
    case = create_slow_convergence_case()
    assert len({centers.tobytes() for centers, _, _ in case.compute_expected_iterations()}) == 50
    check_case(minimal_cluster, case)


def test_digits_split_among_holders(one_group_cluster):
    check_case(one_group_cluster, create_digits_case())


def test_several_groups_with_several_batches_each(three_group_cluster):
    tasks = check_case(three_group_cluster, create_random_case(row_count=2000))
    batch_counts = Counter(task.group_index for task in tasks if task.kind == "assign" and task.pass_index == 0)
    assert len(batch_counts) == 3
    assert min(batch_counts.values()) >= 2


def test_group_without_rows(three_group_cluster):
    case = create_random_case(row_count=3)
    check_case(three_group_cluster, case)


@pytest.mark.parametrize("worker_index", [0, 7])
def test_one_group_with_paused_workers(one_group_cluster, worker_index):
    with pause_workers(one_group_cluster, [worker_index]):
        check_case(one_group_cluster, EDGE_CASES["ties_and_duplicates"]())


def test_several_groups_with_paused_workers_in_each(three_group_cluster):
    with pause_workers(three_group_cluster, [0, GROUP_SIZE + 1, 2 * GROUP_SIZE + 3]):
        check_case(three_group_cluster, create_random_case(row_count=600))
