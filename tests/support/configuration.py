"""Temporary edits of configuration files."""

from contextlib import contextmanager

import msgspec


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
