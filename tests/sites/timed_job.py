"""Usage: timed_job.py ROWS FEATURES CLUSTERS ITERATIONS USES_MASKS SEED. Runs `benchmark`'s job, in any release.

It prints a line before the seal and another after the last download, and continues after a line on its standard input
each time. The report follows as JSON.
"""

import contextlib
import json
import sys
from pathlib import Path

from coded_kmeans.cli.benchmark import measure_job
from coded_kmeans.client.synthetic import SyntheticData

HOLDER_COUNT = 2


@contextlib.contextmanager
def announce_timed_window():
    input("start\n")
    yield
    input("end\n")


if __name__ == "__main__":
    row_count, feature_count, cluster_count, iteration_count, uses_masks, seed = map(int, sys.argv[1:])
    data = SyntheticData(seed, row_count, HOLDER_COUNT, feature_count, cluster_count)
    job = data.create_job(iteration_count, uses_masks=bool(uses_masks))
    contexts = iter([contextlib.nullcontext()] * uses_masks + [announce_timed_window()])  # The first is for the masks.
    print(json.dumps(measure_job(Path("cluster/profiles"), data, job, inject_faults=contexts.__next__)))
