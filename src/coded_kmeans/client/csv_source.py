"""Streaming access to the rows of a UTF-8 .csv or .tsv file with a header line."""

import csv
import os
import re
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import NamedTuple

import pyarrow as pa
import pyarrow.csv

from coded_kmeans.client.tables import TableSource
from coded_kmeans.errors import EmptySourceError, InvalidInputError

DELIMITERS = ",;\t|"
_NUMBER_PATTERN = re.compile(r"[-+]?(\d+[.,]?\d*|\.\d+)([eE][-+]?\d+)?")


class _Header(NamedTuple):
    delimiter: str
    names: list[str]
    line_count: int
    """Includes preceding blank lines."""
    has_rows: bool


class CsvSource(TableSource):
    """Columns without a name, such as a pandas index, are not data columns."""

    def __init__(self, path: Path, feature_names: Sequence[str]) -> None:
        self.name = str(path)
        self._folded_feature_names = set(map(str.casefold, feature_names))
        self._header = self._read_header()
        self._available_names = list(filter(None, self._header.names))
        if not self._available_names or (not feature_names and any(map(_NUMBER_PATTERN.fullmatch, self._header.names))):
            raise InvalidInputError(f"{self.name}: the first line must be a header of non-numeric column names")
        self.column_names = self._match_names(
            feature_names or self._available_names, " from the first line, the header"
        )
        if not self._header.has_rows:
            raise EmptySourceError(f"{self.name}: the table is empty: it has a header and 0 rows")

    def _parse_header(self, delimiter: str) -> _Header:
        try:
            # Only the selected columns have to be valid UTF-8.
            with open(self.name, encoding="utf-8-sig", errors="replace", newline="") as file:
                reader = csv.reader(file, delimiter=delimiter, skipinitialspace=True)
                names = [name.strip() for name in next(filter(None, reader), [])]
                return _Header(delimiter, names, reader.line_num, any(line.strip() for line in file))
        except OSError as error:
            raise InvalidInputError(f"{self.name}: cannot read the file: {error.strerror}") from error
        except csv.Error as error:
            raise InvalidInputError(f"{self.name}: the header is not valid CSV: {error}") from error

    def _read_header(self) -> _Header:
        """The delimiter is the one that splits the header. If several do, `feature_names` must single one out."""
        headers = [self._parse_header(delimiter) for delimiter in DELIMITERS]
        if any("\0" in name for name in headers[0].names):
            raise InvalidInputError(f"{self.name}: the file is binary or UTF-16; save it as UTF-8 CSV")
        candidates = [header for header in headers if len(header.names) > 1] or headers[:1]
        candidates = [
            each for each in candidates if self._folded_feature_names <= set(map(str.casefold, each.names))
        ] or candidates
        if len(candidates) > 1:
            delimiters = [header.delimiter for header in candidates]
            raise InvalidInputError(f"{self.name}: the delimiter is ambiguous: the header contains {delimiters}")
        return candidates[0]

    def _read_batches(self, names: list[str]) -> Iterator[pa.RecordBatch]:
        header = self._header
        if self._read_header() != header:
            raise InvalidInputError(f"{self.name}: the header changed while the file was being read")
        keys = [str(header.names.index(name)) for name in names]
        types = [pa.float64() if name in self.column_names else pa.string() for name in names]  # Ids stay text.
        # Without threads, pyarrow's errors contain the row number.
        read_options = pa.csv.ReadOptions(
            use_threads=False, skip_rows=header.line_count, column_names=list(map(str, range(len(header.names))))
        )
        # With one column, a blank line is a missing value.
        parse_options = pa.csv.ParseOptions(
            delimiter=header.delimiter, newlines_in_values=True, ignore_empty_lines=len(header.names) > 1
        )
        convert_options = pa.csv.ConvertOptions(include_columns=keys, column_types=dict(zip(keys, types, strict=True)))
        try:
            with pa.OSFile(os.fsencode(self.name)) as file:
                for batch in pa.csv.open_csv(file, read_options, parse_options, convert_options):
                    yield batch.rename_columns(names)
        except OSError as error:
            raise InvalidInputError(f"{self.name}: cannot read the file: {error}") from error
        except pa.ArrowException as error:
            raise InvalidInputError(f"{self.name}: {self._describe_error(str(error))}") from None

    def _describe_error(self, message: str) -> str:
        """Restate pyarrow's `message` without the values that it quotes, which are secret."""
        header, first_number = self._header, self._header.line_count + 1
        if match := re.match(r"In CSV column #(\d+): Row #(\d+): CSV conversion error to (\w+)", message):
            expected = "a number such as -1234.5, without a decimal comma, thousands separator or unit"
            return (
                f"row {int(match[2]) - first_number} (0-based index), column {header.names[int(match[1])]!r} "
                f"is not {expected if match[3] == 'double' else 'UTF-8 text'}"
            )
        if match := re.match(r"CSV parse error: Row #(\d+): Expected (\d+) columns, got (\d+)", message):
            return (
                f"row {int(match[1]) - first_number} (0-based index) has {match[3]} fields, but the header "
                f"has {match[2]} with delimiter {header.delimiter!r}"
            )
        return "not a valid CSV file: check for an unclosed quote or a row longer than 1 MiB"
