"""Errors in the messages and memory of one worker, in a group whose small reshares have few kings."""

import pytest

from coded_kmeans.coding.group import GroupParameters
from coded_kmeans.mpc.primitives.stripes import FROM_KINGS
from tests.corruption.campaign import list_targets, run_campaign
from tests.corruption.scenarios import get_scenario

GROUP = GroupParameters(12, 1, 1, 2)
STAGE, INJECTION_COUNT = "verdict", 24


@pytest.mark.parametrize("down_count", [0, GROUP.fault_threshold])
def test_no_error_in_a_reshare_gives_a_wrong_output_or_factor(down_count):
    scenario = get_scenario(GROUP, "validate", down_count)
    assert scenario.is_exact(scenario.reference) and scenario.is_complete(scenario.reference)
    answers = [each for each in scenario.reference.messages if (each.stage, each.tag[-1]) == (STAGE, FROM_KINGS)]
    assert 0 < len({each.sender for each in answers if each.tag == answers[0].tag}) <= GROUP.size // 2
    targets = {cell: cell_targets for cell, cell_targets in list_targets(scenario).items() if cell[0] == STAGE}
    assert {role for _, role in targets} >= {"message", "source", "king", "receiver"}
    records = run_campaign(scenario, targets, INJECTION_COUNT)
    assert not [each.description for each in records if each.outcome in ("wrong", "stalled") or each.has_wrong_factor]
    assert not [each.description for each in records if each.is_retry_exact is False and not each.is_persistent]
    assert "syndromes" in {each.outcome for each in records}
