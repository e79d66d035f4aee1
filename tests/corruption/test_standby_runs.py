"""Errors in the frames that a worker packs, unpacks or keeps for standby followers. The campaign's group has none."""

import pytest

from coded_kmeans.coding.group import GroupParameters
from coded_kmeans.mpc.slices import wire_format
from coded_kmeans.mpc.slices.messages import REPLY, SHARES
from coded_kmeans.mpc.slices.runner import BLOCKED_RUN_SECONDS
from coded_kmeans.mpc.slices.standby import FIRST_STANDBY_STEP
from tests.corruption import attempts
from tests.corruption.campaign import MESSAGE_ROLE, list_targets, run_campaign
from tests.corruption.scenarios import PreparationScenario, StoredMaskScenario

GROUP = GroupParameters(9, 1, 2, 2)
FUNCTION_NAMES = {"pack_words", "unpack_words", "StandbyLeader.advance", "StandbyLeader._create_frames"}
INJECTION_COUNT = 16


@pytest.mark.parametrize(
    ("scenario_type", "kind", "function_name"),
    [
        (StoredMaskScenario, "leader-mask assign", "StandbyLeader._create_frames"),
        (PreparationScenario, "leader prepare", "unpack_words"),
    ],
    ids=["assign", "prepare"],
)
def test_no_error_gives_a_wrong_output_or_factor(monkeypatch, scenario_type, kind, function_name):
    monkeypatch.setattr(wire_format, "MINIMUM_ELEMENT_COUNT", 0)
    scenario = scenario_type(GROUP, kind, down_count=0)
    assert scenario.is_exact(scenario.reference) and scenario.is_complete(scenario.reference)
    targets = {}
    for (_, role), cell_targets in list_targets(scenario).items():
        for target in cell_targets:
            if role != MESSAGE_ROLE and (name := target[1].function_name) in FUNCTION_NAMES:
                targets.setdefault((name, role), []).append(target)
    assert {name for name, _ in targets} >= {"pack_words", "StandbyLeader.advance", function_name}
    records = run_campaign(scenario, targets, INJECTION_COUNT)
    assert not [each.description for each in records if each.outcome in ("wrong", "stalled") or each.has_wrong_factor]
    assert not [each.description for each in records if each.is_retry_exact is False and not each.is_persistent]
    assert "digest" in {each.outcome for each in records}


def test_leaders_replay_the_kept_frames_when_s_followers_stop_replying(monkeypatch):
    def drop_later_replies(message):
        is_later_reply = (header := message.frame_header) and header.flags == REPLY and header.step > last_step
        return None if is_later_reply and message.sender < GROUP.fault_threshold else message.payload

    monkeypatch.setattr(wire_format, "MINIMUM_ELEMENT_COUNT", 0)
    monkeypatch.setattr(attempts, "STALL_SECONDS", 3 * BLOCKED_RUN_SECONDS)
    scenario, last_step = StoredMaskScenario(GROUP, "leader-mask assign", down_count=0), 2 * FIRST_STANDBY_STEP
    attempt = scenario.run_attempt(intercept_message=drop_later_replies)
    assert scenario.is_exact(attempt) and scenario.is_complete(attempt)
    dealings = [header[:2] for each in attempt.messages if (header := each.frame_header) and header.flags & SHARES]
    assert any(
        (run_id, FIRST_STANDBY_STEP) in dealings[dealings.index((run_id, last_step)) :]
        for run_id in {run_id for run_id, step in dealings if step == last_step}
    )
