"""Streaming access to the rows of a UTF-8 CSV file with a header line. Blocks of records are parsed in parallel."""

import bz2
import io
import os
from collections import deque
from collections.abc import Iterator, Sequence, Set
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import contextmanager
from functools import partial
from pathlib import Path
from typing import Any, BinaryIO

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from coded_kmeans.client.sources.csv_blocks import BlockParser, ParsedBlock
from coded_kmeans.client.sources.csv_header import HEAD_BYTES, check_title_lines, parse_header
from coded_kmeans.client.sources.csv_records import Block, RecordError
from coded_kmeans.client.sources.row_source import CsvContext
from coded_kmeans.client.sources.tables import TableSource
from coded_kmeans.errors import EmptySourceError, InvalidInputError

MAXIMUM_THREAD_COUNT = 16


class CsvSource(TableSource):
    """Columns without a name, such as a pandas index, are not data columns."""

    def __init__(
        self,
        path: Path,
        feature_names: Sequence[str],
        compression: str | None,
        nullable_indexes: Set[int],
        context: CsvContext,
    ) -> None:
        self.name, self._compression, self._has_feature_names = str(path), compression, bool(feature_names)
        self._nullable_indexes, self._context = nullable_indexes, context
        with self._open_file() as file:
            head = file.read(HEAD_BYTES)
        self._header = header = parse_header(self.name, head, feature_names)
        self._header_bytes = head[: header.data_offset]
        self._available_names = list(filter(None, header.names))
        self.column_names = self._match_names(
            feature_names or self._available_names, " from the first line, the header"
        )
        if len(head) < HEAD_BYTES and not head[header.data_offset :].strip(f" \t\r\n{header.delimiter}".encode()):
            raise EmptySourceError(f"{self.name}: the table is empty: it has a header and 0 rows")
        self._parser = BlockParser(header, self.column_names, nullable_indexes, context)
        check_title_lines(self.name, header, self._parser.feature_indexes, nullable_indexes)
        context.upload_format.unread_names.add(self.name)

    @contextmanager
    def _open_file(self) -> Iterator[BinaryIO]:
        # pyarrow fails on some bzip2 files with several streams.
        decompress: Any = (
            bz2.open if self._compression == "bz2" else partial(pa.input_stream, compression=self._compression)
        )
        try:
            # OSFile prevents pyarrow from interpreting the path as the URI of a remote file system.
            with pa.OSFile(os.fsencode(self.name)) as file, decompress(file) as stream:
                yield io.BufferedReader(stream)
        except EOFError as error:
            raise InvalidInputError(f"{self.name}: cannot read the file: the stream is truncated") from error
        except (OSError, pa.ArrowException) as error:
            cause = os.strerror(error.errno) if isinstance(error, OSError) and error.errno else error
            raise InvalidInputError(f"{self.name}: cannot read the file: {cause}") from error

    def _read_batches(self, names: list[str], is_parallel: bool) -> Iterator[pa.RecordBatch]:
        id_indexes = list(map(self._header.names.index, names[len(self.column_names) :]))
        row_count, upload_format = 0, self._context.upload_format
        is_constant = np.array(self._parser.text_indexes) > min(self._parser.feature_indexes)
        try:
            for values, id_columns, has_total_label in filter(None, self._parse_blocks(id_indexes)):
                is_constant = self._check_total_labels(has_total_label, is_constant)
                upload_format.add_values(self.name, values, self.column_names, self._header.delimiter, row_count)
                yield pa.record_batch(values.columns + id_columns, names)
                row_count += len(values.columns[0])
        except RecordError as error:
            row_index, advice = row_count + error.row_index, ""
            if not self._has_feature_names and (row_index == 0 or len(self.column_names) == 1):
                advice = "; text columns, title lines and spaces as delimiters need the job's feature_names"
            separator = "" if str(error).startswith(",") else " "
            raise InvalidInputError(f"{self.name}: row {row_index} (0-based index){separator}{error}{advice}") from None
        upload_format.finish_file(self.name)

    def _check_total_labels(self, has_label: NDArray[np.bool_], is_constant: NDArray[np.bool_]) -> NDArray[np.bool_]:
        """Update `is_constant`: the columns after a feature that have a label in every row so far, and so are data."""
        is_data = np.logical_and.accumulate(has_label, axis=1) & is_constant[:, np.newaxis]
        for row_index, index in np.argwhere((has_label & ~is_data).T):
            name = self._header.names[self._parser.text_indexes[index]]
            raise RecordError(
                f"is labelled as a line of totals in column {name!r}; delete "
                "such lines, or pass --allow-total-labels (allow_total_labels of CsvFiles) if they are records",
                int(row_index),
            )
        return is_data[:, -1]

    def _parse_blocks(self, id_indexes: list[int]) -> Iterator[ParsedBlock | None]:
        """Yield blocks in file order. A RecordError follows all earlier blocks."""
        thread_count = min(pa.cpu_count(), MAXIMUM_THREAD_COUNT)
        futures: deque[Future[ParsedBlock | None]] = deque()
        with ThreadPoolExecutor(thread_count) as executor:
            for block in self._read_record_blocks():
                futures.append(executor.submit(self._parser.parse_block, block, id_indexes))
                if len(futures) > 2 * thread_count:
                    yield futures.popleft().result()
            while futures:
                yield futures.popleft().result()

    def _read_record_blocks(self) -> Iterator[Block | RecordError]:
        with self._open_file() as file:
            if file.read(len(self._header_bytes)) != self._header_bytes:
                raise InvalidInputError(f"{self.name}: the header changed while the file was being read")
            try:
                yield from self._parser.splitter.read_blocks(file)
            except RecordError as error:
                yield error
