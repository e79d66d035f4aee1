"""Plaintext prototypes of release rules against repeated records (journal/bugs/repeated-row-released-as-center.md).

Each rule sees the rows of a cluster that one holder does not own, and the distance to the nearest other center.
"""

import numpy as np

from coded_kmeans import JobSpec
from coded_kmeans.lloyd.quantization import quantize_rows
from coded_kmeans.lloyd.reference import Reference

RECORD = np.array([31.25, -12.5, 40.1, 7.77])
RULES = {
    "current": lambda rows, gap: False,
    "equal rows": lambda rows, gap: not np.ptp(rows, axis=0).any(),
    "deviation < gap / 100": lambda rows, gap: rows.var(axis=0).sum() ** 0.5 < gap / 100,
    "deviation < gap / 10": lambda rows, gap: rows.var(axis=0).sum() ** 0.5 < gap / 10,
}


def compare_rules(name, cluster_count, *holder_rows):
    job = JobSpec.create(cluster_count=cluster_count, lower_bounds=[-50] * 4, upper_bounds=50, iteration_count=5)
    reference = Reference.create_from_uploads(job.parameters, [(len(rows), [rows]) for rows in holder_rows], 2)
    for iteration in range(5):
        reference.run_iteration(*([rows] for rows in holder_rows), is_final=iteration == 4)
    centers, cells = reference.quantized_centers, []
    gaps = np.sort(np.linalg.norm(centers[:, None] - centers, axis=2))[:, 1]
    for rule_name, is_revealing in RULES.items():
        is_withheld = reference.is_withheld.copy()
        for rows in holder_rows:
            labels, values = reference.assign(rows), quantize_rows(rows, job.parameters, "rows")
            for index in np.unique(labels):
                is_withheld[index] |= is_revealing(values[labels == index], gaps[index])
        error = np.linalg.norm(reference.centers[~is_withheld] - RECORD, axis=1).min(initial=np.inf)
        cells.append(f"{rule_name}: {is_withheld.sum()} withheld, error {error:.3f}")
    print(name, *cells, sep=" | ")


if __name__ == "__main__":
    generator = np.random.default_rng(0)
    north, south = generator.normal(size=(2, 500, 4))
    for name, offsets in {
        "10 copies": np.zeros((10, 4)),
        "10 copies, one off by 0.01": np.eye(10, 4, -9) / 100,
        "100 copies and 10 rows around them": np.vstack([np.zeros((100, 4)), generator.normal(0, 2, (10, 4))]),
    }.items():
        compare_rules(name, 2, north, np.vstack([south, RECORD + offsets]))
    compare_rules(
        "8 separated clusters", 8, *(np.array([north, south]) + generator.uniform(-40, 40, (8, 4))[np.arange(500) % 8])
    )
    compare_rules("0/1 flags", 16, *generator.integers(2, size=(2, 500, 4)).astype(float))
