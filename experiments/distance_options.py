"""Predicted bytes and measured local CPU time of the ways to compute and convert the scores.

Run `python -m experiments.distance_options`.
"""

import time
import timeit
from collections.abc import Callable
from functools import partial

import numpy as np

from coded_kmeans.circuits.library import build_argmin_circuit
from coded_kmeans.coding.group import LANE_COUNT
from coded_kmeans.fields.field import Array
from coded_kmeans.fields.prime import PRIME_FIELD
from coded_kmeans.fields.random import RandomStream
from coded_kmeans.lloyd.assignment import AssignmentPass, Summation
from coded_kmeans.mpc.evaluator import CircuitEvaluation
from coded_kmeans.mpc.preprocessing import Preprocessing
from coded_kmeans.mpc.reshare import Reshare
from experiments.consortium import (
    BLOCK_COUNT,
    CLUSTER_COUNT,
    FEATURE_COUNT,
    GROUP,
    PARAMETERS,
    predict_row_cost,
    reserve_conversion,
)
from experiments.secfc import compute_coded_distances

TIMED_COLUMN_COUNT = 4096


def _reserve_argmin(preprocessing: Preprocessing, bit_count: int) -> None:
    CircuitEvaluation(preprocessing, build_argmin_circuit(CLUSTER_COUNT, bit_count), BLOCK_COUNT)


def print_predictions() -> None:
    bits, score_count = PARAMETERS.score_bits, CLUSTER_COUNT * BLOCK_COUNT * LANE_COUNT
    reshare = partial(Reshare, field=PRIME_FIELD)
    operations: dict[str, Callable[[Preprocessing], object]] = {
        "assignment pass": partial(AssignmentPass, parameters=PARAMETERS, block_count=BLOCK_COUNT, needs_totals=True),
        "reshare the norms": partial(reshare, count=CLUSTER_COUNT),
        "reshare the scores": partial(reshare, count=score_count),
        "reshare every squared difference": partial(reshare, count=score_count * FEATURE_COUNT),
        "convert k scores": partial(reserve_conversion, value_count=CLUSTER_COUNT),
        "convert k - 1 values": partial(reserve_conversion, value_count=CLUSTER_COUNT - 1),
        "convert k - 1 differences": partial(reserve_conversion, value_count=CLUSTER_COUNT - 1, bit_count=bits + 1),
        "argmin of scores": partial(_reserve_argmin, bit_count=bits),
        "argmin of differences": partial(_reserve_argmin, bit_count=bits + 1),
        "summation": partial(Summation, parameters=PARAMETERS, block_count=BLOCK_COUNT),
    }
    for name, reserve_operation in operations.items():
        row_bytes, hop_count = predict_row_cost(reserve_operation)
        print(f"{name}: {row_bytes:.3f} bytes per row, {hop_count - 1} hops after the deal")


def _sum_squared_differences(rows: Array, centers: Array) -> Array:
    differences = (PRIME_FIELD.subtract(rows, center[:, None]) for center in centers)
    return np.stack([PRIME_FIELD.sum(PRIME_FIELD.multiply(values, values), axis=0) for values in differences])


def print_timings() -> None:
    rows = PRIME_FIELD.sample(RandomStream(), FEATURE_COUNT + 1, TIMED_COLUMN_COUNT)
    weights = PRIME_FIELD.sample(RandomStream(), CLUSTER_COUNT, FEATURE_COUNT + 1)
    centers = np.ascontiguousarray(weights[:, :-1])
    kernels = {
        "inner product with the weight column": partial(PRIME_FIELD.matmul, weights, rows),
        "inner product without it": partial(PRIME_FIELD.matmul, centers, rows[:-1]),
        "expanded squared distances": partial(compute_coded_distances, rows[:-1], centers),
        "squared differences per center": partial(_sum_squared_differences, rows[:-1], centers),
    }
    scale = 1e6 * GROUP.size / (TIMED_COLUMN_COUNT * GROUP.slot_count)
    for _ in range(3):
        for name, kernel in kernels.items():
            print(f"{name}: {timeit.timeit(kernel, timer=time.thread_time, number=30) / 30 * scale:.2f} us per row")


if __name__ == "__main__":
    print_predictions()
    print_timings()
