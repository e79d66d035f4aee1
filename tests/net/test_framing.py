import itertools
import weakref

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from coded_kmeans.errors import InvalidInputError
from coded_kmeans.net.framing import FRAME_PREFIX, FrameParser, encode_frame, get_frame_size
from coded_kmeans.net.interface import MAXIMUM_HEADER_BYTES

PAYLOAD_LIMIT = 300
frame_lists = st.lists(st.tuples(st.binary(max_size=40), st.binary(max_size=PAYLOAD_LIMIT)), max_size=8)
chunk_size_lists = st.lists(st.integers(1, 500), min_size=1, max_size=8)


def parse_stream(stream, chunk_sizes=(2**30,)):
    frames = []
    parser = FrameParser(PAYLOAD_LIMIT, lambda *frame: frames.append(frame))
    for chunk_size in itertools.cycle(chunk_sizes):
        assert 0 < len(parser.buffer) <= MAXIMUM_HEADER_BYTES
        if not stream:
            break
        byte_count = min(chunk_size, len(stream), len(parser.buffer))
        parser.buffer[:byte_count], stream = stream[:byte_count], stream[byte_count:]
        parser.advance(byte_count)
    return frames


@settings(deadline=None)
@given(frame_lists, chunk_size_lists, st.integers(0, 3000))
def test_any_stream_prefix_yields_exactly_its_complete_frames(frames, chunk_sizes, stream_length):
    stream = b"".join(encode_frame(*frame) for frame in frames)
    end_offsets = itertools.accumulate(get_frame_size(*frame) for frame in frames)
    expected = [frame for frame, end_offset in zip(frames, end_offsets, strict=True) if end_offset <= stream_length]
    assert parse_stream(stream[:stream_length], chunk_sizes) == expected


@settings(deadline=None, max_examples=500)
@given(st.lists(st.binary(max_size=9) | st.builds(FRAME_PREFIX.pack, st.integers(0, 9), st.integers(0, 400))))
def test_arbitrary_bytes_are_parsed_losslessly_or_rejected(fragments):
    stream = b"".join(fragments)
    try:
        frames = parse_stream(stream, [3, 50])
    except InvalidInputError:
        return
    assert stream.startswith(b"".join(encode_frame(*frame) for frame in frames))


@pytest.mark.parametrize("lengths", [(MAXIMUM_HEADER_BYTES + 1, 0), (0, PAYLOAD_LIMIT + 1), (2**32 - 1, 2**32 - 1)])
def test_oversized_frame_is_rejected_from_its_prefix(lengths):
    with pytest.raises(InvalidInputError, match=f"header_bytes={lengths[0]} and payload_bytes={lengths[1]}"):
        parse_stream(FRAME_PREFIX.pack(*lengths))


def test_frame_at_the_limits_is_accepted():
    frame = (bytes(MAXIMUM_HEADER_BYTES), bytes(PAYLOAD_LIMIT))
    assert parse_stream(encode_frame(*frame)) == [frame]


def test_truncated_frame_is_freed_without_the_cycle_collector():
    parser = FrameParser(PAYLOAD_LIMIT, print)
    parser.buffer[:] = FRAME_PREFIX.pack(0, PAYLOAD_LIMIT)
    parser.advance(FRAME_PREFIX.size)
    buffer_reference = weakref.ref(parser.buffer)
    del parser
    assert buffer_reference() is None
