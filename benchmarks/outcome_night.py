"""Times one synthetic job from its seal to the last download, with a given number of outcomes, and verifies it.

    python benchmarks/outcome_night.py --outcomes 1 --workers 24 --threshold 2 --rows 1500000

The last line also has the seconds of the two steps that outcomes add to: the last pass, and all that follows it.
"""

import argparse
import dataclasses
import json
import statistics
import time

import msgspec
import numpy as np

from coded_kmeans import Client
from coded_kmeans.client.sources.arrays import ArraySource
from coded_kmeans.client.synthetic import SyntheticData
from coded_kmeans.evaluation import holders as steps
from coded_kmeans.evaluation.comparison import check_comparisons, compare_with_reference
from coded_kmeans.evaluation.local_cluster import LocalClusterOptions, allow_outcomes
from coded_kmeans.evaluation.progress import hide_progress

HOLDER_COUNT, FEATURE_COUNT, CLUSTER_COUNT = 4, 32, 64


def create_source(data, holder_index, outcome_count):
    rows = np.vstack(list(data.generate_blocks(holder_index)))
    return ArraySource(np.hstack([rows, rows[:, :outcome_count] > 2]))


def summarize_tasks(tasks, iteration_count):
    """A pass lasts from the end of the previous one, so it includes an update."""
    ends = [
        max(each.finished_at for each in tasks if (each.kind, each.pass_index) == ("assign", index))
        for index in range(iteration_count + 1)
    ]
    *earlier_seconds, last_seconds = np.diff(ends).tolist()
    tail_seconds = max(each.finished_at for each in tasks) - ends[-1]
    return {"median_pass": statistics.median(earlier_seconds), "last_pass": last_seconds, "statistics": tail_seconds}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    for name, default in (("outcomes", 1), ("workers", 24), ("threshold", 2), ("rows", 1_500_000), ("iterations", 20)):
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument("--stored-masks", action="store_true")
    options = parser.parse_args()
    data = SyntheticData(0, options.rows, HOLDER_COUNT, FEATURE_COUNT, CLUSTER_COUNT)
    job = data.create_job(options.iterations, uses_masks=options.stored_masks)
    names = {
        "feature_names": tuple(map(str, range(FEATURE_COUNT))),
        "outcome_names": tuple("abcdefgh"[: options.outcomes]),
    }
    job = dataclasses.replace(
        job, parameters=msgspec.structs.replace(job.parameters, minimum_release_size=None, **names)
    )
    sources = [create_source(data, index, options.outcomes) for index in range(HOLDER_COUNT)]
    cluster_options = LocalClusterOptions(options.workers, options.threshold, options.threshold, options.workers)
    with cluster_options.start_cluster(HOLDER_COUNT, hide_progress) as cluster:
        holders = steps.create_holders(cluster.directory / "profiles", sources)
        for holder in holders:
            allow_outcomes(holder.profile, job.parameters.outcome_names)
        with Client(cluster.directory / "profiles" / steps.ADMINISTRATOR_PROFILE_NAME) as client:
            job_id, started_at = client.create_job(job), time.monotonic()
            steps.upload_all(holders, job_id, hide_progress)
            seconds = {"upload": time.monotonic() - started_at}
            if options.stored_masks:
                steps.wait_for_masks(client, job_id, hide_progress)
            sealed_at = time.monotonic()
            steps.seal_and_wait(client, job_id, hide_progress)
            results = steps.download_all(holders, job_id, hide_progress)
            seconds["night"] = time.monotonic() - sealed_at
            seconds |= summarize_tasks(client.list_tasks(job_id), options.iterations)
        check_comparisons(compare_with_reference(job_id, job, holders, results))
    print(json.dumps({name: round(value, 2) for name, value in seconds.items()}))


if __name__ == "__main__":
    main()
