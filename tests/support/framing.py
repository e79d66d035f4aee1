"""The bytes of a frame, for tests that write to a socket themselves."""

from coded_kmeans.net.framing import FRAME_PREFIX


def encode_frame(header, payload):
    return b"".join((FRAME_PREFIX.pack(len(header), len(payload)), header, payload))
