"""Records and checks a history for every point, fault kind and mode (journal/slice-histories.md)."""

import argparse
import itertools
import multiprocessing
import statistics
from collections import Counter, defaultdict

from coded_kmeans.coding.group import GroupParameters
from tests.slices.history import START_SECONDS
from tests.slices.history_faults import FAULT_KINDS, MODES, Case, list_points
from tests.slices.test_histories import check_case, count_runs


def summarize_case(case):
    """Return the virtual seconds of the batch, and the counts of its history."""
    records = list((history := check_case(case)).attempts.values())
    message_count = sum(not each.is_receipt for record in records for each in record.transmissions)
    counts = Counter(histories=1, abandoned_attempts=len(records) - 1, runs=count_runs(history), messages=message_count)
    return records[-1].ended_at - START_SECONDS, counts


def run_command():
    parser = argparse.ArgumentParser(prog="python -m tests.slices", description=__doc__)
    parser.add_argument("--group", type=int, nargs=3, default=[6, 1, 1], metavar=("N", "T", "S"))
    parser.add_argument("--block-count", type=int, default=8)
    parser.add_argument("--stored-masks", action="store_true")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--stride", type=int, default=1, help="run only one in so many cases")
    parser.add_argument("--jobs", type=int, default=1, help="the number of processes")
    arguments = parser.parse_args()
    shape = GroupParameters(*arguments.group).add_surplus(), arguments.block_count
    faults = list(itertools.product(list_points(*shape, arguments.stored_masks), FAULT_KINDS, MODES))[
        :: arguments.stride
    ]
    cases = [Case(*shape, *fault, arguments.seed, arguments.stored_masks) for fault in faults]
    summaries = defaultdict(list)
    with multiprocessing.Pool(arguments.jobs) as pool:
        for case, summary in zip(cases, pool.imap(summarize_case, cases), strict=True):
            for name in (f"{case.mode}, {case.kind}", case.mode, "all"):
                summaries[name].append(summary)
    for name, rows in sorted(summaries.items()):
        seconds, counts = zip(*rows, strict=True)
        print(
            f"{name}: median {statistics.median(seconds):.1f} s, maximum {max(seconds):.1f} s",
            dict(sum(counts, Counter())),
        )


if __name__ == "__main__":
    run_command()
