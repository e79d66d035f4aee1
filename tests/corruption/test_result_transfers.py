"""Errors in the messages and memory of one worker, in every stage and role of a transfer to another shape."""

import pytest

from coded_kmeans.coding.group import GroupParameters
from tests.corruption.attempts import Scenario, seed_entropy
from tests.corruption.campaign import list_targets, run_campaign
from tests.transfers.support import StoredResults, list_receivers

INJECTION_COUNT = 80
RECEIVER_READ = "read", "local in the receiving group"


class ResultTransferScenario(Scenario):
    """Positions 0 and 1 are in both groups. The last S members of the source and the first of the target are down."""

    def __init__(self, source, target, batch_row_counts, has_stopped_workers):
        self.group, self.kind, self.max_delay_ticks, self.repair_target = source, "result transfer", 2, None
        receivers = list_receivers(source, target, (0, 1))
        self.position_count, self.down_count = max(receivers) + 1, has_stopped_workers * source.fault_threshold
        self.group_count = -(-self.position_count // source.size)
        stopped_positions = (*range(source.quorum, source.size), *receivers[: target.fault_threshold])
        self.stopped_positions = frozenset(stopped_positions if has_stopped_workers else ())
        self.running_positions = sorted(set(range(self.position_count)) - self.stopped_positions)
        with seed_entropy(0):
            self._results = StoredResults(source, target, receivers, batch_row_counts)
        self.objects, self._build_program = self._results.objects, self._results.build_program
        self.reference = self.run_attempt()

    def is_exact(self, attempt):
        for name in self._results.expected:
            shares, reference = (self._results.collect_shares(each.outputs, name) for each in (attempt, self.reference))
            if len(shares) < self._results.target.group.decoding_count:
                if not shares.items() <= reference.items():
                    return False
            elif not self._results.has_plaintext(name, shares):
                return False
        return True

    def is_complete(self, attempt):
        receivers = set(self._results.receivers) - self.stopped_positions
        return not attempt.failures and all(
            attempt.outputs.get(position, {}).keys() == self._results.expected.keys() for position in receivers
        )


@pytest.mark.parametrize("has_stopped_workers", [False, True])
@pytest.mark.parametrize("batch_row_counts", [(), [[700, 90], [400]]], ids=["centers", "labels"])
@pytest.mark.parametrize(
    ("source", "target"),
    [
        pytest.param(GroupParameters(8, 1, 1, 2), GroupParameters(10, 2, 1, 2), id="surplus"),
        pytest.param(GroupParameters(6, 1, 1, 0), GroupParameters(4, 1, 1, 0), id="no surplus"),
    ],
)
def test_no_worker_stores_a_wrong_result(source, target, batch_row_counts, has_stopped_workers):
    scenario = ResultTransferScenario(source, target, batch_row_counts, has_stopped_workers)
    assert scenario.is_exact(scenario.reference) and scenario.is_complete(scenario.reference)
    # A worker that only receives has no array before the exchange.
    targets = {cell: each for cell, each in list_targets(scenario).items() if cell != RECEIVER_READ}
    assert {stage for stage, _ in targets} >= {"deal", "read", "exchange", "result check", "store"}
    assert {role for _, role in targets} >= {"message", "pad dealer", "source", "king", "opener", "writer"}
    records = run_campaign(scenario, targets, INJECTION_COUNT)
    assert not [record.description for record in records if record.outcome in ("wrong", "stalled")]
    assert not [each.description for each in records if each.is_retry_exact is False and not each.is_persistent]
    assert "syndromes" in {record.outcome for record in records}
    assert [record.outcome for record in records].count("harmless") < 2 / 3 * len(records)
