"""Rank tests of masks. The view is all that a coalition receives in their preparation and in their use.

Openings count as public: the observer at position n receives all their replies.
"""

import functools

import numpy as np
import pytest

from coded_kmeans.api.tasks import PrepareTask
from coded_kmeans.coding.conversion_code import ConversionCode, get_conversion_code
from coded_kmeans.coding.group import LANE_COUNT, GroupParameters
from coded_kmeans.coding.rmfe import EMBED, EXTRACT, ONES
from coded_kmeans.fields.binary import BINARY_FIELD
from coded_kmeans.fields.prime import PRIME_FIELD
from coded_kmeans.fields.random import RandomStream
from coded_kmeans.mpc.conversion import owners
from coded_kmeans.mpc.conversion.owners import CoordinateDealer
from coded_kmeans.mpc.conversion.to_prime import create_prime_direction
from coded_kmeans.mpc.masks import encoding, labels, packing, storage, values
from coded_kmeans.mpc.masks.coordinates import MaskCoordinates
from coded_kmeans.mpc.masks.format import MaskFormat
from coded_kmeans.mpc.primitives import opening
from coded_kmeans.mpc.runtime.dealing import Contribution
from coded_kmeans.mpc.runtime.pads import ExtractedPadPool
from coded_kmeans.mpc.runtime.program import Program
from coded_kmeans.mpc.slices.follower import Follower
from coded_kmeans.mpc.slices.primitives import open_and_translate, reshare
from coded_kmeans.mpc.slices.program import SliceProgram
from coded_kmeans.planning.programs import build_program
from tests.masks import support
from tests.masks.support import collect_objects
from tests.privacy.slice_support import (
    Script,
    bind_slices,
    is_reply,
    list_runs,
    patch_agreement,
    reshare_product,
    skip_mask_circuits,
)
from tests.support.audit import RankTest
from tests.support.protocol import Input, Network, bind_function
from tests.support.scenarios import create_inputs

GROUP, FORMAT = GroupParameters(4, 1, 1), MaskFormat(1, 1)
SEEDED_GROUP, PAIR_GROUP = GroupParameters(3, 1, 0), GroupParameters(5, 2, 0)
"""In these two, every share of a coordinate comes from a seed."""
parametrize_storage = pytest.mark.parametrize("is_stored", [False, True], ids=["computed", "stored"])


@pytest.fixture(autouse=True)
def skip_circuits(monkeypatch):
    skip_mask_circuits(monkeypatch)


def prepare_objects(recorder, group, mask_format, mask_count):
    task = PrepareTask(mask_format, mask_format.count_objects(mask_count))
    slice_count = task.object_count * mask_format.masks_per_object * (1 if group.surplus_count else 2)
    with patch_agreement(Script(list_runs(*[1] * slice_count), (group.size - 1,))):
        return collect_objects(recorder.run_attempt(Network(group), functools.partial(build_program, task=task)))


def run_public_opening(recorder, group, script, function, inputs, objects):
    network = Network(group)
    network.objects = objects
    with patch_agreement(script):
        recorder.run_attempt(network, bind_slices(function, inputs))
    replies = [each for each in network.messages if is_reply(each) and each.stage.endswith(("to binary", "to prime"))]
    assert len(replies) == len(script.runs) * group.size
    for reply in replies:
        recorder.record_publication(reply.payload, group.size)


def measure_opening_leak(
    group,
    coalition,
    runs=((0, 1, 0),),
    is_stored=True,
    use_count=1,
    mask_count=1,
    mask_format=FORMAT,
    compute_scaled=None,
):
    """The whole polynomials of the values are secret. `compute_scaled` makes them of twice as many of degree D."""
    script, size = Script(runs, coalition[:1]), mask_count * mask_format.count_units(group) * LANE_COUNT
    degree, size = (group.degree, 2 * size) if compute_scaled else (group.product_degree, size)

    def run_scenario(recorder, variant):
        def convert_values(inputs):
            if is_stored:
                masks, _ = storage.load_stored_masks(inputs.program, mask_format, list(objects), mask_count, False)
            else:
                masks = values.compute_value_masks(inputs.program, mask_format)
            return support.convert_with_value_masks(compute_scaled(inputs) if compute_scaled else inputs, masks)

        objects = prepare_objects(recorder, group, mask_format, script.slice_count * mask_count) if is_stored else {}
        for index in range(use_count * variant, use_count * (variant + 1)):
            shares = create_inputs(PRIME_FIELD, group, coalition, degree, script.slice_count * size, index)
            inputs = Input(shares.reshape(group.size, -1, size), degree)
            run_public_opening(recorder, group, script, convert_values, inputs, objects)

    return RankTest(run_scenario, (*coalition, group.size)).measure_field_leak(PRIME_FIELD)


@parametrize_storage
@pytest.mark.parametrize(
    ("group", "coalition"),
    [(GroupParameters(4, 1, 0), (0,)), (PAIR_GROUP, (0, 4)), (GroupParameters(5, 1, 0, 2), (1,))],
    ids=["odd_product_degree", "T2", "E2"],
)
def test_opened_values_reveal_nothing(group, coalition, is_stored):
    """The coalition deals coordinates of both masks, and leads slices."""
    assert measure_opening_leak(group, coalition, list_runs(coalition[0], 2), is_stored) == 0


def test_several_masks_per_slice_and_per_object_reveal_nothing():
    """The slices share an object, and two masks of the last object are discarded."""
    mask_format = MaskFormat(1, 1, masks_per_object=3)
    assert measure_opening_leak(GROUP, (0,), list_runs(0, 2), mask_count=2, mask_format=mask_format) == 0


def test_mask_that_serves_two_attempts_leaks():
    assert measure_opening_leak(GROUP, (3,), use_count=2) > 0


@parametrize_storage
def test_mask_that_serves_two_slices_leaks(monkeypatch, is_stored):
    def convert_with_the_first_mask(scaled, masks):
        return convert(scaled, masks._replace(encodings=[masks.encodings[0]] * len(masks.encodings)))

    convert = support.convert_with_value_masks
    monkeypatch.setattr(support, "convert_with_value_masks", convert_with_the_first_mask)
    assert measure_opening_leak(GROUP, (0,), list_runs(0, 2), is_stored) > 0


def test_batch_refuses_an_object_that_is_listed_twice():
    with pytest.raises(ValueError, match="1 distinct objects"):
        storage.load_stored_masks(SliceProgram(Program(GROUP), 2), FORMAT, ["mask-0", "mask-0"], 1, False)


@parametrize_storage
def test_second_run_on_the_same_mask_leaks_only_with_other_input_polynomials(is_stored):
    """A factor that each run reshares has the same slots in both runs, but other polynomials."""
    measure_leak = functools.partial(measure_opening_leak, GROUP, (0,), ((0, 0, 0), (0, 2, 0)), is_stored)
    assert measure_leak(compute_scaled=lambda inputs: inputs[::2] * inputs[1::2]) == 0
    assert measure_leak(compute_scaled=lambda inputs: reshare(inputs[::2]) * inputs[1::2]) > 0


@parametrize_storage
def test_masks_of_one_dealing_leak_only_if_they_read_the_same_part_of_its_streams(monkeypatch, is_stored):
    measure_leak = functools.partial(measure_opening_leak, SEEDED_GROUP, (1,), list_runs(0, 1, 2), is_stored)
    assert measure_leak() == 0
    monkeypatch.setattr(encoding, "RandomStream", lambda seed, _offset: RandomStream(seed))
    assert measure_leak() > 0


def test_masks_of_several_dealings_leak_only_if_they_repeat_a_dealing(monkeypatch):
    def repeat_source_shares(contribution, part_index):
        shares = take_shares(contribution, part_index)
        if len(contribution.parts) == 2 and not part_index:
            return vars(contribution.generate.func.__self__).setdefault("first_shares", shares)
        return shares

    take_shares = Contribution.take_shares
    monkeypatch.setattr(owners, "MAXIMUM_DEALING_BYTES", 1)
    assert measure_opening_leak(SEEDED_GROUP, (1,), list_runs(0, 1, 2)) == 0
    monkeypatch.setattr(Contribution, "take_shares", repeat_source_shares)
    assert measure_opening_leak(SEEDED_GROUP, (1,), list_runs(0, 1, 2)) > 0


def test_mask_with_two_coordinates_of_one_dealer_leaks(monkeypatch):
    def iterate_dealer_by_dealer(mask_coordinates):
        items, dealer_count = list(iterate_coordinates(mask_coordinates)), SEEDED_GROUP.quorum
        return (item for dealer in range(dealer_count) for item in items[dealer::dealer_count])

    iterate_coordinates = MaskCoordinates._iterate_coordinates
    monkeypatch.setattr(MaskCoordinates, "_iterate_coordinates", iterate_dealer_by_dealer)
    assert measure_opening_leak(SEEDED_GROUP, (1,), list_runs(0, 1, 2)) > 0
    assert measure_label_leak(SEEDED_GROUP, (1,), list_runs(0, 1, 2)) > 0


def test_mask_of_the_stored_degree_leaks(monkeypatch):
    def get_lower_part(dealer, coordinate_count):
        return get_source_part(dealer, coordinate_count)._replace(degree=GROUP.degree)

    get_source_part = CoordinateDealer._get_source_part
    monkeypatch.setattr(CoordinateDealer, "_get_source_part", get_lower_part)
    assert measure_opening_leak(GROUP, (3,)) > 0


def test_t_plus_one_dealers_know_a_mask():
    assert measure_opening_leak(GROUP, (0, 1)) > 0


def test_code_of_distance_t_leaks(monkeypatch):
    code = ConversionCode(GroupParameters(5, 1, 0), is_prime=True)
    monkeypatch.setattr(MaskFormat, "get_code", lambda mask_format, _: code)
    monkeypatch.setattr(labels, "get_conversion_code", lambda *_, **__: code)
    coalition = tuple(np.flatnonzero(code.generator[0]).tolist())
    assert len(coalition) == PAIR_GROUP.privacy_threshold
    assert measure_opening_leak(PAIR_GROUP, coalition) > 0
    assert measure_label_leak(PAIR_GROUP, coalition, list_runs(1)) > 0


def test_binary_dealings_reveal_a_mask_only_to_more_than_t_workers():
    def run_scenario(recorder, _variant):
        prepare_objects(recorder, GROUP, FORMAT, 1)

    assert RankTest(run_scenario, (3,)).measure_target_field_leak(BINARY_FIELD) == 0
    assert RankTest(run_scenario, (2, 3)).measure_target_field_leak(BINARY_FIELD) > 0


def create_embedded_inputs(group, coalition, count, variant):
    secrets = EMBED[np.random.default_rng([2, variant]).integers(16, size=count * group.slot_count)]
    return create_inputs(BINARY_FIELD, group, coalition, group.degree, count, variant, secrets)


def measure_label_leak(group, coalition, runs, is_stored=False):
    """test_labels.py covers two attempts, T + 1 dealers and the messages in F_p."""
    script, size = Script(runs, coalition), len(get_conversion_code(group, is_prime=False).pivots)
    mask_format = MaskFormat(1, 1, label_unit_count=size, masks_per_object=2)

    def run_scenario(recorder, variant):
        def convert_bits(bits):
            if is_stored:
                _, masks = storage.load_stored_masks(bits.program, mask_format, list(objects), 1, True)
            else:
                masks = labels.compute_label_masks(bits.program, size)
            return labels.convert_with_label_masks(bits, masks)

        objects = prepare_objects(recorder, group, mask_format, script.slice_count) if is_stored else {}
        shares = create_embedded_inputs(group, coalition, script.slice_count * size, variant)
        run_public_opening(recorder, group, script, convert_bits, shares.reshape(group.size, -1, size), objects)

    return RankTest(run_scenario, (*coalition, group.size)).measure_field_leak(BINARY_FIELD)


@parametrize_storage
def test_label_masks_leak_only_if_two_slices_share_one(monkeypatch, is_stored):
    """The first slice has two runs, which do open the same mask."""

    def load_first_mask(program, sharing, *arguments):
        is_mask = program.loads and sharing.field is BINARY_FIELD
        return program.load_whole(sharing[:1]) if is_mask else load_rows(program, sharing, *arguments)

    load_rows, runs = SliceProgram.load_rows, ((0, 0, 0), (0, 1, 0), (0, 2, 1))
    assert measure_label_leak(SEEDED_GROUP, (0,), runs, is_stored) == 0
    monkeypatch.setattr(SliceProgram, "load_rows", load_first_mask)
    assert measure_label_leak(SEEDED_GROUP, (0,), runs, is_stored) > 0


def test_opened_binary_product_reveals_more_than_its_bits_only_without_a_pad(monkeypatch):
    """The embedded bits are zero. The slots' parts in the RMFE's kernel and the high coefficients are secret."""
    kernel = np.flatnonzero(EXTRACT[BINARY_FIELD.multiply(np.arange(256), ONES)] == 0).astype(np.uint8)

    def reshare_and_open(products):
        return [reshare_product(products[0]), open_and_translate(products[1:], create_prime_direction(SEEDED_GROUP))]

    def omit_pads_of_openings(follower, exchange, shares):
        return BINARY_FIELD.multiply(shares, ONES) if exchange.is_opening else add_pads(follower, exchange, shares)

    def measure_leak(degree):
        def run_scenario(recorder, variant):
            secrets = np.random.default_rng([2, variant]).choice(kernel, 2)
            shares = create_inputs(BINARY_FIELD, SEEDED_GROUP, (2,), degree, 2, variant, secrets)
            inputs = Input(shares.reshape(SEEDED_GROUP.size, 1, -1, 1), degree)
            recorder.run_attempt(Network(SEEDED_GROUP), bind_slices(reshare_and_open, inputs))

        with patch_agreement(Script(list_runs(2), late_positions=(2,))):
            return RankTest(run_scenario, (2,)).measure_field_leak(BINARY_FIELD)

    add_pads = Follower._add_pads
    assert measure_leak(SEEDED_GROUP.product_degree) == 0
    monkeypatch.setattr(Follower, "_add_pads", omit_pads_of_openings)
    assert 0 < measure_leak(SEEDED_GROUP.degree) < measure_leak(SEEDED_GROUP.product_degree)


def measure_check_leak():
    def run_scenario(recorder, variant):
        shares = create_inputs(PRIME_FIELD, GROUP, (3,), GROUP.product_degree, 3, variant)
        check = bind_function(opening.verify_product_shares, Input(shares, GROUP.product_degree))
        recorder.run_attempt(Network(GROUP), check)

    return RankTest(run_scenario, (3,)).measure_leak(PRIME_FIELD)


def test_check_of_a_compact_mask_leaks_only_with_pads_of_the_stored_degree(monkeypatch):
    class StoredDegreePadPool(ExtractedPadPool):
        def __init__(self, code, _):
            super().__init__(code, code.group.degree)

    assert measure_check_leak() == 0
    monkeypatch.setattr(opening, "ExtractedPadPool", StoredDegreePadPool)
    assert measure_check_leak() > 0


@pytest.mark.parametrize("is_zeroed", [False, True])
def test_packing_and_unpacking_leak_only_with_zeroed_pads(is_zeroed):
    group, coalition, mask_format = SEEDED_GROUP, (2,), MaskFormat(1, 1, is_compact=True)
    count = mask_format.stored_bit_count * mask_format.count_units(group)

    def run_scenario(recorder, variant):
        shares = create_embedded_inputs(group, coalition, count, variant)
        pack, unpack = (
            functools.partial(each, mask_format=mask_format) for each in (packing.pack_bits, packing.unpack_bits)
        )
        recorder.run_attempt(Network(group), bind_function(lambda bits: unpack(pack(bits)), shares[:, None]))

    assert (RankTest(run_scenario, coalition, is_zeroed).measure_leak(BINARY_FIELD) > 0) == is_zeroed
