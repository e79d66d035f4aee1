"""Applies `--slice-factor` and `--trace-directory` in every process of `python -m tests.sites`."""

import os
import runpy
import sys
from pathlib import Path

from coded_kmeans.mpc.masks import slicing
from coded_kmeans.planning import masks

slice_factor = int(os.environ["SITES_SLICE_FACTOR"])
slicing.UNITS_PER_FRAME_PRICE //= slice_factor**2
if hasattr(masks, "MINIMUM_LEADER_BATCH_UNITS"):  # `--program` may be a release without leader masks.
    masks.MINIMUM_LEADER_SLICE_UNITS //= slice_factor
    masks.MINIMUM_LEADER_BATCH_UNITS //= slice_factor
if (directory := os.environ.get("SITES_TRACE_DIRECTORY")) and any(
    "coded_kmeans.worker" in each for each in sys.orig_argv
):
    runpy.run_path(str(Path(__file__).parents[1] / "step_trace.py"))["install_tracing"](directory)
