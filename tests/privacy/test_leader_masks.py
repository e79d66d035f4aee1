"""Rank tests of leader masks, in two parts that compose.

The stored epoch is linear, so the first part proves that a coalition's leaders have uniform, independent pads. The
second fixes what a leader opens in a preparation and in a later batch, as comparison_support.py describes.
"""

import functools
import math
from typing import NamedTuple

import numpy as np
import pytest

from coded_kmeans.circuits.comparators import RIPPLE, build_sign_circuit, list_pair_counts
from coded_kmeans.coding.group import LANE_COUNT, GroupParameters
from coded_kmeans.coding.lagrange import get_code
from coded_kmeans.coding.rmfe import EMBED
from coded_kmeans.fields.binary import BINARY_FIELD
from coded_kmeans.fields.prime import PRIME, PRIME_BITS, PRIME_FIELD
from coded_kmeans.mpc.masks import comparisons, leader_masks, leader_pads, leader_storage
from coded_kmeans.mpc.masks.format import MaskFormat
from coded_kmeans.mpc.masks.leader_masks import LeaderMasks
from coded_kmeans.mpc.runtime.pads import ExtractedPadPool
from coded_kmeans.mpc.runtime.program import Program, Sharing, concatenate
from coded_kmeans.mpc.slices.follower import Follower
from coded_kmeans.mpc.slices.leader_runs import OwnSliceReport, SingleEpochReport
from coded_kmeans.mpc.slices.pads import count_anchor_sets
from coded_kmeans.mpc.slices.primitives import open_and_retain, plan_retention
from coded_kmeans.mpc.slices.program import SliceProgram
from coded_kmeans.mpc.slices.runner import run_slices
from tests.masks.support import bind_preparation, collect_objects, prepare_objects
from tests.masks.test_comparisons import bind_tournament, check_tournament
from tests.privacy.comparison_support import embed_top_bits, omit_binary_checks, sample_constants, share_slots
from tests.privacy.slice_support import Script, is_reply, list_runs, patch_agreement, reshare_product
from tests.support.audit import RankTest
from tests.support.protocol import Input, Network, add_input, bind_function
from tests.support.sharing import extract_bits, open_shares

GROUP, PAIR_GROUP = GroupParameters(3, 1, 0), GroupParameters(5, 2, 0)
"""In PAIR_GROUP, workers 0 and 1 form the first set of anchors, and 2 and 3 the second. Worker 4 uses the second."""
EPOCH_FORMAT, FORMAT = (MaskFormat(1, width, serves_one_leader=True) for width in (1, 2))
WORD_BITS = FORMAT.stored_bit_count
TABLE_NAMES = leader_pads.LeaderPads._fields


class Setup(NamedTuple):
    """A tournament compares one value more than `mask_format` has units: 3 or 4, in two rounds."""

    group: GroupParameters
    coalition: tuple
    mask_format: MaskFormat


SINGLE_SETUP, PAIR_SETUP = Setup(GROUP, (0,), FORMAT), Setup(PAIR_GROUP, (0, 4), FORMAT)
PACKED_SETUP = Setup(GroupParameters(5, 1, 0), (0,), EPOCH_FORMAT)
ATTEMPTS = "preparation", "tournament"
parametrize_larger_setups = pytest.mark.parametrize("setup", [PAIR_SETUP, PACKED_SETUP], ids=["t_2", "two_slots"])


def create_secrets(group, coalition, name, shape, variant):
    """Return an Input[slice, unit, :] of what the pads of `name` hide. Those of products hide all but the slots."""
    secrets = np.random.default_rng([2, variant]).integers(16, size=(group.slot_count, *shape))
    if name == "word":
        return Input(share_slots(group, coalition, EMBED[secrets], variant), group.degree)
    degree = group.degree if name == "factors" else group.product_degree
    return Input(share_slots(group, coalition, secrets.astype(object) * (name == "factors"), variant, degree), degree)


def measure_epoch_leak(name, coalition, leaders, published_leader=None):
    """Each of `leaders` sees the whole polynomials of a slice's secrets plus its own pads of the table `name`.

    The replies to `published_leader` are part of the view.
    """
    group, field = PAIR_GROUP, BINARY_FIELD if name == "word" else PRIME_FIELD

    def open_pads(secrets):
        pads = leader_pads.combine_tables(leader_pads.deal_tables(secrets.program, EPOCH_FORMAT), EPOCH_FORMAT)
        program = SliceProgram(secrets.program, len(secrets), schedule="single epoch")
        own_pads = program.load_leader_row(getattr(pads, name)).reshape(1, -1)
        masked = program.load_rows(secrets)[0] + own_pads[:, : secrets.shape[-1]]
        open_and_retain(masked, plan_retention(program, 1, 1), lambda slots: slots, has_pads=False)
        return run_slices(program, [reshare_product(masked[:, :1] * 0)])

    def run_scenario(recorder, variant):
        secrets = create_secrets(group, coalition, name, (len(leaders), 1, 2), variant)
        recorder.run_attempt(network := Network(group), bind_function(open_pads, secrets))
        for message in network.messages:
            if is_reply(message) and message.receiver == published_leader:
                recorder.record_publication(message.payload, group.size)

    with patch_agreement(Script(list_runs(*leaders), coalition), SingleEpochReport), omit_binary_checks(field):
        return RankTest(run_scenario, (*coalition, group.size)).measure_field_leak(field)


@pytest.mark.parametrize("name", TABLE_NAMES)
def test_pads_of_t_leaders_hide_their_openings_beside_a_leader_with_dependent_pads(name):
    assert measure_epoch_leak(name, (0, 4), (0, 4, 1)) == 0


@pytest.mark.parametrize("name", ["factors", "word"])
def test_anchor_and_leader_learn_only_if_the_anchor_leads_with_its_own_set(monkeypatch, name):
    def skip_first_set(code, dealers):
        weights, skipped_sets = compute_pad_weights(code, dealers)
        weights[2, 1], skipped_sets[2] = (1, 0), 0
        return weights, skipped_sets

    assert measure_epoch_leak(name, (2, 4), (2, 4)) == 0
    compute_pad_weights = leader_pads.compute_pad_weights
    monkeypatch.setattr(leader_pads, "compute_pad_weights", skip_first_set)
    assert measure_epoch_leak(name, (2, 4), (2, 4)) > 0


def test_openings_of_a_further_leader_leak():
    """So its corrections can be neither repaired nor handed to the leader that takes over its slice."""
    assert measure_epoch_leak("factors", (0, 4), (0, 4, 1), published_leader=1) > 0


def derive_slots(values, leader):
    """Return factors[slot, :], word[slot, :] and `v`[slot, :], with which values[slot, value, lane] open constants."""
    rounds = []
    for index, pair_count in enumerate(list_pair_counts(values.shape[1])):
        left, right = (values[:, side : 2 * pair_count : 2].reshape(len(values), -1) for side in range(2))
        base, masked, opened_sign, difference, word_difference = sample_constants(8 * leader + index, 5, *left.shape)
        is_flipped = ((right < left) ^ (opened_sign % 2 == 1)).astype(object)
        a, product = (1 - 2 * is_flipped) * base**2 % PRIME, masked - (right - left) * FORMAT.scale
        code_output = (difference + product + (is_flipped << PRIME_BITS - 1)) % PRIME
        word = (code_output >> PRIME_BITS - WORD_BITS) - word_difference << PRIME_BITS - WORD_BITS
        inverses = PRIME_FIELD.invert(a.astype(np.uint64)).astype(object)
        rounds.append((a, product * inverses, word % 2**PRIME_BITS, code_output))
        values = np.hstack([np.minimum(left, right).reshape(len(values), pair_count, -1), values[:, 2 * pair_count :]])
    a, b, word, code_output = map(np.hstack, zip(*rounds, strict=True))
    return np.hstack([a, b]), embed_top_bits(word, WORD_BITS).reshape(len(word), -1), code_output


def create_tables(group, coalition, variant, leader_slots, part):
    """Return tables[worker, 1, anchor, :] that give the leader `coalition[i]` the slots `leader_slots[i]`.

    Every member skips the first set of anchors, whose tables are the same in all variants.
    """
    set_count, code = count_anchor_sets(group) - 1, get_code(part.field, group)
    rows = np.array([[np.resize(row, (set_count, part.element_count)) for row in slots] for slots in leader_slots])
    pads = share_slots(group, coalition, rows.transpose(1, 2, 0, 3), variant)
    first_rows = EMBED[np.ones_like(rows[:, :, 0])] if part.has_secrets else rows[:, :, 0] * 0 + 1
    tables = [share_slots(group, coalition, first_rows.swapaxes(0, 1), 0)]
    for index in range(set_count):
        anchors = tuple(range((index + 1) * len(coalition), (index + 2) * len(coalition)))
        weights = code.get_interpolation(coalition, anchors)
        tables.append(np.array([part.field.matmul(weights, each[index].copy(), bit_transposed=True) for each in pads]))
    return np.concatenate(tables, axis=1)[:, None]


def sample_zero_slots(batch, degree, shape):
    """Return polynomials that are uniform over those of `degree` whose slots are zero."""
    group, count = batch.group, math.prod(shape)
    width = -(-count // group.privacy_threshold)
    take_pads = batch.deal.reserve_pads(ExtractedPadPool, PRIME_FIELD, degree - group.slot_count, width)

    async def run(session, _):
        factor = math.prod(session.position - slot for slot in get_code(PRIME_FIELD, group).slot_points) % PRIME
        return [PRIME_FIELD.multiply(np.concatenate(take_pads().shares)[:count], factor).reshape(shape)]

    batch.add_operation(run, [], [output := Sharing(batch, PRIME_FIELD, degree, shape)])
    return output


@pytest.fixture
def measure_mask_leak(monkeypatch):
    """Every worker leads a run of a preparation and stores its object. `leaders` then lead a tournament each.

    The coalition has T members, so their pads determine those of every other leader, but for the first set of anchors.
    """
    monkeypatch.setattr(MaskFormat, "validate", lambda *_: None)
    deal_tables = leader_storage.deal_tables

    def patch_sources(setup, values, variant, code_degree):
        group, coalition, _ = setup
        *table_slots, code_outputs = zip(*(derive_slots(values, leader) for leader in coalition), strict=True)
        own_outputs = dict(zip(coalition, code_outputs, strict=True))
        slots = np.stack([own_outputs.get(leader, code_outputs[0]) for leader in range(group.size)], axis=1)

        def deal_derived_tables(batch, mask_format):
            create_table = functools.partial(create_tables, group, coalition, variant)
            factors, word = map(create_table, table_slots, mask_format.list_table_parts(group))
            return deal_tables(batch, mask_format)._replace(
                factors=add_input(batch, factors), word=add_input(batch, word)
            )

        def sample_derived_words(program, *_):
            batch = program.batch
            outputs = add_input(batch, share_slots(group, coalition, slots, variant))
            if code_degree > group.degree:
                outputs += sample_zero_slots(batch, code_degree, outputs.shape)
            words = np.stack([embed_top_bits(each, WORD_BITS) for each in slots.swapaxes(0, 1)], axis=1)
            return outputs, program.load_rows(add_input(batch, share_slots(group, coalition, words, variant)))[0]

        monkeypatch.setattr(leader_storage, "deal_tables", deal_derived_tables)
        monkeypatch.setattr(leader_masks, "sample_words", sample_derived_words)

    def measure(field, setup=SINGLE_SETUP, leaders=None, code_degree=None, is_exact=True, attempts=ATTEMPTS):
        """The view is that of `attempts`."""
        (group, coalition, mask_format), leaders = setup, leaders or setup.coalition
        build_preparation = bind_preparation(mask_format, 1)
        prepare_once = functools.cache(lambda _variant: Network(group).run(build_preparation))

        def run_scenario(recorder, variant):
            shape = group.slot_count, mask_format.count_units(group) + 1, LANE_COUNT
            values = np.random.default_rng([2, variant]).integers(2, size=shape).astype(object)
            patch_sources(setup, values, variant, code_degree or group.product_degree)
            is_recorded = "preparation" in attempts
            outputs = recorder.run_attempt(Network(group), build_preparation) if is_recorded else prepare_once(variant)
            if "tournament" in attempts:
                run_tournament(recorder, variant, values, collect_objects(outputs))

        def run_tournament(recorder, variant, values, objects):
            (network := Network(group)).objects = objects
            shares = share_slots(group, coalition, np.tile(values, len(leaders)), variant, group.product_degree)
            build_program = bind_tournament(Input(shares, group.product_degree), mask_format, objects, len(leaders), 1)
            outputs = {key: each["0"] for key, each in recorder.run_attempt(network, build_program).items()}
            bits = extract_bits(open_shares(BINARY_FIELD, group, outputs))
            assert not is_exact or (bits[:, 0] + 2 * bits[:, 1] == values.argmin(axis=1)[:, None]).all()

        with (
            patch_agreement(Script(list_runs(*range(group.size)), coalition), OwnSliceReport),
            patch_agreement(Script(list_runs(*leaders), coalition), SingleEpochReport),
            omit_binary_checks(field),
        ):
            return RankTest(run_scenario, coalition).measure_field_leak(field)

    return measure


@pytest.mark.parametrize(("field", "leaders"), [(PRIME_FIELD, (0, 1)), (BINARY_FIELD, (0,))], ids=["prime", "binary"])
def test_preparation_and_tournament_reveal_nothing_to_their_leader(measure_mask_leak, field, leaders):
    assert measure_mask_leak(field, leaders=leaders) == 0


@parametrize_larger_setups
def test_prime_messages_reveal_nothing_to_t_leaders_or_in_several_slots(measure_mask_leak, setup):
    assert measure_mask_leak(PRIME_FIELD, setup) == 0


@pytest.mark.parametrize("attempt", ATTEMPTS)
@parametrize_larger_setups
def test_binary_messages_reveal_nothing_to_t_leaders_or_in_several_slots(measure_mask_leak, setup, attempt):
    """Each bit of the pads costs an execution, so only the smallest group has both attempts in one view."""
    assert measure_mask_leak(BINARY_FIELD, setup, attempts=[attempt]) == 0


def test_preparation_leaks_with_a_code_output_of_the_stored_degree(measure_mask_leak):
    assert measure_mask_leak(PRIME_FIELD, code_degree=GROUP.degree) > 0


@parametrize_larger_setups
def test_preparation_leaks_if_the_code_output_lacks_the_top_coefficient(measure_mask_leak, setup):
    degree = setup.group.product_degree - 1
    assert measure_mask_leak(PRIME_FIELD, setup, code_degree=degree, attempts=["preparation"]) > 0


def test_stored_pad_that_two_leaders_use_leaks(monkeypatch, measure_mask_leak):
    def combine_with_first_pad(*arguments):
        pads = combine_tables(*arguments)
        return pads._replace(product_pads=pads.product_pads[[0] * PAIR_GROUP.size])

    combine_tables = leader_storage.combine_tables
    monkeypatch.setattr(leader_storage, "combine_tables", combine_with_first_pad)
    assert measure_mask_leak(PRIME_FIELD, PAIR_SETUP) > 0


def test_masked_difference_leaks_without_its_stored_pad(monkeypatch, measure_mask_leak):
    def compare_without_pad(masks, *arguments, **options):
        pads = masks.pads._replace(product_pads=masks.pads.product_pads * 0)
        return compare_values(masks._replace(pads=pads), *arguments, **options)

    compare_values = LeaderMasks.compare_values
    monkeypatch.setattr(LeaderMasks, "compare_values", compare_without_pad)
    assert measure_mask_leak(PRIME_FIELD) > 0


@pytest.mark.parametrize("setup", [SINGLE_SETUP, PAIR_SETUP, PACKED_SETUP], ids=["t_1", "t_2", "two_slots"])
def test_top_bit_leaks_without_the_pad_of_its_product(monkeypatch, measure_mask_leak, setup):
    def omit_pads(follower, exchange, shares):
        if exchange.stage == "minima":
            return BINARY_FIELD.multiply(shares, int(EMBED[15]))
        return add_pads(follower, exchange, shares)

    add_pads = Follower._add_pads
    monkeypatch.setattr(Follower, "_add_pads", omit_pads)
    assert measure_mask_leak(BINARY_FIELD, setup, attempts=["tournament"]) > 0


@pytest.mark.parametrize("first_run_length", [RIPPLE, 1], ids=["ripple", "shallow"])
def test_each_comparator_reveals_nothing(monkeypatch, measure_mask_leak, first_run_length):
    """At this width, a longer first run would give the ripple's gates."""
    layers = build_sign_circuit(WORD_BITS - 1, first_run_length).layers
    assert (max(layer.product_count for layer in layers) == 1) == (first_run_length == RIPPLE)
    monkeypatch.setattr(comparisons, "choose_first_run_length", lambda *_: first_run_length)
    assert measure_mask_leak(BINARY_FIELD) == 0


def test_gates_leak_without_their_pads(monkeypatch, measure_mask_leak):
    def omit_pads(follower, exchange, shares):
        return shares if exchange.stage == "argmin" else add_pads(follower, exchange, shares)

    add_pads = Follower._add_pads
    monkeypatch.setattr(Follower, "_add_pads", omit_pads)
    assert measure_mask_leak(BINARY_FIELD, is_exact=False) > 0


@pytest.mark.parametrize("step", [4, 5], ids=["middle_bit", "top_bit"])
def test_bit_of_the_opened_word_leaks_without_its_pad(monkeypatch, measure_mask_leak, step):
    """Steps 0 and 1 are in F_p, and step 3 multiplies only the guard bits, which are equal in all variants."""

    def omit_pads(follower, exchange, shares):
        if follower.step == step:
            assert (exchange.stage, exchange.reply.field) == ("corrections", BINARY_FIELD)
            return BINARY_FIELD.multiply(shares, int(EMBED[15]))
        return add_pads(follower, exchange, shares)

    add_pads = Follower._add_pads
    monkeypatch.setattr(Follower, "_add_pads", omit_pads)
    assert measure_mask_leak(BINARY_FIELD, attempts=["preparation"]) > 0


def test_sign_leaks_without_its_flip(monkeypatch, measure_mask_leak):
    def compare_without_flip(masks, *arguments, **options):
        word = concatenate([masks.pads.word[:-1], masks.pads.word[-1:] * 0])
        return compare_values(masks._replace(pads=masks.pads._replace(word=word)), *arguments, **options)

    compare_values = LeaderMasks.compare_values
    monkeypatch.setattr(LeaderMasks, "compare_values", compare_without_flip)
    assert measure_mask_leak(BINARY_FIELD, is_exact=False) > 0


def test_mask_that_serves_two_rounds_leaks(monkeypatch, measure_mask_leak):
    select_units = LeaderMasks.select_units
    monkeypatch.setattr(LeaderMasks, "select_units", lambda masks, start, stop: select_units(masks, 0, stop - start))
    assert measure_mask_leak(PRIME_FIELD) > 0


def measure_word_leak(coalition, leader):
    """Return what the binary messages of `sample_words`, with the adders, reveal of its values in F_p."""
    group = GroupParameters(4, 1, 0, 1)

    def sample_words(batch):
        program = SliceProgram(batch, 1)
        run_slices(program, [comparisons.sample_words(program, EPOCH_FORMAT, WORD_BITS)[1]])
        return batch

    def run_scenario(recorder, _variant):
        recorder.run_attempt(Network(group), lambda group: sample_words(Program(group)))

    with patch_agreement(Script(list_runs(leader), coalition[-1:])), omit_binary_checks(BINARY_FIELD):
        return RankTest(run_scenario, coalition).measure_target_field_leak(BINARY_FIELD)


def test_binary_messages_reveal_the_code_outputs_only_to_more_than_t_workers(monkeypatch):
    def select_wires(circuit, words):
        """Replace the adders, which only lengthen the executions. A slice needs one step with pads."""
        reshare_product(words[:1, :1] * 0)
        return words[: len(circuit.outputs)]

    assert measure_word_leak((3,), leader=1) == measure_word_leak((3,), leader=3) == 0
    monkeypatch.setattr(comparisons, "evaluate_circuit", select_wires)
    assert measure_word_leak((2, 3), leader=1) > 0


def test_workers_refuse_a_second_run_with_one_mask():
    group = GroupParameters(4, 1, 0, 1)
    with patch_agreement(Script(((0, 0, 0), (0, 1, 0))), OwnSliceReport), pytest.raises(RuntimeError, match="reuse"):
        prepare_objects(group, FORMAT, 1)
    objects = prepare_objects(group, FORMAT, 1)
    with patch_agreement(Script(list_runs(0, 0)), SingleEpochReport), pytest.raises(RuntimeError, match="reuse"):
        check_tournament(Network(group), FORMAT, objects, 2)
    with pytest.raises(ValueError, match="may lead several runs"):
        leader_storage.load_leader_masks(SliceProgram(Program(group), 1), FORMAT, list(objects), 1, False)
