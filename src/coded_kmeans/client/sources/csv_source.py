"""Streaming access to the rows of a UTF-8 CSV file with a header line. Blocks of records are parsed in parallel."""

import csv
import io
import os
import re
from collections import deque
from collections.abc import Iterator, Sequence, Set
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import BinaryIO

import numpy as np
import pyarrow as pa
import pyarrow.csv

from coded_kmeans.client.sources.csv_header import (
    FALSE_VALUES,
    HEAD_BYTES,
    NUMBER_PATTERN,
    TRUE_VALUES,
    detect_value_formats,
    parse_header,
)
from coded_kmeans.client.sources.csv_records import Block, RecordError, RecordSplitter
from coded_kmeans.client.sources.tables import TableSource
from coded_kmeans.errors import EmptySourceError, InvalidInputError

MAXIMUM_THREAD_COUNT = 16
TAIL_BYTES = 1 << 16
NULL_MARKERS = ["", " ", "NA", "N/A", "n/a", "#N/A", "<NA>", "NULL", "null", "None", "\\N"]
"""The spellings of a null if the job has a `null_value`. `NaN` is parsed as a number."""
_TOTALS_PATTERN = re.compile(r"\s*(grand |sub-?)?(totals?|sum|summe|gesamt|totale|totaal):?\s*", re.IGNORECASE)


def _has_backslash_quote(block: Block) -> bool:
    """A quote that Spark escaped can also be valid RFC 4180, with other field and record boundaries."""
    return b"\\" in block.data and b'\\"' in block.data  # The search for one byte is much faster.


def _has_null_record(columns: Sequence[pa.ChunkedArray]) -> bool:
    """Return whether some row is null in all `columns`."""
    if not all(column.null_count for column in columns):
        return False
    return bool(np.all([column.is_null().to_numpy() for column in columns], axis=0).any())


class CsvSource(TableSource):
    """Columns without a name, such as a pandas index, are not data columns."""

    def __init__(
        self, path: Path, feature_names: Sequence[str], compression: str | None, nullable_indexes: Set[int]
    ) -> None:
        self.name, self._compression, self._has_feature_names = str(path), compression, bool(feature_names)
        self._nullable_indexes = nullable_indexes
        with self._open_file() as file:
            head = file.read(HEAD_BYTES)
        self._header = header = parse_header(self.name, head, feature_names)
        self._header_bytes = head[: header.data_offset]
        self._splitter = RecordSplitter(header.delimiter)
        self._available_names = list(filter(None, header.names))
        self.column_names = self._match_names(
            feature_names or self._available_names, " from the first line, the header"
        )
        if len(head) < HEAD_BYTES and not head[header.data_offset :].strip(f" \t\r\n{header.delimiter}".encode()):
            raise EmptySourceError(f"{self.name}: the table is empty: it has a header and 0 rows")
        boolean_names, self._decimal_point = detect_value_formats(header, self.column_names)
        self._feature_types = {
            name: pa.bool_() if name in boolean_names else pa.float64() for name in self.column_names
        }

    @contextmanager
    def _open_file(self) -> Iterator[BinaryIO]:
        try:
            # OSFile prevents pyarrow from interpreting the path as the URI of a remote file system.
            with pa.OSFile(os.fsencode(self.name)) as file, pa.input_stream(file, self._compression) as stream:
                yield io.BufferedReader(stream)
        except (OSError, pa.ArrowException) as error:
            cause = os.strerror(error.errno) if isinstance(error, OSError) and error.errno else error
            raise InvalidInputError(f"{self.name}: cannot read the file: {cause}") from error

    def _read_batches(self, names: list[str], is_parallel: bool) -> Iterator[pa.RecordBatch]:
        types = {self._header.names.index(name): self._feature_types.get(name, pa.string()) for name in names}
        row_count = 0
        try:
            for table in self._parse_blocks(types):
                yield from table.rename_columns(names).to_batches()
                row_count += table.num_rows
        except RecordError as error:
            row_index, advice = row_count + error.row_index, ""
            if not self._has_feature_names and (row_index == 0 or len(self.column_names) == 1):
                advice = "; text columns, title lines and spaces as delimiters need the job's feature_names"
            separator = "" if str(error).startswith(",") else " "
            raise InvalidInputError(f"{self.name}: row {row_index} (0-based index){separator}{error}{advice}") from None

    def _parse_blocks(self, types: dict[int, pa.DataType]) -> Iterator[pa.Table]:
        """Yield tables in file order. A RecordError follows the tables of all earlier blocks."""
        thread_count = min(pa.cpu_count(), MAXIMUM_THREAD_COUNT)
        futures: deque[Future[pa.Table]] = deque()
        with ThreadPoolExecutor(thread_count) as executor:
            for block in self._read_record_blocks():
                futures.append(executor.submit(self._parse_block, block, types))
                if len(futures) > 2 * thread_count:
                    yield futures.popleft().result()
            while futures:
                yield futures.popleft().result()

    def _read_record_blocks(self) -> Iterator[Block | RecordError]:
        tail = b""
        with self._open_file() as file:
            if file.read(len(self._header_bytes)) != self._header_bytes:
                raise InvalidInputError(f"{self.name}: the header changed while the file was being read")
            try:
                for block in self._splitter.read_blocks(file):
                    tail = (tail + block.data[-TAIL_BYTES:])[-TAIL_BYTES:]
                    yield block
            except RecordError as error:
                yield error
            else:
                self._check_last_line(tail)

    def _check_last_line(self, tail: bytes) -> None:
        """Refuse a label such as `Total` on the last line, unless a preceding line has that value too."""
        blank_bytes = f" \t{self._header.delimiter}".encode()
        lines = (line.decode(errors="replace") for line in reversed(tail.splitlines()) if line.strip(blank_bytes))
        rows = (next(csv.reader([line], delimiter=self._header.delimiter)) for line in lines)
        if len(last_row := next(rows, [])) != len(self._header.names):
            return
        for name, value in zip(self._header.names, last_row, strict=True):
            if _TOTALS_PATTERN.fullmatch(value) and not any(value in row for row in rows):
                raise InvalidInputError(
                    f"{self.name}: the last line is labelled as a row of totals in column {name!r}; "
                    "delete it, or move it to another position if it is a record"
                )

    def _parse_block(self, block: Block | RecordError, types: dict[int, pa.DataType]) -> pa.Table:
        if isinstance(block, RecordError):
            raise block
        data, table = block.data, None
        with suppress(RecordError):
            table = self._parse_records(data, types)
        # A blank record has a wrong field count or null features.
        if table is None or _has_null_record(table.columns[: len(self.column_names)]) or _has_backslash_quote(block):
            data = self._remove_blank_records(data)
            table = self._parse_suspect_records(Block(data, block.may_have_multiline_fields), types)
        if block.may_have_multiline_fields and len(data.splitlines()) > table.num_rows:
            self._check_enclosed_records(data)
        return table

    def _remove_blank_records(self, data: bytes) -> bytes:
        """Refuse a blank record if every column is a nullable feature, because it may then be a row of nulls."""
        if len(self._header.names) == 1:
            remaining, has_blank_record = data, b"" in data.splitlines()
        else:
            remaining, delimiter = self._splitter.remove_blank_records(data), self._header.delimiter.encode()
            has_blank_record = remaining.count(delimiter) < data.count(delimiter)
        if has_blank_record and len(self._nullable_indexes) == len(self._header.names):
            raise RecordError(
                "or a later row has only empty fields, so it is either a blank line or a row of nulls; "
                "delete it, write NaN in its fields, or add an id column"
            )
        return remaining

    def _parse_suspect_records(self, block: Block, types: dict[int, pa.DataType]) -> pa.Table:
        """As `_parse_records`, but name the quoting if it may be the cause of an invalid or null feature."""
        if not _has_backslash_quote(block):
            return self._parse_records(block.data, types)
        advice = 'if the file escapes quotes as \\", its quoting is ambiguous: write them as ""'
        try:
            table = self._parse_records(block.data, types)
        except RecordError as error:
            raise RecordError(f"{error}; {advice}", error.row_index) from None
        for column in filter(lambda column: column.null_count, table.columns):
            raise RecordError(f"has an empty feature; {advice}", column.is_null().index(True).as_py())
        return table

    def _parse_records(self, data: bytes, types: dict[int, pa.DataType]) -> pa.Table:
        """Return the columns with the indexes in `types`."""
        column_count = len(self._header.names)
        try:
            return pa.csv.read_csv(
                pa.BufferReader(data),
                pa.csv.ReadOptions(
                    use_threads=False, block_size=len(data) + 1, column_names=list(map(str, range(column_count)))
                ),
                # With one column, a blank line is a missing value.
                pa.csv.ParseOptions(
                    delimiter=self._header.delimiter, newlines_in_values=True, ignore_empty_lines=column_count > 1
                ),
                pa.csv.ConvertOptions(
                    include_columns=list(map(str, types)),
                    column_types={str(index): column_type for index, column_type in types.items()},
                    null_values=NULL_MARKERS if self._nullable_indexes else [""],
                    true_values=["1", *TRUE_VALUES],
                    false_values=["0", *FALSE_VALUES],
                    decimal_point=self._decimal_point,
                ),
            )
        except pa.ArrowException as error:
            raise self._restate_error(str(error)) from None

    def _check_enclosed_records(self, data: bytes) -> None:
        """Refuse a quoted field that continues as the rest of its record and the start of the next one.

        Two stray quotes in one column, as in `"big` and `55"`, are valid CSV but enclose the records between them.
        """
        import pyarrow.compute as pc  # Importing it is slow, and few files get here.

        delimiter, names = f"\\x{ord(self._header.delimiter):02x}", self._header.names
        text, feature = rf"[^{delimiter}\r\n]*", rf" *(?:{NUMBER_PATTERN}|(?i:true|false)) *"
        if self._nullable_indexes:
            feature = f"(?:{feature}|(?i:nan)|{'|'.join(map(re.escape, NULL_MARKERS))})"
        fields = [feature if name in self._feature_types else text for name in names]
        types = {index: pa.binary() for index, field in enumerate(fields) if field == text}
        if not types:
            return
        for index, column in zip(types, self._parse_records(data, types).columns, strict=True):
            if pc.any(pc.match_substring_regex(column, r"[\r\n]")).as_py():
                pattern = (
                    rf"^{delimiter.join(fields[index:])}[\r\n][\s{delimiter}]*{delimiter.join(fields[: index + 1])}"
                )
                if (row_index := pc.match_substring_regex(column, pattern).index(True).as_py()) >= 0:
                    raise RecordError(
                        f"has ambiguous quoting: the quotes in column {names[index]!r} enclose lines that are valid "
                        "records; escape the stray quotes, or remove that column or use Parquet if it is one text",
                        row_index,
                    )

    def _restate_error(self, message: str) -> RecordError:
        """Restate pyarrow's `message` without the values that it quotes, which are secret."""
        header = self._header
        if match := re.match(r"In CSV column #(\d+): Row #(\d+): CSV conversion error to (\w+)", message):
            number = "a number such as -1234.5, without a thousands separator, unit or ambiguous decimal comma"
            if self._decimal_point == ",":
                number = "a number such as -1234,5, with the decimal comma of the first rows and no point or unit"
            expected = {"double": number, "bool": "true or false, unlike the first rows"}.get(match[3], "UTF-8 text")
            return RecordError(f", column {header.names[int(match[1])]!r} is not {expected}", int(match[2]) - 1)
        if match := re.match(r"CSV parse error: Row #(\d+): Expected (\d+) columns, got (\d+)", message):
            return RecordError(
                f"has {match[3]} fields, but the header has {match[2]} with delimiter {header.delimiter!r}; "
                "check the quoting of fields that contain it",
                int(match[1]) - 1,
            )
        return RecordError("or a later row is not valid CSV")
