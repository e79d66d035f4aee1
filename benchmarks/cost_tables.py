"""Prints the Markdown tables of docs/cost.md: predictions, or with --measure, local runs next to their predictions."""

import argparse
import json
import subprocess
import sys
from typing import Any

NIGHTLY_JOB = {"rows": 600_000_000, "iterations": 20, "workers": 300, "privacy-threshold": 15, "fault-threshold": 15}
NIGHTLY_JOB |= {"worker-memory": 12288}
VARIED_OPTIONS = {
    "worker-memory": (5120, 8192, 12288),
    "privacy-threshold": (1, 3, 7, 15),
    "precision-bits": (8, 12, 16, 20, 24),
    "group-size": (50, 60, 75, 100, 150),
}
SPLIT_UPLOADS = {("group-size", 50): {"holders": 80}}
"""The largest of 40 uploads would exceed the limit on its segments."""
NO_TUNNEL = {"network-core-seconds-per-gigabyte": 1, "worker-megabytes-per-second": 1175}
MACHINES = {
    "The defaults": {},
    "10 Gbit/s": NO_TUNNEL,
    "10 Gbit/s, 8 cores": NO_TUNNEL | {"worker-cores": 8},
    "10 Gbit/s, 8 cores, 32 GiB": NO_TUNNEL | {"worker-cores": 8, "worker-memory": 19660},
    "10 Gbit/s, 2 cores": NO_TUNNEL | {"worker-cores": 2},
    "1 Gbit/s": NO_TUNNEL | {"worker-megabytes-per-second": 117},
}
MASK_OPTIONS = ("--mask-storage 0", "--mask-storage 30", "--mask-storage 60", "--mask-storage 100")
COMPACT_MASK_OPTIONS = ("--compact-masks --mask-storage 15", "--compact-masks --mask-storage 35")
LOCAL_JOB = {"rows": 50_000, "holders": 4, "workers": 24, "group-size": 24}
MEASURED_OPTIONS = (
    {"privacy-threshold": 1},
    {"privacy-threshold": 3},
    {"privacy-threshold": 7},
    {"precision-bits": 8},
    {"group-size": 12},
)


def run_command(command: str, options: dict[str, int], *flags: str) -> Any:
    arguments = [*(f"--{name}={value}" for name, value in options.items()), *flags]
    return json.loads(subprocess.check_output([sys.executable, "-m", "coded_kmeans", command, "--json", *arguments]))


def print_row(*cells: object) -> None:
    print("|", " | ".join(map(str, cells)), "|", flush=True)


def print_header(*titles: str) -> None:
    print_row(*titles)
    print("|---" * len(titles) + "|")


def print_predictions(name: str, values: tuple[int, ...]) -> None:
    titles = "Groups", "kB per row-pass", "Hops per batch", "Hops per update", "Predicted hours", "With pauses"
    print_header(f"`--{name}`", *titles, "With pauses and stored masks")
    for value in values:
        plan = run_command("plan", NIGHTLY_JOB | {name: value} | SPLIT_UPLOADS.get((name, value), {}))
        print_row(
            value,
            f"{plan['group_count']} of {plan['group_size']}",
            f"{plan['bytes_per_row_pass'] / 1000:.1f}",
            plan["batch_hop_count"],
            plan["update_hop_count"],
            *(f"{plan[key] / 3600:.1f}" for key in ("job_seconds", "paused_job_seconds", "paused_masked_job_seconds")),
        )
    print()


def print_machines() -> None:
    print_header("Machines", "Bottleneck", "Hours", "Hours with stored masks", "Hours to prepare them")
    for label, options in MACHINES.items():
        plan = run_command("plan", NIGHTLY_JOB | options)
        keys = "paused_job_seconds", "paused_masked_job_seconds", "paused_preparation_seconds"
        print_row(label, plan["bottleneck"], *(f"{plan[key] / 3600:.1f}" for key in keys))
    print()


def print_masks() -> None:
    titles = "GB per worker", "Coverage", "kB before the cutoff", "Hours before", "kB after", "Hours after"
    print_header("Options", *titles, "TB between operators")
    for options in MASK_OPTIONS + COMPACT_MASK_OPTIONS:
        plan = run_command("plan", NIGHTLY_JOB | {"operators": 10}, *options.split())
        print_row(
            f"`{options}`",
            round(plan["mask_worker_bytes"] / 1e9),
            f"{plan['mask_coverage']:.0%}",
            f"{plan['preparation_bytes_per_row_pass'] / 1000:.1f}",
            f"{plan['paused_preparation_seconds'] / 3600:.1f}",
            f"{plan['masked_bytes_per_row_pass'] / 1000:.1f}",
            f"{plan['paused_masked_job_seconds'] / 3600:.1f}",
            round(plan["masked_inter_operator_bytes"] / 1e12),
        )


def print_measurements() -> None:
    print_header("Option", "Predicted kB per row-pass", "Measured")
    for options in MEASURED_OPTIONS:
        reports = [run_command(command, LOCAL_JOB | options) for command in ("plan", "benchmark")]
        label = " ".join(f"`--{name} {value}`" for name, value in options.items())
        print_row(label, *(f"{report['bytes_per_row_pass'] / 1000:.1f}" for report in reports))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--measure", action="store_true", help="Run `benchmark` on 24 local workers.")
    if parser.parse_args().measure:
        print_measurements()
    else:
        print_machines()
        for name, values in VARIED_OPTIONS.items():
            print_predictions(name, values)
        print_masks()


if __name__ == "__main__":
    main()
