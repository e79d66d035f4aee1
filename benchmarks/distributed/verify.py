"""Compares every holder's downloads of every iteration with centralized Lloyd, and exits with status 1 on a mismatch.

The reference depends only on the workload. Without RECORDS, it is only computed and saved, as beside the run.
"""

import argparse
import functools
import json
import multiprocessing
from pathlib import Path

import numpy as np
from records import read_events
from workload import Workload, compute_label_digest

from coded_kmeans.evaluation.comparison import create_reference, read_chunks
from coded_kmeans.lloyd.reference import Reference


def scan_upload(job, reference, upload):
    """Return the totals of `upload` under the centers of `reference`, and the digest of its labels."""
    totals = []

    def generate_labels():
        for chunk in read_chunks(job, upload):
            totals[:] = [sum(totals) + reference.compute_totals(chunk)]
            yield reference.assign(chunk)

    digest = compute_label_digest(generate_labels())
    return totals[0], digest


def compute_reference(workload):
    """Return the released centers and the uploads' label digests of each iteration."""
    job, uploads, holder_count = workload.create_job(), workload.list_uploads(), workload.data.holder_count
    sources = [(upload.row_count, read_chunks(job, upload)) for upload in uploads]
    if workload.has_initial_centers:
        reference = create_reference(job, uploads, holder_count)
    else:
        reference = Reference.create_from_uploads(job.parameters, sources, holder_count)
    iterations = []
    with multiprocessing.get_context("spawn").Pool() as pool:
        for pass_index in range(workload.last_iteration + 1):
            totals, digests = zip(*pool.map(functools.partial(scan_upload, job, reference), uploads, 1), strict=True)
            label_digests = {upload.name: digest for upload, digest in zip(uploads, digests, strict=True)}
            iterations.append({"centers": reference.released_quantized_centers.tolist(), "digests": label_digests})
            holder_counts = np.zeros((holder_count, job.parameters.cluster_count), np.int64)
            np.add.at(holder_counts, [upload.holder_index for upload in uploads], np.array(totals)[:, :, -1])
            reference.update(sum(totals), holder_counts if pass_index + 1 == workload.iteration_count else None)
    return iterations[1:]


def compare_downloads(workload, iterations, events):
    """Return the holder indexes and iterations whose download is missing or differs."""
    downloads = {(each["holder_index"], each["iteration"]): each for each in events if each["kind"] == "download"}
    if len(iterations) != workload.last_iteration:
        raise ValueError(f"the reference has {len(iterations)} iterations, expected {workload.last_iteration}")
    mismatches = []
    for holder_index in range(workload.data.holder_count):
        names = [upload.name for upload in workload.list_uploads() if upload.holder_index == holder_index]
        for iteration, expected in enumerate(iterations, start=1):
            actual = downloads.get((holder_index, iteration), {})
            expected_values = expected["centers"], {name: expected["digests"][name] for name in names}
            if (actual.get("quantized_centers"), actual.get("label_digests")) != expected_values:
                mismatches.append((holder_index, iteration))
    return mismatches


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workload", type=Path)
    parser.add_argument("reference", type=Path, help="a JSON file, which is computed if it does not exist")
    parser.add_argument("records", type=Path, nargs="?", help="a directory with each host's output directory")
    arguments = parser.parse_args()
    workload = Workload.load(arguments.workload)
    if not arguments.reference.exists():
        arguments.reference.write_text(json.dumps(compute_reference(workload)))
    if arguments.records:
        iterations = json.loads(arguments.reference.read_text())[: workload.last_iteration]
        mismatches = compare_downloads(workload, iterations, read_events(arguments.records))
        withheld_counts = [sum(center[0] < 0 for center in each["centers"]) for each in iterations]
        print(json.dumps({"verified": not mismatches, "mismatches": mismatches, "withheld_counts": withheld_counts}))
        raise SystemExit(bool(mismatches))


if __name__ == "__main__":
    main()
