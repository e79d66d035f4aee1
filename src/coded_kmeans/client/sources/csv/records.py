"""Division of CSV bytes into blocks of complete records with valid quoting.

pyarrow does not validate quoting: after a stray quote it merges lines into one field, and their rows disappear. It
therefore receives only blocks in which every quoted field is closed directly before a delimiter or a line end.
"""

import re
import sys
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager
from typing import BinaryIO, NamedTuple

import numpy as np
from numpy.typing import NDArray

from coded_kmeans.client.sources.csv.context import Quoting

BLOCK_BYTES = 1 << 21
MAXIMUM_RECORD_BYTES = 1 << 22
ZERO_SECTOR = bytes(512)
"""The shortest range that an interrupted copy leaves unwritten. Fewer NUL bytes may pad a text."""
ZERO_RANGE_CAUSE = "has a range of NUL bytes, so the file is damaged or incomplete; copy or export it again"
# Repeated groups are atomic, not possessive: Python 3.11.2 keeps the text of a failed last repetition of the latter.
_DOUBLED_CONTENT = rb'[^"]*+(?>(?:""[^"]*+)*)'
_BACKSLASH_CONTENT = rb'[^"\\]*+(?>(?:\\[\s\S][^"\\]*+)*)'
_QUOTED_TSV_FIELD = re.compile(
    rb'"(?<![^\t\r\n]")(?:(?>(?:[^"\t\r\n]+|"")*)"|(?>(?:[^"\\\t\r\n]+|\\.)*)") *(?![^\t\r\n])'
)
"""A field that is valid with either kind of escaping, and also as an unquoted text."""

BitMask = NDArray[np.uint64]
"""Bit i % 64 of word i // 64 describes byte i."""


class RecordError(Exception):
    """`row_index` counts from the start of the current block."""

    def __init__(self, description: str, row_index: int = 0, column_name: str | None = None) -> None:
        self.description, self.row_index, self.column_name = description, row_index, column_name

    def format_message(self, source_name: str, first_row_index: int) -> str:
        column = "" if self.column_name is None else f", column {self.column_name!r}"
        return f"{source_name}: row {first_row_index + self.row_index} (0-based index){column} {self.description}"


class TruncatedRecordError(RecordError):
    """The last line has no line end, and ends inside a quoted field."""


class Block(NamedTuple):
    data: bytes
    """Complete records, with quotes escaped by doubling."""
    may_have_multiline_fields: bool


class RecordSplitter:
    """Accepts quotes that are escaped by doubling (RFC 4180) or by a backslash (Spark).

    `get_quoting` is called if a field starts with a quote. If it returns None, each record may use either kind.
    """

    def __init__(self, delimiter: str, get_quoting: Callable[[], Quoting | None] = lambda: None) -> None:
        separators = re.escape(delimiter.encode()) + rb"\r\n"
        start, end = rb"(?<![^%b])" % separators, rb" *(?=[%b])" % separators
        doubled_field = rb'%b"%b"%b' % (start, _DOUBLED_CONTENT, end)
        backslash_field = rb'%b"%b"%b' % (start, _BACKSLASH_CONTENT, end)
        literal_quote = rb'(?<=[^%b])"' % separators  # As in the unquoted field `5" disk`.
        record = rb'[^"\r\n]*+(?>(?:(?:%b)[^"\r\n]*+)*)[\r\n]'
        records = rb"(?>(?:%b)*)" % record
        self._doubled_record = re.compile(record % (doubled_field + b"|" + literal_quote))
        self._doubled_records = re.compile(records % (doubled_field + b"|" + literal_quote))
        self._strict_records = re.compile(records % doubled_field)
        self._field_with_leading_quote = re.compile(rb'"(?<![^%b]")[^%b]*' % (separators, separators))
        self._get_quoting = get_quoting
        self._backslash_records = re.compile(records % backslash_field)
        blank = rb"[ \t%b]" % re.escape(delimiter.encode())
        self._blank_record = re.compile(
            rb'(?<![^\r\n])(?>(?:%b|%b""(?!"))+)(?=[\r\n])|(%b)' % (blank, start, doubled_field)
        )
        self._delimiter = delimiter.encode()

    def read_blocks(self, file: BinaryIO) -> Iterator[Block | RecordError]:
        """End with a RecordError if the record after the last yielded block is malformed."""
        pending, has_final_line_end = b"", True
        while True:
            # If `data` ends with a line, the slices below copy nothing.
            if not (data := b"".join([pending, file.read(BLOCK_BYTES), file.readline(BLOCK_BYTES // 16)])):
                return
            is_at_end = len(data) == len(pending)
            if b"\0" in data and (ZERO_SECTOR in data or (is_at_end and data.endswith(b"\0"))):
                yield RecordError(f"or a later row {ZERO_RANGE_CAUSE}")
                return
            if is_at_end and not data.endswith(b"\n"):
                data = data.removesuffix(b"\x1a") + b"\n"  # Ctrl-Z is the end-of-file marker of DOS.
                has_final_line_end = data.endswith((b"\r\n", b"\n\n"))
            line_end = data.rfind(b"\n") + 1
            line_end = data.rfind(b"\r", line_end, -1) + 1 or line_end  # The last byte may be half of a CRLF.
            final_offset = len(data) if is_at_end else len(data) - MAXIMUM_RECORD_BYTES
            block, byte_count = self._match_records(data[:line_end], final_offset)
            pending = data[byte_count:]
            if byte_count:
                yield block
            elif final_offset > 0:
                break
        if pending:
            is_last_line = not has_final_line_end and len(pending.splitlines()) == 1
            patterns = self._doubled_record, self._backslash_records
            is_truncated = is_last_line and any(pattern.fullmatch(pending + b'"\n') for pattern in patterns)
            yield (TruncatedRecordError if is_truncated else RecordError)(
                "has malformed quoting: an unclosed quote, text after a closing quote, or a mix of doubled and "
                'backslash-escaped quotes; write a quote inside a quoted field as "", or pass --quoting none '
                "(quoting of CsvFiles or of the manifest) if the file's quotes are ordinary text"
                if b'"' in pending
                else f"is longer than {MAXIMUM_RECORD_BYTES} bytes"
            )

    def remove_blank_records(self, data: bytes, field_count: int) -> bytes:
        """Replace each record of only empty fields or whitespace by an empty line, unless it has `field_count`."""
        return self._blank_record.sub(
            lambda match: match[0] if match[1] or 1 < field_count == match[0].count(self._delimiter) + 1 else b"", data
        )

    def _match_records(self, lines: bytes, final_offset: int) -> tuple[Block, int]:
        """Return a valid prefix of `lines`, and its length in `lines`.

        No further data can complete a record that starts before `final_offset`.
        """
        if b'"' not in lines:
            return Block(lines, False), len(lines)
        if self._field_with_leading_quote.search(lines):
            if (quoting := self._get_quoting()) == "none":
                return Block(self._field_with_leading_quote.sub(_quote_field, lines), False), len(lines)
            if quoting == "backslash":
                end = _find_end(self._backslash_records, lines)
                return Block(_double_escaped_quotes(lines[:end]), True), end
            if not quoting and b'\\"' in lines:
                return self._match_escaped_records(lines, final_offset)
        block = self._match_common_records(lines) or Block(lines[: _find_end(self._doubled_records, lines)], True)
        return block, len(block.data)

    def _match_escaped_records(self, lines: bytes, final_offset: int) -> tuple[Block, int]:
        """From each record with a backslash before a quote, use the kind of escaping that stays valid for longer.

        Once the two kinds disagree on whether a byte is quoted, they never agree again, so one of them must fail.
        """
        parts, offset, closed_lines = [], 0, lines + b'"\n'
        patterns = self._strict_records, self._backslash_records
        while offset < len(lines):
            escape_offset = lines.find(b'\\"', offset) % (len(lines) + 1)
            end, has_backslash_escapes = _find_end(self._doubled_records, lines, offset, escape_offset), False
            if end == offset:
                strict_end, backslash_end = ends = [_find_end(pattern, lines, offset) for pattern in patterns]
                end, has_backslash_escapes = max(ends), backslash_end > strict_end
                if offset >= final_offset and any(
                    (each < end or each == offset) and _find_end(pattern, closed_lines, each) > each
                    for pattern, each in zip(patterns, ends, strict=True)
                ):
                    break  # The shorter reading is inside a quoted field that the next lines may close.
                if end == offset and (end := _find_end(self._doubled_record, lines, offset)) == offset:
                    break
            parts.append(_double_escaped_quotes(lines[offset:end]) if has_backslash_escapes else lines[offset:end])
            offset = end
        return Block(b"".join(parts), True), offset

    def _match_common_records(self, lines: bytes) -> Block | None:
        """A shortcut on bit masks for two cases: no field starts with a quote, or every quote follows RFC 4180.

        The regular expressions accept the same records, but are slower than parsing (journal/input-validation.md).
        """
        values = np.frombuffer(lines, np.uint8)
        quotes, line_ends = _find_bytes(values, b'"'), _find_bytes(values, b"\r\n" if b"\r" in lines else b"\n")
        separators = line_ends | _find_bytes(values, self._delimiter)
        if not lines.startswith(b'"') and not _is_followed_by(separators, quotes):
            return Block(lines, False)
        is_quoted = _accumulate_parity(quotes)
        unquoted_text = ~(is_quoted | quotes | separators)
        if _is_followed_by(unquoted_text, quotes) or _is_followed_by(quotes, unquoted_text):
            return None
        record_ends = line_ends & ~is_quoted
        if not record_ends.any():
            return None
        word_index = int(np.flatnonzero(record_ends)[-1])
        byte_count = 64 * word_index + int(record_ends[word_index]).bit_length()
        return Block(lines[:byte_count], bool((line_ends & is_quoted).any()))


def is_unquoted_tsv(open_file: Callable[[], AbstractContextManager[BinaryIO]]) -> bool:
    """Return whether the file has a malformed quote that truncation does not explain, and no quoted field.

    A file with both has two readings, in which that field differs.
    """
    with open_file() as file:
        error = next((each for each in RecordSplitter("\t").read_blocks(file) if isinstance(each, RecordError)), None)
    if error is None or isinstance(error, TruncatedRecordError):
        return False
    with open_file() as file:
        while data := file.read(BLOCK_BYTES) + file.readline(MAXIMUM_RECORD_BYTES):
            if _QUOTED_TSV_FIELD.search(data):
                return False
    return True


def _find_bytes(values: NDArray[np.uint8], targets: bytes) -> BitMask:
    mask = np.zeros(-(-len(values) // 64) * 8, np.uint8)
    for target in targets:
        bits = np.packbits(values == target, bitorder="little")
        mask[: len(bits)] |= bits
    return mask.view("<u8")


def _is_followed_by(first: BitMask, second: BitMask) -> bool:
    """Return whether some bit i is set in `first` and bit i + 1 in `second`."""
    return bool((first << 1 & second).any() or (first[:-1] >> 63 & second[1:]).any())


def _accumulate_parity(mask: BitMask) -> BitMask:
    """Bit i of the result is the XOR of bits 0 to i of `mask`."""
    for shift in (1, 2, 4, 8, 16, 32):
        mask = mask ^ mask << np.uint64(shift)
    mask[1:] ^= -np.bitwise_xor.accumulate(mask[:-1] >> 63)
    return mask


def _find_end(pattern: re.Pattern[bytes], data: bytes, start: int = 0, limit: int = sys.maxsize) -> int:
    match = pattern.match(data, start, limit)
    return match.end() if match else start


def _quote_field(field: re.Match[bytes]) -> bytes:
    return b'"%b"' % field[0].replace(b'"', b'""')


def _double_escaped_quotes(records: bytes) -> bytes:
    return b"\\\\".join(part.replace(b'\\"', b'""') for part in records.split(b"\\\\"))
