"""SecFC (Li, Hou, Buyukates, Avestimehr, arXiv 2205.15564): a server decodes every distance and announces the labels.

Not private: see recover_rows.py. Rows use the product's layout, with one row per slot. To round the centers as the
reference does, one holder decodes the totals and encodes the next centers, so the server never sees a center.
"""

from collections.abc import Callable, Sequence

import numpy as np

from coded_kmeans.client.job_file import JobSpec
from coded_kmeans.coding.group import GroupParameters
from coded_kmeans.coding.lagrange import get_code
from coded_kmeans.fields.field import Array
from coded_kmeans.fields.prime import PRIME_FIELD
from coded_kmeans.lloyd.layout import encode_centers, encode_rows
from coded_kmeans.lloyd.quantization import quantize_rows
from experiments.measurement import Iteration, Meter, compute_next_centers, select_quorum


def compute_coded_distances(rows: Array, centers: Array) -> Array:
    """Return shares[center, column] of degree 2 D for rows[feature, column] and centers[center, feature]."""
    field = PRIME_FIELD
    row_norms = field.sum(field.multiply(rows, rows), axis=0)
    center_norms = field.sum(field.multiply(centers, centers), axis=1)
    weights = np.column_stack([field.multiply(centers, -2), np.ones_like(center_norms), center_norms])
    return field.matmul(weights, [*rows, row_norms, np.ones_like(row_norms)])


def _compute_coded_totals(rows: Array, labels: Array, slot_weights: Array, cluster_count: int) -> Array:
    """Return shares[center, feature + count] of each slot's totals, for public labels[column, slot]."""
    one_hot, columns = np.zeros((cluster_count, len(labels)), np.uint64), np.arange(len(labels))
    for slot_labels, weight in zip(labels.T, slot_weights, strict=True):
        one_hot[slot_labels, columns] = PRIME_FIELD.add(one_hot[slot_labels, columns], weight)
    return PRIME_FIELD.multiply_transposed(one_hot, rows)


def run_secfc(
    job: JobSpec,
    holder_rows: Sequence[Array],
    group: GroupParameters,
    meter: Meter,
    observe_distances: Callable[[Array], None] = lambda distances: None,
) -> list[Iteration]:
    """Return every pass. `observe_distances` receives the server's view of each: distances[row, center]."""
    parameters, code = job.parameters, get_code(PRIME_FIELD, group)
    cluster_count, column_count = parameters.cluster_count, parameters.feature_count + 1
    with meter.measure_cpu("upload"):
        segments = [encode_rows(quantize_rows(rows, parameters, "rows"), group) for rows in holder_rows]
    row_shares = np.concatenate([segment.reshape(group.size, column_count, -1) for segment in segments], axis=2)
    meter.record_payload("upload", row_shares)
    is_real_row = np.concatenate(
        [np.arange(len(rows) + -len(rows) % group.block_row_count) < len(rows) for rows in holder_rows]
    )
    slot_weights = code.get_interpolation(code.slot_points, code.worker_points)
    centers = quantize_rows(job.initial_centers, parameters, "initial_centers").astype(np.int64)

    iterations = []
    for pass_index in range(parameters.iteration_count + 1):
        with meter.measure_cpu("holders"):
            center_shares = encode_centers(centers, group).reshape(group.size, *centers.shape)
        meter.record_payload("holders", center_shares)
        with meter.measure_cpu("workers"):
            answers = list(map(compute_coded_distances, row_shares[:, :-1], center_shares))
        meter.record_payload("workers", answers[0], group.size)
        with meter.measure_cpu("server"):
            distances = code.decode(select_quorum(group, answers, pass_index), 2 * group.degree)
            distances = distances.reshape(group.slot_count, cluster_count, -1).transpose(2, 0, 1)
            labels = distances.argmin(axis=2).astype(np.min_scalar_type(cluster_count - 1))
        meter.record_payload("server", labels, group.size)
        observe_distances(distances.reshape(-1, cluster_count)[is_real_row])
        iterations.append(Iteration(centers, labels.ravel()[is_real_row]))
        if pass_index == parameters.iteration_count:
            break

        with meter.measure_cpu("workers"):
            answers = [
                _compute_coded_totals(rows, labels, weights, cluster_count)
                for rows, weights in zip(row_shares, slot_weights, strict=True)
            ]
        meter.record_payload("workers", answers[0], group.size)
        with meter.measure_cpu("holders"):
            slot_totals = code.decode(select_quorum(group, answers, pass_index), group.degree + group.slot_count - 1)
            totals = PRIME_FIELD.sum(slot_totals, axis=0).reshape(cluster_count, column_count)
            centers = compute_next_centers(job, totals, centers)
    return iterations
