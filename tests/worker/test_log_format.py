import json
import subprocess
import sys

SCRIPT = """
import asyncio
from coded_kmeans.service.process import run_service

async def serve():
    asyncio.sleep(0)

run_service("worker-0", serve)
"""


def test_python_warning_is_logged_as_json():
    process = subprocess.run([sys.executable, "-c", SCRIPT], capture_output=True, text=True, check=True)
    (entry,) = map(json.loads, process.stderr.splitlines())
    assert "was never awaited" in entry["message"]
