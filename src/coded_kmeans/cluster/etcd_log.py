"""The format of etcd's write-ahead log, as far as needed to read a member's Raft state and to raise its term.

A segment is a sequence of frames, followed by zeros. A frame has a length field, a protobuf record and padding to
8 bytes. A record has a type, a payload, and the CRC-32C of all payloads up to its own.
"""

import fcntl
import os
import re
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

VARINT = rb"[\x80-\xff]{0,9}[\0-\x7f]"

_RECORD_HEADER_PATTERN = re.compile(rb"\x08(%b)\x10(%b)(?:\x1a(%b))?" % (VARINT, VARINT, VARINT))
"""The type, the checksum and the length of the payload."""
_STATE_PATTERN = re.compile(rb"\x08(%b)\x10%b\x18(%b)" % (VARINT, VARINT, VARINT))
"""The payload of a state record: the term, the vote and the commit index."""
_ENTRY_PATTERN = re.compile(rb"\x08%b\x10(%b)" % (VARINT, VARINT))
"""The start of the payload of an entry record: the entry's type and its term."""
_ENTRY_RECORD_TYPE = b"\2"
_STATE_RECORD_TYPE = b"\3"
_LENGTH_FIELD_BYTES = 8
_MAXIMUM_HEADER_BYTES = 16
_SECTOR_BYTES = 512
_CHECKSUM_MASK = 2**32 - 1
_CHECKSUM_POLYNOMIAL = 0x82F63B78


@dataclass(frozen=True)
class RaftState:
    term: int
    commit_index: int
    last_entry_term: int
    """0 if the segment has no entry."""


@dataclass
class _SegmentEnd:
    offset: int = 0
    checksum: int = 0
    state: RaftState | None = None


def read_raft_state(segment_path: Path) -> RaftState | None:
    """Return None if the segment is corrupt or has no state record."""
    end = _find_segment_end(segment_path.read_bytes())
    return end.state if end else None


def append_term(segment_path: Path, choose_term: Callable[[int], int]) -> None:
    """Append a state without a vote to the last segment. `choose_term` maps the stored term to a higher one.

    etcd writes the same record on a message with a higher term. A corrupt segment, or one without a state, is left
    unchanged. Raise OSError if the segment is inaccessible, or if etcd has locked it.
    """
    with segment_path.open("r+b") as file:
        fcntl.lockf(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        end = _find_segment_end(file.read())
        if end is None or end.state is None:
            return
        state = b"\x08%b\x10\0\x18%b" % (
            _encode_varint(choose_term(end.state.term)),
            _encode_varint(end.state.commit_index),
        )
        checksum = _encode_varint(_update_checksum(end.checksum, state))
        record = b"\x08%b\x10%b\x1a%b%b" % (_STATE_RECORD_TYPE, checksum, _encode_varint(len(state)), state)
        padding_bytes = -len(record) % _LENGTH_FIELD_BYTES
        length_field = len(record).to_bytes(7, "little") + bytes([0x80 | padding_bytes if padding_bytes else 0])
        file.seek(end.offset)
        # The empty length field ends the log before the rest of a torn write, which etcd then erases.
        file.write(length_field + record + bytes(padding_bytes + _LENGTH_FIELD_BYTES))
        file.flush()
        os.fsync(file.fileno())


def decode_varint(data: bytes) -> int:
    return sum((byte & 0x7F) << 7 * index for index, byte in enumerate(data))


def _encode_varint(value: int) -> bytes:
    return bytes([value]) if value < 0x80 else bytes([value & 0x7F | 0x80]) + _encode_varint(value >> 7)


def _find_segment_end(data: bytes) -> _SegmentEnd | None:
    """Return None for a malformed record. As in etcd, an invalid record with a zeroed sector is a torn write."""
    end = _SegmentEnd()
    last_payloads = {_STATE_RECORD_TYPE: b"", _ENTRY_RECORD_TYPE: b""}
    while any(length_field := data[end.offset : end.offset + _LENGTH_FIELD_BYTES]):
        start = end.offset + _LENGTH_FIELD_BYTES
        record_end = start + int.from_bytes(length_field[:7], "little")
        frame_end = record_end + (length_field[-1] & 7)
        if frame_end > len(data) or frame_end % _LENGTH_FIELD_BYTES:
            return None
        may_be_torn = _has_zeroed_sector(data, start, frame_end)
        match = _RECORD_HEADER_PATTERN.match(data, start, record_end)
        if not match or match.end() + decode_varint(match[3] or b"") != record_end:
            if _has_zeroed_sector(data, start, min(start + _MAXIMUM_HEADER_BYTES, frame_end)):
                break
            return None
        payload, checksum = data[match.end() : record_end], decode_varint(match[2])
        if may_be_torn and _update_checksum(end.checksum, payload) != checksum:
            break
        end.offset, end.checksum = frame_end, checksum
        last_payloads[match[1]] = payload
    if state := _STATE_PATTERN.fullmatch(last_payloads[_STATE_RECORD_TYPE]):
        entry = _ENTRY_PATTERN.match(last_payloads[_ENTRY_RECORD_TYPE])
        end.state = RaftState(decode_varint(state[1]), decode_varint(state[2]), decode_varint(entry[1]) if entry else 0)
    return end


def _has_zeroed_sector(data: bytes, start: int, end: int) -> bool:
    """Return whether the part of any sector that is in `data[start:end]` has only zeros."""
    offsets = range(start - start % _SECTOR_BYTES, end, _SECTOR_BYTES)
    return not all(any(data[max(offset, start) : min(offset + _SECTOR_BYTES, end)]) for offset in offsets)


def _compute_byte_checksum(value: int) -> int:
    for _ in range(8):
        value = value >> 1 ^ (_CHECKSUM_POLYNOMIAL if value & 1 else 0)
    return value


_CHECKSUM_TABLE = tuple(map(_compute_byte_checksum, range(256)))


def _update_checksum(checksum: int, payload: bytes) -> int:
    checksum ^= _CHECKSUM_MASK
    for byte in payload:
        checksum = _CHECKSUM_TABLE[(checksum ^ byte) & 0xFF] ^ checksum >> 8
    return checksum ^ _CHECKSUM_MASK
