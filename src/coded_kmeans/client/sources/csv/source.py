"""Streaming access to the rows of a UTF-8 CSV file with a header line. Blocks of records are parsed in parallel."""

import io
import logging
import os
from collections import deque
from collections.abc import Generator, Iterator, Sequence, Set
from concurrent.futures import Future
from contextlib import closing, contextmanager
from functools import cached_property, partial
from itertools import islice
from pathlib import Path
from typing import Any, BinaryIO

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from coded_kmeans.client.sources.csv.blocks import EMPTY_RECORD_CAUSE, BlockParser, ParsedBlock
from coded_kmeans.client.sources.csv.bzip2 import Bzip2Reader
from coded_kmeans.client.sources.csv.context import CsvContext, Quoting
from coded_kmeans.client.sources.csv.header import HEAD_BYTES, check_header_levels, check_title_lines, parse_header
from coded_kmeans.client.sources.csv.records import RecordError, RecordSplitter, is_unquoted_tsv
from coded_kmeans.client.sources.csv.summaries.check import create_summary_check
from coded_kmeans.client.sources.csv.texts import Texts
from coded_kmeans.client.sources.csv.values import UploadFormat
from coded_kmeans.client.sources.row_source import DamagedFileError
from coded_kmeans.client.sources.tables import RowBlock, TableSource
from coded_kmeans.client.thread_pool import ThreadPool
from coded_kmeans.errors import EmptySourceError, InvalidInputError

MAXIMUM_THREAD_COUNT = 16
PZSTD_HEADER_PREFIX, PZSTD_HEADER_BYTES = b"\x50\x2a\x4d\x18\x04\0\0\0", 12
"""pzstd writes each frame's size before it, in a skippable frame that decoders accept at the end of a file."""
EMPTY_TABLE_CAUSE = "the table is empty: it has a header and 0 rows"

logger = logging.getLogger(__name__)


def _ends_in_pzstd_header(file: pa.OSFile) -> bool:
    prefix: bytes = file.read_at(len(PZSTD_HEADER_PREFIX), max(0, file.size() - PZSTD_HEADER_BYTES))
    file.seek(0)  # pyarrow requires that after `read_at`.
    return prefix == PZSTD_HEADER_PREFIX


class CsvGroup:
    """The state that the files of `context` share."""

    def __init__(self, context: CsvContext) -> None:
        self.context, self.upload_format = context, UploadFormat(context)
        self.check_summaries = create_summary_check(context)


class CsvSource(TableSource):
    """Columns without a name, such as a pandas index, are not data columns."""

    minimum_row_count = 0
    """The number of rows read so far, without final ones of only empty fields, which a spreadsheet may have added."""

    def __init__(
        self,
        path: Path,
        feature_names: Sequence[str],
        compression: str | None,
        nullable_indexes: Set[int],
        group: CsvGroup,
    ) -> None:
        self.name, self._compression, self._has_feature_names = str(path), compression, bool(feature_names)
        self._nullable_indexes, self._group, context = nullable_indexes, group, group.context
        self._has_reported_empty_records = False
        with self._open_file() as file:
            head = file.read(HEAD_BYTES)
        self._header = header = parse_header(self.name, head, feature_names, context)
        self._header_bytes, body = head[: header.data_offset], head[header.data_offset :]
        self._available_names = list(filter(None, header.names))
        self.column_names = self._match_names(
            feature_names or self._available_names, " from the first line, the header"
        )
        splitter = RecordSplitter(header.delimiter, lambda: self._quoting)
        self._parser = BlockParser(header, self.column_names, nullable_indexes, context, group.upload_format, splitter)
        check_title_lines(self.name, header, self._parser.feature_indexes, nullable_indexes)
        # With one column, a blank line is a missing value.
        has_records = body if len(header.names) == 1 else body.strip() or header.delimiter.encode() in body
        if len(head) < HEAD_BYTES and not has_records:
            context.empty_file_columns[self.name] = self.column_names
            raise EmptySourceError(f"{self.name}: {EMPTY_TABLE_CAUSE}")
        context.source_names.append(self.name)

    @cached_property
    def _quoting(self) -> Quoting | None:
        """Databases write tab-separated text without quoting. That is decided for the whole file."""
        if self._group.context.quoting or self._header.delimiter != "\t" or b'"' in self._header_bytes:
            return self._group.context.quoting
        return "none" if is_unquoted_tsv(self._open_file) else None

    @contextmanager
    def _open_file(self) -> Iterator[BinaryIO]:
        decompress: Any = (
            Bzip2Reader if self._compression == "bz2" else partial(pa.input_stream, compression=self._compression)
        )
        try:
            # OSFile prevents pyarrow from interpreting the path as the URI of a remote file system.
            with pa.OSFile(os.fsencode(self.name)) as file, decompress(file) as stream:
                if self._compression and not file.size():  # Even an empty stream has a header.
                    raise EOFError
                if self._compression == "zstd" and _ends_in_pzstd_header(file):
                    raise EOFError
                yield io.BufferedReader(stream)
        except EOFError as error:
            raise DamagedFileError(f"{self.name}: cannot read the file: the stream is truncated") from error
        except (OSError, pa.ArrowException) as error:
            cause = os.strerror(error.errno) if isinstance(error, OSError) and error.errno else error
            raise DamagedFileError(f"{self.name}: cannot read the file: {cause}") from error

    def _read_blocks(self, id_names: list[str], is_parallel: bool) -> Iterator[RowBlock]:
        with closing(self._convert_blocks(id_names)) as blocks:
            yield from self._group.check_summaries(
                self.name, self._parser.text_names, len(self.column_names), blocks, self._read_rows_again
            )

    def _convert_blocks(self, id_names: list[str]) -> Generator[tuple[RowBlock, Texts]]:
        header, upload_format = self._header, self._group.upload_format
        row_count, has_empty_records, filled_indexes = 0, False, set(self._parser.text_indexes)
        try:
            for block, ends_in_empty_records in self._parse_blocks(list(map(header.names.index, id_names))):
                if block and has_empty_records:
                    raise RecordError(EMPTY_RECORD_CAUSE)
                has_empty_records |= ends_in_empty_records
                if not block:
                    continue
                batch, fields, texts, empty_row_count, block_filled_indexes = block
                filled_indexes &= block_filled_indexes
                if empty_row_count < len(batch):
                    self.minimum_row_count = row_count + len(batch) - empty_row_count
                rows = self._convert_batch(batch, row_count)
                if not row_count and np.isnan(rows[0]).all():
                    check_header_levels(header, self._parser.feature_indexes)
                upload_format.add_block(self.name, row_count, rows, fields, self.column_names, header.delimiter)
                yield (rows, batch.columns[-1] if id_names else None), texts
                row_count += len(rows)
            if has_empty_records:
                self._check_final_empty_records(row_count, has_id_column=bool(filled_indexes))
            upload_format.finish_file(self.name)
        except RecordError as error:
            if not self._has_feature_names and (row_count + error.row_index == 0 or len(self.column_names) == 1):
                error.description += "; text columns, title lines and spaces as delimiters need the job's feature_names"
            raise InvalidInputError(error.format_message(self.name, row_count)) from None

    def _check_final_empty_records(self, row_count: int, has_id_column: bool) -> None:
        """Skip them only if they cannot be rows: by the record count, or because every row has an id."""
        context = self._group.context
        if context.has_record_count:
            return
        if not has_id_column or context.last_source_name not in (None, self.name):
            raise RecordError(f"{EMPTY_RECORD_CAUSE}; with --record-count (record_count=), a final one is skipped")
        if not row_count and len(context.source_names) == 1:
            raise EmptySourceError(f"{self.name}: {EMPTY_TABLE_CAUSE}")
        if not self._has_reported_empty_records:
            self._has_reported_empty_records = True
            logger.warning(
                "%s: the records from row %d (0-based index) on have only empty fields, and are skipped as blank "
                "lines; if they are rows of nulls, write NaN in their features",
                self.name,
                row_count,
            )

    def _read_rows_again(self) -> Iterator[NDArray[np.float64]]:
        row_count = 0
        for block, _ in self._parse_blocks([]):
            if block:
                yield self._convert_batch(block[0], row_count)
                row_count += len(block[0])

    def _parse_blocks(self, id_indexes: list[int]) -> Iterator[tuple[ParsedBlock | None, bool]]:
        """Yield blocks in file order. The first is parsed alone, because it usually shows the format of the others."""
        thread_count = min(pa.cpu_count(), MAXIMUM_THREAD_COUNT)
        futures: deque[Future[tuple[ParsedBlock | None, bool]]] = deque()
        with self._open_file() as file, ThreadPool(thread_count) as executor:
            if file.read(len(self._header_bytes)) != self._header_bytes:
                raise InvalidInputError(f"{self.name}: the header changed while the file was being read")
            blocks = self._parser.splitter.read_blocks(file)
            for block in islice(blocks, 1):  # For a small file, a thread would cost more than the parsing.
                yield self._parser.parse_block(block, id_indexes)
            for block in blocks:
                futures.append(executor.submit(self._parser.parse_block, block, id_indexes))
                if len(futures) > 2 * thread_count:
                    yield futures.popleft().result()
            yield from map(Future.result, futures)
