"""Results as JSON and as plain aligned tables."""

import json
import sys
from collections.abc import Iterable, Sequence
from pathlib import Path
from typing import TypeVar

import msgspec

from coded_kmeans.api.job_references import format_timestamp
from coded_kmeans.errors import InvalidInputError

Value = TypeVar("Value")


def read_json(path: Path, value_type: type[Value]) -> Value:
    """Read the JSON that another command wrote."""
    try:
        return msgspec.json.decode(path.read_bytes(), type=value_type)
    except (OSError, msgspec.DecodeError) as error:
        raise InvalidInputError(f"{path}: {error}") from error


def print_json(value: object) -> None:
    print(json.dumps(msgspec.to_builtins(value, enc_hook=str), indent=2))


def print_table(rows: Iterable[Sequence[object]]) -> None:
    """Print left-aligned columns. Cells are neither wrapped nor truncated, so ids and paths can be copied."""
    cells = [[format_value(value) for value in row] for row in rows]
    widths = [max(map(len, column)) for column in zip(*cells, strict=True)]
    for row in cells:
        print("  ".join(cell.ljust(width) for cell, width in zip(row, widths, strict=True)).rstrip())


def announce_withheld_clusters(withheld_clusters: list[int], is_final: bool = True) -> None:
    from coded_kmeans.client.result import describe_withheld_clusters

    if withheld_clusters:
        values = "They are NaN in centers.npy and -1 in quantized_centers.npy."
        print(describe_withheld_clusters(withheld_clusters, is_final), values, file=sys.stderr)


def format_time(timestamp: float | None) -> str | None:
    return None if timestamp is None else format_timestamp(timestamp)


def format_value(value: object) -> str:
    """Return `value` as one line without control characters."""
    match value:
        case None:
            return "-"
        case bool():
            return "yes" if value else "no"
        case float():
            return f"{value:.0f}" if abs(value) >= 1000 else f"{value:.4g}"
        case list():
            return ", ".join(map(format_value, value))
    return "".join(character if character.isprintable() else repr(character)[1:-1] for character in str(value))
