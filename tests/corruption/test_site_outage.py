"""Errors in one worker of a group with S > T, in which more workers are down than a leader has seeds."""

from coded_kmeans.coding.group import GroupParameters
from tests.corruption.campaign import list_targets, run_campaign
from tests.corruption.scenarios import get_scenario

GROUP = GroupParameters(9, 1, 2, 2)
SLICE_ROLES = {"leader", "replying follower", "receiving follower", "epoch anchor", "epoch receiver"}


def test_no_worker_stores_a_wrong_output_while_s_workers_are_down():
    scenario = get_scenario(GROUP, "stored-mask assign", GROUP.fault_threshold)
    assert scenario.is_exact(scenario.reference) and scenario.is_complete(scenario.reference)
    targets = {cell: each for cell, each in list_targets(scenario).items() if cell[1] in {"message", *SLICE_ROLES}}
    assert {role for _, role in targets} > SLICE_ROLES
    records = run_campaign(scenario, targets, len(targets))
    assert not [each.description for each in records if each.outcome in ("wrong", "stalled") or each.has_wrong_factor]
    assert "syndromes" in {record.outcome for record in records}
