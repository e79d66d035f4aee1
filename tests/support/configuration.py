"""Reads and temporary edits of configuration files."""

from contextlib import contextmanager

import msgspec

from coded_kmeans.api.config import WorkerConfig, load_config
from coded_kmeans.service.configuration_file import load_cluster


@contextmanager
def edit_config(path, **changes):
    original = path.read_bytes()
    path.write_bytes(msgspec.toml.encode(msgspec.toml.decode(original) | changes))
    try:
        yield
    finally:
        path.write_bytes(original)


def read_files(directory, pattern="*"):
    return {path: path.read_bytes() for path in directory.rglob(pattern) if path.is_file()}


def load_worker_files(directory):
    path = directory / "workers/0/config.toml"
    return load_cluster(path, load_config(path, WorkerConfig))[1]
