"""Errors in stored objects that have valid checksums, because they were wrong before they were written."""

from unittest import mock

import msgspec
import numpy as np
import pytest

from coded_kmeans.errors import UnavailableError
from coded_kmeans.lloyd.layout import ShareLayout, encode_centers
from coded_kmeans.lloyd.update import update_centers
from coded_kmeans.lloyd.validation import validate_rows
from coded_kmeans.mpc.masks.storage import load_stored_masks
from tests.corruption.campaign import GROUP
from tests.corruption.planted_bugs import plant_bug
from tests.corruption.scenarios import TASK_KINDS, get_scenario


def flip_low_bit(data, offset=0):
    return data[:offset] + bytes([data[offset] ^ 1]) + data[offset + 1 :]


def run_with_wrong_share(scenario, name, position, offset=0, intercept_message=None):
    with mock.patch.dict(scenario.objects[name], {position: flip_low_bit(scenario.objects[name][position], offset)}):
        return scenario.run_attempt(intercept_message=intercept_message)


@pytest.mark.parametrize("down_count", [0, GROUP.fault_threshold])
@pytest.mark.parametrize("kind", [kind for kind in TASK_KINDS if "prepare" not in kind])
def test_wrong_share_of_an_input_gives_no_wrong_output(kind, down_count):
    scenario = get_scenario(GROUP, kind, down_count)
    position = next(each for each in scenario.running_positions if each != scenario.repair_target)
    for name in scenario.expected if "repair" in kind else dict.fromkeys(scenario.task.inputs):
        attempt = run_with_wrong_share(scenario, name, position)
        assert scenario.is_exact(attempt)
        assert {failure.suspect_position for failure in attempt.failures[:1]} <= {position}


@pytest.mark.parametrize(
    ("part_index", "check"), [(0, "verify_shares([bits])"), (1, None), (2, "verify_shares([prime_labels])"), (3, None)]
)
def test_wrong_share_of_a_stored_mask_is_located_before_it_becomes_a_factor(part_index, check):
    """The parts are the bits, the label masks in both fields, and the encoding. Two of them are only added."""
    scenario = get_scenario(GROUP, "stored-mask assign", 1)
    mask_format, position = scenario.task.mask_format, scenario.running_positions[0]
    start = mask_format.count_binary_bytes(GROUP)
    offset = (0, start, start + mask_format.label_unit_count, start + mask_format.label_byte_count)[part_index]
    offset += 8 * mask_format.get_code(GROUP).length * (part_index == 3)  # The first coordinate follows all offsets.
    attempt = run_with_wrong_share(scenario, scenario.task.masks[0], position, offset)
    assert scenario.is_exact(attempt) and not attempt.has_wrong_factor
    assert attempt.failures[0].suspect_position == position
    if check:
        with plant_bug(load_stored_masks, {check: "pass"}):
            assert run_with_wrong_share(scenario, scenario.task.masks[0], position, offset).has_wrong_factor


def test_validation_needs_its_degree_check():
    """Nobody decodes the last worker's answers if they are lost, so only this check stops its wrong copy."""
    scenario = get_scenario(GROUP, "validate", 0)
    (name,), last = scenario.task.inputs, GROUP.size - 1

    def is_lost(message):
        return message.sender == last and message.stage not in ("deal", "slices")

    def run_attempt():
        return run_with_wrong_share(scenario, name, last, 0, lambda each: None if is_lost(each) else each.payload)

    with mock.patch.object(scenario, "max_delay_ticks", 0):
        assert scenario.is_exact(run_with_wrong_share(scenario, name, last))
    assert scenario.is_exact(run_attempt())
    with plant_bug(validate_rows, {"_check_degree(rows)": "pass"}):
        assert not scenario.is_exact(run_attempt())


def test_update_needs_its_count_check():
    """Every share of a batch too many is consistent, so no syndrome detects it."""
    scenario = get_scenario(GROUP, "update", 0)
    shares = encode_centers(np.ones(scenario.layout.get_format("totals").shape), GROUP)
    task = msgspec.structs.replace(scenario.task, totals=(*scenario.task.totals, "extra"))
    with (
        mock.patch.dict(scenario.objects, extra=dict(enumerate(map(bytes, shares)))),
        mock.patch.object(scenario, "task", task),
    ):
        assert not scenario.run_attempt().outputs
        with plant_bug(update_centers, {"check_row_count(": "("}):
            assert not scenario.is_exact(scenario.run_attempt())


@pytest.mark.parametrize("is_disabled", [False, True])
def test_download_needs_its_check(is_disabled):
    scenario = get_scenario(GROUP, "update", 0)
    shares = {index: scenario.reference.outputs[index]["centers"] for index in range(GROUP.decoding_count)}
    shares[0] = flip_low_bit(shares[0])
    bug = plant_bug(ShareLayout._decode_checked, {"not code.is_consistent(shares, group.degree)": "False"})
    with bug if is_disabled else pytest.raises(UnavailableError):
        assert (scenario.layout.decode_centers(shares) != scenario.expected["centers"]).any()
