"""Recover synthetic rows from the distances that the SecFC server decodes in one pass.

The server needs one of two kinds of side information: the centers, which every holder receives, or `d + 1` known
rows in general position. Both need more clusters than features. Run `python -m experiments.recover_rows`.
"""

import numpy as np

from coded_kmeans.client.synthetic import SyntheticData
from coded_kmeans.fields.field import Array
from coded_kmeans.lloyd.quantization import quantize_rows
from experiments.consortium import CLUSTER_COUNT, FEATURE_COUNT, GROUP
from experiments.measurement import Meter, generate_holder_rows
from experiments.secfc import run_secfc


def locate_points(squared_distances: Array, anchors: Array) -> Array:
    """Return the integer points[point, feature] with `squared_distances[point, anchor]` to `anchors`.

    The difference of two squared distances is linear in the point.
    """
    squared_distances, anchors = squared_distances.astype(np.int64), anchors.astype(np.int64)
    linear_terms = (anchors**2).sum(axis=1) - squared_distances
    matrix, right_sides = 2 * (anchors[1:] - anchors[0]), linear_terms[:, 1:] - linear_terms[:, :1]
    solution, _, rank, _ = np.linalg.lstsq(matrix, right_sides.T)
    if rank < anchors.shape[1]:
        raise ValueError(f"anchors span {rank} dimensions, expected {anchors.shape[1]}")
    return np.asarray(np.rint(solution.T), np.int64)


def recover_from_known_rows(squared_distances: Array, known_rows: Array) -> Array:
    """Return all rows, given the first ones: they determine the centers, which determine the others."""
    return locate_points(squared_distances, locate_points(squared_distances[: len(known_rows)].T, known_rows))


def main() -> None:
    data = SyntheticData(1, 100_000, 40, FEATURE_COUNT, CLUSTER_COUNT)
    job, holder_rows = data.create_job(iteration_count=1), generate_holder_rows(data)
    views: list[Array] = []
    iterations = run_secfc(job, holder_rows, GROUP, Meter(), views.append)
    rows = quantize_rows(np.concatenate(holder_rows), job.parameters, "rows").astype(np.int64)
    for side_information, recovered in {
        "the centers": locate_points(views[-1], iterations[-1].centers),
        f"{FEATURE_COUNT + 1} known rows": recover_from_known_rows(views[-1], rows[: FEATURE_COUNT + 1]),
    }.items():
        print(f"with {side_information}: {(recovered == rows).all(axis=1).sum()} of {len(rows)} rows recovered exactly")


if __name__ == "__main__":
    main()
