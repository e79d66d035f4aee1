"""A whole iteration and a validation, nonlinear steps included, on two very different data sets. All is seeded."""

import math
from collections import defaultdict
from functools import partial
from types import SimpleNamespace

import numpy as np
import pytest

from coded_kmeans.coding.group import GroupParameters
from coded_kmeans.coding.lagrange import get_code
from coded_kmeans.lloyd.layout import encode_centers, encode_rows
from coded_kmeans.planning.programs import build_program
from tests.privacy.slice_support import is_reply
from tests.slices.support import create_batch
from tests.support.audit import Recorder, classify_messages
from tests.support.protocol import ALL_FAULTS, NO_FAULTS, Network
from tests.support.randomness import IdealRandomness
from tests.support.scenarios import run_iteration, run_validation

GROUP = GroupParameters(5, 2, 0)
VALIDATION_GROUP = GroupParameters(3, 1, 0)
SAMPLE_COUNT = 150
FALSE_ALARM_PROBABILITY = 1e-7
DATA_SETS = [(0, (0, 0)), (3, (1, 2))]
"""The value of every row, and the centers. Labels, sums, counts and next centers all differ, and only one has ties."""


def record_iteration(data_set_index, key, group=GROUP, faults=NO_FAULTS, is_zeroed=False):
    value, centers = DATA_SETS[data_set_index]
    recorder = Recorder(IdealRandomness((data_set_index, key), is_zeroed=is_zeroed))
    rows = recorder.upload_shares(encode_rows, np.full((group.block_row_count, 1), value, np.uint64), group)
    centers = recorder.upload_shares(encode_centers, np.array(centers), group)
    return recorder, run_iteration(recorder, group, rows, centers, faults)


def record_validation(data_set_index, key, group=VALIDATION_GROUP, faults=NO_FAULTS, is_zeroed=False):
    recorder, row_count = (
        Recorder(IdealRandomness((data_set_index, key), is_zeroed=is_zeroed)),
        group.block_row_count - 1,
    )
    rows = recorder.upload_shares(encode_rows, np.full((row_count, 1), DATA_SETS[data_set_index][0], np.uint64), group)
    return recorder, run_validation(recorder, group, rows, row_count, faults)


def record_pass_with_stored_masks(data_set_index, key, group, faults):
    recorder, networks = Recorder(IdealRandomness((data_set_index, key))), [Network(group, 0, faults) for _ in range(2)]
    batch = create_batch(group, 3 * group.block_row_count, seed=data_set_index)
    batch.prepare_masks(SimpleNamespace(run=partial(recorder.run_attempt, networks[0])))
    networks[1].objects = batch.objects
    batch.check_results(recorder.run_attempt(networks[1], partial(build_program, task=batch.task)))
    return recorder, networks


def record_samples(sample_count, is_zeroed=False, record=record_iteration):
    """Return the executions of the first data set, followed by those of the second."""
    return [record(index, key, is_zeroed=is_zeroed)[0] for index in range(2) for key in range(sample_count)]


def list_observations(executions, coalition, group):
    """Yield (stage, bytes[execution, :]) for each received message and each interpolation of several of them.

    The interpolations are what a king, an owner, or the coalition with its pooled shares would decode.
    """
    fields, polynomials = classify_messages(executions), defaultdict(dict)
    for key, message in executions[0].messages.items():
        if message.receiver in coalition and message.payload:
            values = np.frombuffer(b"".join(other.messages[key].payload for other in executions), fields[key].dtype)
            yield message.stage, values.view(np.uint8).reshape(len(executions), -1)
            # A leader's frames of one step differ in their flags.
            tag = message.tag[:-1] + bytes([is_reply(message)]) if message.frame_header else message.tag
            context = key[0], tag, message.stage, fields[key], len(values)
            polynomials[*context, "from", message.sender][message.receiver] = values
            polynomials[*context, "to", message.receiver][message.sender] = values
    for (_, _, stage, field, *_), shares in polynomials.items():
        if len(shares) > 1:
            slots = get_code(field, group).decode(shares, len(shares) - 1)
            yield from ((stage, slot.view(np.uint8).reshape(len(executions), -1)) for slot in slots)


def compute_largest_distance(statistics):
    """Return the largest Kolmogorov-Smirnov distance between the two halves of statistics[execution, :]."""
    order = np.argsort(statistics, axis=0)
    is_step = np.diff(np.take_along_axis(statistics, order, axis=0), axis=0) != 0
    differences = np.cumsum(np.where(order < len(order) // 2, 1, -1), axis=0)[:-1]
    return np.abs(differences * is_step).max() / (len(order) // 2)


def find_distinguishable_stages(executions, coalition, group=GROUP):
    """Compare every bit, and the number of set bits and of zero bytes, of every observation."""
    distances, statistic_count = defaultdict(float), 0
    for stage, observed in list_observations(executions, coalition, group):
        bits = np.unpackbits(observed, axis=1)
        counts = np.column_stack([bits.sum(axis=1, dtype=int), (observed == 0).sum(axis=1)])
        first, second = (half.mean(axis=0) for half in np.split(bits, 2))
        distances[stage] = max(distances[stage], np.abs(first - second).max(), compute_largest_distance(counts))
        statistic_count += bits.shape[1] + counts.shape[1]
    # For two samples of size N from one distribution, P(distance > t) <= e * exp(-N t**2). Apply the union bound.
    threshold = math.sqrt(math.log(math.e * statistic_count / FALSE_ALARM_PROBABILITY) / (len(executions) // 2))
    assert threshold < 0.9
    return {stage for stage, distance in distances.items() if distance > threshold}


def test_only_more_than_t_workers_distinguish_the_data_sets():
    executions = record_samples(SAMPLE_COUNT)
    for coalition in [(0, 1), (2, 3), (0, 4)]:
        assert find_distinguishable_stages(executions, coalition) == set()
    assert "stored" in find_distinguishable_stages(executions, (0, 2, 4))


def test_zeroed_pads_are_detected_in_the_nonlinear_stages():
    assert {"open to binary", "argmin", "division"} <= find_distinguishable_stages(
        record_samples(50, is_zeroed=True), (2, 3)
    )


def test_validation_distinguishes_valid_data_sets_only_with_zeroed_pads():
    def find_stages(sample_count, is_zeroed):
        executions = record_samples(sample_count, is_zeroed, record_validation)
        return set().union(
            *(find_distinguishable_stages(executions, (worker,), VALIDATION_GROUP) for worker in range(3))
        )

    assert find_stages(100, is_zeroed=False) == set()
    assert "open to binary" in find_stages(40, is_zeroed=True)


@pytest.mark.parametrize("record", [record_iteration, record_validation, record_pass_with_stored_masks])
@pytest.mark.parametrize("group", [GroupParameters(3, 1, 0), GroupParameters(9, 2, 2, 2)], ids=["S0-E0", "S2-E2"])
def test_traffic_and_the_coordinators_view_depend_on_neither_data_nor_randomness(group, record):
    def record_metadata(data_set_index):
        recorder, networks = record(data_set_index, 0, group, ALL_FAULTS)
        assert recorder.randomness.seed_owners
        traffic = [(key, message.stage, len(message.payload)) for key, message in recorder.messages.items()]
        return traffic, [(network.reports, network.decisions) for network in networks]

    assert record_metadata(0) == record_metadata(1)
