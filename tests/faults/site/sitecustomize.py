"""Applies the patches named in FAULT_PATCHES to each Python process that has this directory on its PYTHONPATH."""

import os
import traceback

try:
    from tests.faults.patches import PATCHES

    for name in os.environ["FAULT_PATCHES"].split(","):
        PATCHES[name](setattr)
except Exception:  # The interpreter would ignore the error, and the process would run without its patches.
    traceback.print_exc()
    os._exit(1)
