"""Files in which a client keeps what it has learned from the cluster."""

import hashlib
import os
from pathlib import Path

from coded_kmeans.errors import CodedKMeansError
from coded_kmeans.storage.files import create_missing_path, write_public_file


def list_state_paths(path: Path) -> list[Path]:
    """Return `path`, and its substitute in the user's state directory: credentials may be read-only."""
    state_directory = Path(os.environ.get("XDG_STATE_HOME") or os.path.expanduser("~/.local/state"))
    name = f"{hashlib.sha256(os.fsencode(os.path.abspath(path))).hexdigest()[:32]}{path.suffix}"
    return [path, state_directory / "coded-kmeans" / name] if state_directory.is_absolute() else [path]


def read_state_files(path: Path) -> list[bytes]:
    return [each.read_bytes() for each in list_state_paths(path) if os.path.exists(each)]


def write_state_file(path: Path, content: bytes) -> None:
    """Replace the first writable one of `list_state_paths`. Raise CodedKMeansError if there is none."""
    failures = []
    for each in list_state_paths(path):
        try:
            create_missing_path(each.parent, is_directory=True)
            write_public_file(each, content)
            return
        except OSError as error:
            failures.append(f"{each}: {error.strerror}")
    raise CodedKMeansError(f"cannot write to {', nor to '.join(failures)}")
