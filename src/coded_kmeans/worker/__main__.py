"""`python -m coded_kmeans.worker CONFIG`: what the local launcher starts."""

import sys
from pathlib import Path

from coded_kmeans.worker.main import run_worker

run_worker(Path(sys.argv[1]))
