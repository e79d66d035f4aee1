"""Helpers for tests of input files."""

import json
from pathlib import Path

import numpy as np

from coded_kmeans import JobSpec
from coded_kmeans.client.sources.source_files import open_sources

NAMES = ("x", "y")
EXPECTED_ROWS = [[1.5, -2], [1000, 0.1]]


def read_rows(data, feature_names=NAMES):
    sources = open_sources(data, feature_names)
    return np.concatenate([chunk for source in sources for chunk in source.read_chunks(1000)]).tolist()


def write_manifest(export_path, record_count, **fields):
    path = (
        Path(export_path, "_export.manifest.json")
        if Path(export_path).is_dir()
        else Path(f"{export_path}.manifest.json")
    )
    path.write_text(json.dumps({"record_count": record_count, **fields}))
    return path


def create_parameters(**options):
    defaults = {"initial_centers": [[0, 0], [9, 9]], "lower_bounds": 0, "upper_bounds": [255, 10], "precision_bits": 8}
    return JobSpec.create(iteration_count=1, **defaults | options).parameters
