"""The header of a frame between workers: the attempt id, followed by the tag of a hop.

A header without a tag carries a pair key (worker/pair_keys.py).
"""

from coded_kmeans.mpc.runtime.session import TAG_BYTES
from coded_kmeans.net.framing import get_frame_size

ATTEMPT_ID_BYTES = 16


def format_header(attempt_id: bytes, tag: bytes) -> bytes:
    return attempt_id + tag


def parse_header(header: bytes) -> tuple[bytes, bytes]:
    """Return the attempt id and the tag."""
    return header[:ATTEMPT_ID_BYTES], header[ATTEMPT_ID_BYTES:]


MESSAGE_OVERHEAD_BYTES = get_frame_size(format_header(bytes(ATTEMPT_ID_BYTES), bytes(TAG_BYTES)), b"")
"""What a frame adds to the payload of one message, before TLS."""
