"""Searches the metadata recovery for lost or undone changes: `python -m tests.simulation.search --help`."""

import argparse
import gc
import logging
import sys
import time

from tests.simulation.search.explorer import Explorer
from tests.simulation.search.steps import REQUEST_FACTS


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--depth", type=int, default=2, help="the number of steps before the final recovery")
    parser.add_argument("--groups", type=int, choices=(1, 2), default=1)
    parser.add_argument("--sample", action="store_true", help="draw histories instead of enumerating them")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--requests", nargs="+", choices=REQUEST_FACTS, default=list(REQUEST_FACTS))
    parser.add_argument("--faults", nargs="+", help="those of `Step.fault`; by default all")
    parser.add_argument("--cpu-seconds", type=float, default=3600)
    arguments = parser.parse_args()
    logging.disable(logging.CRITICAL)
    explorer, printed_count = Explorer(arguments.groups, arguments.seed, arguments.requests, arguments.faults), 0
    gc.freeze()
    for _ in (explorer.iterate_samples if arguments.sample else explorer.iterate_histories)(arguments.depth):
        for violation in explorer.violations[printed_count:][:2]:  # The others are of the same step.
            print(f"after {time.process_time():.0f} CPU seconds: {violation}", flush=True)
        printed_count = len(explorer.violations)
        if time.process_time() > arguments.cpu_seconds:
            break
    print(f"{printed_count} violations in {time.process_time():.0f} CPU seconds: {dict(explorer.counts)}")
    return bool(printed_count)


if __name__ == "__main__":
    sys.exit(main())
