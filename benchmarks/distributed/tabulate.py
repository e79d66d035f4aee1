"""Prints where the time of a run of run_host.py went, as Markdown tables. phases.py defines the figures."""

import argparse
import json
from collections import Counter
from pathlib import Path

import numpy as np
from phases import Analysis, split_phases, summarize_values
from records import read_events, read_plain_rates, read_trace, read_workers
from workload import Workload


def measure_requests(workload, events, attempts, sealed_at):
    """Return the count, the median, the 99th percentile and the maximum of each kind of request, in seconds."""

    def list_durations(kind, first_key="started_at", last_key="time", condition=lambda _: True):
        return [each[last_key] - each[first_key] for each in events if each["kind"] == kind and condition(each)]

    successes = [each for each in attempts if each["outcome"] == "success"]
    durations = {
        "Upload": list_durations("upload"),
        "Upload, from its last segment to its receipt": list_durations("upload", "staged_at"),
        "Status, before the seal": list_durations("status", condition=lambda each: each["time"] < sealed_at),
        "Status, after the seal": list_durations("status", condition=lambda each: each["time"] >= sealed_at),
        "Download": list_durations(
            "download", last_key="ended_at", condition=lambda each: each["iteration"] == workload.last_iteration
        ),
        "Create": list_durations("create"),
        "Seal": list_durations("seal"),
    }
    for name, kind, has_masks in (
        ("Validation", "validate", False),
        ("Preparation", "prepare", False),
        ("Batch with masks", "assign", True),
        ("Batch without masks", "assign", False),
        ("Repair", "repair", False),
    ):
        members = [each for each in successes if (each["kind"], each["has_masks"]) == (kind, has_masks)]
        runs = [run for each in members for run in each["runs"] if run.outcome == "finished"]
        durations[name] = [each["ended_at"] - each["started_at"] for each in members]
        durations[f"{name}: one run"] = [run.advanced_at - run.started_at for run in runs]
    return {name: [len(each), *summarize_values(each, (50, 99, 100))] for name, each in durations.items() if each}


def measure_coordinators(analysis, phase):
    """Return the mean cores of the busiest coordinator, and the 99th percentile of the event loops' delay."""
    samples = [each for group in analysis.samples_by_group.values() for each in group]
    samples = sorted(
        (each for each in samples if phase.start <= each["time"] < phase.end), key=lambda each: each["time"]
    )
    core_counts = [0.0]
    for host in {each["host"] for each in samples}:
        times, seconds = np.array([(each["time"], each["cpu_seconds"]) for each in samples if each["host"] == host]).T
        core_counts.append(np.maximum(np.diff(seconds), 0).sum() / max(np.ptp(times), 1e-3))
    return [
        round(max(core_counts), 2),
        *summarize_values([each["loop_delay_seconds"] for each in samples] or [0], [99]),
    ]


def create_report(workload, directory, one_way_seconds, capped_bytes_per_second=None):
    events = read_events(directory)
    attempts, group_samples = read_trace(directory)
    group_size = attempts[0]["group"]["size"]
    indexes = range(workload.worker_count // group_size * group_size)  # The remaining workers are spares.
    capped_rates = {index: (index // group_size, capped_bytes_per_second) for index in indexes}
    rates = capped_rates if capped_bytes_per_second else read_plain_rates(directory)
    workers = read_workers(directory, events, rates, workload.pause_seconds)
    status = max((each for each in events if each.get("sealed_at")), key=lambda each: each["time"])
    downloads = [each for each in events if each["kind"] == "download" and each["iteration"] == workload.last_iteration]
    downloaded_at = max((each["ended_at"] for each in downloads), default=status["time"])
    analysis = Analysis(workers, attempts, group_samples, one_way_seconds)
    phases = split_phases(attempts, status["created_at"], status["sealed_at"], downloaded_at)
    rates = [each.plain_bytes_per_second / 1e6 for each in workers.values()]
    receipt_times = [each["time"] - status["created_at"] for each in events if each["kind"] == "upload"]
    report = {
        "state": status["state"],
        "seal_to_download_seconds": round(downloaded_at - status["sealed_at"], 1) if downloads else None,
        "plain_megabytes_per_second": {
            "mean": round(np.mean(rates), 1),
            "0, 10, 50": summarize_values(rates, (0, 10, 50)),
        },
        "receipt_seconds": summarize_values(receipt_times),
        "download_seconds": summarize_values([each["ended_at"] - phases[-1].start for each in downloads]),
        "worker_mib": summarize_values([each.samples["worker_mib"].max() for each in workers.values()]),
        "unsuccessful_attempts": Counter(
            f"{each['kind']}: {each['outcome']}" for each in attempts if each["outcome"] != "success"
        ),
        "errors": Counter(
            each.get("message") or each["reason"] for each in events if "error" in (each["kind"], each.get("state"))
        ),
        "phases": [
            analysis.measure_phase(each) | {"coordinator": measure_coordinators(analysis, each)} for each in phases
        ],
        "requests": measure_requests(workload, events, attempts, status["sealed_at"]),
    }
    return report, analysis, phases


def format_cell(value):
    if isinstance(value, dict):
        return "; ".join(f"{count} {name}" for name, count in Counter(value).most_common())
    if isinstance(value, list):
        return "; ".join(map(format_cell, value))
    return "" if value is None else f"{value:.4g}" if isinstance(value, float) else str(value)


def print_table(header, rows):
    for row in (header, ["---"] * len(header), *rows):
        print("|", " | ".join(map(format_cell, row)), "|")
    print()


def print_report(report):
    phases = report["phases"]
    print_table(
        ["Phase", "s", "Limit, s", "TB counted; sent", "Last led run: 50%; 90%; all", "Last stored result", "Groups"],
        [
            [
                *(each[key] for key in ("name", "seconds", "limit_seconds")),
                [each[key] / 1e12 for key in ("counted_bytes", "sent_bytes")],
                *(each[key] for key in ("last_led_run_seconds", "last_stored_result_seconds", "group_seconds")),
            ]
            for each in phases
        ],
    )
    for title, key, factor in (("Time, %", "time_shares", 100), ("Use", "resource_uses", 1)):
        names = dict.fromkeys(name for each in phases for name in each[key])
        rows = [[each["name"], *(factor * each[key].get(name, 0.0) for name in names)] for each in phases]
        print_table([title, *names], rows)
    keys = "name", "run_count", "slice_count", "last_leaders", "coordinator"
    header = ["Phase", "Runs", "Slices", "The last tenth of the leaders", "Coordinator: cores; delay, s"]
    print_table(header, [[each[key] for key in keys] for each in phases])
    header = ["Request", "Count", "Median, s", "99th percentile", "Maximum"]
    print_table(header, [[name, *values] for name, values in report["requests"].items()])
    print(json.dumps({key: value for key, value in report.items() if key not in ("phases", "requests")}))


def plot_timeline(analysis, phases, path):
    import matplotlib.pyplot as plt

    origin, times = phases[0].end, np.arange(phases[0].start, phases[-1].end, 2.0)
    figure, axes = plt.subplots(4, sharex=True, figsize=(15, 9), layout="tight")
    for group_index, samples in sorted(analysis.samples_by_group.items()):
        members = [each for each in analysis.workers.values() if each.group_index == group_index]
        for each_axes, column, unit in ((axes[0], "sent_bytes", 1e6), (axes[1], "busy_seconds", 1)):
            rates = np.mean([each.compute_rates(column, times) for each in members], axis=0)
            each_axes.plot(times[1:] - origin, rates / unit, label=f"group {group_index}", linewidth=1)
        for each_axes, key, combine in ((axes[2], "run_count", sum), (axes[3], "absent_count", min)):
            values = [combine([each[key] for each in sample["attempts"]] or [0]) for sample in samples]
            each_axes.plot([sample["time"] - origin for sample in samples], values, linewidth=1)
    axes[0].axhline(np.mean([each.plain_bytes_per_second for each in analysis.workers.values()]) / 1e6, color="black")
    for each_axes, label in zip(axes, ("MB/s per machine", "busy cores", "active runs", "absent workers"), strict=True):
        each_axes.set(ylabel=label, xlim=times[[0, -1]] - origin, ylim=(0, None))
        for phase in phases:
            each_axes.axvline(phase.end - origin, color="lightgray", linewidth=0.5, zorder=0)
    axes[0].legend(title="black: the limit", loc="upper right")
    axes[-1].set_xlabel("seconds from the seal")
    figure.savefig(path, dpi=80)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workload", type=Path)
    parser.add_argument("records", type=Path, help="a directory with each host's output directory")
    parser.add_argument("--round-trip-milliseconds", type=float, required=True, help="between idle hosts")
    parser.add_argument(
        "--megabytes-per-second",
        type=float,
        help="what a worker can send, in place of plain TCP's rate. With n workers, w of them per site, and capped "
        "uplinks, that is uplink / w * (n - 1) / (n - w)",
    )
    parser.add_argument("--json", type=Path, help="also write the figures to this file")
    parser.add_argument("--plot", type=Path, help="also draw a timeline to this PNG file")
    arguments = parser.parse_args()
    one_way_seconds = arguments.round_trip_milliseconds / 2e3
    workload, capped_rate = Workload.load(arguments.workload), 1e6 * (arguments.megabytes_per_second or 0)
    report, analysis, phases = create_report(workload, arguments.records, one_way_seconds, capped_rate)
    print_report(report)
    if arguments.json:
        arguments.json.write_text(json.dumps(report, indent=1) + "\n")
    if arguments.plot:
        plot_timeline(analysis, phases, arguments.plot)


if __name__ == "__main__":
    main()
