import os
import shutil
import subprocess
import sys
from pathlib import Path

import pytest


def run_promtool(*arguments):
    """Return stdout and stderr of a command that must succeed. Skip the test if promtool is not installed."""
    executable = shutil.which("promtool", path=os.pathsep.join([str(Path(sys.executable).parent), *os.get_exec_path()]))
    if executable is None:
        pytest.skip("promtool is not installed")
    process = subprocess.run([executable, *arguments], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    assert process.returncode == 0, process.stdout
    return process.stdout
