"""Dealings that are large enough to be sent as seeds, and negative controls in which a seed is used twice."""

from collections import defaultdict
from functools import partial
from types import SimpleNamespace

import numpy as np
import pytest

from coded_kmeans.coding.group import GroupParameters
from coded_kmeans.coding.lagrange import get_code
from coded_kmeans.fields.binary import BINARY_FIELD
from coded_kmeans.fields.prime import PRIME_FIELD
from coded_kmeans.fields.random import SEED_BYTES, RandomStream
from coded_kmeans.lloyd.assignment import AssignmentPass
from coded_kmeans.mpc import coordinates, pads
from coded_kmeans.mpc.dealing import Part, deal_uniform_polynomials
from tests.support import scenarios
from tests.support.audit import RankTest, record_execution
from tests.support.protocol import Network, bind_operation
from tests.support.scenarios import SEEDED_STRIPE_WORDS
from tests.support.sharing import FIELDS

GROUP = GroupParameters(6, 2, 1)
SMALL_GROUP = GroupParameters(4, 1, 1)


def create_rank_test(scenario, coalition):
    rank_test = RankTest(scenario, coalition)
    assert rank_test.uses_seeds
    return rank_test


def patch_seeds(monkeypatch, choose_seeds):
    """Every dealer uses `choose_seeds(stream, fresh_seeds[receiver, :])`."""

    def deal_with_chosen_seeds(code, part, dealer, stream):
        def read_seeds(byte_count):
            return choose_seeds(stream, stream.read(byte_count).reshape(-1, SEED_BYTES)).ravel()

        source = SimpleNamespace(read=read_seeds) if part.seed_count else stream
        return deal_uniform_polynomials(code, part, dealer, source)

    for module in (pads, coordinates):
        monkeypatch.setattr(module, "deal_uniform_polynomials", deal_with_chosen_seeds)


def repeat_first_seed(stream, seeds):
    return np.vstack([seeds[0], seeds[:-1]])


def repeat_first_dealing(stream, seeds):
    return vars(stream).setdefault("first_seeds", seeds)


def list_misused_seeds():
    """Return the seeds of a pass that are not in exactly one message, or that a third worker expands."""
    group, block_count = GROUP, 16

    def run_scenario(recorder, variant):
        rows, centers = np.zeros((group.size, 2, 4 * block_count), np.uint64), np.zeros((group.size, 2, 1), np.uint64)
        build = partial(AssignmentPass, parameters=scenarios.PARAMETERS, block_count=block_count, needs_totals=True)
        recorder.run_attempt(Network(group), bind_operation(build, rows, centers))

    execution, seed_links = record_execution(run_scenario), defaultdict(list)
    seed_owners = execution.randomness.seed_owners
    for message in execution.messages.values():
        for seed in seed_owners:
            if seed in message.payload:
                seed_links[seed].append(message)
    # The pad pools of both fields, and the free coordinates of the conversion to binary.
    assert len({message.tag for messages in seed_links.values() for message in messages}) == 3
    return [
        seed
        for seed, (message, *other_messages) in seed_links.items()
        if other_messages or not seed_owners[seed] <= {message.sender, message.receiver}
    ]


def test_every_seed_has_one_receiver_and_one_purpose():
    assert list_misused_seeds() == []


@pytest.mark.parametrize("choose_seeds", [repeat_first_seed, repeat_first_dealing])
def test_repeated_seeds_are_found(monkeypatch, choose_seeds):
    patch_seeds(monkeypatch, choose_seeds)
    assert list_misused_seeds()


@pytest.mark.parametrize("field", FIELDS, ids=lambda field: field.name)
@pytest.mark.parametrize("byte_count", [SEED_BYTES - 8, SEED_BYTES, SEED_BYTES + 8])
@pytest.mark.parametrize("degree", [GROUP.degree, GROUP.quorum - 1])
def test_shares_around_the_seed_size_have_the_full_degree(field, byte_count, degree):
    code, part = get_code(field, GROUP), Part(field, byte_count // field.dtype.itemsize, degree)
    dealing = deal_uniform_polynomials(code, part, 4, RandomStream(bytes(SEED_BYTES)))
    payloads = [message.tobytes() for message in dealing.messages]
    assert sum(len(payload) != byte_count for payload in payloads) == (degree + 1) * (byte_count > SEED_BYTES)
    shares = dict(enumerate(map(part.expand_message, payloads)))
    assert code.is_consistent(shares, degree)
    assert not code.is_consistent(shares, degree - 1)


@pytest.mark.parametrize("field", FIELDS, ids=lambda field: field.name)
def test_reshare_leaks_only_if_two_receivers_share_a_seed(monkeypatch, field):
    scenario = scenarios.create_reshare_sequence_scenario(
        SMALL_GROUP, (2,), [(field, 1)], [(field, SEEDED_STRIPE_WORDS)]
    )
    assert create_rank_test(scenario, (2,)).measure_leak(field) == 0
    patch_seeds(monkeypatch, repeat_first_seed)
    assert create_rank_test(scenario, (2,)).measure_leak(field) > 0


def test_two_fields_leak_only_if_they_share_seeds(monkeypatch):
    reshares = [[(field, stripe_words) for field in FIELDS] for stripe_words in (1, SEEDED_STRIPE_WORDS)]
    scenario = scenarios.create_reshare_sequence_scenario(SMALL_GROUP, (3,), *reshares)
    rank_test = create_rank_test(scenario, (3,))
    assert rank_test.measure_field_leak(PRIME_FIELD) == rank_test.measure_target_field_leak(BINARY_FIELD) == 0
    patch_seeds(monkeypatch, repeat_first_dealing)
    assert create_rank_test(scenario, (3,)).measure_target_field_leak(BINARY_FIELD) > 0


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
    group, coalition, width = SMALL_GROUP, (3,), SEEDED_STRIPE_WORDS
    degree = group.quorum - 1

    def run_scenario(recorder, variant):
        shares = scenarios.create_inputs(PRIME_FIELD, group, coalition, degree, 6 * width, variant)

        def build_program(preprocessing):
            take_pads = [preprocessing.reserve_pads(kind, PRIME_FIELD, degree, width) for kind in pool_types * 3]
            return partial(scenarios.publish_masked_shares, PRIME_FIELD, coalition, shares, take_pads)

        recorder.run_attempt(Network(group), build_program)

    assert create_rank_test(run_scenario, coalition).measure_leak(PRIME_FIELD) == 0
    patch_seeds(monkeypatch, repeat_first_dealing)
    assert create_rank_test(run_scenario, coalition).measure_leak(PRIME_FIELD) > 0


def test_conversion_leaks_only_if_two_receivers_share_a_seed(monkeypatch):
    """The colluder owns a pivot, which only the seed-derived free coordinate masks."""
    group = SMALL_GROUP
    coalition = scenarios.list_pivot_owners(PRIME_FIELD, group)[0][:1]
    options = {"source_field": PRIME_FIELD, "group": group, "coalition": coalition, "coordinate_units": 2}
    scenario = partial(scenarios.run_conversion, **options)
    rank_test = create_rank_test(scenario, coalition)
    assert rank_test.measure_field_leak(PRIME_FIELD) == rank_test.measure_target_field_leak(BINARY_FIELD) == 0
    patch_seeds(monkeypatch, repeat_first_seed)
    assert create_rank_test(scenario, coalition).measure_field_leak(PRIME_FIELD) > 0
