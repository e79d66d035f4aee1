"""The part names and row counts that Parquet's `_metadata` files list.

pyarrow aborts the process on damaged column metadata, so a child process runs this file as a script. To start fast, it
imports nothing from the package.
"""

import json
import signal
import subprocess
import sys
from collections import Counter
from collections.abc import Sequence
from pathlib import Path


def read_part_names(summary_paths: Sequence[Path]) -> dict[Path, dict[str, int]]:
    """Return the row count by `file_path`, by summary. One that pyarrow rejects with an exception lists none."""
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


def _count_rows_by_path(summary_path: str) -> Counter[str]:
    import pyarrow as pa
    import pyarrow.parquet as pq

    content, row_counts = Path(summary_path).read_bytes(), Counter[str]()
    try:
        metadata = pq.read_metadata(pa.BufferReader(content))
        for row_group in map(metadata.row_group, range(metadata.num_row_groups)):
            if row_group.num_columns and (name := row_group.column(0).file_path):
                row_counts[name] += row_group.num_rows
    except (OSError, ValueError, pa.ArrowException):
        row_counts.clear()
    return row_counts


if __name__ == "__main__":
    for summary_path in json.load(sys.stdin):
        print(json.dumps(_count_rows_by_path(summary_path)), flush=True)
