"""Payload bytes and CPU time per role, for protocols whose parties all run in one process."""

import contextlib
import time
from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence
from dataclasses import dataclass

import numpy as np

from coded_kmeans.client.job_file import JobSpec
from coded_kmeans.client.synthetic import SyntheticData
from coded_kmeans.coding.group import GroupParameters
from coded_kmeans.fields.field import Array
from coded_kmeans.lloyd.reference import Reference


@dataclass(frozen=True)
class Iteration:
    centers: Array
    labels: Array
    """The labels of all holders' rows, in holder order."""


class Meter:
    def __init__(self) -> None:
        self.sent_bytes: Counter[str] = Counter()
        self.cpu_seconds: defaultdict[str, float] = defaultdict(float)

    @contextlib.contextmanager
    def measure_cpu(self, role: str) -> Iterator[None]:
        start = time.process_time()
        yield
        self.cpu_seconds[role] += time.process_time() - start

    def record_payload(self, role: str, payload: Array, receiver_count: int = 1) -> None:
        self.sent_bytes[role] += payload.nbytes * receiver_count


def generate_holder_rows(data: SyntheticData) -> list[Array]:
    return [np.concatenate(list(data.generate_blocks(index))) for index in range(data.holder_count)]


def select_quorum(group: GroupParameters, answers: Sequence[Array] | Array, pass_index: int) -> dict[int, Array]:
    """Return the answers of Q workers. The S missing workers rotate with `pass_index`."""
    first = pass_index * group.fault_threshold
    return {index % group.size: answers[index % group.size] for index in range(first, first + group.quorum)}


def compute_next_centers(job: JobSpec, totals: Array, centers: Array) -> Array:
    sums, counts = totals[:, :-1].astype(np.int64), totals[:, -1:].astype(np.int64)
    means = (2 * sums + counts) // np.maximum(2 * counts, 1)
    return np.where(counts >= job.parameters.minimum_cluster_size, means, centers)


def verify_iterations(job: JobSpec, holder_rows: Sequence[Array], iterations: Sequence[Iteration]) -> None:
    """Raise AssertionError unless `iterations` are the centers and labels of every pass of the reference."""
    reference, rows = Reference(job.parameters, job.initial_centers), np.concatenate(holder_rows)
    np.testing.assert_equal(len(iterations), job.parameters.iteration_count + 1)
    for iteration in iterations:
        np.testing.assert_array_equal(iteration.centers, reference.quantized_centers)
        np.testing.assert_array_equal(iteration.labels, reference.assign(rows))
        reference.run_iteration([rows])
