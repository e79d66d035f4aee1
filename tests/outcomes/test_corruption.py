"""The steps of a job with outcomes get the corruption checks of the others, with and without surplus answers."""

import functools
from collections import defaultdict

import numpy as np
import pytest
from msgspec.structs import replace

from coded_kmeans.api.tasks import AssignTask, StatisticsTask, ValidateTask
from coded_kmeans.fields.prime import PRIME_FIELD
from coded_kmeans.lloyd.layout import encode_centers, encode_rows
from coded_kmeans.lloyd.reference import Reference
from coded_kmeans.mpc.primitives.recomputation import RecomputingProgram
from coded_kmeans.mpc.primitives.stripes import FROM_KINGS
from coded_kmeans.planning import programs
from experiments.statistics_reference import count_outcomes
from tests.corruption import test_without_surplus as without_surplus
from tests.corruption.attempts import BLOCK_COUNT, CLUSTER_COUNT, FEATURE_COUNT, Scenario
from tests.corruption.campaign import GROUP, MESSAGE_ROLE, list_targets, run_campaign
from tests.corruption.planted_bugs import plant_bug
from tests.corruption.scenarios import create_preparation
from tests.corruption.test_stored_inputs import run_with_wrong_share
from tests.outcomes.support import compute_expected_statistics, create_job, create_rows, decode_key_words
from tests.support.protocol import Network
from tests.support.tasks import TaskRunner

KINDS = ("last pass", "stored-mask last pass", "statistics", "validate")
NEW_STAGES = {
    "last pass": {"one-hot", "sums", "product check", "result check", "store"},
    "stored-mask last pass": {"sums"},
    "statistics": {"read", "input check", "count check", "open to binary", "noise", "rates", "convert to prime"}
    | {"product check", "result check", "store"},
    "validate": {"outcome check"},
}
"""Their other stages are those of any assignment, update or validation."""


class OutcomeScenario(Scenario):
    def _create_task(self):
        parameters = create_job(CLUSTER_COUNT, FEATURE_COUNT, 2, statistics_epsilon=10).parameters
        runner, rows = (
            TaskRunner(self.group, parameters),
            create_rows(parameters, BLOCK_COUNT * self.group.block_row_count - 3),
        )
        self.objects, self.layout = runner.objects, runner.layout
        features, outcomes = np.hsplit(rows, [FEATURE_COUNT])
        segment = runner.store_shares(encode_rows(rows, self.group, 2))
        labels = Reference(parameters, features[:CLUSTER_COUNT]).assign(features)
        counts = count_outcomes(labels, outcomes, CLUSTER_COUNT)
        key_words = decode_key_words(self.layout, self.objects[segment]).astype(np.int64)
        if self.kind == "validate":
            self.task = ValidateTask(parameters, (segment,), (len(rows),), ("validated",))
            self.expected = {"validated": self.objects[segment]}
        elif self.kind == "statistics":
            values = np.array(compute_expected_statistics(parameters, counts, key_words, 0).values)
            totals, previous = (
                runner.store_shares(encode_centers(each, self.group)) for each in (np.append(counts, key_words), values)
            )
            self.task = StatisticsTask(parameters, len(rows), (totals,), 0, (1, CLUSTER_COUNT), previous)
            self.expected = {"statistics": values}
        else:
            centers = runner.store_shares(encode_centers(features[:CLUSTER_COUNT], self.group))
            self.task = AssignTask(parameters, (segment,), BLOCK_COUNT, centers, True, False)
            self.expected = {"labels": labels, "outcomes": np.append(counts, key_words)}
        if "mask" in self.kind:
            preparation = create_preparation(self.group, self.task, self.kind)
            results = Network(self.group).run(lambda group: programs.build_program(group, preparation))
            for name in results[0]:
                self.objects[name] = {position: outputs[name].tobytes() for position, outputs in results.items()}
            self.task = replace(self.task, masks=tuple(results[0]), mask_format=preparation.mask_format)

    def _has_plaintext(self, name, shares, expected):
        layout = self.layout
        self.layout = replace_cluster_count(layout) if name == "outcomes" else layout
        try:
            return super()._has_plaintext(name, shares, expected)
        finally:
            self.layout = layout


def replace_cluster_count(layout):
    """`decode_centers` then takes any number of values."""
    return type(layout)(layout.group, replace(layout.parameters, cluster_count=1))


get_scenario = functools.cache(OutcomeScenario)


@pytest.mark.parametrize("group", [GROUP, without_surplus.GROUP], ids=["E2", "E0"])
@pytest.mark.parametrize("kind", KINDS)
def test_error_in_memory_or_a_message_gives_no_wrong_output_or_factor(kind, group):
    scenario = get_scenario(group, kind, group.fault_threshold)
    assert scenario.is_exact(scenario.reference) and scenario.is_complete(scenario.reference)
    targets = {cell: each for cell, each in list_targets(scenario, 1).items() if cell[0] in NEW_STAGES[kind]}
    assert {stage for stage, _ in targets} >= NEW_STAGES[kind] & {"store", *scenario.list_stages()}
    records = run_campaign(scenario, targets, len(targets))
    assert not [each.description for each in records if each.outcome in ("wrong", "stalled")]
    assert not [each.description for each in records if not each.is_persistent and each.is_retry_exact is False]
    assert not [each.description for each in records if each.has_wrong_factor]
    outcomes = [each.outcome for each in records if each.role != "waiting run"]
    assert outcomes.count("harmless") < 2 / 3 * len(outcomes)


def test_last_pass_with_leader_masks_is_exact():
    scenario = get_scenario(GROUP, "leader-mask last pass", 1)
    assert scenario.task.mask_format.serves_one_leader
    assert scenario.is_exact(scenario.reference) and scenario.is_complete(scenario.reference)


@pytest.mark.parametrize("kind", ["last pass", "statistics"])
def test_wrong_stored_share_is_detected_before_it_is_used_without_surplus_answers(kind):
    scenario = get_scenario(without_surplus.GROUP, kind, 1)
    for name in scenario.task.inputs:
        for offset in (0, len(scenario.objects[name][0]) - 8):  # The last element of a segment is of its key column.
            attempt = run_with_wrong_share(scenario, name, without_surplus.get_faulty_position(scenario), offset)
            without_surplus.assert_detected(scenario, attempt)
            assert not attempt.has_wrong_factor


@pytest.mark.parametrize("kind", KINDS)
def test_wrong_message_gives_no_wrong_output_or_factor_without_surplus_answers(kind):
    """In every stage of a pass and of the statistics. A validation's other stages are those of any validation."""
    scenario, targets = get_scenario(without_surplus.GROUP, kind, 1), defaultdict(list)
    for index, message in enumerate(scenario.reference.messages):
        is_selected = kind != "validate" or message.stage in NEW_STAGES[kind]
        if is_selected and message.payload and message.receiver in scenario.running_positions:
            targets[message.stage, MESSAGE_ROLE].append((message.sender, index, 1))
    records = run_campaign(scenario, targets, max(len(targets), 20))
    assert not [each.description for each in records if each.outcome in ("wrong", "stalled") or each.has_wrong_factor]
    assert sum(each.outcome != "harmless" for each in records) > len(records) / 3


def test_wrong_answer_of_a_king_becomes_a_factor_only_without_the_check_of_its_reshare():
    scenario = get_scenario(without_surplus.GROUP, "statistics", 1)

    def corrupt_answer(message):
        is_answer = (message.stage, message.tag[-1], message.sender) == ("convert to prime", FROM_KINGS, position)
        is_answer &= message.receiver == scenario.running_positions[-2] and len(message.payload) > 64
        is_answer &= message.conversion_count == 2  # Before its agreement, that hop is an owner's dealing.
        return PRIME_FIELD.add(np.frombuffer(message.payload, np.uint64), 1).tobytes() if is_answer else message.payload

    position = without_surplus.get_faulty_position(scenario)
    attempt = scenario.run_attempt(intercept_message=corrupt_answer)
    assert attempt.failures and not attempt.has_wrong_factor
    with plant_bug(RecomputingProgram.check_factor, {"self._verifies_factors": "False"}):
        assert scenario.run_attempt(intercept_message=corrupt_answer).has_wrong_factor


@pytest.mark.parametrize(("kind", "stage"), [("last pass", "sums"), ("statistics", "convert to prime")])
def test_same_error_in_every_lockstep_exchange_needs_the_product_check(kind, stage):
    scenario = get_scenario(without_surplus.GROUP, kind, 1)
    function = programs._add_statistics if kind == "statistics" else programs._add_assignment
    with without_surplus.repeat_lockstep_error(scenario, stage):
        without_surplus.assert_only_check_detects(
            scenario, scenario.run_attempt, function, {"verify_differences(": "("}
        )
