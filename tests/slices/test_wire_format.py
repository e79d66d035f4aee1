"""The packing of F_p elements in the frames of runs with leader masks."""

import numpy as np
import pytest

from coded_kmeans.fields.field import DIGEST_BYTES
from coded_kmeans.fields.prime import PRIME, PRIME_FIELD
from coded_kmeans.mpc.runtime.session import ProtocolError
from coded_kmeans.mpc.slices import wire_format
from coded_kmeans.mpc.slices.primitives import reshare_in_parts
from coded_kmeans.mpc.slices.program import SliceProgram
from coded_kmeans.mpc.slices.runner import run_slices
from coded_kmeans.mpc.slices.wire_format import pack_words, unpack_words
from tests.masks.support import prepare_objects
from tests.masks.test_comparisons import GROUP, PAUSES, SMALL_GROUP, check_tournament, create_format
from tests.support.protocol import Network, bind_function
from tests.support.sharing import open_shares, share_secrets


@pytest.mark.parametrize("word_count", [22, 23, 43, 44, 1000])
@pytest.mark.parametrize("lower_bound", [0, PRIME - 2])
def test_words_survive_packing_at_any_alignment(word_count, lower_bound):
    payload = np.random.default_rng(0).integers(lower_bound, PRIME, word_count, np.uint64).tobytes()
    packed = pack_words(payload, saved_bytes := word_count // 22 * 8)
    assert len(packed) == len(payload) - saved_bytes
    assert bytes(unpack_words(memoryview(b"x" + packed)[1:], saved_bytes)) == payload


def test_packed_frames_are_shorter_and_give_exact_indexes(monkeypatch):
    mask_format, byte_counts = create_format(9, 128), []
    objects = prepare_objects(GROUP, mask_format, 1, PAUSES)
    for minimum_count in (wire_format.MINIMUM_ELEMENT_COUNT, 2**30):
        monkeypatch.setattr(wire_format, "MINIMUM_ELEMENT_COUNT", minimum_count)
        check_tournament(network := Network(GROUP), mask_format, objects, 3)
        byte_counts.append(sum(len(each.payload) for each in network.messages if each.stage == "minima"))
    assert byte_counts[0] / byte_counts[1] == pytest.approx(0.96, abs=0.005)


def test_all_parts_of_a_dealing_are_packed():
    slots = np.random.default_rng(0).integers(PRIME, size=(GROUP.slot_count, 220), dtype=np.uint64)
    parts = [range(slot, slot + 1) for slot in range(GROUP.slot_count)]

    def reshare_parts(values):
        program = SliceProgram(values.program, 1, schedule="single epoch")
        return run_slices(program, reshare_in_parts(program.load_whole(values), parts))

    shares = share_secrets(PRIME_FIELD, GROUP, GROUP.degree, slots, np.random.default_rng(0))
    outputs = (network := Network(GROUP)).run(bind_function(reshare_parts, shares))
    frame_bytes = max(len(each.payload) for each in network.messages if each.frame_header)
    assert len(parts) > 1 and frame_bytes == len(parts) * (210 * 8 + DIGEST_BYTES)
    for slot in range(GROUP.slot_count):
        part_shares = {position: each[str(slot)] for position, each in outputs.items()}
        np.testing.assert_array_equal(open_shares(PRIME_FIELD, GROUP, part_shares)[slot, 0], slots[slot])


@pytest.mark.parametrize("stage", ["open to binary", "minima"])
def test_wrong_piece_of_a_packed_word_is_detected(stage):
    def flip_top_bit(message):
        if message.stage != stage or len(message.payload) < 2000 or message.sender != 0:
            return message.payload
        return bytes(message.payload[:7]) + bytes([message.payload[7] ^ 0x80]) + bytes(message.payload[8:])

    mask_format = create_format(2, 256)
    (network := Network(SMALL_GROUP)).intercept_message = flip_top_bit
    with pytest.raises(ProtocolError):
        check_tournament(network, mask_format, prepare_objects(SMALL_GROUP, mask_format, 1), 3)
