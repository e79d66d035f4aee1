"""`python -m coded_kmeans.worker CONFIG`: what the local launcher starts."""

import sys
from pathlib import Path

from coded_kmeans.api.configuration import ConfigurationError
from coded_kmeans.worker.main import run_worker

try:
    run_worker(Path(sys.argv[1]))
except ConfigurationError as error:
    sys.exit(f"error: {error}")
