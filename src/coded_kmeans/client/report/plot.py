"""The convergence plot of a report."""

import contextlib
import io
import os
import sys
from typing import TYPE_CHECKING

import numpy as np

if TYPE_CHECKING:
    from coded_kmeans.client.report.summary import Report

PANELS: dict[str, dict[str, str | None]] = {
    "Center shift (transformed units)": {"maximum_center_shift": "Maximum", "mean_center_shift": "Mean"},
    "Changed labels of this holder": {"changed_label_count": None},
}
"""By axis label, the fields of IterationSummary with their legend entries."""


def _import_matplotlib() -> None:
    """Import matplotlib even if MPLBACKEND is invalid, as Jupyter's is in a subprocess of another environment.

    SVG output does not use that backend. A valid one stays selected for the caller's own plots.
    """
    if "matplotlib" in sys.modules or not os.environ.get("MPLBACKEND"):
        return
    backend = os.environ.pop("MPLBACKEND")
    try:
        import matplotlib
    finally:
        os.environ["MPLBACKEND"] = backend
    with contextlib.suppress(ValueError):
        matplotlib.rcParams["backend"] = backend


_import_matplotlib()


def draw_convergence(report: "Report") -> bytes:
    """Return an SVG image. Its vertical axes are logarithmic above their smallest positive value, and include 0."""
    from matplotlib.figure import Figure
    from matplotlib.ticker import MaxNLocator

    figure = Figure(figsize=(7, 6))
    figure.subplots_adjust(left=0.13, right=0.96, bottom=0.09, top=0.92, hspace=0.12)
    figure.suptitle(f"Convergence of job {report.job_id}")
    iterations = [each.iteration for each in report.convergence]
    for axes, (axis_label, fields) in zip(figure.subplots(len(PANELS), sharex=True), PANELS.items(), strict=True):
        values = np.array([[getattr(each, name) for each in report.convergence] for name in fields], np.float64)
        for series, label in zip(values, fields.values(), strict=True):
            axes.plot(iterations, series, marker=".", label=label, clip_on=False)
        positive_values = values[values > 0] if (values > 0).any() else np.ones(1)
        axes.set_yscale("symlog", linthresh=10 ** np.floor(np.log10(positive_values.min())), linscale=0.5)
        axes.set(ylabel=axis_label, ylim=(0, 10 ** (np.floor(np.log10(positive_values.max())) + 1)))
        axes.grid(alpha=0.3)
        if report.iteration > 1 and np.isnan(values).all():
            axes.text(0.5, 0.5, "Withheld", transform=axes.transAxes, horizontalalignment="center")
        if len(fields) > 1:
            axes.legend(loc="upper right")
    axes.set(xlabel="Iteration", xlim=(0.5, report.iteration + 0.5))
    axes.xaxis.set_major_locator(MaxNLocator(integer=True, min_n_ticks=1))
    image = io.BytesIO()
    figure.savefig(image, format="svg", metadata={"Date": None})
    return image.getvalue()
