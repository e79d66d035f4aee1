"""A name that stdout cannot encode does not fail a command."""

import os
import subprocess
import sys

PROGRAM = r"""
from coded_kmeans.cli.main import app, main
app.command("print-name")(lambda: print("\xe4"))
main()
"""


def test_character_outside_the_encoding_of_stdout_is_escaped():
    environment = os.environ | {"PYTHONIOENCODING": "ascii"}
    assert subprocess.check_output([sys.executable, "-c", PROGRAM, "print-name"], env=environment) == b"\\xe4\n"
