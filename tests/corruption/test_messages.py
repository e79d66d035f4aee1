"""Errors that replace a whole message, which random injections rarely produce."""

import pytest

from coded_kmeans.mpc.runtime.session import ProtocolError
from coded_kmeans.mpc.slices.messages import SHARES, decode_digest, encode_digests
from tests.corruption.campaign import GROUP
from tests.corruption.planted_bugs import plant_bug
from tests.corruption.scenarios import get_scenario


@pytest.mark.parametrize("sender", range(GROUP.size))
def test_answer_outside_the_field_gives_no_verdict_against_a_valid_upload(sender):
    scenario, word = get_scenario(GROUP, "validate", 0), b"\xff" * 8
    tag = [message.tag for message in scenario.reference.messages if message.stage == "degree check"][-1]
    attempt = scenario.run_attempt(
        None, lambda each: word if (each.tag, each.sender) == (tag, sender) else each.payload
    )
    assert {(each.error_type, each.suspect_position) for each in attempt.failures} == {(ProtocolError, sender)}


@pytest.mark.parametrize("stage", ["open to binary", "argmin", "one-hot"])
def test_zeroed_frame_of_a_leader_does_not_match_its_digest(stage):
    scenario = get_scenario(GROUP, "stored-mask assign", 1)
    frame = next(
        each
        for each in scenario.reference.messages
        if each.stage == stage and each.frame_header.flags & SHARES and each.receiver in scenario.running_positions
    )

    def zero_frame(message):
        is_frame = (message.tag, message.receiver) == (frame.tag, frame.receiver)
        return bytes(len(message.payload)) if is_frame else message.payload

    attempt = scenario.run_attempt(intercept_message=zero_frame)
    assert not attempt.has_wrong_factor and [each.suspect_position for each in attempt.failures] == [frame.sender]
    with (
        plant_bug(encode_digests, {"np.ones": "np.zeros"}),
        plant_bug(decode_digest, {"field.characteristic - 1": "0"}),
    ):
        assert scenario.run_attempt(intercept_message=zero_frame).has_wrong_factor
