"""More than 1,000 errors in the messages and memory of one worker, in every stage and role of every kind of task."""

import pytest

from tests.corruption.campaign import GROUP, list_targets, run_campaign
from tests.corruption.scenarios import TASK_KINDS, get_scenario

INJECTION_COUNTS = {
    "assign": 50,
    "triple-product assign": 10,
    "stored-mask assign": 20,
    "compact-mask assign": 20,
    "prepare": 15,
    "leader-mask assign": 30,
    "leader prepare": 20,
    "update": 40,
    "validate": 30,
    "transfer": 110,
    "repair": 130,
    "binary repair": 130,
}
"""With 0 workers down, and again with S. Each stage and role gets at least one.

About a quarter of the errors are harmless, so the test of that fraction needs more than a few.
"""
RESHARE_ROLES = {"message", "local", "pad dealer", "source", "king", "opener", "writer"}
CONVERSION_ROLES = {"receiver", "anchor", "gates", "free-coordinate dealer", "pivot owner", "pivot source or receiver"}
FOLLOWER_ROLES = {"replying follower", "receiving follower", "computing follower", "waiting run"}
SLICE_ROLES = FOLLOWER_ROLES | {"leader", "epoch anchor", "epoch receiver", "loader", "gates", "free-coordinate dealer"}
RECEIVING_ROLES = {f"{role} in the receiving group" for role in ("receiver", "local", "opener", "writer")}
EXPECTED_ROLES = {
    "assign": RESHARE_ROLES | SLICE_ROLES | {"receiver", "anchor"},
    "prepare": RESHARE_ROLES - {"source", "king"} | SLICE_ROLES,
    "update": RESHARE_ROLES | CONVERSION_ROLES | SLICE_ROLES,
    "validate": RESHARE_ROLES | CONVERSION_ROLES | SLICE_ROLES,
    **dict.fromkeys(["repair", "binary repair"], RESHARE_ROLES - {"source"} | {"repair sender", "repair target"}),
    "triple-product assign": FOLLOWER_ROLES | {"message", "leader"},
    "stored-mask assign": {"message", "local", "opener"},
    "leader-mask assign": FOLLOWER_ROLES | {"message", "local", "opener", "leader", "gates"},
    "leader prepare": FOLLOWER_ROLES | {"message", "local", "opener", "leader"},
    "compact-mask assign": {"message", "local", "source", "king", "receiver", "anchor"},
    "transfer": RESHARE_ROLES - {"opener", "writer"} | RECEIVING_ROLES,
}
DISTINCT_STAGES = {
    "triple-product assign": {"one-hot", "sums"},
    "stored-mask assign": {"read", "mask check"},
    "compact-mask assign": {"unpack"},
    "leader-mask assign": {"read", "mask check", "open to binary", "argmin", "minima"},
    "leader prepare": {"deal", "tables", "corrections", "result check"},
}
"""Their other stages are those of any assignment."""


def test_campaign_has_at_least_1000_injections():
    assert 2 * sum(INJECTION_COUNTS[kind] for kind in TASK_KINDS) >= 1000


@pytest.mark.parametrize("down_count", [0, GROUP.fault_threshold])
@pytest.mark.parametrize("kind", TASK_KINDS)
def test_no_worker_stores_a_wrong_output(kind, down_count):
    scenario = get_scenario(GROUP, kind, down_count)
    assert scenario.is_exact(scenario.reference) and scenario.is_complete(scenario.reference)
    targets, stages = list_targets(scenario), {"deal", "store", *scenario.list_stages()}
    if kind in DISTINCT_STAGES:
        stages = DISTINCT_STAGES[kind]
        targets = {cell: cell_targets for cell, cell_targets in targets.items() if cell[0] in stages}
    assert {role for _, role in targets} >= EXPECTED_ROLES[kind]
    assert {stage for stage, _ in targets} >= stages
    records = run_campaign(scenario, targets, max(INJECTION_COUNTS[kind], len(targets)))
    assert {(record.stage, record.role) for record in records} == targets.keys()
    assert scenario.is_exact(retry := scenario.run_attempt(entropy_seed=1)) and scenario.is_complete(retry)
    assert not [record.description for record in records if record.outcome in ("wrong", "stalled")]
    transient_records = [record for record in records if not record.is_persistent]
    assert not [record.description for record in transient_records if record.is_retry_exact is False]
    assert not [each.description for each in records if each.has_wrong_factor]
    assert "syndromes" in {record.outcome for record in records}
    # Most of a waiting run's memory is pads that are already used, or that no leader needs.
    outcomes = [record.outcome for record in records if record.role != "waiting run"]
    assert outcomes.count("harmless") < 2 / 3 * len(outcomes)


def test_campaign_depends_only_on_its_seed():
    scenario = get_scenario(GROUP, "repair", 1)
    first, second, other = (run_campaign(scenario, list_targets(scenario), 30, seed) for seed in (0, 0, 1))
    assert first == second != other
