"""Negative controls: each breaks one condition of the privacy argument, and the rank test must report a leak."""

import copy
import itertools
import os
from functools import partial
from unittest import mock

import numpy as np
import pytest

from coded_kmeans.coding.conversion_code import get_conversion_code
from coded_kmeans.coding.group import GroupParameters
from coded_kmeans.coding.lagrange import get_code
from coded_kmeans.fields.binary import BINARY_FIELD
from coded_kmeans.fields.prime import PRIME_FIELD
from coded_kmeans.fields.random import SEED_BYTES, RandomStream
from coded_kmeans.lloyd.layout import encode_rows
from coded_kmeans.mpc.conversion import to_binary
from coded_kmeans.mpc.conversion.pivot_agreement import PivotAgreement, PivotAssignment
from coded_kmeans.mpc.runtime import dealing
from coded_kmeans.mpc.runtime.pads import ExtractedPadPool
from coded_kmeans.mpc.runtime.session import ProtocolError
from tests.support import scenarios
from tests.support.audit import RankTest, Recorder
from tests.support.protocol import NO_FAULTS, Faults, Input, Network, bind_coroutine, bind_function
from tests.support.randomness import IdealRandomness
from tests.support.sharing import FIELDS

GROUP = GroupParameters(6, 2, 1)
PACKED_GROUP = GroupParameters(8, 2, 1)
SINGLE_COLLUDER_GROUP = GroupParameters(6, 1, 1)
SURPLUS_GROUP = GroupParameters(8, 2, 1, 2)
parametrize_fields = pytest.mark.parametrize("field", FIELDS, ids=lambda field: field.name)
parametrize_pad_kinds = pytest.mark.parametrize(
    ("is_transfer", "coalition"), [(False, (4, 5)), (True, (4, 5, 8, 9))], ids=["self_dealt", "extracted"]
)


def test_one_colluder_too_many_in_an_upload():
    def run_scenario(recorder, variant):
        recorder.upload_shares(encode_rows, np.array([[variant]], np.uint64), PACKED_GROUP)

    assert RankTest(run_scenario, (0, 3, 7)).measure_leak(PRIME_FIELD) == 1


@parametrize_fields
@pytest.mark.parametrize("group", [GroupParameters(4, 1, 0), GroupParameters(5, 1, 0, 2)], ids=["E0", "E2"])
def test_one_colluder_too_many_in_a_reshare(field, group):
    coalition = (0, 2)
    assert RankTest(scenarios.create_reshare_scenario(field, group, coalition), coalition).measure_leak(field) > 0


@pytest.mark.parametrize("group", [GROUP, SURPLUS_GROUP], ids=["E0", "E2"])
def test_one_colluder_too_many_in_a_receiving_group(group):
    coalition = (0, 1, *range(group.size + 1, group.size + 4))
    assert RankTest(scenarios.create_transfer_scenario(group, coalition), coalition).measure_leak(PRIME_FIELD) > 0


def test_one_colluder_too_many_in_a_repair():
    scenario = scenarios.create_repair_scenario(PRIME_FIELD, PACKED_GROUP, (0, 1, 2), targets=(5,))
    assert RankTest(scenario, (0, 1, 2)).measure_leak(PRIME_FIELD) > 0


@parametrize_fields
def test_one_colluder_too_many_in_a_conversion(field):
    scenario = partial(scenarios.run_conversion, source_field=field, group=SINGLE_COLLUDER_GROUP, coalition=(0, 1))
    assert RankTest(scenario, (0, 1)).measure_field_leak(field) > 0


@parametrize_fields
def test_zeroed_pads_in_a_reshare(field):
    scenario = scenarios.create_reshare_scenario(field, GROUP, (0, 3))
    assert RankTest(scenario, (0, 3), is_zeroed=True).measure_leak(field) > 0


def test_zeroed_pads_in_a_whole_iteration():
    scenario = scenarios.create_iteration_scenario(GroupParameters(3, 1, 0), (1,))
    assert RankTest(scenario, (1,), is_zeroed=True).measure_field_leak(PRIME_FIELD) > 0


@parametrize_pad_kinds
def test_reused_pads(is_transfer, coalition):
    scenario = scenarios.create_two_attempt_scenario(GROUP, coalition, [NO_FAULTS] * 2, True, "reused", is_transfer)
    assert RankTest(scenario, coalition).measure_leak(PRIME_FIELD) > 0


@parametrize_pad_kinds
def test_second_agreement_on_the_same_dealt_values(is_transfer, coalition):
    """Inputs and randomness are the same in both attempts, so only the change of the agreed dealers can leak."""

    def measure_leak(*stopped_positions):
        faults = [Faults(stopped_positions=frozenset({position})) for position in stopped_positions]
        scenario = scenarios.create_two_attempt_scenario(GROUP, coalition, faults, False, "reused", is_transfer)
        return RankTest(scenario, coalition).measure_leak(PRIME_FIELD)

    assert measure_leak(0, 0) == 0 < measure_leak(0, 3)


def test_same_pads_for_two_receiving_groups():
    coalition = (0, 1, 6, 7, 14, 15)
    scenario = scenarios.create_transfer_scenario(GROUP, coalition, randomness_scope="reused")
    assert RankTest(scenario, coalition).measure_leak(PRIME_FIELD) > 0


def test_count_opening_without_a_reshare():
    scenario = scenarios.create_count_scenario(PACKED_GROUP, (0, 1), is_reshared=False)
    assert RankTest(scenario, (0, 1)).measure_field_leak(PRIME_FIELD) > 0


@pytest.mark.parametrize(
    ("seed_receivers", "reuses_stream", "expected_dimensions"), [((1,), False, 0), ((1, 2), False, 2), ((1,), True, 1)]
)
@pytest.mark.parametrize(
    "create_seed", [lambda: os.urandom(SEED_BYTES), lambda: RandomStream().read(SEED_BYTES).tobytes()]
)
def test_seeded_streams(create_seed, seed_receivers, reuses_stream, expected_dimensions):
    """Worker 2 receives two masked values. It learns both if it gets the seed, and one if they share a stream."""

    def run_scenario(recorder, variant):
        async def send_masked_values(session, _):
            if session.position == 0:
                seed = create_seed()
                session.channel.send(b"seed", [(receiver, seed) for receiver in seed_receivers], "")
                stream = RandomStream(seed)
                for value in (variant, variant**2):
                    mask = PRIME_FIELD.sample(RandomStream(seed) if reuses_stream else stream, 1)
                    session.channel.send(b"value", [(2, PRIME_FIELD.add(mask, value).tobytes())], "")

        recorder.run_attempt(Network(GROUP), bind_coroutine(send_masked_values))

    assert RankTest(run_scenario, (2,)).measure_leak(PRIME_FIELD) == expected_dimensions


class ExponentIndexedPadPool(ExtractedPadPool):
    """Computes `pad_e = sum_i point_e**i * dealt_i`."""

    def __init__(self, code, degree):
        super().__init__(copy.copy(code), degree)
        self.code.vandermonde = code.vandermonde[: code.group.quorum].T


@parametrize_fields
def test_dealers_index_the_exponents(field):
    def measure_leak(pool_type):
        faults, reservations = Faults(stopped_positions=frozenset({5})), [(pool_type, GROUP.stripe_count)]
        scenario = scenarios.create_pad_scenario(field, GROUP, (0, 1), GROUP.degree, faults, reservations)
        return RankTest(scenario, (0, 1)).measure_leak(field)

    assert measure_leak(ExtractedPadPool) == 0 < measure_leak(ExponentIndexedPadPool)


def test_repair_pads_of_lower_degree():
    class LowerDegreePadPool(ExtractedPadPool):
        def __init__(self, code, degree):
            super().__init__(code, degree - 1)

    scenario = scenarios.create_repair_scenario(PRIME_FIELD, PACKED_GROUP, (3, 4), (5,), pool_type=LowerDegreePadPool)
    assert RankTest(scenario, (3, 4)).measure_leak(PRIME_FIELD) > 0


@parametrize_fields
def test_failed_pivot_goes_to_a_worker_with_another_role(monkeypatch, field):
    list_eligible_workers = PivotAgreement.list_eligible_workers
    colluder = scenarios.list_pivot_owners(field, SINGLE_COLLUDER_GROUP)[0][1]

    def list_only_the_colluder(agreement, instance, round_index, workers):
        return [colluder] if round_index else list_eligible_workers(agreement, instance, round_index, workers)

    monkeypatch.setattr(PivotAgreement, "list_eligible_workers", list_only_the_colluder)
    options = {"source_field": field, "group": SINGLE_COLLUDER_GROUP, "coalition": (colluder,), "reassigns_pivot": True}
    assert RankTest(partial(scenarios.run_conversion, **options), (colluder,)).measure_field_leak(field) > 0


@pytest.mark.parametrize(("source_field", "target_field"), [(PRIME_FIELD, BINARY_FIELD), (BINARY_FIELD, PRIME_FIELD)])
def test_coordinates_are_dealt_without_randomness(monkeypatch, source_field, target_field):
    deal = dealing.DealRound.deal

    def deal_with_public_seeds(deal_round, part, secrets=None):
        if secrets is None or part.field is not target_field:
            return deal(deal_round, part, secrets)
        with mock.patch.object(deal_round.session.channel, "create_seed", return_value=bytes(SEED_BYTES)):
            return deal(deal_round, part, secrets)

    scenario = partial(scenarios.run_conversion, source_field=source_field, group=SINGLE_COLLUDER_GROUP, coalition=(3,))
    assert RankTest(scenario, (3,)).measure_target_field_leak(target_field) == 0
    monkeypatch.setattr(dealing.DealRound, "deal", deal_with_public_seeds)
    assert RankTest(scenario, (3,)).measure_target_field_leak(target_field) > 0


def test_all_seeds_expand_to_one_stream(monkeypatch):
    class ConstantSeedStream(RandomStream):
        def __init__(self, seed):
            super().__init__(bytes(SEED_BYTES))

    monkeypatch.setattr(dealing, "RandomStream", ConstantSeedStream)
    scenario = scenarios.create_reshare_scenario(PRIME_FIELD, GROUP, (4, 5), stripe_words=5)
    assert RankTest(scenario, (4, 5)).measure_leak(PRIME_FIELD) > 0


def test_free_coordinates_of_a_lower_degree_than_the_values(monkeypatch):
    """The conversion refuses them, unless the values claim a degree that they exceed."""
    group, coalition = GroupParameters(4, 1, 0), (3,)
    direction_type = to_binary.Direction
    monkeypatch.setattr(to_binary, "Direction", lambda degree, *others: direction_type(degree - 1, *others))

    def run_scenario(recorder, variant, claimed_degree=group.product_degree - 1):
        shares = scenarios.create_inputs(PRIME_FIELD, group, coalition, group.product_degree, 48, variant)
        convert = partial(to_binary.convert_to_binary, bit_count=1)
        with pytest.raises(ProtocolError, match="inconsistent"):
            recorder.run_attempt(
                Network(group), bind_function(convert, Input(shares.reshape(group.size, -1, 4), claimed_degree))
            )

    assert RankTest(run_scenario, coalition).measure_field_leak(PRIME_FIELD) > 0
    with pytest.raises(ValueError, match="cannot mask"):
        run_scenario(Recorder(IdealRandomness()), 0, group.product_degree)


@pytest.mark.parametrize("takes_pads", [True, False], ids=["pads", "dealt_shares"])
def test_dealt_randomness_cannot_be_taken_twice(takes_pads):
    def reserve_randomness(program):
        part = dealing.Part(PRIME_FIELD, 1, GROUP.degree)
        contribution = program.deal.reserve_contribution(lambda deal_round: [deal_round.deal(part)], [part])
        take_pads = program.deal.reserve_pads(ExtractedPadPool, PRIME_FIELD, GROUP.degree, 1)
        return [take_pads if takes_pads else partial(contribution.take_shares, 0)]

    async def take_twice(session, _, take_randomness):
        assert take_randomness()
        with pytest.raises(RuntimeError):
            take_randomness()

    assert len(Network(GROUP).run(bind_coroutine(take_twice, reserve_randomness))) == GROUP.size


def decode_binary_pivots(group, code, variant, key):
    """Return what the owners in a conversion to F_p decode, as pivots[pivot, :]."""
    recorder = Recorder(IdealRandomness(key))
    network = scenarios.run_conversion(recorder, variant, BINARY_FIELD, group, (), coordinate_units=4, code=code)
    (owners,) = [decision.owners for decision in network.decisions if isinstance(decision, PivotAssignment)]
    openings = [each for each in network.messages if each.stage == "convert to prime" and each.tag[-1] == 0]
    columns = {}
    for owner in set(owners):
        shares = {message.sender: message.payload for message in openings if message.receiver == owner}
        secrets = get_code(BINARY_FIELD, group).decode(shares, group.degree)
        columns[owner] = iter(np.hsplit(secrets, owners.count(owner)))
    return [next(columns[owner]).ravel() for owner in owners]


def test_conversion_to_prime_with_the_code_for_the_prime_field():
    """Two owners find a function of the inputs. The group must have 16 workers, too many for a `RankTest`."""
    group = GroupParameters(16, 2, 0)

    def list_leaking_pairs(code):
        first, resampled, other_inputs = (decode_binary_pivots(group, code, *case) for case in [(0, 0), (0, 1), (1, 0)])
        return [
            (left, right)
            for left, right in itertools.combinations(range(len(first)), 2)
            if np.array_equal(first[left] ^ first[right], resampled[left] ^ resampled[right])
            and not np.array_equal(first[left] ^ first[right], other_inputs[left] ^ other_inputs[right])
        ]

    assert list_leaking_pairs(None) == []
    assert list_leaking_pairs(get_conversion_code(group, is_prime=True))
