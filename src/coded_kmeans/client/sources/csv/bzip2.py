"""Decompression of bzip2 files with several streams. pyarrow fails on some, and `bz2.open` ignores a damaged one."""

import bz2
import io
from typing import Any, BinaryIO


class Bzip2Reader(io.RawIOBase):
    """Raises OSError for anything that is not a valid stream, and EOFError for a truncated one."""

    def __init__(self, file: BinaryIO) -> None:
        self._file, self._decompressor = file, bz2.BZ2Decompressor()

    def readable(self) -> bool:
        return True

    def readinto(self, buffer: Any) -> int:
        while True:
            compressed = b""
            if self._decompressor.eof:
                if not (compressed := self._decompressor.unused_data or self._file.read(io.DEFAULT_BUFFER_SIZE)):
                    return 0
                self._decompressor = bz2.BZ2Decompressor()
            elif self._decompressor.needs_input and not (compressed := self._file.read(io.DEFAULT_BUFFER_SIZE)):
                raise EOFError
            if data := self._decompressor.decompress(compressed, len(buffer)):
                buffer[: len(data)] = data
                return len(data)
