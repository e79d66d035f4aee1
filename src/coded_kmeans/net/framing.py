"""The frame format: header length and payload length as little-endian uint32, header, payload.

native/stream.c reads and writes it.
"""

import struct

from coded_kmeans.net.interface import Buffer

FRAME_PREFIX = struct.Struct("<II")


def get_frame_size(header: bytes, payload: Buffer) -> int:
    return FRAME_PREFIX.size + len(header) + len(payload)
