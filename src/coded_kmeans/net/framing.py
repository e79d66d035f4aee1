"""The frame format, without I/O: header length and payload length as little-endian uint32, header, payload."""

import struct
from collections.abc import Callable

import numpy as np

from coded_kmeans.errors import InvalidInputError
from coded_kmeans.net.interface import MAXIMUM_HEADER_BYTES, Buffer

FRAME_PREFIX = struct.Struct("<II")
LAZY_ALLOCATION_BYTES = 256 * 2**10


def get_frame_size(header: bytes, payload: Buffer) -> int:
    return FRAME_PREFIX.size + len(header) + len(payload)


def encode_frame(header: bytes, payload: Buffer) -> bytes:
    return b"".join((FRAME_PREFIX.pack(len(header), len(payload)), header, payload))


def _allocate_buffer(byte_count: int) -> bytearray | memoryview:
    """A large buffer is not zeroed, so it takes memory as its bytes arrive and not when a prefix announces them."""
    return bytearray(byte_count) if byte_count < LAZY_ALLOCATION_BYTES else np.empty(byte_count, np.uint8).data


class FrameParser:
    """Splits a byte stream into frames. The caller reads into `buffer` and then calls `advance`."""

    def __init__(self, maximum_payload_bytes: int, on_frame: Callable[[bytes, Buffer], None]) -> None:
        self._maximum_payload_bytes = maximum_payload_bytes
        self._on_frame = on_frame
        self._prefix = memoryview(bytearray(FRAME_PREFIX.size))
        self._header: bytearray | memoryview = bytearray()
        self._payload: bytearray | memoryview = bytearray()
        # A bound method would form a reference cycle, which would keep a truncated payload allocated.
        self._on_filled: Callable[[FrameParser], None] = FrameParser._finish_prefix
        self.buffer = self._prefix
        """The destination of the next bytes of the stream. Never empty."""

    def advance(self, byte_count: int) -> None:
        """Consume the first `byte_count` bytes of `buffer`. Raise InvalidInputError if a length exceeds its limit."""
        if byte_count < len(self.buffer):
            self.buffer = self.buffer[byte_count:]
        else:
            self._on_filled(self)

    def _finish_prefix(self) -> None:
        header_bytes, payload_bytes = FRAME_PREFIX.unpack(self._prefix)
        if header_bytes > MAXIMUM_HEADER_BYTES or payload_bytes > self._maximum_payload_bytes:
            raise InvalidInputError(
                f"frame with header_bytes={header_bytes} and payload_bytes={payload_bytes} exceeds the limits "
                f"of {MAXIMUM_HEADER_BYTES} and {self._maximum_payload_bytes}"
            )
        self._header, self._payload = _allocate_buffer(header_bytes), _allocate_buffer(payload_bytes)
        self._expect_bytes(self._header, FrameParser._finish_header)

    def _finish_header(self) -> None:
        self._expect_bytes(self._payload, FrameParser._finish_payload)

    def _finish_payload(self) -> None:
        header, payload = bytes(self._header), self._payload
        self._header = self._payload = bytearray()
        self.buffer, self._on_filled = self._prefix, FrameParser._finish_prefix
        self._on_frame(header, payload)

    def _expect_bytes(self, destination: bytearray | memoryview, on_filled: Callable[["FrameParser"], None]) -> None:
        if destination:
            self.buffer, self._on_filled = memoryview(destination), on_filled
        else:
            on_filled(self)
