"""Data sets on which an inexact or wrongly rounded Lloyd differs from the reference."""

from dataclasses import dataclass

import numpy as np

from coded_kmeans import JobSpec
from coded_kmeans.lloyd.reference import Reference


def iterate_reference(reference, holder_rows, iteration_count):
    """Yield each iteration of a job, with `reference` updated to it. `holder_rows` has one array per holder."""
    for iteration in range(1, iteration_count + 1):
        reference.run_iteration(*([rows] for rows in holder_rows), is_final=iteration == iteration_count)
        yield iteration


@dataclass(frozen=True)
class Case:
    job: JobSpec
    holder_rows: list

    def compute_expected_iterations(self):
        """Return (quantized centers, centers, labels of each holder) for iterations 1 and later."""
        reference = Reference(self.job.parameters, self.job.initial_centers)
        iterations = []
        for _ in range(self.job.parameters.iteration_count):
            reference.run_iteration(self.holder_rows)
            labels = [reference.assign(rows) for rows in self.holder_rows]
            iterations.append((reference.quantized_centers, reference.centers, labels))
        return iterations


def create_integer_case(
    rows, centers, precision_bits, iteration_count=2, minimum_cluster_size=1, minimum_release_size=None
):
    """Return a case whose quantization step is 1. The first of its three holders has one row."""
    job = JobSpec.create(
        initial_centers=centers,
        lower_bounds=0,
        upper_bounds=2**precision_bits - 1,
        precision_bits=precision_bits,
        iteration_count=iteration_count,
        minimum_cluster_size=minimum_cluster_size,
        minimum_release_size=minimum_release_size,
    )
    return Case(job, np.split(np.array(rows, np.float64), [1, max(len(rows) // 4, 2)]))


def create_random_case(cluster_count=3, feature_count=2, precision_bits=12, iteration_count=2, row_count=120, seed=0):
    generator = np.random.default_rng(seed)
    rows = generator.uniform(-3, 5, (row_count, feature_count))
    job = JobSpec.create(
        initial_centers=generator.uniform(-3, 5, (cluster_count, feature_count)),
        lower_bounds=-3 - np.arange(feature_count) % 3,
        upper_bounds=5,
        precision_bits=precision_bits,
        iteration_count=iteration_count,
    )
    return Case(job, np.split(rows, [1, max(row_count // 4, 2)]))


def create_tie_case():
    """Every grid point occurs twice, many are equidistant from 2 or 4 centers, and two centers are duplicates."""
    grid = [(x, y) for x in range(7) for y in range(7)]
    return create_integer_case(grid * 2, [(4, 4), (2, 2), (2, 4), (2, 2), (4, 2), (4, 4)], 8, iteration_count=3)


def create_rounding_case():
    """The means are 0.5, 101.5, 200 + 1/3 and 254 + 2/3."""
    rows = [[0], [1], [101], [102], [200], [200], [201], [254], [255], [255]]
    return create_integer_case(rows, [[0], [100], [200], [255]], 8)


def create_empty_cluster_case():
    """Cluster 1 has two rows in the first pass and none later. Cluster 3 never has any."""
    return create_integer_case([[9], [9], [11], [29], [31], [31]], [[0], [20], [40], [250]], 8, iteration_count=3)


def create_minimum_size_case():
    """The clusters have 2, 3 and 4 rows, and only the first keeps its center."""
    rows = [[10], [12], [110], [112], [114], [210], [212], [214], [216]]
    return create_integer_case(rows, [[0], [100], [200]], 8, minimum_cluster_size=3)


def create_bounds_case(feature_count, precision_bits):
    """Rows and centers are corners, including the opposite ones that give the lowest and the highest score."""
    corners = np.random.default_rng(0).integers(2, size=(40, feature_count))
    corners[:10], corners[10:20] = 0, 1
    corners *= 2**precision_bits - 1
    return create_integer_case(corners, corners[[10, 0, 20, 21]], precision_bits)


def create_constant_case(value):
    """All 127 rows are equal, so one cluster has the extreme sum for a 7-bit row count."""
    return create_integer_case(np.full((127, 2), value), [(0, 0), (65535, 65535)], 16)


def create_slow_convergence_case():
    """All centers start at one end of a line, so they move in each of the 50 iterations."""
    return create_integer_case(np.arange(512)[:, None] * 2, np.arange(8)[:, None], 10, iteration_count=50)


def create_digits_case():
    from sklearn.datasets import load_digits

    rows, digits = load_digits(return_X_y=True)
    job = JobSpec.create(initial_centers=rows[:10], lower_bounds=0, upper_bounds=16, iteration_count=5)
    return Case(job, [rows[digits == 0], rows[(digits > 0) & (digits < 4)], rows[digits >= 4]])


EDGE_CASES = {
    "ties_and_duplicates": create_tie_case,
    "rounding": create_rounding_case,
    "empty_clusters": create_empty_cluster_case,
    "minimum_cluster_size": create_minimum_size_case,
    "bounds_d1_b8": lambda: create_bounds_case(1, 8),
    "bounds_d32_b16": lambda: create_bounds_case(32, 16),
    "bounds_d129_b20": lambda: create_bounds_case(129, 20),
    "all_lower_bound": lambda: create_constant_case(0),
    "all_upper_bound": lambda: create_constant_case(65535),
}
