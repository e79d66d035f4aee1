"""Seed-derived shares, and negative controls in which a seed is used twice."""

from collections import defaultdict
from functools import partial
from unittest import mock

import numpy as np
import pytest

from coded_kmeans.coding.group import GroupParameters
from coded_kmeans.coding.lagrange import get_code
from coded_kmeans.fields.binary import BINARY_FIELD
from coded_kmeans.fields.prime import PRIME_FIELD
from coded_kmeans.fields.random import SEED_BYTES
from coded_kmeans.mpc.masks import slicing
from coded_kmeans.mpc.runtime import pads
from coded_kmeans.mpc.runtime.dealing import DealRound, Part
from coded_kmeans.mpc.runtime.session import Session
from coded_kmeans.mpc.slices.runner import PAD_STAGE
from coded_kmeans.worker.pair_keys import PairKeys
from tests.support import scenarios
from tests.support.audit import RankTest, record_execution
from tests.support.protocol import Network, bind_coroutine
from tests.support.sharing import FIELDS, sample_elements

GROUP = GroupParameters(6, 2, 1)
SMALL_GROUP = GroupParameters(4, 1, 1)


def share_seed_between_receivers(monkeypatch):
    """The second receiver of each dealing gets the seed of the first."""
    create_seed = PairKeys.create_seed

    def create_shared_seed(keys, plan, position, receiver, tag):
        receivers = vars(keys).setdefault("receivers", defaultdict(list))[tag]
        receivers.append(receiver)
        return create_seed(keys, plan, position, receivers[0] if len(receivers) == 2 else receiver, tag)

    monkeypatch.setattr(PairKeys, "create_seed", create_shared_seed)


def share_seeds_between_dealings(monkeypatch):
    create_seed = PairKeys.create_seed
    monkeypatch.setattr(PairKeys, "create_seed", lambda *arguments: create_seed(*arguments[:-1], tag=b""))


def list_steps(messages):
    return {message.frame_header[:2] for message in messages if message.frame_header}


def list_misused_seeds():
    """Return the seeds of a pass that are not in exactly one message, or that a third worker expands."""
    group, block_count = GROUP, 16

    def run_scenario(recorder, variant):
        rows, centers = np.zeros((group.size, 2, 4 * block_count), np.uint64), np.zeros((group.size, 2, 1), np.uint64)
        runner = scenarios.create_task_runner(recorder, group)
        runner.run_pass((runner.store_shares(rows),), runner.store_shares(centers))

    def record_challenge(session, step):
        stream = create_challenge_stream(session, step)
        challenge_seeds.add(stream.stream_id[0])
        return stream

    create_challenge_stream, challenge_seeds, seed_links = Session.create_challenge_stream, set(), defaultdict(list)
    with (
        mock.patch.object(Session, "create_challenge_stream", record_challenge),
        mock.patch.object(slicing, "MAXIMUM_MASK_UNITS", 8),
    ):
        execution = record_execution(run_scenario)
    seed_owners = execution.randomness.seed_owners
    for message in execution.messages.values():
        for seed in seed_owners:
            if seed in message.payload:
                seed_links[seed].append(message)
    # Every part of the deal and of the epochs, and every step of every run.
    seed_messages = [message for messages in seed_links.values() for message in messages]
    deal_tags = {message.tag for message in execution.messages.values() if message.stage == "deal"}
    assert deal_tags and deal_tags <= {message.tag for message in seed_messages}
    assert any(message.stage == PAD_STAGE for message in seed_messages)
    assert list_steps(seed_messages) == list_steps(execution.messages.values())
    assert len({run_id for run_id, _ in list_steps(seed_messages)}) > 1
    assert seed_links.keys() == seed_owners.keys() - challenge_seeds
    return [
        seed
        for seed, (message, *other_messages) in seed_links.items()
        if other_messages or not seed_owners[seed] <= {message.sender, message.receiver}
    ]


def test_every_seed_has_one_receiver_and_one_purpose():
    assert list_misused_seeds() == []


@pytest.mark.parametrize("plant_defect", [share_seed_between_receivers, share_seeds_between_dealings])
def test_repeated_seeds_are_found(monkeypatch, plant_defect):
    plant_defect(monkeypatch)
    assert list_misused_seeds()


@pytest.mark.parametrize("field", FIELDS, ids=lambda field: field.name)
@pytest.mark.parametrize("byte_count", [SEED_BYTES - 8, SEED_BYTES, SEED_BYTES + 8])
@pytest.mark.parametrize("late_positions", [(), (5,), (4, 0)], ids=str)
@pytest.mark.parametrize("group", [GROUP, GroupParameters(8, 2, 1, 2)], ids=["E0", "E2"])
@pytest.mark.parametrize(("is_product", "has_secrets"), [(False, True), (False, False), (True, False)])
def test_dealt_shares_have_the_full_degree(field, byte_count, late_positions, group, is_product, has_secrets):
    """Messages to late positions are dropped, so those derive their seeds."""
    code, degree, results = get_code(field, group), group.product_degree if is_product else group.degree, {}
    part = Part(field, byte_count // field.dtype.itemsize, degree, has_secrets)
    secrets = sample_elements(field, np.random.default_rng(0), group.slot_count, part.element_count)

    async def run_deal(session, step):
        deal_round = DealRound(session, step, late_positions)
        dealing = deal_round.deal(part, secrets if has_secrets else None)
        assert len(dealing.seeded_positions) == (group.privacy_threshold if has_secrets else degree + 1)
        assert set(late_positions) <= set(dealing.seeded_positions)
        for receiver, message in enumerate(dealing.messages):
            assert message.nbytes == (SEED_BYTES if receiver in dealing.seeded_positions else byte_count)
        session.send(step, 0, enumerate(dealing.messages))
        readers = await deal_round.receive_shares(0, dict.fromkeys(code.worker_points, part))
        results[session.position] = [np.concatenate([reader.read(1), reader.read()]) for reader in readers.values()]

    network = Network(group)
    network.intercept_message = lambda message: None if message.receiver in late_positions else message.payload
    network.run(bind_coroutine(run_deal))
    assert len(results) == group.size
    for dealer in code.worker_points:
        shares = {position: result[dealer] for position, result in results.items()}
        assert code.is_consistent(shares, degree)
        assert not code.is_consistent(shares, degree - 1)
        assert np.array_equal(code.decode(shares, degree), secrets) == has_secrets


@pytest.mark.parametrize("field", FIELDS, ids=lambda field: field.name)
def test_reshare_leaks_only_if_two_receivers_share_a_seed(monkeypatch, field):
    scenario = scenarios.create_reshare_scenario(field, SMALL_GROUP, (2,))
    assert RankTest(scenario, (2,)).measure_leak(field) == 0
    share_seed_between_receivers(monkeypatch)
    assert RankTest(scenario, (2,)).measure_leak(field) > 0


def test_two_fields_leak_only_if_they_share_seeds(monkeypatch):
    scenario = scenarios.create_reshare_sequence_scenario(SMALL_GROUP, (3,), [(field, 1) for field in FIELDS])
    rank_test = RankTest(scenario, (3,))
    assert rank_test.measure_field_leak(PRIME_FIELD) == rank_test.measure_target_field_leak(BINARY_FIELD) == 0
    share_seeds_between_dealings(monkeypatch)
    assert RankTest(scenario, (3,)).measure_target_field_leak(BINARY_FIELD) > 0


@pytest.mark.parametrize(
    "pool_types",
    [
        (pads.SelfDealtPadPool, pads.ExtractedPadPool),
        (pads.SelfDealtPadPool, type("Copy", (pads.SelfDealtPadPool,), {})),
    ],
    ids=["two_purposes", "two_parts_of_one_purpose"],
)
def test_two_pad_pools_leak_only_if_they_share_seeds(monkeypatch, pool_types):
    """Every worker publishes its inputs plus its shares of the pads of both pools."""
    reservations = [(pool_type, 5) for pool_type in pool_types * 3]
    scenario = scenarios.create_pad_scenario(
        PRIME_FIELD, SMALL_GROUP, (3,), SMALL_GROUP.product_degree, reservations=reservations
    )
    assert RankTest(scenario, (3,)).measure_leak(PRIME_FIELD) == 0
    share_seeds_between_dealings(monkeypatch)
    assert RankTest(scenario, (3,)).measure_leak(PRIME_FIELD) > 0


def test_conversion_leaks_only_if_two_receivers_share_a_seed(monkeypatch):
    """The colluder owns a pivot, which only the seed-derived free coordinate masks."""
    group = SMALL_GROUP
    coalition = scenarios.list_pivot_owners(PRIME_FIELD, group)[0][:1]
    options = {"source_field": PRIME_FIELD, "group": group, "coalition": coalition, "coordinate_units": 2}
    scenario = partial(scenarios.run_conversion, **options)
    rank_test = RankTest(scenario, coalition)
    assert rank_test.measure_field_leak(PRIME_FIELD) == rank_test.measure_target_field_leak(BINARY_FIELD) == 0
    share_seed_between_receivers(monkeypatch)
    assert RankTest(scenario, coalition).measure_field_leak(PRIME_FIELD) > 0
