"""The kernel ignores RLIMIT_CORE if `kernel.core_pattern` is a pipe, as with systemd-coredump, but not this flag."""

import subprocess
import sys

SCRIPT = """
import ctypes, os, psutil
from coded_kmeans.service.process import run_service
from coded_kmeans.worker.heap import read_resident_bytes

async def serve():
    PR_GET_DUMPABLE = 3
    print(ctypes.CDLL(None).prctl(PR_GET_DUMPABLE), psutil.Process().num_fds() > 0, read_resident_bytes() > 0)

run_service("worker 0", serve)
"""


def test_service_is_not_dumpable_and_still_measures_itself():
    assert subprocess.check_output([sys.executable, "-c", SCRIPT], text=True) == "0 True True\n"
