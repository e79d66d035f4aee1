"""Draws the records of benchmarks/tracing: each attempt's progress, the useful traffic, and whom workers waited for.

Run `python benchmarks/plot_waits.py DIRECTORY OUTPUT.png`, with matplotlib installed. The directory is searched
recursively for `waits-*.csv` and `waits-*.gz`, which must be from one group whose clocks agree.
"""

import argparse
import gzip
from pathlib import Path

import matplotlib.pyplot as plt
import numpy as np

ATTEMPT, STEP, HOP, POSITION, START, END, SENDER, BYTES = range(8)
LAG_SECONDS = 1.0


def read_records(directory):
    lines = []
    for path in directory.rglob("waits-*"):
        content = gzip.decompress(path.read_bytes()) if path.suffix == ".gz" else path.read_bytes()
        lines += content.decode().split("\n")[:-1]  # The last line may be incomplete.
    records = np.loadtxt(lines, delimiter=",")
    records[:, [START, END]] = (records[:, [START, END]] - records[:, START].min()) / 1e3
    return records


def plot_waits(records, first_second, last_second):
    figure, (progress, traffic, senders) = plt.subplots(3, figsize=(18, 11), height_ratios=(3, 1.5, 1), layout="tight")
    _, hop_indexes, counts = np.unique(records[:, : HOP + 1], axis=0, return_inverse=True, return_counts=True)
    order = np.lexsort((records[:, END], hop_indexes))
    medians = records[order[np.cumsum(counts) - (counts + 1) // 2]]
    lags = records[:, END] - medians[hop_indexes, END]
    progress.scatter(*records[lags > LAG_SECONDS][:, [END, STEP]].T, s=0.3, color="lightgray")
    for attempt in np.unique(medians[:, ATTEMPT]):
        progress.plot(*medians[medians[:, ATTEMPT] == attempt][:, [END, STEP]].T)
    progress.set_ylabel(f"step of the median worker; gray: workers {LAG_SECONDS:g} s behind")
    seconds = np.arange(first_second, min(last_second, records[:, END].max()) + 1)
    traffic.hist(medians[:, END], seconds, weights=medians[:, BYTES] * counts / 1e6)
    traffic.set(ylabel="MB/s per worker in decoded hops", xlabel="seconds")
    for axes in (progress, traffic):
        axes.set_xlim(seconds[0], seconds[-1])
        axes.grid()
    waits = records[(lags <= LAG_SECONDS) & (records[:, END] >= first_second) & (records[:, END] <= last_second)]
    totals = np.bincount(waits[:, SENDER].astype(int), waits[:, END] - waits[:, START])
    senders.bar(range(len(totals)), totals / totals.sum())
    senders.set(ylabel="share of the waiting time", xlabel="position whose message completed the quorum")
    return figure


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("output", type=Path)
    parser.add_argument("--seconds", type=float, nargs=2, default=(0, np.inf), metavar=("FIRST", "LAST"))
    arguments = parser.parse_args()
    plot_waits(read_records(arguments.directory), *arguments.seconds).savefig(arguments.output, dpi=80)


if __name__ == "__main__":
    main()
