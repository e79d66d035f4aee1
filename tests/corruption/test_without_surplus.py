"""With E = 0 and S workers down, no syndrome checks a product. Transient and repeating errors must be detected."""

import contextlib
import functools
import itertools
from collections import defaultdict
from unittest import mock

import numpy as np
import pytest

from coded_kmeans.coding.conversion_code import ConversionCode
from coded_kmeans.coding.group import GroupParameters
from coded_kmeans.errors import UnavailableError
from coded_kmeans.fields.binary import BINARY_FIELD, NO_ROWS
from coded_kmeans.fields.prime import PRIME_FIELD
from coded_kmeans.mpc.conversion.coordinates import _CoordinateExchange
from coded_kmeans.mpc.masks.encoding import NO_SEED
from coded_kmeans.mpc.primitives import recomputation
from coded_kmeans.mpc.primitives.evaluator import Wires
from coded_kmeans.mpc.primitives.repair import repair_shares
from coded_kmeans.mpc.primitives.reshare import reshare
from coded_kmeans.mpc.primitives.stripes import StripeExchange
from coded_kmeans.mpc.runtime.codeword import remove_checksum
from coded_kmeans.mpc.runtime.execution import Execution
from coded_kmeans.mpc.runtime.session import ProtocolError
from coded_kmeans.mpc.slices.messages import REPLY, RunSelection
from coded_kmeans.planning import programs
from tests.corruption import scenarios
from tests.corruption.attempts import fix_planning
from tests.corruption.campaign import MESSAGE_ROLE, inject_error, run_campaign
from tests.corruption.planted_bugs import plant_bug
from tests.corruption.scenarios import get_scenario
from tests.corruption.test_stored_inputs import run_with_wrong_share
from tests.support.protocol import ALL_FAULTS, CURRENT_POSITION, Network

GROUP = GroupParameters(4, 1, 1)
OTHER_GROUPS = GroupParameters(7, 2, 2), GroupParameters(9, 1, 1)
"""Only a job of release 0.1.0 has E = 0 in the second."""


def get_faulty_position(scenario):
    return max(each for each in scenario.running_positions if scenario.group.size > each != scenario.repair_target)


def assert_detected(scenario, attempt):
    assert scenario.is_exact(attempt)
    assert {failure.error_type for failure in attempt.failures} == {ProtocolError}


def assert_only_check_detects(scenario, run_attempt, function, replacements):
    assert_detected(scenario, run_attempt())
    with plant_bug(function, replacements):
        assert not scenario.is_exact(run_attempt())


@pytest.mark.parametrize("kind", ["assign", "update", "transfer", "repair", "binary repair"])
@pytest.mark.parametrize("group", [GROUP, *OTHER_GROUPS], ids=str)
def test_wrong_stored_share_is_detected_before_it_is_used(group, kind):
    """The target of a repair counts as one of the S workers."""
    scenario = get_scenario(group, kind, group.fault_threshold - ("repair" in kind))
    assert scenario.is_exact(scenario.reference) and scenario.is_complete(scenario.reference)
    for name in scenario.expected if "repair" in kind else dict.fromkeys(scenario.task.inputs):
        attempt = run_with_wrong_share(scenario, name, get_faulty_position(scenario))
        assert_detected(scenario, attempt)
        assert not attempt.has_wrong_factor


def test_wrong_share_of_a_stored_mask_needs_the_second_computation():
    """Its F_p part has the product degree, so no other worker's share contradicts it."""
    scenario = get_scenario(GROUP, "stored-mask assign", 1)
    mask_format = scenario.task.mask_format
    offset = mask_format.count_binary_bytes(GROUP) + mask_format.label_byte_count
    shares = scenario.objects[scenario.task.masks[0]]
    position = next(each for each in scenario.running_positions if shares[each][offset:][:8] != NO_SEED.to_bytes(8))
    offset += 8 * mask_format.get_code(GROUP).length

    def run_attempt():
        return run_with_wrong_share(scenario, scenario.task.masks[0], position, offset)

    assert_only_check_detects(scenario, run_attempt, programs._add_assignment, {"verify_differences(": "("})


@pytest.mark.parametrize("kind", ["assign", "stored-mask assign", "update", "validate", "transfer", "repair"])
def test_wrong_message_in_any_stage_gives_no_wrong_output(kind):
    check_wrong_messages(get_scenario(GROUP, kind, 1))


@pytest.mark.slow
def test_wrong_message_in_a_validation_gives_no_wrong_verdict_with_any_of_60_seeds():
    for seed in range(60):
        check_wrong_messages(get_scenario(GROUP, "validate", 1), seed)


@pytest.mark.parametrize("down_count", [0, 1])
def test_no_wrong_dealt_message_of_the_first_dealer_falsifies_the_verdict_of_a_validation(down_count):
    """That dealer owns the free coordinates of the conversions."""
    scenario = get_scenario(GROUP, "validate", down_count)
    dealer, positions = scenario.running_positions[0], scenario.running_positions
    records = [
        inject_error(scenario, ("deal", MESSAGE_ROLE), (dealer, index, 1), index, retries=False)
        for index, each in enumerate(scenario.reference.messages)
        if (each.stage, each.sender) == ("deal", dealer) and each.payload and each.receiver in positions
    ]
    assert records and not [each.description for each in records if each.outcome in ("wrong", "stalled")]


def test_errors_are_detected_in_a_batch_that_is_too_large_for_a_fresh_sharing(monkeypatch):
    monkeypatch.setattr(recomputation, "MAXIMUM_COPY_MESSAGE_BYTES", 0)
    monkeypatch.setattr(scenarios, "_get_scenario", scenarios._get_scenario.__wrapped__)
    check_wrong_messages(scenario := get_scenario(GROUP, "assign", 1))
    assert_detected(scenario, run_with_wrong_share(scenario, scenario.task.segments[0], get_faulty_position(scenario)))


def check_wrong_messages(scenario, seed=0):
    targets = defaultdict(list)
    for index, message in enumerate(scenario.reference.messages):
        if message.payload and message.receiver in scenario.running_positions:
            targets[message.stage, MESSAGE_ROLE].append((message.sender, index, 1))
    records = run_campaign(scenario, targets, len(targets), seed)
    assert not [record.description for record in records if record.outcome in ("wrong", "stalled")]
    assert sum(record.outcome != "harmless" for record in records) > len(records) / 3


@pytest.mark.parametrize("kind", ["assign", "stored-mask assign", "update", "prepare"])
def test_two_computations_never_share_an_epoch(kind):
    """With T = 1, one wrong share of an anchor's pad would cause the same error in all runs of its epoch."""
    scenario = get_scenario(GROUP, kind, 1)
    network = Network(GROUP, faults=ALL_FAULTS)
    network.objects = scenario.objects
    with fix_planning(GROUP):
        network.run(lambda group: programs.build_program(group, scenario.task))
    (selection,) = (each for each in network.decisions if isinstance(each, RunSelection))
    first_epochs, second_epochs = np.split(np.array(selection.run_ids) // GROUP.size, 2)
    assert set(first_epochs).isdisjoint(second_epochs)


def test_same_error_in_the_replies_of_both_computations_is_detected():
    scenario = get_scenario(GROUP, "assign", 1)

    def corrupt_reply(message):
        is_reply = message.frame_header and message.frame_header.flags == REPLY
        if is_reply and (message.sender, message.stage) == (get_faulty_position(scenario), "sums"):
            return PRIME_FIELD.add(np.frombuffer(message.payload[:8], np.uint64), 1).tobytes() + message.payload[8:]
        return message.payload

    run_attempt = functools.partial(scenario.run_attempt, intercept_message=corrupt_reply)
    assert_only_check_detects(scenario, run_attempt, remove_checksum, {"raise ProtocolError(": "ProtocolError("})


def repeat_lockstep_error(scenario, stage):
    """One worker adds 1 to every share that it sends to the kings, in every exchange of `stage`."""
    send_to_kings = StripeExchange.send_to_kings

    async def send_wrong_shares(exchange, session, step, pads, shares):
        if (session.position, step.stage) == (get_faulty_position(scenario), stage):
            shares[...] = exchange.code.field.add(shares, 1)
        await send_to_kings(exchange, session, step, pads, shares)

    return mock.patch.object(StripeExchange, "send_to_kings", send_wrong_shares)


@pytest.mark.parametrize(
    ("kind", "stage", "function", "check"),
    [
        ("update", "release", reshare, "values.program.differences.append("),
        ("validate", "verdict", reshare, "values.program.differences.append("),
        ("transfer", "reshare", programs._transfer_checked, "open_and_compare("),
    ],
)
def test_same_error_in_every_lockstep_exchange_is_detected(kind, stage, function, check):
    scenario = get_scenario(GROUP, kind, 1)
    with repeat_lockstep_error(scenario, stage):
        assert_only_check_detects(scenario, scenario.run_attempt, function, {check: "("})


def test_same_error_in_every_solution_for_the_pivots_is_detected(monkeypatch):
    scenario, solve = get_scenario(GROUP, "assign", 1), ConversionCode.solve

    def solve_with_error(code, field, values, free):
        is_faulty = CURRENT_POSITION.get() == get_faulty_position(scenario)
        return solve(code, field, [field.add(values[0], is_faulty << 59), *values[1:]], free)

    monkeypatch.setattr(ConversionCode, "solve", solve_with_error)
    bug = _CoordinateExchange._verify_solution, {"raise session.": "session."}
    assert_only_check_detects(scenario, scenario.run_attempt, *bug)


@contextlib.contextmanager
def repeat_product_error(position, stage):
    """Every run of a product kernel of `stage` adds 1 to each element."""
    run_kernel = Execution._run_kernel

    def run_faulty_kernel(execution, operation):
        if (CURRENT_POSITION.get(), operation.stage, operation.kind) != (position, stage, "product"):
            return run_kernel(execution, operation)
        kernel = operation.kernel

        def add_error(*factors):
            (product,) = kernel(*factors)
            return [PRIME_FIELD.add(product, 1)]

        with mock.patch.dict(vars(operation), kernel=add_error):
            return run_kernel(execution, operation)

    with mock.patch.object(Execution, "_run_kernel", run_faulty_kernel):
        yield


def test_same_error_in_every_run_of_a_local_product_is_detected():
    scenario = get_scenario(GROUP, "update", 1)
    with repeat_product_error(get_faulty_position(scenario), "release"):
        assert_only_check_detects(
            scenario, scenario.run_attempt, Execution._verify_scaled_product, {"raise self.": "self."}
        )


def test_same_error_in_every_run_of_a_gate_is_detected(monkeypatch):
    scenario, run_gates = get_scenario(GROUP, "assign", 1), BINARY_FIELD.run_gates
    argmin_width = -(-scenario.task.block_count // 2)

    def run_faulty_gates(wires, gates, products=NO_ROWS, reshared=NO_ROWS):
        checksums = run_gates(wires, gates, products, reshared)
        if CURRENT_POSITION.get() == get_faulty_position(scenario) and wires.shape[1] == argmin_width:
            products[:1] ^= 1
        return checksums

    monkeypatch.setitem(vars(BINARY_FIELD), "run_gates", run_faulty_gates)
    assert_only_check_detects(scenario, scenario.run_attempt, Wires._run_gates_twice, {"raise self.": "self."})


@pytest.mark.parametrize("kind", ["repair", "binary repair"])
def test_repair_from_the_minimum_of_senders_is_exact_and_detects_wrong_messages(kind):
    scenario = get_scenario(GROUP, kind, 1)
    assert len(scenario.task.senders) == GROUP.minimum_sender_count == GROUP.degree + 1
    assert scenario.is_exact(scenario.reference) and scenario.is_complete(scenario.reference)
    with repeat_lockstep_error(scenario, "exchange"):
        assert_only_check_detects(scenario, scenario.run_attempt, repair_shares, {"shares.any()": "False"})


@pytest.mark.parametrize("group", [GROUP, *OTHER_GROUPS], ids=str)
def test_download_refuses_shares_that_cannot_check_each_other(group):
    scenario = get_scenario(group, "update", group.fault_threshold)
    outputs = itertools.islice(scenario.reference.outputs.items(), group.degree + 1)
    with pytest.raises(UnavailableError):
        scenario.layout.decode_centers({position: each["centers"] for position, each in outputs})


def test_pass_is_exact_if_its_rows_are_too_large_for_a_reshare(monkeypatch):
    scenario = get_scenario(GROUP, "assign", 1)
    monkeypatch.setattr("coded_kmeans.mpc.primitives.recomputation.MAXIMUM_COPY_MESSAGE_BYTES", 128)
    attempt = scenario.run_attempt()
    assert scenario.is_exact(attempt) and scenario.is_complete(attempt)
    assert len(attempt.messages) < len(scenario.reference.messages)
