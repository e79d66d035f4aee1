"""The plots of a report."""

import contextlib
import io
import os
import sys
import warnings
from typing import TYPE_CHECKING, Any

import numpy as np

from coded_kmeans.client.cluster_statistics import format_rate_name

if TYPE_CHECKING:
    from matplotlib.figure import Figure

    from coded_kmeans.client.report.summary import Report

PANELS: dict[str, dict[str, str | None]] = {
    "Center shift (transformed units)": {"maximum_center_shift": "Maximum", "mean_center_shift": "Mean"},
    "Changed labels of this holder": {"changed_label_count": None},
}
"""By axis label, the fields of IterationSummary with their legend entries."""
MAXIMUM_PLOTTED_CLUSTER_COUNT = 64
LINEAR_RATE_LIMIT = 0.001
"""The axis of a rate is logarithmic above it."""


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
    return _encode_svg(figure)


def draw_rates(report: "Report") -> bytes:
    """Return an SVG image with one panel per outcome: the clusters by descending pooled rate, with its interval."""
    from matplotlib.figure import Figure

    columns, names = report.cluster_statistics or {}, report.outcome_names
    shown_count = min(len(report.clusters), MAXIMUM_PLOTTED_CLUSTER_COUNT)
    figure = Figure(figsize=(max(7, 0.19 * shown_count + 1.5), 3 * len(names) + 0.6), layout="constrained")
    figure.suptitle(f"Pooled rates of job {report.job_id}")
    for axes, name in zip(figure.subplots(len(names), squeeze=False)[:, 0], map(format_rate_name, names), strict=True):
        rates, lows, highs = (np.array(columns[name + suffix], np.float64) for suffix in ("", "_low", "_high"))
        clusters, positions = np.argsort(-rates, kind="stable")[:shown_count], np.arange(shown_count)
        has_own_rows = np.array(report.cluster_sizes)[clusters] > 0
        axes.vlines(positions, lows[clusters], highs[clusters], color="0.6", label="95% interval")
        for is_shown, label, color in ((has_own_rows, "With", "C0"), (~has_own_rows, "Without", "white")):
            style: dict[str, Any] = {"color": color, "edgecolors": "C0", "zorder": 3, "clip_on": False}
            axes.scatter(positions[is_shown], rates[clusters][is_shown], label=f"{label} own rows", **style)
        axes.set_yscale("symlog", linthresh=LINEAR_RATE_LIMIT, linscale=0.5)
        axes.set_ylabel(name, parse_math=False)
        axes.set_xticks(positions, list(map(str, clusters)), fontsize=7, rotation=90)
        axes.set(ylim=(0, 1), xlabel=f"Cluster (the {shown_count} highest rates of {len(rates)})")
        axes.grid(axis="y", alpha=0.3)
        axes.legend(loc="upper right")
    return _encode_svg(figure)


def _encode_svg(figure: "Figure") -> bytes:
    """Text stays text, so that the viewer's fonts render the characters which matplotlib's lack."""
    from matplotlib import rc_context

    image = io.BytesIO()
    with rc_context({"svg.fonttype": "none"}), warnings.catch_warnings():
        warnings.filterwarnings("ignore", "Glyph .* missing from|Matplotlib currently does not support")
        figure.savefig(image, format="svg", metadata={"Date": None})
    return image.getvalue()
