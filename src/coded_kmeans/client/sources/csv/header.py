"""The header and delimiter of a CSV file, from its first bytes."""

import csv
import itertools
import re
from codecs import BOM_UTF8
from collections.abc import Iterator, Sequence, Set
from contextlib import suppress
from typing import NamedTuple

from coded_kmeans.api.column_names import fold_column_name
from coded_kmeans.client.sources.csv.context import CsvContext
from coded_kmeans.client.sources.csv.records import ZERO_RANGE_CAUSE, ZERO_SECTOR, RecordError
from coded_kmeans.client.sources.csv.values import WORD_VALUES
from coded_kmeans.errors import EmptySourceError, InvalidInputError

DELIMITERS = ",;\t|"
HEAD_BYTES = 1 << 20
MAXIMUM_TITLE_LINE_COUNT = 10
NUMBER_PATTERN = "[-+]?[.,]?[0-9][0-9.,' \u00a0\u202f\u2019]*(?:[eE][-+]?[0-9]+)?"
"""A number with any decimal and thousands separators."""
VALUE_PATTERN = "|".join([NUMBER_PATTERN, "[-+]?(?i:nan|inf|infinity)", *map(re.escape, WORD_VALUES)])


class Header(NamedTuple):
    delimiter: str
    names: list[str]
    data_offset: int
    """The byte count up to the end of the header."""
    title_lines: list[list[str]]
    """The fields of the lines before the header, including blank lines."""


def parse_header(source_name: str, head: bytes, feature_names: Sequence[str], context: CsvContext) -> Header:
    """The header is the first line that has all `feature_names`, or else the first line that is not blank.

    The delimiter is that of `context` or of an Excel `sep=` line, or the one that splits the header. If several do,
    `feature_names` must single one out. A space is a delimiter only if no other delimiter yields the `feature_names`.
    """
    offset, delimiters = len(BOM_UTF8) if head.startswith(BOM_UTF8) else 0, DELIMITERS
    if match := re.compile(rb'"?sep=([,;\t| ])"?(\r\n|\r|\n)', re.IGNORECASE).match(head, offset):
        offset, delimiters = match.end(), match[1].decode()
    delimiters = context.delimiter or delimiters
    lines = head[offset:].splitlines(keepends=True)
    if len(head) < HEAD_BYTES and not head[offset:].strip():
        raise EmptySourceError(f"{source_name}: the file is empty; the first line must be a header")
    if b"\0" in lines[0]:
        raise InvalidInputError(f"{source_name}: the file is binary, compressed or UTF-16; save it as UTF-8 CSV")
    if len(head) == HEAD_BYTES:
        lines.pop()  # It may be truncated.
    folded_names = set(map(fold_column_name, feature_names))

    def find_headers(delimiters: str, required_names: set[str]) -> list[Header]:
        headers = list(filter(None, (_find_header(lines, offset, each, required_names) for each in delimiters)))
        return [header for header in headers if len(header.names) > 1] or headers[:1]

    candidates = (
        find_headers(delimiters, folded_names)
        or find_headers(context.delimiter or " ", folded_names)
        or find_headers(delimiters, set())
    )
    if len(candidates) > 1:
        found = [header.delimiter for header in candidates]
        raise InvalidInputError(f"{source_name}: the delimiter is ambiguous: the header contains {found}")
    if not candidates or (not feature_names and _has_values(candidates[0].names)):
        raise InvalidInputError(f"{source_name}: the first line must be a header of non-numeric column names")
    header = candidates[0]
    if ZERO_SECTOR in head[: header.data_offset]:
        raise InvalidInputError(f"{source_name}: the header {ZERO_RANGE_CAUSE}")
    if any(header.delimiter in name and len(name.splitlines()) > 1 for name in header.names):
        raise InvalidInputError(f"{source_name}: the header has malformed quoting: a quote encloses the next line")
    return header


def check_title_lines(source_name: str, header: Header, feature_indexes: list[int], nullable_indexes: Set[int]) -> None:
    """Refuse a title line that is a valid record. One with an empty feature is a title if a blank line follows."""
    is_separated = False
    for fields in reversed(header.title_lines):
        is_separated |= not any(fields)
        values = [fields[index] for index in feature_indexes] if len(fields) > max(feature_indexes) else []
        empty_indexes = {index for index, value in enumerate(values) if not value}
        is_complete = any(values) and empty_indexes <= (set() if is_separated else nullable_indexes)
        if is_complete and all(re.fullmatch(VALUE_PATTERN, value) for value in values):
            raise InvalidInputError(
                f"{source_name}: the header is missing from the first line, and a line before it is a valid record; "
                "move that line below the header, or delete it if it is a title"
            )


def check_header_levels(header: Header, feature_indexes: list[int]) -> None:
    """Refuse a first row of nulls under several levels of column names. pandas writes the index's name there."""
    for fields in header.title_lines[-1:]:
        if len(fields) == len(header.names) and fields[min(feature_indexes)] and min(feature_indexes):
            raise RecordError(
                "has no feature values and follows two lines of column names, like the last header line of a pivot "
                "table; write a header of one line"
            )


def _parse_lines(lines: list[bytes], delimiter: str) -> Iterator[tuple[list[str], int]]:
    """Yield each record with the line count so far. Only the selected columns have to be valid UTF-8."""
    reader = csv.reader((line.decode(errors="replace") for line in lines), delimiter=delimiter, skipinitialspace=True)
    with suppress(csv.Error):  # A field above the module's size limit ends the search.
        for fields in reader:
            yield fields, reader.line_num


def _find_header(lines: list[bytes], offset: int, delimiter: str, required_names: set[str]) -> Header | None:
    """Skip title lines until a line has `required_names`. A line of dashes, as SQL clients print, is part of it."""
    records = (record for record in _parse_lines(lines, delimiter) if any(map(str.strip, record[0])))
    for fields, line_count in itertools.islice(records, MAXIMUM_TITLE_LINE_COUNT + 1):
        if required_names <= {fold_column_name(field.strip()) for field in fields}:
            *titles, names = (list(map(str.strip, row)) for row, _ in _parse_lines(lines[:line_count], delimiter))
            is_underlined = line_count < len(lines) and bool(re.fullmatch(rb"(?=.*--)[-+,;|\s]+", lines[line_count]))
            return Header(delimiter, names, offset + sum(map(len, lines[: line_count + is_underlined])), titles)
    return None


def _has_values(names: list[str]) -> bool:
    """Words such as `t` or `NA` are column names only beside other names."""
    has_number = any(re.fullmatch(f"{NUMBER_PATTERN}|(?i:true|false)", name) for name in names)
    return has_number or all(re.fullmatch(VALUE_PATTERN, name) for name in names)
