"""The header, delimiter and number format of a CSV file, from its first bytes."""

import csv
import itertools
import re
from codecs import BOM_UTF8
from collections.abc import Iterator, Sequence
from contextlib import suppress
from typing import NamedTuple

from coded_kmeans.errors import InvalidInputError

DELIMITERS = ",;\t|"
HEAD_BYTES = 1 << 20
MAXIMUM_TITLE_LINE_COUNT = 10
SAMPLE_LINE_COUNT = 20
TRUE_VALUES = ["True", "true", "TRUE"]
FALSE_VALUES = ["False", "false", "FALSE"]
NUMBER_PATTERN = r"[-+]?(?:\d+[.,]?\d*|\.\d+)(?:[eE][-+]?\d+)?"
_BOOLEAN_VALUES = frozenset(TRUE_VALUES + FALSE_VALUES)
_DECIMAL_COMMA_PATTERN = re.compile(r"[-+]?(?![1-9]\d{0,2},\d{3}$)\d+,\d+([eE][-+]?\d+)?")
"""Excludes `1,234`, whose comma may be a thousands separator."""


class Header(NamedTuple):
    delimiter: str
    names: list[str]
    data_offset: int
    """The byte count up to the end of the header."""
    sample_lines: list[bytes]
    """The first lines after the header."""


def parse_header(source_name: str, head: bytes, feature_names: Sequence[str]) -> Header:
    """The header is the first line that has all `feature_names`, or else the first line that is not blank.

    The delimiter is that of an Excel `sep=` line, or the one that splits the header. If several do, `feature_names`
    must single one out. A space is a delimiter only if no other delimiter yields the `feature_names`.
    """
    offset, delimiters = len(BOM_UTF8) if head.startswith(BOM_UTF8) else 0, DELIMITERS
    if match := re.compile(rb'"?sep=([,;\t| ])"?(\r\n|\r|\n)', re.IGNORECASE).match(head, offset):
        offset, delimiters = match.end(), match[1].decode()
    lines = head[offset:].splitlines(keepends=True)
    if lines and b"\0" in lines[0]:
        raise InvalidInputError(f"{source_name}: the file is binary, compressed or UTF-16; save it as UTF-8 CSV")
    if len(head) == HEAD_BYTES:
        lines.pop()  # It may be truncated.
    folded_names = set(map(str.casefold, feature_names))

    def find_headers(delimiters: str, required_names: set[str]) -> list[Header]:
        headers = list(filter(None, (_find_header(lines, offset, each, required_names) for each in delimiters)))
        return [header for header in headers if len(header.names) > 1] or headers[:1]

    candidates = (
        find_headers(delimiters, folded_names) or find_headers(" ", folded_names) or find_headers(delimiters, set())
    )
    if len(candidates) > 1:
        found = [header.delimiter for header in candidates]
        raise InvalidInputError(f"{source_name}: the delimiter is ambiguous: the header contains {found}")
    if not candidates or (not feature_names and _has_number(candidates[0].names)):
        raise InvalidInputError(f"{source_name}: the first line must be a header of non-numeric column names")
    header = candidates[0]
    if any(header.delimiter in name and len(name.splitlines()) > 1 for name in header.names):
        raise InvalidInputError(f"{source_name}: the header has malformed quoting: a quote encloses the next line")
    return header


def detect_value_formats(header: Header, feature_names: Sequence[str]) -> tuple[set[str], str]:
    """Return the features with boolean values, and the decimal point. A later value in another format is refused."""
    sample = b"".join(header.sample_lines)
    may_have_decimal_comma = b"," in sample and (header.delimiter != "," or b'"' in sample)
    if not may_have_decimal_comma and not any(map(sample.lower().__contains__, (b"true", b"false"))):
        return set(), "."
    rows = [row for row, _ in _parse_lines(header.sample_lines, header.delimiter) if len(row) == len(header.names)]
    columns = dict(zip(header.names, zip(*rows, strict=True), strict=False))
    samples = {name: columns.get(name, ()) for name in feature_names}
    boolean_names = {name for name, values in samples.items() if not _BOOLEAN_VALUES.isdisjoint(values)}
    has_decimal_comma = any(
        any(map(_DECIMAL_COMMA_PATTERN.fullmatch, values)) for values in samples.values() if "," in "".join(values)
    )
    return boolean_names, "," if has_decimal_comma else "."


def _parse_lines(lines: list[bytes], delimiter: str) -> Iterator[tuple[list[str], int]]:
    """Yield each record with the line count so far. Only the selected columns have to be valid UTF-8."""
    reader = csv.reader((line.decode(errors="replace") for line in lines), delimiter=delimiter, skipinitialspace=True)
    with suppress(csv.Error):  # A field above the module's size limit ends the sample.
        for fields in reader:
            yield fields, reader.line_num


def _find_header(lines: list[bytes], offset: int, delimiter: str, required_names: set[str]) -> Header | None:
    """Skip title lines until a line has `required_names`. A line with a number may be a record, and ends the search."""
    records = (record for record in _parse_lines(lines, delimiter) if any(map(str.strip, record[0])))
    for fields, line_count in itertools.islice(records, MAXIMUM_TITLE_LINE_COUNT + 1):
        names = list(map(str.strip, fields))
        if required_names <= set(map(str.casefold, names)):
            sample_lines = lines[line_count : line_count + SAMPLE_LINE_COUNT]
            return Header(delimiter, names, offset + sum(map(len, lines[:line_count])), sample_lines)
        if _has_number(names):
            break
    return None


def _has_number(fields: list[str]) -> bool:
    return any(re.fullmatch(NUMBER_PATTERN, field) for field in fields)
