"""`python -m coded_kmeans.coordinator CONFIG`: what the local launcher starts."""

import sys
from pathlib import Path

from coded_kmeans.api.configuration import ConfigurationError
from coded_kmeans.coordinator.main import run_coordinator

try:
    run_coordinator(Path(sys.argv[1]))
except ConfigurationError as error:
    sys.exit(f"error: {error}")
