"""Predicted bytes and measured local CPU time of the ways to compute and convert the scores.

Run `python -m experiments.distance_options`.
"""

import time
import timeit
from collections.abc import Callable
from functools import partial

import numpy as np

from coded_kmeans.circuits.tournament import build_argmin_circuit, plan_tournament
from coded_kmeans.coding.group import LANE_COUNT
from coded_kmeans.fields.binary import BINARY_FIELD
from coded_kmeans.fields.field import Array
from coded_kmeans.fields.prime import PRIME_FIELD
from coded_kmeans.fields.random import RandomStream
from coded_kmeans.lloyd.assignment import plan_batch
from coded_kmeans.lloyd.sums import sum_clusters
from coded_kmeans.mpc.masks.direct import convert_in_slices
from coded_kmeans.mpc.masks.labels import compute_label_masks, convert_with_label_masks
from coded_kmeans.mpc.masks.slicing import plan_slices
from coded_kmeans.mpc.primitives.reshare import reshare
from coded_kmeans.mpc.runtime.program import Program
from coded_kmeans.mpc.slices import primitives
from coded_kmeans.mpc.slices.program import SliceProgram
from coded_kmeans.mpc.slices.runner import run_slices
from experiments.consortium import (
    BLOCK_COUNT,
    CLUSTER_COUNT,
    FEATURE_COUNT,
    GROUP,
    PARAMETERS,
    declare_input,
    predict_pass_cost,
    predict_row_cost,
)
from experiments.secfc import compute_coded_distances

TIMED_COLUMN_COUNT = 4096
SLICING = plan_batch(GROUP, PARAMETERS, BLOCK_COUNT)


def _add_conversion(batch: Program, value_count: int, bit_count: int = PARAMETERS.score_bits) -> None:
    slicing = plan_slices(GROUP, bit_count, BLOCK_COUNT, value_count)
    program = SliceProgram(batch, slicing.slice_count)
    values = declare_input(batch, value_count, BLOCK_COUNT * LANE_COUNT)
    run_slices(program, [convert_in_slices(program, values, slicing)])


def _add_argmin(batch: Program, bit_count: int) -> None:
    program = SliceProgram(batch, SLICING.slice_count)
    scores = declare_input(program, CLUSTER_COUNT, bit_count, SLICING.item_count, field=BINARY_FIELD)
    rounds = plan_tournament(CLUSTER_COUNT, bit_count, primitives.get_depth_price(SLICING.item_count))
    run_slices(program, [primitives.evaluate_circuit(build_argmin_circuit(CLUSTER_COUNT, bit_count, rounds), scores)])


def _add_reshare(batch: Program, value_count: int) -> None:
    program = SliceProgram(batch, SLICING.slice_count)
    run_slices(program, [primitives.reshare(declare_input(program, value_count * SLICING.item_count, LANE_COUNT))])


def _add_summation(batch: Program) -> None:
    program = SliceProgram(batch, SLICING.slice_count)
    rows = declare_input(program, FEATURE_COUNT + 1, SLICING.item_count * LANE_COUNT)
    labels = declare_input(program, PARAMETERS.label_bits, SLICING.item_count, field=BINARY_FIELD)
    bits = convert_with_label_masks(labels, compute_label_masks(program, labels.size))
    run_slices(program, [sum_clusters(rows, bits, CLUSTER_COUNT)])


def print_predictions() -> None:
    bits = PARAMETERS.score_bits
    operations: dict[str, Callable[[Program], object]] = {
        "reshare the norms": lambda batch: reshare(declare_input(batch, CLUSTER_COUNT)),
        "reshare the scores": partial(_add_reshare, value_count=CLUSTER_COUNT),
        "reshare every squared difference": partial(_add_reshare, value_count=CLUSTER_COUNT * FEATURE_COUNT),
        "convert k scores": partial(_add_conversion, value_count=CLUSTER_COUNT),
        "convert k - 1 values": partial(_add_conversion, value_count=CLUSTER_COUNT - 1),
        "convert k - 1 differences": partial(_add_conversion, value_count=CLUSTER_COUNT - 1, bit_count=bits + 1),
        "argmin of scores": partial(_add_argmin, bit_count=bits),
        "argmin of differences": partial(_add_argmin, bit_count=bits + 1),
        "summation": _add_summation,
    }
    costs = {name: predict_row_cost(add_operations) for name, add_operations in operations.items()}
    for name, (row_bytes, hop_count) in {"assignment pass": predict_pass_cost(), **costs}.items():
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
