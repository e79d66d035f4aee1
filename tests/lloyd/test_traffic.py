"""The predicted cost of an attempt, and the messages that a worker skips while it catches up."""

import asyncio
from functools import partial

import numpy as np
import pytest

from coded_kmeans.circuits.library import build_argmin_circuit
from coded_kmeans.coding.group import LANE_COUNT, GroupParameters
from coded_kmeans.fields.binary import BINARY_FIELD
from coded_kmeans.fields.prime import PRIME_FIELD
from coded_kmeans.lloyd.assignment import AssignmentPass
from coded_kmeans.lloyd.parameters import JobParameters
from coded_kmeans.lloyd.update import CenterUpdate
from coded_kmeans.mpc.evaluator import CircuitEvaluation
from coded_kmeans.mpc.preprocessing import Preprocessing
from coded_kmeans.mpc.stripes import FROM_KINGS, TO_KINGS
from tests.support.protocol import Network, bind_operation
from tests.support.randomness import IdealRandomness
from tests.support.sharing import embed_bits, open_shares, share_secrets

GROUP = GroupParameters(9, 2, 2)
DELAY_SECONDS = 10


def create_parameters(cluster_count, feature_count, precision_bits):
    return JobParameters(
        cluster_count=cluster_count,
        iteration_count=1,
        precision_bits=precision_bits,
        lower_bounds=(0.0,) * feature_count,
        upper_bounds=(1.0,) * feature_count,
    )


def predict_cost(group, build_program):
    preprocessing = Preprocessing(group)
    build_program(preprocessing)
    return preprocessing.predict_cost()


def bind_pass(group, block_count):
    generator = np.random.default_rng(0)
    rows = generator.integers(256, size=(group.slot_count, 3, block_count * LANE_COUNT))
    rows[:, -1] = 1
    centers = np.tile(generator.integers(256, size=(5, 2)), (group.slot_count, 1, 1))
    inputs = [share_secrets(PRIME_FIELD, group, group.degree, secrets, generator) for secrets in (rows, centers)]
    build = partial(AssignmentPass, parameters=create_parameters(5, 2, 8), block_count=block_count, needs_totals=True)
    return bind_operation(build, *inputs)


def bind_update(group):
    totals, centers = np.ones((group.size, 8, 5), np.uint64), np.ones((group.size, 8, 4), np.uint64)
    return bind_operation(partial(CenterUpdate, parameters=create_parameters(8, 4, 8), row_count=8), totals, centers)


@pytest.mark.parametrize("group", [GROUP, GroupParameters(24, 3, 3)], ids=["n9", "n24"])
@pytest.mark.parametrize("bind_program", [partial(bind_pass, block_count=200), bind_update], ids=["pass", "update"])
def test_predicted_cost_matches_the_messages(group, bind_program):
    network, cost = Network(group), predict_cost(group, bind_program(group))
    network.run(bind_program(group))
    sizes = [len(message.payload) for message in network.messages if message.sender != message.receiver]
    assert sum(sizes) == pytest.approx(group.size * cost.sent_bytes, rel=0.03)
    assert max(sizes) <= cost.largest_message_bytes
    assert len({message.tag for message in network.messages if message.stage != "deal"}) + 1 == cost.hop_count


def test_predicted_cost_of_the_main_job():
    group, block_count = GroupParameters(150, 15, 15), 2**15
    build = partial(
        AssignmentPass, parameters=create_parameters(64, 32, 16), block_count=block_count, needs_totals=True
    )
    cost = predict_cost(group, build)
    assert cost.hop_count <= 250
    assert group.size * cost.sent_bytes / (block_count * group.block_row_count) <= 46_000


def run_with_late_worker(build_program, late_position):
    """Return the results and the messages after the deal. Every call uses the same randomness."""

    def build_delayed_program(preprocessing):
        program = build_program(preprocessing)

        async def run_delayed(session):
            await asyncio.sleep(DELAY_SECONDS * (session.position == late_position))
            return await program(session)

        return run_delayed

    network = Network(GROUP)
    with IdealRandomness().patch_streams(0, network.positions):
        results = network.run(build_delayed_program)
    return results, [message for message in network.messages if message.stage != "deal"]


def count_messages(messages, sender, hop):
    return sum(message.sender == sender and message.tag[-1] == hop for message in messages)


@pytest.mark.parametrize("late_position", [0, 3, 8], ids=["first_hop_anchor", "second_hop_anchor", "not_a_dealer"])
def test_late_worker_skips_messages_and_obtains_identical_shares(late_position):
    generator, circuit = np.random.default_rng(0), build_argmin_circuit(8, 6)
    secrets = embed_bits(generator.integers(2, size=(GROUP.slot_count, circuit.input_count, 20, LANE_COUNT)))
    inputs = share_secrets(BINARY_FIELD, GROUP, GROUP.degree, secrets, generator)
    build_program = bind_operation(partial(CircuitEvaluation, circuit=circuit, width=20), inputs)
    expected_results, all_messages = run_with_late_worker(build_program, None)
    results, messages = run_with_late_worker(build_program, late_position)
    np.testing.assert_equal(results, expected_results)
    for hop in (TO_KINGS, FROM_KINGS):
        assert count_messages(messages, late_position, hop) < count_messages(all_messages, late_position, hop) / 2


@pytest.mark.parametrize("late_position", [0, 8])
def test_late_worker_obtains_consistent_shares_of_a_pass(late_position):
    """Other workers own the pivots than without the delay, so the polynomials differ and only the secrets are equal."""
    runs = [run_with_late_worker(bind_pass(GROUP, 4), position)[0] for position in (late_position, None)]
    assert len(runs[0]) == GROUP.size
    for index, field in enumerate([BINARY_FIELD, PRIME_FIELD]):
        actual, expected = (open_shares(field, GROUP, {key: run[key][index] for key in run}) for run in runs)
        np.testing.assert_array_equal(actual, expected)
