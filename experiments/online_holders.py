"""Holders stay online, label their own rows, and secret-share only their totals.

The workers add the shares. Every holder decodes the pooled sums and counts and computes the next centers.
"""

from collections.abc import Sequence

import numpy as np

from coded_kmeans.client.job_file import JobSpec
from coded_kmeans.coding.group import GroupParameters
from coded_kmeans.coding.lagrange import get_code
from coded_kmeans.fields.field import Array
from coded_kmeans.fields.prime import PRIME_FIELD
from coded_kmeans.fields.random import RandomStream
from coded_kmeans.lloyd.quantization import quantize_rows
from experiments.measurement import Iteration, Meter, compute_next_centers, select_quorum


def _label_rows(rows: Array, centers: Array) -> Array:
    """Exact in float64 while `2 * feature_count * 4**precision_bits <= 2**53`."""
    return np.asarray((rows @ (-2.0 * centers.T) + (centers**2).sum(axis=1)).argmin(axis=1))


def _encode_totals(rows: Array, labels: Array, cluster_count: int, group: GroupParameters) -> Array:
    """Return shares[worker, :] of the flat totals[center, feature + count], packed into the slots."""
    totals = np.column_stack([np.bincount(labels, weights, cluster_count) for weights in (*rows.T, None)])
    secrets = np.pad(totals.astype(np.uint64).ravel(), (0, -totals.size % group.slot_count))
    return get_code(PRIME_FIELD, group).encode(secrets.reshape(group.slot_count, -1), RandomStream())


def run_online_holders(
    job: JobSpec, holder_rows: Sequence[Array], group: GroupParameters, meter: Meter
) -> list[Iteration]:
    parameters, code = job.parameters, get_code(PRIME_FIELD, group)
    cluster_count, total_count = parameters.cluster_count, parameters.cluster_count * (parameters.feature_count + 1)
    with meter.measure_cpu("holders"):
        quantized = [quantize_rows(rows, parameters, "rows").astype(np.float64, order="F") for rows in holder_rows]
    centers = quantize_rows(job.initial_centers, parameters, "initial_centers").astype(np.int64)

    iterations = []
    for pass_index in range(parameters.iteration_count + 1):
        with meter.measure_cpu("holders"):
            labels = [_label_rows(rows, centers) for rows in quantized]
        iterations.append(Iteration(centers, np.concatenate(labels)))
        if pass_index == parameters.iteration_count:
            break

        with meter.measure_cpu("holders"):
            shares = np.stack(
                [_encode_totals(*holder, cluster_count, group) for holder in zip(quantized, labels, strict=True)]
            )
        meter.record_payload("holders", shares)
        with meter.measure_cpu("workers"):
            answers = PRIME_FIELD.sum(shares, axis=0)
        meter.record_payload("workers", answers, len(holder_rows))
        with meter.measure_cpu("holders"):
            for _ in holder_rows:
                totals = code.decode(select_quorum(group, answers, pass_index), group.degree).ravel()[:total_count]
            centers = compute_next_centers(job, totals.reshape(cluster_count, -1), centers)
    return iterations
