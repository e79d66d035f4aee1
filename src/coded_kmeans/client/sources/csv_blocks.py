"""Parsing and validation of one block of CSV records. Blocks are independent, so threads parse several at once."""

import re
from collections.abc import Set
from contextlib import suppress
from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.csv
from numpy.typing import NDArray

from coded_kmeans.client.sources.csv_header import NUMBER_PATTERN, Header
from coded_kmeans.client.sources.csv_records import Block, RecordError, RecordSplitter
from coded_kmeans.client.sources.csv_values import (
    BOOLEAN_VALUES,
    NULL_MARKERS,
    WORD_VALUES,
    Values,
    concatenate_fields,
    convert_fields,
    create_values,
)
from coded_kmeans.client.sources.row_source import CsvContext

_TOTAL_LABELS = (
    r"(grand |sub[- ]?)?(totals?|totale|totaal|sum|suma|summe|somme)|(gesamt|zwischen|end)(summe|ergebnis)|(ins)?gesamt"
    r"|eindtotaal|totale? (g[eé]n[eé]rale?|geral|complessivo)"
)
_LEADING_LABELS = rf"(.* )?({_TOTAL_LABELS}|ergebnis)([ :(].*)?"
_FIRST_COLUMN_LABELS = f"{_LEADING_LABELS}|trailer|footer|average|mean|mittelwert|count"
"""In other columns, `Average` and `Trailer` are ordinary categories. So is `Total loss` after another text."""


class ParsedBlock(NamedTuple):
    values: Values
    id_columns: list[pa.Array]
    has_total_label: NDArray[np.bool_]
    """By text column and row."""


class BlockParser:
    def __init__(
        self, header: Header, feature_names: list[str], nullable_indexes: Set[int], context: CsvContext
    ) -> None:
        self._header, self._feature_names = header, feature_names
        self._nullable_indexes, self._context = nullable_indexes, context
        self._needs_text = False
        self.splitter = RecordSplitter(header.delimiter)
        self.feature_indexes = list(map(header.names.index, feature_names))
        self.text_indexes = sorted(set(range(len(header.names))).difference(self.feature_indexes))

    def parse_block(self, block: Block | RecordError, id_indexes: list[int]) -> ParsedBlock | None:
        """Return None for a block of blank records."""
        if isinstance(block, RecordError):
            raise block
        try:
            table = self._parse_typed_records(block.data, id_indexes) or self._parse_records(block.data, id_indexes)
            if not table.num_rows:
                return None
            self._check_unnamed_columns(table)
            values = self._convert_features(table.select(self.feature_indexes).columns)
            null_column = next((column for column in values.columns if column.null_count), None)
            if null_column and self.splitter.may_have_backslash_escapes(block.data):
                raise RecordError("has an empty feature", null_column.is_null().index(True).as_py())
        except RecordError as error:
            advice = '; if the file escapes quotes as \\", its quoting is ambiguous: write them as ""'
            raise RecordError(str(error) + (advice if b'\\"' in block.data else ""), error.row_index) from None
        if block.may_have_multiline_fields:
            self._check_enclosed_records(table)
        has_label, is_leading = np.zeros((len(self.text_indexes), len(table)), bool), np.ones(len(table), bool)
        for position, index in enumerate([] if self._context.allow_total_labels else self.text_indexes):
            texts = table[index].combine_chunks().view(pa.string())
            if (is_label := _match_labels(texts, _LEADING_LABELS if index else _FIRST_COLUMN_LABELS)).any():
                has_label[position] = is_label & (is_leading | _match_labels(texts, _TOTAL_LABELS))
            is_leading &= np.asarray(pc.equal(texts, "")) | (not self._header.names[index])
        return ParsedBlock(values, [table[index].combine_chunks() for index in id_indexes], has_label)

    def _read_table(self, data: bytes, types: dict[int, pa.DataType], decimal_point: str = ".") -> pa.Table:
        """Columns without an entry in `types` are binary."""
        column_types = {str(index): types.get(index, pa.binary()) for index in range(len(self._header.names))}
        return pa.csv.read_csv(
            pa.BufferReader(data),
            pa.csv.ReadOptions(use_threads=False, block_size=len(data) + 1, column_names=list(column_types)),
            # With one column, a blank line is a missing value.
            pa.csv.ParseOptions(
                delimiter=self._header.delimiter, newlines_in_values=True, ignore_empty_lines=len(column_types) > 1
            ),
            pa.csv.ConvertOptions(column_types=column_types, null_values=NULL_MARKERS, decimal_point=decimal_point),
        )

    def _parse_typed_records(self, data: bytes, id_indexes: list[int]) -> pa.Table | None:
        """A shortcut for a block in the format known so far, without blank records: pyarrow converts its features."""
        upload_format = self._context.upload_format
        stated_point = {"point": ".", "comma": ",", None: ""}[self._context.decimal_separator]
        decimal_point = stated_point or upload_format.get_decimal_point(self._header.delimiter)
        if self._needs_text or (not decimal_point and b"." in data):
            return None
        types = dict.fromkeys(self.feature_indexes, pa.float64()) | dict.fromkeys(id_indexes, pa.string())
        types |= {self.feature_indexes[index]: pa.bool_() for index in upload_format.get_boolean_indexes()}
        with suppress(pa.ArrowException):
            if not _find_blank_records(table := self._read_table(data, types, decimal_point or ".")).any():
                return table
        self._needs_text = upload_format.has_values  # The file's later blocks would probably fail too.
        return None

    def _convert_features(self, columns: list[pa.ChunkedArray]) -> Values:
        if columns[0].type == pa.binary():
            return convert_fields(concatenate_fields(columns), self._feature_names, self._context.decimal_separator)
        columns = [column.cast(pa.float64()) if column.type == pa.bool_() else column for column in columns]
        numbers = pa.concat_arrays([chunk for column in columns for chunk in column.chunks])
        return create_values(numbers, np.zeros(len(numbers), bool), len(columns))

    def _parse_records(self, data: bytes, id_indexes: list[int]) -> pa.Table:
        """Return the unconverted fields of the records that are not blank."""
        try:
            table = self._read_table(data, dict.fromkeys(id_indexes, pa.string()))
        except pa.ArrowException as error:
            if (remaining := self.splitter.remove_blank_records(data)) == data:  # They may have any field count.
                raise self._restate_error(str(error)) from None
            delimiter = self._header.delimiter.encode()
            self._check_blank_records(remaining.count(delimiter) < data.count(delimiter))
            return self._parse_records(remaining, id_indexes)
        if table.num_columns == 1:
            self._check_blank_records(pc.min(pc.binary_length(table[0])).as_py() == 0 and b"" in data.splitlines())
        elif (is_blank := _find_blank_records(table)).any():
            self._check_blank_records(True)
            return table.filter(~is_blank)
        return table

    def _check_blank_records(self, has_blank_record: bool) -> None:
        """Refuse a blank record if every column is a nullable feature, because it may then be a row of nulls."""
        if has_blank_record and len(self._nullable_indexes) == len(self._header.names):
            raise RecordError(
                "or a later row has only empty fields, so it is either a blank line or a row of nulls; "
                "delete it, write NaN in its fields, or add an id column"
            )

    def _check_unnamed_columns(self, table: pa.Table) -> None:
        """A header that ends in a delimiter would hide a record's surplus field."""
        names = self._header.names
        for index in range(len(names) - [bool(name) for name in reversed(names)].index(True), len(names)):
            if (row_index := pc.not_equal(concatenate_fields([table[index]]), "").index(True).as_py()) >= 0:
                raise RecordError(
                    "has a value after the last named column, so its fields are ambiguous: an unquoted decimal comma, "
                    "thousands separator or delimiter may have split one; quote such fields, or name that column",
                    row_index,
                )

    def _check_enclosed_records(self, table: pa.Table) -> None:
        """Refuse a quoted field that continues as the rest of its record and the start of the next one.

        Two stray quotes in one column, as in `"big` and `55"`, are valid CSV but enclose the records between them.
        """
        delimiter, names = f"\\x{ord(self._header.delimiter):02x}", self._header.names
        fields = [rf"[^{delimiter}\r\n]*"] * len(names)
        number = NUMBER_PATTERN.replace(self._header.delimiter, "")
        for position, index in enumerate(self.feature_indexes):
            words = [*WORD_VALUES, "NaN"] if position in self._nullable_indexes else list(BOOLEAN_VALUES)
            fields[index] = rf"[ \t]*(?i:{'|'.join([number, *map(re.escape, words)])})[ \t]*"
        for index in self.text_indexes:
            if pc.any(pc.match_substring_regex(table[index], r"[\r\n]")).as_py():
                pattern = (
                    rf"^{delimiter.join(fields[index:])}[\r\n][\s{delimiter}]*{delimiter.join(fields[: index + 1])}"
                )
                if (row_index := pc.match_substring_regex(table[index], pattern).index(True).as_py()) >= 0:
                    raise RecordError(
                        f"has ambiguous quoting: the quotes in column {names[index]!r} enclose lines that are valid "
                        "records; escape the stray quotes, or remove that column or use Parquet if it is one text",
                        row_index,
                    )

    def _restate_error(self, message: str) -> RecordError:
        """Restate pyarrow's `message` without the values that it quotes, which are secret."""
        header = self._header
        if match := re.match(r"In CSV column #(\d+): Row #(\d+): CSV conversion error", message):
            return RecordError(f", column {header.names[int(match[1])]!r} is not UTF-8 text", int(match[2]) - 1)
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


def _match_labels(texts: pa.Array, labels: str) -> NDArray[np.bool_]:
    return np.asarray(pc.match_substring_regex(texts, rf"(?i)^[\s*]*({labels})[\s*:]*$"))


def _find_blank_records(table: pa.Table) -> NDArray[np.bool_]:
    """Return which rows have only nulls and whitespace."""
    is_blank = np.ones(table.num_rows, bool)
    for column in table.itercolumns():
        is_text = column.type in (pa.binary(), pa.string())
        is_blank &= np.asarray(pc.equal(concatenate_fields([column]), "") if is_text else column.is_null())
        if not is_blank.any():
            break
    return is_blank
