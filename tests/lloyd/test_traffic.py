"""The predicted cost of an attempt, and the messages that a worker skips while it catches up."""

import asyncio
import itertools
from dataclasses import replace
from functools import partial

import numpy as np
import pytest
from msgspec import structs

from coded_kmeans.api.config import ClusterConfig
from coded_kmeans.api.tasks import AssignTask, PrepareTask, UpdateTask, ValidateTask
from coded_kmeans.circuits.tournament import build_argmin_circuit, plan_tournament
from coded_kmeans.coding.group import LANE_COUNT, GroupParameters
from coded_kmeans.fields.binary import BINARY_FIELD
from coded_kmeans.fields.prime import PRIME_FIELD
from coded_kmeans.lloyd.layout import ShareLayout
from coded_kmeans.lloyd.release import ReleaseRule
from coded_kmeans.mpc.masks import slicing
from coded_kmeans.mpc.masks.format import MaskFormat
from coded_kmeans.mpc.primitives.evaluator import evaluate_circuit
from coded_kmeans.mpc.primitives.stripes import FROM_KINGS, TO_KINGS
from coded_kmeans.mpc.runtime.session import HOP_BYTES, PREFIX_BYTES
from coded_kmeans.mpc.slices.anchors import CHECKSUM_STAGE
from coded_kmeans.mpc.slices.runner import PAD_STAGE
from coded_kmeans.planning.masks import plan_masks
from coded_kmeans.planning.programs import build_program
from coded_kmeans.planning.sizing import (
    choose_batch_block_limit,
    choose_batch_sizes,
    choose_segment_block_count,
)
from tests.slices.support import create_batch
from tests.support.protocol import Network, bind_function
from tests.support.randomness import IdealRandomness
from tests.support.sharing import embed_bits, open_shares, share_secrets
from tests.support.tasks import create_parameters

GROUP = GroupParameters(9, 2, 2)
DELAY_SECONDS = 10
MAIN_CLUSTER = ClusterConfig(
    cluster_id="",
    privacy_threshold=15,
    fault_threshold=15,
    group_size=150,
    group_count=2,
    worker_addresses=(),
    coordinator_addresses=(),
)
MAIN_LAYOUT = ShareLayout(
    MAIN_CLUSTER.group, structs.replace(create_parameters(64, 32, 16), expected_row_count=600_000_000)
)


def store_inputs(network, **inputs):
    network.objects = {name: dict(enumerate(map(bytes, shares))) for name, shares in inputs.items()}


def prepare_pass(network, block_count):
    """Store the inputs in `network`, and return the builder of the program."""
    group, generator = network.group, np.random.default_rng(0)
    rows = generator.integers(256, size=(group.slot_count, 3, block_count * LANE_COUNT))
    rows[:, -1] = 1
    centers = np.tile(generator.integers(256, size=(5, 2)), (group.slot_count, 1, 1))
    rows, centers = (share_secrets(PRIME_FIELD, group, group.degree, secrets, generator) for secrets in (rows, centers))
    store_inputs(network, rows=rows, centers=centers)
    task = AssignTask(create_parameters(5, 2, 8), ("rows",), block_count, "centers", True, True)
    return partial(build_program, task=task)


def prepare_update(network):
    size = network.group.size
    store_inputs(network, totals=np.ones((size, 8, 20), np.uint64), centers=np.ones((size, 8, 4), np.uint64))
    return partial(
        build_program,
        task=UpdateTask(
            create_parameters(8, 4, 8), 8, ("totals",), "centers", None, ReleaseRule(2, 256, holder_count=3)
        ),
    )


def prepare_stored_pass(network, is_compact):
    batch = create_batch(network.group, 200 * network.group.block_row_count, cluster_count=5)
    batch.prepare_masks(is_compact=is_compact)
    network.objects = batch.objects
    return partial(build_program, task=batch.task)


def prepare_validation(network):
    batch = create_batch(network.group, 200 * network.group.block_row_count)
    network.objects = batch.objects
    return partial(build_program, task=ValidateTask(batch.layout.parameters, ("rows",), (len(batch.rows),), ("copy",)))


def prepare_mask_task(_network, **format_options):
    return partial(build_program, task=PrepareTask(MaskFormat(17, 40, masks_per_object=2, **format_options), 4))


TASK_PREPARATIONS = {
    "pass": partial(prepare_pass, block_count=200),
    "stored_pass": partial(prepare_stored_pass, is_compact=False),
    "compact_pass": partial(prepare_stored_pass, is_compact=True),
    "preparation": partial(prepare_mask_task, label_unit_count=24),
    "compact_preparation": partial(prepare_mask_task, is_compact=True),
    "validation": prepare_validation,
    "update": prepare_update,
}


def count_consecutive_hops(messages):
    """All parts of the deal travel at once. So do all epochs, which have a deal and a check, runs and chunks."""
    steps = {(message.tag[:PREFIX_BYTES], message.frame_header.step) for message in messages if message.frame_header}
    tags = {
        (message.tag[:PREFIX_BYTES], message.tag[-1] > 0)
        for message in messages
        if not message.frame_header and message.stage not in ("deal", PAD_STAGE, CHECKSUM_STAGE)
    }
    return 1 + len(tags) + 2 * (len(steps) + len(dict(steps)))


@pytest.mark.parametrize(
    "group", [GroupParameters(4, 1, 1), GROUP, GroupParameters(24, 3, 3, 2)], ids=["n4-E0", "n9-E0", "n24-E2"]
)
@pytest.mark.parametrize("name", TASK_PREPARATIONS)
def test_predicted_cost_matches_the_messages(monkeypatch, group, name):
    monkeypatch.setattr(slicing, "MAXIMUM_MASK_UNITS", 128)  # The smaller groups need several epochs.
    network = Network(group)
    build_task_program = TASK_PREPARATIONS[name](network)
    cost = build_task_program(group).predict_cost()
    network.run(build_task_program)
    sizes = [len(message.payload) for message in network.messages if message.sender != message.receiver]
    assert sum(sizes) == pytest.approx(
        group.size * cost.sent_bytes, rel=0.03 if name in ("update", "validation") else 0.005
    )
    assert max(sizes) <= cost.largest_message_bytes
    assert count_consecutive_hops(network.messages) == cost.hop_count


def predict_main_job_cost(surplus_count, block_count, mask_plan=None):
    """Return the bytes per row and the hops of a pass. Larger batches trade hops for bytes."""
    group = GroupParameters(150, 15, 15, surplus_count)
    masks = (
        (tuple(map(str, range(mask_plan.count_batch_objects(block_count)))), mask_plan.mask_format) if mask_plan else ()
    )
    cost = build_program(
        group, AssignTask(MAIN_LAYOUT.parameters, (), block_count, "", True, True, *masks)
    ).predict_cost()
    return group.size * cost.sent_bytes / (block_count * group.block_row_count), cost.hop_count


def list_main_job_block_counts(block_limit):
    """Return the size of each batch that one of the two groups runs."""
    segment_block_count = choose_segment_block_count(MAIN_LAYOUT, block_limit)
    segment_count, remainder = divmod(MAIN_LAYOUT.count_blocks(300_000_000), segment_block_count)
    segments = [segment_block_count] * segment_count + [remainder]
    iterator = iter(segments)
    return [sum(itertools.islice(iterator, size)) for size in choose_batch_sizes(segments, block_limit)]


def test_predicted_cost_of_the_main_job():
    block_limit = choose_batch_block_limit(MAIN_CLUSTER, MAIN_LAYOUT.parameters)
    counts = list_main_job_block_counts(block_limit)
    mask_plan = plan_masks(MAIN_CLUSTER, MAIN_LAYOUT, block_limit, choose_segment_block_count(MAIN_LAYOUT, block_limit))
    unchecked_bytes, checked_bytes, masked_bytes = (
        np.average([predict_main_job_cost(surplus_count, count, plan)[0] for count in counts], weights=counts)
        for surplus_count, plan in [(0, None), (2, None), (2, mask_plan)]
    )
    assert checked_bytes <= min(1.05 * unchecked_bytes, 33_500)
    assert masked_bytes <= 16_200
    assert predict_main_job_cost(2, block_count=10**6 // 208)[1] <= 300


def run_with_late_worker(network, build_prompt_program, late_position):
    """Return the results and the messages after the deal. Every call uses the same randomness."""

    def build_delayed_program(group):
        program = build_prompt_program(group)
        first_operation = program.operations[0]

        async def run_delayed(session, step):
            await asyncio.sleep(DELAY_SECONDS * (session.position == late_position))
            return await first_operation.run(session, step)

        program.operations[0] = replace(first_operation, run=run_delayed)
        return program

    with IdealRandomness().patch_streams(0, network.positions):
        results = network.run(build_delayed_program)
    return results, [message for message in network.messages if message.stage != "deal"]


def list_steps(messages, hop, **position):
    """Return the step of each message of `hop` between two workers, of which the `sender` or `receiver` is given."""
    ((role, expected),) = position.items()
    return [
        message.tag[:-HOP_BYTES]
        for message in messages
        if (message.tag[-1], getattr(message, role)) == (hop, expected) and message.sender != message.receiver
    ]


@pytest.mark.parametrize("late_position", [0, 3, 8], ids=["first_hop_anchor", "second_hop_anchor", "not_a_dealer"])
def test_late_worker_skips_messages_and_obtains_identical_shares(late_position):
    generator, circuit = np.random.default_rng(0), build_argmin_circuit(8, 6, plan_tournament(8, 6, 2**20))
    secrets = embed_bits(generator.integers(2, size=(GROUP.slot_count, circuit.input_count, 20, LANE_COUNT)))
    inputs = share_secrets(BINARY_FIELD, GROUP, GROUP.degree, secrets, generator)
    build_evaluation = bind_function(partial(evaluate_circuit, circuit), inputs)
    expected_results, all_messages = run_with_late_worker(Network(GROUP), build_evaluation, None)
    results, messages = run_with_late_worker(Network(GROUP), build_evaluation, late_position)
    np.testing.assert_equal(results, expected_results)
    # A second-hop anchor gets no answers, so only in those steps it cannot know that the kings have finished.
    answered_steps = set(list_steps(messages, FROM_KINGS, receiver=late_position))
    assert answered_steps and answered_steps <= set(list_steps(all_messages, TO_KINGS, sender=late_position))
    assert answered_steps.isdisjoint(list_steps(messages, TO_KINGS, sender=late_position))
    late_count, prompt_count = (
        len(list_steps(each, FROM_KINGS, sender=late_position)) for each in (messages, all_messages)
    )
    assert late_count < prompt_count / 2


@pytest.mark.parametrize("late_position", [0, 8])
def test_late_worker_obtains_consistent_shares_of_a_pass(late_position):
    """Other workers lead than without the delay, so the polynomials differ and only the secrets are equal."""
    networks = {position: Network(GROUP) for position in (late_position, None)}
    runs = [
        run_with_late_worker(network, prepare_pass(network, 4), position)[0] for position, network in networks.items()
    ]
    assert len(runs[0]) == GROUP.size
    for name, field in [("labels", BINARY_FIELD), ("totals", PRIME_FIELD)]:
        actual, expected = (open_shares(field, GROUP, {key: run[key][name] for key in run}) for run in runs)
        np.testing.assert_array_equal(actual, expected)
