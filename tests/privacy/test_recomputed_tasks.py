"""Rank tests of a recomputed pass with direct conversions and with compact masks. test_assignment.py has the others."""

import pytest
from msgspec.structs import replace

from coded_kmeans.api.tasks import AssignTask, PrepareTask
from coded_kmeans.coding.group import GroupParameters
from coded_kmeans.fields.prime import PRIME_FIELD
from coded_kmeans.mpc.masks.format import MaskFormat
from tests.privacy.slice_support import Script, list_runs, patch_agreement
from tests.privacy.test_assignment import set_pad_degree
from tests.support import scenarios
from tests.support.audit import RankTest

GROUP, COALITION = GroupParameters(3, 1, 0), (1,)


@pytest.mark.parametrize("mode", ["direct", "compact", "weak pads"])
def test_pass_leaks_only_with_weak_pads(monkeypatch, mode):
    mask_format = MaskFormat(scenarios.PARAMETERS.score_bits, 4, masks_per_object=2, is_compact=True)
    if mode == "weak pads":
        set_pad_degree(monkeypatch, 1)

    def run_pass(recorder, variant):
        runner = scenarios.create_task_runner(recorder, GROUP)
        rows, centers = map(runner.store_shares, scenarios.create_pass_inputs(GROUP, COALITION, variant, 1))
        task = AssignTask(runner.parameters, (rows,), 1, centers, True, True)
        if mode == "compact":
            with patch_agreement(Script(list_runs(1, 1, 1, 1), COALITION)):
                masks = tuple(runner.run_task(PrepareTask(mask_format, 1)).values())
            task = replace(task, masks=masks, mask_format=mask_format)
        with patch_agreement(Script(list_runs(1, 1), COALITION)):
            assert runner.run_task(task).keys() == {"labels", "totals"}

    assert (RankTest(run_pass, COALITION).measure_field_leak(PRIME_FIELD) > 0) == (mode == "weak pads")
