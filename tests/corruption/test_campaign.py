"""More than 1,000 errors in the messages and memory of one worker, in every stage and role of every kind of task."""

import pytest

from tests.corruption.attempts import TASK_KINDS, get_scenario
from tests.corruption.campaign import GROUP, list_targets, run_campaign

INJECTION_COUNTS = {
    "assign": 50,
    "triple-product assign": 10,
    "update": 40,
    "validate": 30,
    "transfer": 110,
    "repair": 130,
    "binary repair": 130,
}
"""With no worker down, and again with S down. Each stage and role gets at least one."""
RESHARE_ROLES = {"message", "local", "pad dealer", "source", "king", "opener", "writer"}
CONVERSION_ROLES = {"receiver", "anchor", "gates", "free-coordinate dealer", "pivot owner", "pivot source or receiver"}
RECEIVING_ROLES = {f"{role} in the receiving group" for role in ("receiver", "local", "opener", "writer")}
EXPECTED_ROLES = {
    **dict.fromkeys(["assign", "update", "validate"], RESHARE_ROLES | CONVERSION_ROLES),
    **dict.fromkeys(["repair", "binary repair"], RESHARE_ROLES - {"source"} | {"repair sender", "repair target"}),
    "triple-product assign": {"message", "local", "source", "king", "receiver", "anchor"},
    "transfer": RESHARE_ROLES - {"opener", "writer"} | RECEIVING_ROLES,
}


def test_campaign_has_at_least_1000_injections():
    assert 2 * sum(INJECTION_COUNTS[kind] for kind in TASK_KINDS) >= 1000


@pytest.mark.parametrize("down_count", [0, GROUP.fault_threshold])
@pytest.mark.parametrize("kind", TASK_KINDS)
def test_no_worker_stores_a_wrong_output(kind, down_count):
    scenario = get_scenario(GROUP, kind, down_count)
    assert scenario.is_exact(scenario.reference) and scenario.is_complete(scenario.reference)
    targets, stages = list_targets(scenario, position_count=2), {"deal", "store", *scenario.list_stages()}
    if kind == "triple-product assign":  # Its other stages are those of any assignment.
        stages = {"one-hot", "sums"}
        targets = {cell: cell_targets for cell, cell_targets in targets.items() if cell[0] in stages}
    records = run_campaign(scenario, targets, max(INJECTION_COUNTS[kind], len(targets)))

    assert not [record.description for record in records if record.outcome in ("wrong", "stalled")]
    transient_records = [record for record in records if not record.is_persistent]
    assert not [record.description for record in transient_records if record.is_retry_exact is False]
    assert scenario.is_exact(retry := scenario.run_attempt(entropy_seed=1)) and scenario.is_complete(retry)
    assert {record.role for record in records} >= EXPECTED_ROLES[kind]
    assert {record.stage for record in records} >= stages
    assert "syndromes" in {record.outcome for record in records}
    assert sum(record.outcome != "harmless" for record in records) > len(records) / 3


def test_campaign_depends_only_on_its_seed():
    scenario = get_scenario(GROUP, "repair", 1)
    first, second, other = (
        run_campaign(scenario, list_targets(scenario, position_count=2), 30, seed) for seed in (0, 0, 1)
    )
    assert first == second != other
