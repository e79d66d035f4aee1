"""The part names that Parquet's `_metadata` files list.

pyarrow aborts the process on damaged column metadata, so a child process runs this file as a script. To start fast, it
imports nothing from the package.
"""

import json
import signal
import subprocess
import sys
from collections.abc import Sequence
from pathlib import Path


def read_part_names(summary_paths: Sequence[Path]) -> dict[Path, list[str]]:
    """Return the `file_path` of each row group by summary. One that pyarrow rejects with an exception lists none."""
    from coded_kmeans.errors import CodedKMeansError, InvalidInputError

    if not summary_paths:
        return {}
    command = [sys.executable, "-P", __file__]  # Without -P, the package `csv` beside this file hides the standard one.
    child = subprocess.run(command, input=json.dumps(list(map(str, summary_paths))), capture_output=True, text=True)
    names = list(map(json.loads, child.stdout.splitlines()))
    if len(names) == len(summary_paths):
        return dict(zip(summary_paths, names, strict=True))
    path = summary_paths[len(names)]
    if child.returncode == -signal.SIGABRT:
        raise InvalidInputError(f"{path}: the file is damaged; delete it, or pass --record-count (record_count=)")
    cause = child.stderr.strip().rpartition("\n")[2]
    raise CodedKMeansError(f"{path}: the process that reads the file exited with status {child.returncode}: {cause}")


def _read_file_paths(summary_path: str) -> list[str]:
    import pyarrow as pa
    import pyarrow.parquet as pq

    content = Path(summary_path).read_bytes()
    try:
        metadata = pq.read_metadata(pa.BufferReader(content))
        row_groups = map(metadata.row_group, range(metadata.num_row_groups))
        return [name for each in row_groups if each.num_columns and (name := each.column(0).file_path)]
    except (OSError, ValueError, pa.ArrowException):
        return []


if __name__ == "__main__":
    for summary_path in json.load(sys.stdin):
        print(json.dumps(_read_file_paths(summary_path)), flush=True)
