"""Draws journal/release-0-1-scaling.svg from the reports in benchmarks/results. Requires matplotlib."""

import json
from pathlib import Path

from matplotlib import pyplot

ROOT = Path(__file__).parents[1]
PANELS = {
    "One worker per machine, with faults": ["150-machines", "300-machines-full-size"],
    "Four workers per machine, no faults": ["166-workers", "1000-workers"],
}


def main() -> None:
    figure, panels = pyplot.subplots(1, 2, figsize=(9, 3.4), sharey=True, layout="constrained")
    for axes, (title, names) in zip(panels, PANELS.items(), strict=True):
        reports = [json.loads((ROOT / "benchmarks" / "results" / f"{name}.json").read_text()) for name in names]
        counts = [report["measured_worker_count"] for report in reports]
        rates = [report["row_passes_per_second"] / 1000 for report in reports]
        axes.plot([0, counts[-1]], [0, rates[0] * counts[-1] / counts[0]], "--", color="gray", label="Linear")
        axes.plot(counts, rates, "o-", label="Measured")
        axes.set(title=title, xlabel="Workers", xticks=[0, *counts])
        axes.set_xlim(left=0)
    panels[0].set(ylabel="Thousand row-passes per second", ylim=(0, 1050))
    panels[0].legend(loc="upper left")
    figure.savefig(ROOT / "journal" / "release-0-1-scaling.svg", metadata={"Date": None})


if __name__ == "__main__":
    main()
