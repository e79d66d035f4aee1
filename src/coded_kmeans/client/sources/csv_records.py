"""Division of CSV bytes into blocks of complete records with valid quoting.

pyarrow does not validate quoting: after a stray quote it merges lines into one field, and their rows disappear. It
therefore receives only blocks in which every quoted field is closed directly before a delimiter or a line end.
"""

import re
from collections.abc import Iterator
from typing import BinaryIO, NamedTuple

import numpy as np
from numpy.typing import NDArray

BLOCK_BYTES = 1 << 21
MAXIMUM_RECORD_BYTES = 1 << 22
# Repeated groups are atomic, not possessive: Python 3.11.2 keeps the text of a failed last repetition of the latter.
_DOUBLED_CONTENT = rb'[^"]*+(?>(?:""[^"]*+)*)'
_BACKSLASH_CONTENT = rb'[^"\\]*+(?>(?:\\[\s\S][^"\\]*+)*)'

BitMask = NDArray[np.uint64]
"""Bit i % 64 of word i // 64 describes byte i."""


class RecordError(Exception):
    """`row_index` counts from the start of the current block."""

    def __init__(self, description: str, row_index: int = 0, column_name: str | None = None) -> None:
        self.description, self.row_index, self.column_name = description, row_index, column_name

    def format_message(self, source_name: str, first_row_index: int) -> str:
        column = "" if self.column_name is None else f", column {self.column_name!r}"
        return f"{source_name}: row {first_row_index + self.row_index} (0-based index){column} {self.description}"


class Block(NamedTuple):
    data: bytes
    """Complete records, with quotes escaped by doubling."""
    may_have_multiline_fields: bool


class RecordSplitter:
    """Accepts quotes that are escaped by doubling (RFC 4180) or by a backslash (Spark), in that order of preference."""

    def __init__(self, delimiter: str) -> None:
        separators = re.escape(delimiter.encode()) + rb"\r\n"
        start, end = rb"(?<![^%b])" % separators, rb" *(?=[%b])" % separators
        doubled_field = rb'%b"%b"%b' % (start, _DOUBLED_CONTENT, end)
        backslash_field = rb'%b"%b"%b' % (start, _BACKSLASH_CONTENT, end)
        literal_quote = rb'(?<=[^%b])"' % separators  # As in the unquoted field `5" disk`.
        records = rb'(?>(?:[^"\r\n]*+(?>(?:(?:%b)[^"\r\n]*+)*)[\r\n])*)'
        self._doubled_records = re.compile(records % (doubled_field + b"|" + literal_quote))
        self._backslash_records = re.compile(records % backslash_field)
        blank = rb"[ \t%b]" % re.escape(delimiter.encode())
        self._blank_record = re.compile(
            rb'(?<![^\r\n])(?>(?:%b|%b""(?!"))+)(?=[\r\n])|(%b)' % (blank, start, doubled_field)
        )
        self._delimiter = delimiter.encode()

    def read_blocks(self, file: BinaryIO) -> Iterator[Block | RecordError]:
        """End with a RecordError if the record after the last yielded block is malformed."""
        pending = b""
        while len(pending) <= MAXIMUM_RECORD_BYTES:
            # If `data` ends with a line, the slices below copy nothing.
            if not (data := b"".join([pending, file.read(BLOCK_BYTES), file.readline(BLOCK_BYTES // 16)])):
                return
            is_at_end = len(data) == len(pending)
            if is_at_end and not data.endswith(b"\n"):
                data = data.removesuffix(b"\x1a") + b"\n"  # Ctrl-Z is the end-of-file marker of DOS.
            line_end = data.rfind(b"\n") + 1
            line_end = data.rfind(b"\r", line_end, -1) + 1 or line_end  # The last byte may be half of a CRLF.
            block, byte_count = self._match_records(data[:line_end])
            pending = data[byte_count:]
            if byte_count:
                yield block
            elif is_at_end:
                break
        if pending:
            yield RecordError(
                "has malformed quoting: an unclosed quote, text after a closing quote, or a mix of doubled and "
                'backslash-escaped quotes; write a quote inside a quoted field as ""'
                if b'"' in pending
                else f"is longer than {MAXIMUM_RECORD_BYTES} bytes"
            )

    def remove_blank_records(self, data: bytes) -> bytes:
        """Replace each record that has only empty fields or whitespace by an empty line."""
        return self._blank_record.sub(rb"\1", data)

    def may_have_backslash_escapes(self, data: bytes) -> bool:
        """Return whether a block is also valid with Spark's quoting, in which its last field may be incomplete."""
        return b'\\"' in data and any(self._backslash_records.fullmatch(data + ending) for ending in (b"", b'"\n'))

    def _match_records(self, lines: bytes) -> tuple[Block, int]:
        """Return the longest valid prefix of `lines`, and its length in `lines`."""
        if block := self._match_common_records(lines) if b'"' in lines else Block(lines, False):
            return block, len(block.data)
        if byte_count := _match_length(self._doubled_records, lines):
            return Block(lines[:byte_count], True), byte_count
        byte_count = _match_length(self._backslash_records, lines)
        parts = (part.replace(b'\\"', b'""') for part in lines[:byte_count].split(b"\\\\"))
        return Block(b"\\\\".join(parts), True), byte_count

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


def _match_length(pattern: re.Pattern[bytes], data: bytes) -> int:
    match = pattern.match(data)
    return match.end() if match else 0
