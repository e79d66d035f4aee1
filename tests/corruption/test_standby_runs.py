"""Errors in the frames that a worker packs, unpacks or keeps for standby followers. The campaign's group has none."""

import pytest

from coded_kmeans.coding.group import GroupParameters
from coded_kmeans.mpc.slices import wire_format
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
