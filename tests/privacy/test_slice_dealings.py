"""Rank tests of what leaders and anchors deal: their seeds and their digests.

The colluders are a whole set of anchors, so they know an honest leader's pads. Only its own seeds hide its slice.
"""

from functools import partial

import numpy as np
import pytest

from coded_kmeans.coding.group import GroupParameters
from coded_kmeans.fields.field import DIGEST_BYTES
from coded_kmeans.fields.prime import PRIME_FIELD
from coded_kmeans.lloyd.sums import list_slot_parts
from coded_kmeans.mpc.runtime.session import HOP_BYTES
from coded_kmeans.mpc.slices import primitives, runner
from coded_kmeans.mpc.slices.anchors import Epoch
from coded_kmeans.mpc.slices.leader import Leader
from coded_kmeans.mpc.slices.messages import HEADER
from tests.privacy.slice_support import Script, change_seed_tags, list_runs, measure_slice_leak, reshare_each
from tests.support.sharing import FIELDS

GROUP, COALITION, HONEST_LEADER = GroupParameters(6, 2, 1), (2, 3), 0
parametrize_fields = pytest.mark.parametrize("field", FIELDS, ids=lambda field: field.name)


def measure_dealing_leak(field=PRIME_FIELD, run_count=1, absent_positions=(5,), group=GROUP, **options):
    script = Script(list_runs(*[HONEST_LEADER] * run_count), COALITION, absent_positions=absent_positions)
    return measure_slice_leak(group, COALITION, script, field=field, **options)


@parametrize_fields
@pytest.mark.parametrize("absent_positions", [(), (5,), (2,)], ids=["nobody", "honest", "colluder"])
def test_dealing_leaks_only_if_one_of_its_free_shares_is_known(monkeypatch, field, absent_positions):
    """Fewer than T workers are absent. In the control, the leader publishes the seed of one honest worker."""

    def deal_with_a_known_seed(session, exchange, replies, create_seeds):
        def create_known_seeds(index):
            seeds = create_seeds(index)
            return seeds | {max(seeds.keys() - set(COALITION)): known_seed}

        known_seed = session.channel.create_seed(COALITION[0], b"")
        return [bytes(message) + known_seed for message in deal_answers(session, exchange, replies, create_known_seeds)]

    deal_answers = runner.deal_answers
    assert measure_dealing_leak(field, absent_positions=absent_positions) == 0
    # The leader may have given both seeds to the coalition, so repeat the audit with an honest seeded worker.
    monkeypatch.setattr(Leader, "choose_seeded_positions", lambda _: tuple(sorted([4, *(absent_positions or (5,))])))
    assert measure_dealing_leak(field, absent_positions=absent_positions) == 0
    monkeypatch.setattr(runner, "deal_answers", deal_with_a_known_seed)
    assert measure_dealing_leak(field, absent_positions=absent_positions) > 0


def test_leader_cannot_deal_with_fewer_than_t_seeds(monkeypatch):
    monkeypatch.setattr(Leader, "choose_seeded_positions", lambda _: (5,))
    with pytest.raises(ValueError, match="seeds has 1 entries"):
        measure_dealing_leak()


def test_dealing_with_more_than_t_absent_workers():
    assert measure_dealing_leak(group=GroupParameters(10, 2, 3), absent_positions=(3, 7, 8)) == 0


def ignore_header_field(monkeypatch, index):
    def clear_field(suffix):
        if len(suffix) != HEADER.size:
            return suffix
        return HEADER.pack(*(value * (position != index) for position, value in enumerate(HEADER.unpack(suffix))))

    change_seed_tags(monkeypatch, clear_field)


@parametrize_fields
def test_two_runs_leak_only_if_they_share_their_seeds(monkeypatch, field):
    assert measure_dealing_leak(field, run_count=2) == 0
    ignore_header_field(monkeypatch, 0)
    assert measure_dealing_leak(field, run_count=2) > 0


@parametrize_fields
def test_two_steps_leak_only_if_they_share_their_seeds(monkeypatch, field):
    assert measure_dealing_leak(field, function=reshare_each, count=2) == 0
    ignore_header_field(monkeypatch, 1)
    assert measure_dealing_leak(field, function=reshare_each, count=2) > 0


def test_hops_of_one_reshare_leak_only_if_they_share_their_seeds(monkeypatch):
    monkeypatch.setattr(primitives, "MAXIMUM_HOP_BYTES", 1)
    assert measure_dealing_leak(count=2) == 0
    ignore_header_field(monkeypatch, 1)
    assert measure_dealing_leak(count=2) > 0


def test_parts_of_a_reshare_leak_only_if_they_share_their_seeds(monkeypatch):
    group = GroupParameters(9, 2, 0)
    function = partial(primitives.reshare_in_parts, parts=list_slot_parts(group))
    assert measure_dealing_leak(group=group, absent_positions=(), function=function) == 0
    ignore_header_field(monkeypatch, 2)
    assert measure_dealing_leak(group=group, absent_positions=(), function=function) > 0


def share_seeds_between_hops(monkeypatch, indexes):
    """Give the dealings of an anchor with these `indexes`, counted over all its epochs, the same seeds."""
    hops = {}

    def change_suffix(suffix):
        return b"" if len(suffix) == HOP_BYTES and hops.setdefault(suffix, len(hops)) in indexes else suffix

    change_seed_tags(monkeypatch, change_suffix)


@pytest.mark.parametrize(
    ("indexes", "leaders"), [((0, 1), (4, 5)), ((0, 2), (5, 5))], ids=["pad_and_its_map", "two_epochs"]
)
def test_dealings_of_an_anchor_leak_only_if_they_share_their_seeds(monkeypatch, indexes, leaders):
    """Here the colluders lead, and the late workers are honest."""
    measure_leak = partial(measure_slice_leak, GROUP, (4, 5), Script(list_runs(*leaders), late_positions=(0, 1)))
    assert measure_leak() == 0
    share_seeds_between_hops(monkeypatch, indexes)
    assert measure_leak() > 0


def test_parts_of_a_mapped_pad_leak_only_if_they_share_their_seeds(monkeypatch):
    group = GroupParameters(5, 1, 0)
    function = partial(primitives.reshare_in_parts, parts=list_slot_parts(group))
    measure_leak = partial(measure_slice_leak, group, (4,), Script(list_runs(4), late_positions=(1,)), function)
    assert measure_leak() == 0
    share_seeds_between_hops(monkeypatch, (1, 2))
    assert measure_leak() > 0


@parametrize_fields
def test_dealing_leaks_only_with_a_digest_of_what_the_leader_decoded(monkeypatch, field):
    def append_digest(session, exchange, replies, create_seeds):
        (digest,) = field.compute_digests((replies.evaluate(),))
        messages = deal_answers(session, exchange, replies, create_seeds)
        return [bytes(message) + digest.to_bytes(DIGEST_BYTES, "little") for message in messages]

    deal_answers = runner.deal_answers
    assert measure_dealing_leak(field, count=2) == 0
    monkeypatch.setattr(runner, "deal_answers", append_digest)
    assert measure_dealing_leak(field, count=2) > 0


def test_audit_refuses_a_checksum_of_the_pads_of_another_worker(monkeypatch):
    def rotate_checksums(*arguments):
        dealings, checksums = generate_pads(*arguments)
        return dealings, np.roll(checksums, 1, axis=0)

    generate_pads = Epoch._generate_pads
    monkeypatch.setattr(Epoch, "_generate_pads", rotate_checksums)
    with pytest.raises(AssertionError, match="of no received message"):
        measure_dealing_leak()
