"""Reads the output directories of run_host.py. Each file may be compressed with xz."""

import json
import lzma


def read_lines(path):
    """Omit an incomplete last line."""
    content = lzma.decompress(path.read_bytes()) if path.suffix == ".xz" else path.read_bytes()
    return content.decode().split("\n")[:-1]


def read_json_lines(directory, pattern):
    """Return the records of all hosts, each with the name of its `host` directory."""
    paths = sorted(directory.glob(f"*/{pattern}*"))
    return [json.loads(line) | {"host": path.parent.name} for path in paths for line in read_lines(path)]


def read_events(directory):
    return read_json_lines(directory, "events.jsonl")
