"""Label masks: exactness, the detection of corrupted masks, and rank tests with negative controls."""

import numpy as np
import pytest

from coded_kmeans.coding.conversion_code import get_conversion_code
from coded_kmeans.coding.group import LANE_COUNT, GroupParameters
from coded_kmeans.coding.rmfe import EMBED
from coded_kmeans.fields.binary import BINARY_FIELD
from coded_kmeans.fields.prime import PRIME_FIELD
from coded_kmeans.mpc.masks import labels
from coded_kmeans.mpc.masks.format import MaskFormat
from coded_kmeans.mpc.runtime.program import Program
from coded_kmeans.mpc.runtime.session import ProtocolError
from coded_kmeans.mpc.slices.messages import REPLY
from coded_kmeans.mpc.slices.primitives import reshare
from coded_kmeans.mpc.slices.program import SliceProgram
from coded_kmeans.mpc.slices.runner import PAD_STAGE, run_slices
from tests.masks.support import bind_label_conversion, check_corrupted_preparations, prepare_objects
from tests.support import scenarios
from tests.support.audit import RankTest
from tests.support.protocol import Faults, Network, bind_function, wrap_in_slice
from tests.support.sharing import open_shares, share_secrets

GROUP, AUDITED_GROUP = GroupParameters(9, 2, 1, 2), GroupParameters(4, 1, 1)
FORMAT = MaskFormat(2, 3, label_unit_count=7)
PAUSES = Faults(max_delay_ticks=4, duplicate_probability=0.1, pause_seconds=0.15, late_positions=(1,))


def check_conversion(network, objects, mask_count=1):
    """The last mask is partly unused. Without `objects`, two slices compute their masks."""
    group, generator, network.objects = network.group, np.random.default_rng(0), objects
    nibbles = generator.integers(16, size=(group.slot_count, (len(objects) or 2) * FORMAT.label_unit_count - 2))
    shares = share_secrets(BINARY_FIELD, group, group.degree, EMBED[nibbles], generator)
    outputs = network.run(bind_label_conversion(shares, FORMAT, objects, mask_count))
    bits = open_shares(PRIME_FIELD, group, {index: each["0"] for index, each in outputs.items()})
    np.testing.assert_array_equal(bits.reshape(*nibbles.shape, -1), nibbles[..., None] >> np.arange(LANE_COUNT) & 1)


@pytest.mark.parametrize("group", [GroupParameters(3, 1, 0), GROUP, GroupParameters(22, 4, 3, 2)], ids=str)
def test_conversion_is_exact_under_pauses(group):
    objects = prepare_objects(group, FORMAT, 3, PAUSES)
    assert max(map(len, objects["mask-0"].values())) <= FORMAT.count_maximum_bytes(group)
    for mask_count in (1, 3):
        check_conversion(Network(group, faults=PAUSES), objects, mask_count)
    check_conversion(Network(group, faults=PAUSES), {})


@pytest.mark.parametrize("position", [0, 4, 7])
@pytest.mark.parametrize("field", ["binary", "prime"])
def test_corrupted_stored_mask_abandons_the_attempt(field, position):
    objects = prepare_objects(GROUP, FORMAT, 2)
    data = bytearray(objects["mask-0"][position])
    data[FORMAT.count_binary_bytes(GROUP) + FORMAT.label_unit_count * (field == "prime")] ^= 1
    objects["mask-0"][position] = bytes(data)
    with pytest.raises(ProtocolError):
        check_conversion(Network(GROUP, faults=Faults(stopped_positions=frozenset({8}))), objects)


def test_no_corrupted_message_of_a_preparation_gives_a_wrong_mask():
    check_corrupted_preparations(FORMAT, check_conversion)


def test_only_the_default_form_has_label_masks():
    unit_count = MaskFormat(37, 64).count_units(GROUP)
    assert MaskFormat(37, 64).add_label_masks(GROUP, 64, 6).label_unit_count == unit_count * 6 // 64
    assert not MaskFormat(37, 64, is_compact=True).add_label_masks(GROUP, 64, 6).label_unit_count


def create_scenario(group, coalition, use_count=1):
    """The view is that of the preparation and of the uses. Position `group.size` gets all shares of the openings."""
    unit_count = len(get_conversion_code(group, is_prime=False).pivots)
    fixed = coalition[: group.privacy_threshold]  # More shares cannot be the same for all inputs.

    def build_preparation(group):
        program = SliceProgram(batch := Program(group), 1)
        batch.outputs = dict(
            zip("bp", run_slices(program, labels.compute_label_masks(program, unit_count)), strict=True)
        )
        return batch

    @wrap_in_slice
    def convert_bits(bits, *masks):
        return reshare(labels.convert_with_label_masks(bits, labels.LabelMasks(*masks)))

    def run_scenario(recorder, variant):
        outputs = recorder.run_attempt(Network(group), build_preparation)
        masks = [np.stack([shares[name] for shares in outputs.values()]) for name in "bp"]
        for index in range(use_count * variant, use_count * (variant + 1)):
            secrets = EMBED[np.random.default_rng([2, index]).integers(16, size=unit_count * group.slot_count)]
            shares = scenarios.create_inputs(BINARY_FIELD, group, fixed, group.degree, unit_count, index, secrets)
            network = Network(group)
            recorder.run_attempt(network, bind_function(convert_bits, shares, *masks))
            openings = [each.payload for each in network.messages if (each.frame_header or ())[1:] == (0, REPLY)]
            assert len(openings) == group.size
            recorder.record_download(openings, group.size)

    return run_scenario


class RankTestWithKnownPads(RankTest):
    """The label masks alone must hide the opened bits, so the coalition may know the pads of all epochs."""

    def __init__(self, scenario, coalition):
        super().__init__(scenario, coalition)
        pad_keys = {key for key, message in self._baseline.messages.items() if message.stage == PAD_STAGE}
        self._influences = {interval: keys for interval, keys in self._influences.items() if not keys & pad_keys}


def measure_opening_leak(group, coalition, use_count=1):
    test = RankTestWithKnownPads(create_scenario(group, coalition, use_count), (*coalition, group.size))
    return test.measure_field_leak(BINARY_FIELD)


@pytest.mark.parametrize(
    ("group", "coalition"), [(AUDITED_GROUP, (0,)), (GroupParameters(5, 2, 0), (0, 1))], ids=["T1", "T2"]
)
def test_opened_bits_reveal_nothing(group, coalition):
    """The coalition deals coordinates of the masks."""
    assert measure_opening_leak(group, coalition) == 0


def test_mask_that_serves_two_attempts_leaks():
    assert measure_opening_leak(AUDITED_GROUP, (3,), use_count=2) > 0


def test_t_plus_one_dealers_know_a_mask():
    assert measure_opening_leak(AUDITED_GROUP, (0, 1)) > 0


def test_code_of_distance_t_leaks(monkeypatch):
    code = get_conversion_code(GroupParameters(5, 1, 0), is_prime=False)
    monkeypatch.setattr(labels, "get_conversion_code", lambda *_, **__: code)
    coalition = tuple(np.flatnonzero(code.generator[0]).tolist())
    assert len(coalition) == 2 and measure_opening_leak(GroupParameters(5, 2, 0), coalition) > 0


def test_messages_in_the_prime_field_reveal_bits_only_to_more_than_t_workers():
    def measure_leak(coalition):
        return RankTest(create_scenario(AUDITED_GROUP, coalition), coalition).measure_target_field_leak(PRIME_FIELD)

    assert measure_leak((3,)) == 0
    assert measure_leak((2, 3)) > 0
