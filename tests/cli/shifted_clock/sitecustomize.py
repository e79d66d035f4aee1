"""Adds the seconds in $CLOCK_OFFSET_FILE to the wall clock of each process with this directory on its PYTHONPATH."""

import os
import sys
import time
from datetime import datetime
from pathlib import Path

read_system_time, offset_file = time.time, Path(os.environ["CLOCK_OFFSET_FILE"])
time.time = lambda: read_system_time() + float(offset_file.read_text())


class ShiftedDatetime(datetime):
    @classmethod
    def now(cls, tz=None):
        return datetime.fromtimestamp(time.time(), tz)


if "--cutoff-after" in sys.orig_argv:
    from coded_kmeans.cli.commands import job

    job.datetime = ShiftedDatetime
