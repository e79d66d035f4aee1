"""The log of a service that an exception ends."""

import json
import subprocess
import sys

SERVICE_SCRIPT = """
from coded_kmeans.errors import InvalidInputError
from coded_kmeans.service.process import run_service

async def raise_errors():
    errors = [ExceptionGroup("inner", [ValueError(123456 + 1)]), InvalidInputError("wrong store")]
    raise ExceptionGroup("outer", errors)

run_service("worker 0", raise_errors)
"""


def test_fatal_exception_is_logged_as_json_without_its_values():
    process = subprocess.run([sys.executable, "-c", SERVICE_SCRIPT], capture_output=True, text=True)
    assert process.returncode == 1
    assert "123457" not in process.stderr
    records = [json.loads(line) for line in process.stderr.splitlines()]
    assert [each["exception"].split()[0] for each in records] == ["ValueError", "InvalidInputError"]
    assert records[1]["message"].endswith("wrong store")
