"""`python -m tests.simulation --seeds 0:2000 --jobs 8` runs schedules. `--seeds 17 --verbose` replays one."""

import argparse
import functools
import gc
import multiprocessing
import statistics
import sys
from collections import Counter

from tests.simulation.runner import run_seed


def parse_seeds(text):
    seeds = []
    for part in text.split(","):
        start, _, stop = part.partition(":")
        seeds += range(int(start), int(stop or int(start) + 1))
    if not seeds:
        raise ValueError(text)
    return seeds


def print_coverage(outcomes):
    coverage = sum((outcome.coverage for outcome in outcomes), Counter())
    for name, index in (("fault kind", 0), ("phase", 1)):
        counts = Counter(key[index] for key in coverage.elements())
        print(f"faults by {name}: {dict(sorted(counts.items()))}")
    pairs = {(kind, phase.partition(":")[0]) for kind, phase in coverage}
    print(f"{coverage.total()} faults in {len(pairs)} combinations of kind and phase")
    print(f"masks used: {sum(outcome.used_mask_count for outcome in outcomes)}")
    print(f"withdrawals: {dict(sum((outcome.withdrawal_counts for outcome in outcomes), Counter()))}")


def run_command():
    parser = argparse.ArgumentParser(prog="python -m tests.simulation", description=__doc__)
    parser.add_argument("--seeds", type=parse_seeds, required=True, help="seeds and half-open ranges, such as 7,10:20")
    parser.add_argument("--jobs", type=int, default=1, help="the number of processes")
    parser.add_argument("--verbose", action="store_true", help="print each schedule's events and trace digest")
    arguments = parser.parse_args()
    outcomes = []
    gc.freeze()
    with multiprocessing.Pool(arguments.jobs) as pool:
        run_all = pool.imap_unordered if arguments.jobs > 1 else map
        for outcome in run_all(functools.partial(run_seed, is_verbose=arguments.verbose), arguments.seeds):
            outcomes.append(outcome)
            if outcome.violations:
                print(f"seed {outcome.seed} failed {outcome.violations[0]}", flush=True)
            if arguments.verbose:
                print(f"seed {outcome.seed} has trace digest {outcome.trace_digest}")
    print_coverage(outcomes)
    failed_seeds = sorted(outcome.seed for outcome in outcomes if outcome.violations)
    print(
        f"{len(outcomes)} schedules, {sum(outcome.virtual_seconds for outcome in outcomes):.0f} virtual seconds, "
        f"mean {statistics.mean(outcome.cpu_seconds for outcome in outcomes):.2f} CPU seconds; "
        f"{len(failed_seeds)} failed: {failed_seeds}"
    )
    return bool(failed_seeds)


if __name__ == "__main__":
    sys.exit(run_command())
