"""Parsing and validation of one block of CSV records. Blocks are independent, so threads parse several at once."""

import re
from codecs import BOM_UTF8
from collections.abc import Set
from contextlib import suppress
from itertools import takewhile
from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.csv

from coded_kmeans.client.sources.csv.context import CsvContext
from coded_kmeans.client.sources.csv.header import NUMBER_PATTERN, VALUE_PATTERN, Header
from coded_kmeans.client.sources.csv.records import Block, RecordError, RecordSplitter
from coded_kmeans.client.sources.csv.texts import Texts, describe_texts, has_key_column
from coded_kmeans.client.sources.csv.values import (
    FALSE_VALUES,
    NULL_MARKERS,
    REPEATED_HEADER_CAUSE,
    TRUE_VALUES,
    Mask,
    UploadFormat,
    convert_features,
    match_fields,
)

EMPTY_RECORD_CAUSE = (
    "has only empty fields, so it is either a blank line or a row of nulls; "
    "delete it, write NaN in its features, or give it an id"
)


class ParsedBlock(NamedTuple):
    batch: pa.RecordBatch
    """The features, and then the id column."""
    fields: pa.Array | None
    """The features' text, unless pyarrow has converted them."""
    texts: Texts
    final_empty_row_count: int
    """How many of the last rows have only empty fields. Only a file of centers keeps such rows."""
    filled_text_indexes: set[int]
    """The columns other than features that no row leaves empty."""


def _create_name_pattern(name: str) -> str:
    """Return a pattern for the bytes of a header's field. U+FFFD in `name` stands for bytes that are not UTF-8."""
    parts = ("".join(rf"\x{byte:02x}" for byte in part.encode()) for part in name.split("\ufffd"))
    return r'(\xef\xbb\xbf)?[ "]*' + r"[\x80-\xff]{1,3}".join(parts) + '[ "]*'


class BlockParser:
    def __init__(
        self,
        header: Header,
        feature_names: list[str],
        nullable_indexes: Set[int],
        context: CsvContext,
        upload_format: UploadFormat,
        splitter: RecordSplitter,
    ) -> None:
        self._header, self._feature_names = header, feature_names
        self._nullable_indexes, self._context = nullable_indexes, context
        self._upload_format, self.splitter = upload_format, splitter
        self.feature_indexes = list(map(header.names.index, feature_names))
        self.text_indexes = sorted(set(range(len(header.names))).difference(self.feature_indexes))
        self.text_names = [header.names[index].casefold() or str(index) for index in self.text_indexes]

    def parse_block(self, block: Block | RecordError, id_indexes: list[int]) -> tuple[ParsedBlock | None, bool]:
        """Return the block's rows, if it has any, and whether records of only empty fields follow them."""
        if isinstance(block, RecordError):
            raise block
        try:
            self._check_repeated_header(block.data)
            typed_table = self._parse_typed_records(block.data, id_indexes)
            records = typed_table or self._parse_records(block.data, id_indexes)
            table = typed_table or self._remove_empty_records(records)
            has_empty_records = len(table) < len(records)
            if not table:
                return None, has_empty_records
            self._check_unnamed_columns(table)
            (batch,), fields = table.select(self.feature_indexes + id_indexes).combine_chunks().to_batches(), None
            if not typed_table:
                batch, fields = convert_features(batch, self._feature_names, self._context)
        except RecordError as error:
            if b'\\"' in block.data:
                error.description += '; if the file escapes quotes as \\", its quoting is ambiguous: write them as ""'
            raise
        if block.may_have_multiline_fields and not self._context.has_record_count:
            self._check_enclosed_records(table)
        texts = describe_texts(table, [] if self._context.allow_totals else self.text_indexes)
        may_have_empty_rows = not self._context.has_options and table.num_columns > 1
        is_empty = self._find_blank_records(table) if may_have_empty_rows else np.zeros(0, bool)
        filled_indexes = {index for index in self.text_indexes if pc.min(pc.binary_length(table[index])).as_py()}
        return ParsedBlock(batch, fields, texts, int(is_empty[::-1].cumprod().sum()), filled_indexes), has_empty_records

    def _read_table(self, data: bytes, types: dict[int, pa.DataType], decimal_point: str = ".") -> pa.Table:
        """Columns without an entry in `types` are binary."""
        column_types = {str(index): types.get(index, pa.binary()) for index in range(len(self._header.names))}
        if data.startswith(BOM_UTF8):  # It is part of a field, and pyarrow removes one.
            data = BOM_UTF8 + data
        return pa.csv.read_csv(
            pa.BufferReader(data),
            pa.csv.ReadOptions(use_threads=False, block_size=len(data) + 1, column_names=list(column_types)),
            # With one column, a blank line is a missing value.
            pa.csv.ParseOptions(
                delimiter=self._header.delimiter,
                newlines_in_values=True,
                ignore_empty_lines=len(column_types) > 1,
            ),
            pa.csv.ConvertOptions(
                column_types=column_types,
                null_values=NULL_MARKERS,
                decimal_point=decimal_point,
                true_values=["1", *TRUE_VALUES],
                false_values=["0", *FALSE_VALUES],
            ),
        )

    def _parse_typed_records(self, data: bytes, id_indexes: list[int]) -> pa.Table | None:
        """A shortcut for a block in the format known so far, without blank records: pyarrow converts its features."""
        upload_format = self._upload_format
        if feature_types := upload_format.get_feature_types(data, len(self.feature_indexes)):
            types = dict(zip(self.feature_indexes, feature_types, strict=True)) | dict.fromkeys(id_indexes, pa.string())
            with suppress(pa.ArrowException):
                table = self._read_table(data, types, upload_format.get_decimal_point())
                if not (table[self.feature_indexes[0]].null_count and self._find_blank_records(table).any()):
                    return table
        return None

    def _parse_records(self, data: bytes, id_indexes: list[int]) -> pa.Table:
        """Return the unconverted fields of the records. Blank lines are not records."""
        try:
            table = self._read_table(data, dict.fromkeys(id_indexes, pa.string()))
        except pa.ArrowException as error:
            if (remaining := self.splitter.remove_blank_records(data, len(self._header.names))) == data:
                raise self._restate_error(str(error)) from None
            delimiter = self._header.delimiter.encode()
            self._check_blank_lines(remaining.count(delimiter) < data.count(delimiter))
            return self._parse_records(remaining, id_indexes)
        if table.num_columns == 1:
            self._check_blank_lines(b"" in data.splitlines())
        return table

    def _check_repeated_header(self, data: bytes) -> None:
        """Refuse a repeated header whose feature names are valid values, such as 0 and 1. Others fail to convert."""
        may_be_record = not self.text_indexes
        if not all(re.fullmatch(VALUE_PATTERN, name) for name in self._feature_names) or (
            may_be_record and (self._context.allow_totals or not self._context.has_options)
        ):
            return
        fields = list(map(_create_name_pattern, self._header.names))
        if match_fields(pa.array([data]), rf"(^|[\r\n]){'.'.join(fields)}[\r\n]").any():
            columns = zip(self._parse_records(data, []).columns, fields, strict=True)
            is_header = np.all([match_fields(column, f"^{field}$") for column, field in columns], axis=0)
            advice = ", or pass --allow-totals (allow_totals of CsvFiles) if it is a record" if may_be_record else ""
            for row_index in np.flatnonzero(is_header).tolist():
                raise RecordError(REPEATED_HEADER_CAUSE + advice, row_index)

    def _check_blank_lines(self, has_blank_line: bool) -> None:
        """Refuse a blank line if every column is a nullable feature, because it may then be a row of nulls."""
        if has_blank_line and all(index in self._nullable_indexes for index in range(len(self._header.names))):
            raise RecordError(f"or a later row {EMPTY_RECORD_CAUSE}")

    def _remove_empty_records(self, table: pa.Table) -> pa.Table:
        """Remove the records of only empty fields that a spreadsheet appends, and refuse those that may be rows.

        In a file of centers, such a record is a withheld center, unless it ends a file that has text columns.
        """
        if table.num_columns == 1 or not (is_empty := self._find_blank_records(table)).any():
            return table
        if self._context.has_options:
            may_be_row = len(self._nullable_indexes) == len(self.feature_indexes)
        elif self.text_indexes and is_empty[-1]:  # A withheld center would have its index.
            may_be_row = not has_key_column(describe_texts(table, self.text_indexes[:1]).shapes[~is_empty])
            may_be_row |= self.text_indexes[0] > 0
        else:
            return table
        row_count = int(is_empty.argmax())
        if not is_empty[row_count:].all() or may_be_row:
            raise RecordError(EMPTY_RECORD_CAUSE, row_count)
        return table.slice(0, row_count)

    def _find_blank_records(self, table: pa.Table) -> Mask:
        """Return which rows have only nulls and whitespace."""
        is_blank = np.ones(table.num_rows, bool)
        for column in map(table.column, self.text_indexes + self.feature_indexes):
            is_text = column.type in (pa.binary(), pa.string())
            is_blank &= match_fields(column, r"^[ \t]*$") if is_text else np.asarray(column.is_null())
            if not is_blank.any():
                break
        return is_blank

    def _check_unnamed_columns(self, table: pa.Table) -> None:
        """A header that ends in a delimiter would hide a record's surplus field."""
        for index in takewhile(lambda index: not self._header.names[index], reversed(range(table.num_columns))):
            for row_index in np.flatnonzero(match_fields(table[index], r"\S")).tolist():
                raise RecordError(
                    "has a value after the last named column, so its fields are ambiguous: an unquoted decimal comma, "
                    "thousands separator or delimiter may have split one; quote such fields, or name that column",
                    row_index,
                )

    def _check_enclosed_records(self, table: pa.Table) -> None:
        """Refuse a quoted field that contains a record, or the rest of one record and the start of the next one.

        Two stray quotes in one column, as in `"big` and `55"`, are valid CSV but enclose the records between them.
        A null that was written as `""` is one quote there.
        """
        delimiter, names = f"\\x{ord(self._header.delimiter):02x}", self._header.names
        fields = [rf"[^{delimiter}\r\n]*"] * len(names)
        number = NUMBER_PATTERN.replace(self._header.delimiter, "")
        for position, index in enumerate(self.feature_indexes):
            words = (
                TRUE_VALUES + FALSE_VALUES + ([*NULL_MARKERS, "NaN", '"'] if position in self._nullable_indexes else [])
            )
            fields[index] = rf"[ \t]*(?i:{'|'.join([number, *map(re.escape, words)])})[ \t]*"
        for index in self.text_indexes:
            if match_fields(table[index], r"[\r\n]").any():
                rest, start = delimiter.join(["", *fields[index + 1 :]]), delimiter.join([*fields[:index], ""])
                pattern = rf"{rest}[\r\n][\s{delimiter}]*{start}|[\r\n]{delimiter.join(fields)}[\r\n]"
                for row_index in np.flatnonzero(match_fields(table[index], pattern)).tolist():
                    raise RecordError(
                        f"has ambiguous quoting: the quotes in column {names[index]!r} enclose lines that are valid "
                        "records; escape the stray quotes, or pass --record-count (record_count=) if it is one text",
                        row_index,
                    )

    def _restate_error(self, message: str) -> RecordError:
        """Restate pyarrow's `message` without the values that it quotes, which are secret."""
        header = self._header
        if match := re.match(r"In CSV column #(\d+): Row #(\d+): CSV conversion error", message):
            return RecordError("is not UTF-8 text", int(match[2]) - 1, header.names[int(match[1])])
        if match := re.match(r"CSV parse error: Row #(\d+): Expected (\d+) columns, got (\d+)", message):
            cause = (
                f"has {match[3]} fields, but the header has {match[2]} with delimiter {header.delimiter!r}; "
                "check the quoting of fields that contain it"
                if match[3] != "1"
                else f"has no delimiter {header.delimiter!r}, so it is not a record; delete a footer such as 'N rows "
                "selected' or '(N rows affected)', and otherwise check for truncation and the quoting of line breaks"
            )
            return RecordError(cause, int(match[1]) - 1)
        return RecordError("or a later row is not valid CSV")
