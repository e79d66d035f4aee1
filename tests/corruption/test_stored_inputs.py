"""Errors in stored objects that have valid checksums, because they were wrong before they were written."""

from unittest import mock

import msgspec
import numpy as np
import pytest

from coded_kmeans.errors import UnavailableError
from coded_kmeans.lloyd.layout import ShareLayout, encode_centers
from coded_kmeans.lloyd.update import update_centers
from coded_kmeans.lloyd.validation import validate_rows
from tests.corruption.attempts import TASK_KINDS, get_scenario
from tests.corruption.campaign import GROUP
from tests.corruption.planted_bugs import plant_bug


def flip_first_bit(data):
    return bytes([data[0] ^ 1]) + data[1:]


def run_with_wrong_share(scenario, name, position):
    with mock.patch.dict(scenario.objects[name], {position: flip_first_bit(scenario.objects[name][position])}):
        return scenario.run_attempt()


@pytest.mark.parametrize("down_count", [0, GROUP.fault_threshold])
@pytest.mark.parametrize("kind", TASK_KINDS)
def test_wrong_share_of_an_input_gives_no_wrong_output(kind, down_count):
    scenario = get_scenario(GROUP, kind, down_count)
    position = next(each for each in scenario.running_positions if each != scenario.repair_target)
    for name in scenario.expected if "repair" in kind else dict.fromkeys(scenario.task.inputs):
        attempt = run_with_wrong_share(scenario, name, position)
        assert scenario.is_exact(attempt)
        assert {failure.suspect_position for failure in attempt.failures[:1]} <= {position}


def test_validation_needs_its_degree_check():
    """Nobody decodes the last worker's answers if all arrive at once, so only this check stops its wrong copy."""
    scenario = get_scenario(GROUP, "validate", 0)
    (name,) = scenario.task.inputs
    with mock.patch.object(scenario, "max_delay_ticks", 0):
        assert scenario.is_exact(run_with_wrong_share(scenario, name, GROUP.size - 1))
        with plant_bug(validate_rows, {"_check_degree(rows)": "pass"}):
            assert not scenario.is_exact(run_with_wrong_share(scenario, name, GROUP.size - 1))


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
        with plant_bug(update_centers, {"check_row_count(counts[:, 0], row_count)": "pass"}):
            assert not scenario.is_exact(scenario.run_attempt())


@pytest.mark.parametrize("is_disabled", [False, True])
def test_download_needs_its_check(is_disabled):
    scenario = get_scenario(GROUP, "update", 0)
    shares = {index: scenario.reference.outputs[index]["centers"] for index in range(GROUP.decoding_count)}
    shares[0] = flip_first_bit(shares[0])
    bug = plant_bug(ShareLayout._decode_checked, {"not code.is_consistent(shares, group.degree)": "False"})
    with bug if is_disabled else pytest.raises(UnavailableError):
        assert (scenario.layout.decode_centers(shares) != scenario.expected["centers"]).any()
