"""Runs fault scenarios with consecutive seeds. The directory of a failed run is kept.

Usage: python -m tests.faults.soak --output-directory DIR [--seeds N] [--processes N] [OPTION ...] [SCENARIO ...]
"""

import argparse
import dataclasses
import shutil
import sys
import time
import traceback
from collections import Counter
from concurrent.futures import ProcessPoolExecutor, as_completed
from pathlib import Path

from tests.faults.harness import CHECKED_GROUP_SIZE, GROUP_SIZE, run_scenario
from tests.faults.scenarios import SOAK_SCENARIOS


def run_seed(name, seed, output_directory, group_size, workload_options):
    """Print the verdict, and return the counts of the run."""
    directory, started_at = output_directory / f"{name}-{seed}", time.monotonic()
    scenario = dataclasses.replace(
        SOAK_SCENARIOS[name],
        group_size=max(SOAK_SCENARIOS[name].group_size, group_size),
        workload_options=SOAK_SCENARIOS[name].workload_options | workload_options,
    )
    try:
        report = run_scenario(scenario, directory, seed)
        counts, failure = report.counts, "" if report.is_valid else report.format_text()
    except Exception:
        counts, failure = Counter(), traceback.format_exc()
    verdict = f"FAILED\n{failure}" if failure else "ok"
    print(f"{directory.name}: {time.monotonic() - started_at:.0f} s, {verdict}", flush=True)
    if not failure:
        shutil.rmtree(directory)
    return counts + Counter(["runs failed" if failure else "runs passed"])


def run_command():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("scenarios", nargs="*", help=f"by default all of: {', '.join(SOAK_SCENARIOS)}")
    parser.add_argument("--output-directory", type=Path, required=True)
    parser.add_argument("--first-seed", type=int, default=1)
    parser.add_argument("--seeds", type=int, default=10, help="runs of each scenario")
    parser.add_argument("--processes", type=int, default=1, help="concurrent runs, of about 3 cores each")
    parser.add_argument("--checked", action="store_true", help="use groups with E = 2 in every scenario")
    parser.add_argument("--participate", action="store_true", help="let a holder run `participate` on every job")
    arguments = parser.parse_args()
    if unknown_names := set(arguments.scenarios).difference(SOAK_SCENARIOS):
        parser.error(f"unknown scenarios: {sorted(unknown_names)}")
    group_size = CHECKED_GROUP_SIZE if arguments.checked else GROUP_SIZE
    workload_options = {"participates": True} if arguments.participate else {}
    with ProcessPoolExecutor(arguments.processes, max_tasks_per_child=1) as executor:
        futures = [
            executor.submit(run_seed, name, seed, arguments.output_directory.resolve(), group_size, workload_options)
            for seed in range(arguments.first_seed, arguments.first_seed + arguments.seeds)
            for name in arguments.scenarios or SOAK_SCENARIOS
        ]
        counts = sum((future.result() for future in as_completed(futures)), Counter())
    print("\n".join(f"{name}: {count}" for name, count in sorted(counts.items())))
    sys.exit(1 if counts["runs failed"] else 0)


if __name__ == "__main__":
    run_command()
