"""Streaming access to the rows of a UTF-8 .csv or .tsv file with a header line."""

import csv
import os
import re
import secrets
from collections import deque
from collections.abc import Iterator, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from typing import Any, NamedTuple

import pyarrow as pa
import pyarrow.csv

from coded_kmeans.client.sources.tables import TableSource
from coded_kmeans.errors import EmptySourceError, InvalidInputError

DELIMITERS = ",;\t|"
BLOCK_BYTES = 1 << 20
MAXIMUM_THREAD_COUNT = 16
TAIL_BYTES = 4 * BLOCK_BYTES
"""The longest record that the serial reader can accept: two of its blocks."""
_TOTALS_PATTERN = re.compile(r"\s*(grand |sub-?)?(totals?|sum|summe|gesamt|totale|totaal):?\s*", re.IGNORECASE)
_NUMBER_PATTERN = re.compile(r"[-+]?(\d+[.,]?\d*|\.\d+)([eE][-+]?\d+)?")


class _BlockBoundaryError(Exception):
    """A block does not end with a complete record."""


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

    def _read_tail(self) -> bytes:
        with open(self.name, "rb") as file:
            file.seek(max(0, os.fstat(file.fileno()).st_size - TAIL_BYTES))
            return file.read()

    def _check_last_quote(self, tail: bytes) -> None:
        """pyarrow accepts a quote that is still open at the end of the file, which hides all later records."""
        before, quote, after = tail.rpartition(b'"')
        separators = f"{self._header.delimiter}\r\n".encode()
        if before and before[-1] in separators and (after[:1] not in separators or quote not in before):
            line_count = len((quote + after).splitlines())
            raise InvalidInputError(f"{self.name}: the quote on line {line_count} from the end is never closed")

    def _check_last_line(self, tail: bytes) -> None:
        """Refuse a label such as `Total` on the last line, unless a preceding line has that value too."""
        lines = [line.decode(errors="replace") for line in tail[-(1 << 16) :].splitlines() if line.strip()]
        *rows, last_row = [next(csv.reader([line], delimiter=self._header.delimiter)) for line in lines] or [[]]
        if len(last_row) != len(self._header.names):
            return
        for name, value in zip(self._header.names, last_row, strict=True):
            if _TOTALS_PATTERN.fullmatch(value) and not any(value in row for row in rows[1:]):
                raise InvalidInputError(
                    f"{self.name}: the last line is labelled as a row of totals in column {name!r}; "
                    "delete it, or move it to another position if it is a record"
                )

    def _create_options(self, names: list[str], *, has_header: bool) -> tuple[Any, Any, Any]:
        header = self._header
        keys = [str(header.names.index(name)) for name in names]
        types = [pa.float64() if name in self.column_names else pa.string() for name in names]  # Ids stay text.
        return (
            pa.csv.ReadOptions(
                use_threads=False,
                block_size=2 * BLOCK_BYTES,
                skip_rows=header.line_count if has_header else 0,
                column_names=list(map(str, range(len(header.names)))),
            ),
            # With one column, a blank line is a missing value.
            pa.csv.ParseOptions(
                delimiter=header.delimiter, newlines_in_values=True, ignore_empty_lines=len(header.names) > 1
            ),
            pa.csv.ConvertOptions(
                include_columns=keys, column_types=dict(zip(keys, types, strict=True)), null_values=[""]
            ),
        )

    def _read_batches(self, names: list[str]) -> Iterator[pa.RecordBatch]:
        """Parse in parallel. After a failure, pyarrow's serial reader continues, or reports the row number."""
        if self._read_header() != self._header:
            raise InvalidInputError(f"{self.name}: the header changed while the file was being read")
        yielded_row_count = 0
        try:
            tail = self._read_tail()
            self._check_last_quote(tail)
            self._check_last_line(tail)
            with suppress(_BlockBoundaryError, pa.ArrowException):
                for batch in self._parse_blocks(names):
                    yield batch.rename_columns(names)
                    yielded_row_count += batch.num_rows
                return
            row_index = 0
            with pa.OSFile(os.fsencode(self.name)) as file:
                for batch in pa.csv.open_csv(file, *self._create_options(names, has_header=True)):
                    if row_index + batch.num_rows > yielded_row_count:
                        yield batch.slice(max(0, yielded_row_count - row_index)).rename_columns(names)
                    row_index += batch.num_rows
        except OSError as error:
            raise InvalidInputError(f"{self.name}: cannot read the file: {error}") from error
        except pa.ArrowException as error:
            raise InvalidInputError(f"{self.name}: {self._describe_error(str(error))}") from None

    def _parse_blocks(self, names: list[str]) -> Iterator[pa.RecordBatch]:
        thread_count = min(pa.cpu_count(), MAXIMUM_THREAD_COUNT)
        futures: deque[Future[list[pa.RecordBatch]]] = deque()
        with open(self.name, "rb") as file, ThreadPoolExecutor(thread_count) as executor:
            has_header = True
            while block := file.read(BLOCK_BYTES):
                if len(line_end := file.readline(BLOCK_BYTES)) == BLOCK_BYTES:
                    raise _BlockBoundaryError
                futures.append(executor.submit(self._parse_block, block + line_end, names, has_header))
                has_header = False
                if len(futures) > 2 * thread_count:
                    yield from futures.popleft().result()
            while futures:
                yield from futures.popleft().result()

    def _parse_block(self, block: bytes, names: list[str], has_header: bool) -> list[pa.RecordBatch]:
        """An appended sentinel record is parsed as a record only if `block` ends outside a quoted field."""
        sentinel = secrets.randbits(53)
        line = self._header.delimiter.join([str(sentinel)] * len(self._header.names))
        block += (line if block.endswith(b"\n") else f"\n{line}").encode()
        table = pa.csv.read_csv(pa.BufferReader(block), *self._create_options(names, has_header=has_header))
        if not table.num_rows or table.column(0)[-1].as_py() != sentinel:
            raise _BlockBoundaryError
        return list(table.slice(0, table.num_rows - 1).to_batches())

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
        return "not a valid CSV file: check for an unclosed quote or a row longer than 2 MiB"
