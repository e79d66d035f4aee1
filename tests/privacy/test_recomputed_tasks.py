"""Rank tests of whole tasks as a group without surplus answers runs them: with both computations and the zero test."""

from functools import partial

import pytest
from msgspec.structs import replace

from coded_kmeans.api.tasks import AssignTask, PrepareTask
from coded_kmeans.coding.group import GroupParameters
from coded_kmeans.fields.prime import PRIME_FIELD
from coded_kmeans.mpc.masks.format import MaskFormat
from coded_kmeans.planning.programs import build_program
from tests.privacy import test_packed_update
from tests.privacy.slice_support import Script, list_runs, patch_agreement
from tests.privacy.test_assignment import provide_centers, set_pad_degree
from tests.support import scenarios
from tests.support.audit import RankTest

GROUP, COALITION = GroupParameters(3, 1, 0), (1,)


@pytest.fixture(autouse=True)
def use_production_programs(monkeypatch):
    monkeypatch.setattr(scenarios, "build_single_computation", build_program)


@pytest.mark.parametrize("mode", ["direct", "masks", "early", "compact", "weak pads"])
def test_pass_leaks_only_with_weak_pads(monkeypatch, mode):
    is_compact = mode == "compact"
    mask_format = MaskFormat(
        scenarios.PARAMETERS.score_bits,
        4,
        label_unit_count=0 if is_compact else 2,
        masks_per_object=2,
        is_compact=is_compact,
    )
    if mode == "weak pads":
        set_pad_degree(monkeypatch, 1)

    def run_pass(recorder, variant):
        runner = scenarios.create_task_runner(recorder, GROUP)
        rows, centers = map(runner.store_shares, scenarios.create_pass_inputs(GROUP, COALITION, variant, 1))
        task = AssignTask(runner.parameters, (rows,), 1, None if mode == "early" else centers, True, True)
        if mode in ("masks", "early", "compact"):
            with patch_agreement(Script(list_runs(1, 1, 1, 1), COALITION)):
                masks = tuple(runner.run_task(PrepareTask(mask_format, 1)).values())
            task = replace(task, masks=masks, mask_format=mask_format)
        if mode == "early":
            runner.configure_network = partial(provide_centers, centers)
        with patch_agreement(Script(list_runs(1, 1), COALITION)):
            assert runner.run_task(task).keys() == {"labels", "totals"}

    assert (RankTest(run_pass, COALITION).measure_field_leak(PRIME_FIELD) > 0) == (mode == "weak pads")


def test_update_leaks_nothing(monkeypatch):
    monkeypatch.setattr(test_packed_update, "list_runs", lambda leader: list_runs(leader, leader))
    assert test_packed_update.measure_update_leak(test_packed_update.GROUP, (3,)) == 0
