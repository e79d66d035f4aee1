"""Rank tests of an epoch's pads, each with a negative control. The whole input polynomials are secret."""

import contextlib
import itertools
from functools import partial
from types import SimpleNamespace

import msgspec
import numpy as np
import pytest

from coded_kmeans.coding.group import GroupParameters
from coded_kmeans.coding.lagrange import get_code
from coded_kmeans.fields.binary import BINARY_FIELD
from coded_kmeans.fields.field import LINE_BYTES
from coded_kmeans.fields.prime import PRIME_FIELD
from coded_kmeans.mpc.slices import pads
from coded_kmeans.mpc.slices.follower import Follower
from coded_kmeans.mpc.slices.messages import RunSchedule
from coded_kmeans.mpc.slices.pads import PadLayout, PadTable
from coded_kmeans.mpc.slices.primitives import reshare_slot_sum
from tests.privacy.slice_support import (
    Script,
    ScriptedAgreement,
    bind_slices,
    create_slice_inputs,
    is_reply,
    list_runs,
    measure_slice_leak,
    patch_agreement,
    reshare_each,
    reshare_product,
    set_pad_degree,
)
from tests.support.audit import RankTest, Recorder
from tests.support.protocol import Network
from tests.support.randomness import IdealRandomness
from tests.support.sharing import FIELDS

GROUP = GroupParameters(6, 2, 1)
"""The sets are (0, 1) and (2, 3). A first pad is from the second set, unless the leader belongs to it."""
PACKED_GROUP, SURPLUS_GROUP = GroupParameters(8, 2, 1), GroupParameters(8, 2, 1, 2)
LINE_SIZE = LINE_BYTES // PRIME_FIELD.dtype.itemsize
parametrize_fields = pytest.mark.parametrize("field", FIELDS, ids=lambda field: field.name)


def measure_leader_leak(field, coalition, runs=(), group=GROUP, **options):
    """Each colluder leads a slice. It gets its shares of the pads as seeds, which keeps its view small."""
    script = Script(runs or list_runs(*coalition), late_positions=coalition[: group.privacy_threshold])
    return measure_slice_leak(group, coalition, script, field=field, **options)


@pytest.mark.parametrize("coalition", list(itertools.combinations(range(GROUP.size), 2)), ids=str)
def test_no_coalition_learns_from_an_epoch_in_which_every_worker_leads(coalition):
    """An anchor's position differs from its index among the anchors."""
    assert measure_slice_leak(GROUP, coalition, Script(list_runs(*range(GROUP.size)), anchors=(1, 2, 3, 5))) == 0


@pytest.mark.parametrize(
    ("group", "coalition", "function"),
    [
        (PACKED_GROUP, (2, 7), reshare_product),
        (PACKED_GROUP, (0, 4), reshare_slot_sum),
        (SURPLUS_GROUP, (3, 6), reshare_product),
        (GroupParameters(8, 3, 1), (0, 4, 7), reshare_product),
        (GroupParameters(4, 1, 0), (3,), reshare_product),
    ],
    ids=["three_sets", "slot_sum", "E2", "T3", "odd_product_degree"],
)
def test_reshare_that_uses_the_pads_of_all_sets(group, coalition, function):
    count = (pads.count_anchor_sets(group) - 1) * LINE_SIZE + 1
    assert measure_leader_leak(PRIME_FIELD, coalition, group=group, function=function, count=count) == 0


def test_binary_reshare_of_more_than_one_transposed_word():
    group = GroupParameters(3, 1, 0)
    assert measure_leader_leak(BINARY_FIELD, (2,), list_runs(0, 2), group, count=9) == 0


def test_t_leaders_of_a_binary_reshare_learn_nothing():
    assert measure_leader_leak(BINARY_FIELD, (4, 5)) == 0


@pytest.mark.parametrize("coalition", [(0, 4, 5), (2, 4, 5), (2, 3, 5)], ids=["no_anchor", "one_anchor", "whole_set"])
def test_one_colluder_too_many(coalition):
    assert measure_leader_leak(PRIME_FIELD, coalition) > 0


@parametrize_fields
def test_anchor_learns_only_if_it_leads_with_the_pads_of_its_own_set(monkeypatch, field):
    class FirstSetAnchors(tuple):
        def index(self, _):
            return 0

    def skip_first_set(table, layout, slot_map, dealers, *arguments):
        initialize(table, layout, slot_map, FirstSetAnchors(dealers), *arguments)

    initialize = PadTable.__init__
    assert measure_leader_leak(field, (2, 3), list_runs(2)) == 0
    monkeypatch.setattr(PadTable, "__init__", skip_first_set)
    assert measure_leader_leak(field, (2,)) > 0


def change_pad_code(monkeypatch, compute_weights):
    """`compute_weights(code, anchors, leaders)` replaces the interpolation, and returns weights[leader, anchor]."""

    def get_changed_code(field, group):
        code = get_code(field, group)
        get_interpolation = partial(compute_weights, code)
        return SimpleNamespace(group=group, worker_points=code.worker_points, get_interpolation=get_interpolation)

    monkeypatch.setattr(pads, "get_code", get_changed_code)


def omit_last_anchor(code, anchors, leaders):
    return np.pad(code.get_interpolation(anchors[:-1], leaders), ((0, 0), (0, 1)))


@parametrize_fields
def test_pads_leak_only_if_they_omit_an_anchor(monkeypatch, field):
    assert measure_leader_leak(field, (2, 5), list_runs(5)) == 0
    change_pad_code(monkeypatch, omit_last_anchor)
    assert measure_leader_leak(field, (2, 5), list_runs(5)) > 0


@pytest.mark.parametrize(("dealers", "expected_anchors"), [((0, 2, 5), []), ((0, 2, 3, 5), [(0, 2, 3, 5)])])
def test_arbiter_agrees_on_an_epoch_only_if_all_sets_are_complete(monkeypatch, dealers, expected_anchors):
    def drop_other_deals(message):
        return message.payload if message.sender in dealers or list_anchors() else None

    def list_anchors():
        return [anchors for each in network.decisions for anchors in getattr(each, "agreed_epochs", {}).values()]

    monkeypatch.setattr("tests.support.protocol.TIMEOUT_SECONDS", 30)
    network = Network(GROUP)
    network.intercept_message = drop_other_deals
    with contextlib.nullcontext() if expected_anchors else pytest.raises(TimeoutError):
        network.run(bind_slices(reshare_product, create_slice_inputs(PRIME_FIELD, GROUP, (0,), 1, 1, 0)))
    assert list_anchors()[:1] == expected_anchors


def test_pads_leak_only_if_their_code_is_not_mds(monkeypatch):
    """The weights `(1, j + 1, j + 2)` use all anchors, and any two leaders' pads are independent. Three are not."""
    measure_leak = partial(measure_leader_leak, PRIME_FIELD, (0, 1, 6), group=GroupParameters(7, 3, 0))
    assert measure_leak() == 0
    change_pad_code(monkeypatch, lambda _, __, leaders: np.array([(1, j + 1, j + 2) for j in leaders], np.uint64))
    assert measure_leak() > 0


@parametrize_fields
def test_pads_leak_only_below_the_product_degree(monkeypatch, field):
    assert measure_leader_leak(field, (5,)) == 0
    set_pad_degree(monkeypatch, GROUP.product_degree - 1)
    assert measure_leader_leak(field, (5,)) > 0


@parametrize_fields
def test_two_steps_leak_only_if_they_share_their_pads(monkeypatch, field):
    def reserve_first_pads(layout, *arguments):
        return vars(layout).setdefault("first_pads", reserve_pads(layout, *arguments))

    reserve_pads = PadLayout.reserve_pads
    assert measure_leader_leak(field, (5,), function=reshare_each, count=2) == 0
    monkeypatch.setattr(PadLayout, "reserve_pads", reserve_first_pads)
    assert measure_leader_leak(field, (5,), function=reshare_each, count=2) > 0


def test_two_runs_of_one_leader_leak_only_if_they_share_their_epoch(monkeypatch):
    def start_with_first_tables(follower, tables, *arguments):
        start(follower, vars(follower._session).setdefault("first_tables", tables), *arguments)

    start = Follower.start
    assert measure_leader_leak(PRIME_FIELD, (5,), list_runs(5, 5)) == 0
    monkeypatch.setattr(Follower, "start", start_with_first_tables)
    assert measure_leader_leak(PRIME_FIELD, (5,), list_runs(5, 5)) > 0


def test_second_agreement_on_the_anchors_of_an_epoch_leaks():
    """Inputs and randomness are the same in both attempts, so only the change of the anchors can leak."""

    def measure_leak(*anchor_lists):
        def run_scenario(recorder, variant):
            inputs = create_slice_inputs(PRIME_FIELD, PACKED_GROUP, (0,), 1, LINE_SIZE + 1, variant)
            for anchors in anchor_lists:
                with patch_agreement(Script(list_runs(0), (0,), tuple(anchors))):
                    recorder.run_attempt(Network(PACKED_GROUP), bind_slices(reshare_product, inputs), None, "reused")

        return RankTest(run_scenario, (0,)).measure_leak(PRIME_FIELD)

    assert measure_leak(range(6), range(6)) == 0 < measure_leak(range(6), range(2, 8))


@pytest.mark.parametrize("name", ["opened_epochs", "agreed_epochs", "started_runs"])
def test_workers_refuse_a_repeated_epoch_or_run(monkeypatch, name):
    def repeat_decision(agreement):
        for decision in generate_decisions(agreement):
            yield decision
            if content := getattr(decision, name, None):
                yield msgspec.structs.replace(RunSchedule(decision.step, {}, {}, {}, ()), **{name: content})

    generate_decisions = ScriptedAgreement._generate_decisions
    monkeypatch.setattr(ScriptedAgreement, "_generate_decisions", repeat_decision)
    inputs = create_slice_inputs(PRIME_FIELD, GROUP, (0,), 1, 1, 0)
    with patch_agreement(Script(list_runs(5))), pytest.raises(Exception, match=r"twice|invalid state"):
        Network(GROUP).run(bind_slices(reshare_product, inputs))


def test_second_run_leaks_only_if_it_inherits_the_pads_of_the_first(monkeypatch):
    """Anchor 2 repeats the slice of worker 4, whose pad is from the anchor's set. Worker 5 leads another slice."""
    runs = ((0, 4, 0), (0, 2, 0), (0, 5, 1))
    assert measure_leader_leak(PRIME_FIELD, (2, 5), runs) == 0
    for name in ("add_pads", "subtract_mapped_pads"):
        use_pads = getattr(PadTable, name)

        def use_inherited_pads(table, leader, *arguments, use_pads=use_pads):
            return use_pads(table, 4 if leader == 2 else leader, *arguments)

        monkeypatch.setattr(PadTable, name, use_inherited_pads)
    assert measure_leader_leak(PRIME_FIELD, (2, 5), runs) > 0


def test_takeover_by_the_production_arbiter_reveals_nothing_to_both_leaders():
    """The first leader receives all replies, but its dealings are lost."""

    def run_scenario(recorder, variant, coalition):
        def drop_dealings(message):
            is_first_run = message.frame_header and message.frame_header.run_id == next(iter(list_started_runs()))
            return None if is_first_run and message.payload and not is_reply(message) else message.payload

        def list_started_runs():
            return dict(run for each in network.decisions for run in getattr(each, "started_runs", {}).items())

        network = Network(GROUP)
        network.intercept_message = drop_dealings
        inputs = create_slice_inputs(PRIME_FIELD, GROUP, coalition, 3, 2, variant)
        recorder.run_attempt(network, bind_slices(reshare_each, inputs))
        return tuple(run_id % GROUP.size for run_id, slice_index in list_started_runs().items() if not slice_index)

    leaders = run_scenario(Recorder(IdealRandomness()), 0, (0,))
    assert len(set(leaders)) == GROUP.privacy_threshold
    assert RankTest(partial(run_scenario, coalition=leaders), leaders).measure_leak(PRIME_FIELD) == 0


@pytest.mark.parametrize("function", [reshare_product, reshare_slot_sum])
def test_check_of_an_epoch_leaks_only_without_its_mask(monkeypatch, function):
    """The check sums the pads of all anchors, so the slice must use a whole row of them."""

    def add_unmasked_digests(table, mapped_pads, *arguments):
        mapped_pads[-1] = 0
        add_digests(table, mapped_pads, *arguments)

    group, add_digests = GroupParameters(4, 1, 1), PadTable._add_digests
    options = {"group": group, "function": function, "count": (pads.count_anchor_sets(group) - 1) * LINE_SIZE}
    assert measure_leader_leak(PRIME_FIELD, (0,), **options) == 0
    monkeypatch.setattr(PadTable, "_add_digests", add_unmasked_digests)
    assert measure_leader_leak(PRIME_FIELD, (0,), **options) > 0
