"""Runs the shell commands of the guides as they are written."""

import os
import re
import secrets
import subprocess
import sys
from pathlib import Path

ROOT = Path(__file__).parents[2]


def parse_sections(path):
    """Return the `sh` blocks of each second-level section as one script, in order, by title without its number."""
    _, *parts = re.split(r"^## (?:\d+\. )?(.*)\n", path.read_text(), flags=re.MULTILINE)
    scripts = ("".join(re.findall(r"```sh\n(.*?)```", text, re.DOTALL)) for text in parts[1::2])
    return dict(zip(parts[::2], scripts, strict=True))


def read_timer_command():
    """Return the nightly unit's command, which runs in the directory of job.toml and profiles/."""
    unit = (ROOT / "deploy/coded-kmeans-nightly.service").read_text()
    return re.search(r"^ExecStart=/opt/coded-kmeans/bin/(.*)", unit, re.MULTILINE)[1]


def choose_network():
    """Return a value for the guide's NETWORK that concurrent tests are unlikely to share."""
    return f"127.{1 + secrets.randbelow(250)}.{secrets.randbelow(250)}"


class Shell:
    """Runs scripts in `directory` as if in one session: variables persist, and any failed command is an error."""

    def __init__(self, directory, environment_directory=Path(sys.prefix), **variables):
        self.directory = directory
        search_path = f"{environment_directory / 'bin'}:{Path(sys.executable).parent}:{os.environ['PATH']}"
        self.environment = {**os.environ, "PATH": search_path, **variables}

    def run_script(self, script):
        """Return stdout and stderr, interleaved."""
        arguments = ["bash", "-aeo", "pipefail", "-c", f"{script}\nprintf '\\0'; env -0"]
        process = subprocess.run(
            arguments,
            cwd=self.directory,
            env=self.environment,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
        )
        output, *variables = process.stdout.split("\0")
        assert process.returncode == 0, output
        self.environment = dict(variable.split("=", 1) for variable in variables if variable)
        return output

    def read_error(self, command, exit_status=1):
        """Return the output of a command that must fail."""
        return self.run_script(f"status=0; {command} || status=$?; test $status = {exit_status}")
