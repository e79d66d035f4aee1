"""With fewer than two surplus answers, a leader also checks the replies that arrive during its next two decodings."""

import contextlib

import pytest

from coded_kmeans.coding.group import GroupParameters
from coded_kmeans.fields.binary import BINARY_FIELD
from coded_kmeans.mpc.primitives.reshare import keep_slots
from coded_kmeans.mpc.runtime.codeword import PENDING_CHECK_COUNT
from coded_kmeans.mpc.runtime.dealing import Part
from coded_kmeans.mpc.runtime.session import ProtocolError
from coded_kmeans.mpc.slices.leader import Leader
from coded_kmeans.mpc.slices.program import Exchange
from tests.corruption.scenarios import get_scenario
from tests.corruption.test_stored_inputs import run_with_wrong_share

STEP_COUNT, FAULTY = 5, 1


def lead_run(group, wrong_step, delay_steps, further_count):
    """All replies are zero, except one in `wrong_step`. `further_count` more arrive after `delay_steps` decodings."""
    leader = Leader(group, 0, [Exchange("", Part(BINARY_FIELD, 1, group.product_degree), keep_slots, ())] * STEP_COUNT)
    for step in range(STEP_COUNT):
        for sender in range(group.quorum):
            leader.record_reply(sender, step, bytes([(sender, step) == (FAULTY, wrong_step)]))
        leader.advance([b""] * group.size, leader.choose_seeded_positions())
        late_steps = range(step - delay_steps, step + 1)[: None if step == STEP_COUNT - 1 else 1]
        for late_step in late_steps:
            for sender in range(group.quorum, group.quorum + further_count):
                leader.record_reply(sender, late_step, bytes(1))


@pytest.mark.parametrize("wrong_step", [None, *range(STEP_COUNT)])
@pytest.mark.parametrize("delay_steps", [0, 1])
@pytest.mark.parametrize(("surplus_count", "further_count"), [(0, 1), (0, 2), (1, 1)])
def test_further_replies_detect_a_wrong_one_and_two_locate_it(surplus_count, further_count, delay_steps, wrong_step):
    with contextlib.nullcontext() if wrong_step is None else pytest.raises(ProtocolError) as error:
        lead_run(GroupParameters(10, 1, 3, surplus_count), wrong_step, delay_steps, further_count)
    # The last steps are checked on the first further reply, because the run may end before a second one.
    if surplus_count + further_count == 2 and wrong_step in range(STEP_COUNT - PENDING_CHECK_COUNT):
        assert error.value.suspect_position == FAULTY


@pytest.mark.parametrize("down_count", [0, 1])
@pytest.mark.parametrize("group", [GroupParameters(4, 1, 1, 0), GroupParameters(5, 1, 1, 1)], ids=str)
def test_wrong_stored_share_fails_a_check_or_has_no_effect(group, down_count):
    scenario = get_scenario(group, "assign", down_count)
    attempts = [run_with_wrong_share(scenario, scenario.task.segments[0], each) for each in scenario.running_positions]
    assert any(attempt.failures for attempt in attempts)
    for attempt in attempts:
        assert {failure.error_type for failure in attempt.failures} <= {ProtocolError}
        assert scenario.is_exact(attempt)
