import dataclasses

import pytest

from tests.faults.harness import run_scenario
from tests.faults.recovery_scenarios import RECOVERY_SCENARIOS
from tests.faults.scenarios import SCENARIOS


@pytest.mark.parametrize("name", SCENARIOS)
def test_promises_hold_under_faults(name, tmp_path):
    report = run_scenario(SCENARIOS[name], tmp_path)
    print(report.format_text())
    assert report.is_valid
    assert report.counts["jobs with several batches per group"] > 0
    if "release_sizes" in SCENARIOS[name].workload_options:
        assert report.counts["centers withheld"] > 0 and report.counts["centers released"] > 0
    assert bool(report.counts["masks used"]) == ("record_mask_uses" in SCENARIOS[name].patches)
    if "use_many_slices" in SCENARIOS[name].patches:
        assert report.counts["selections of several epochs"] > 0 and report.counts["slices taken over"] > 0


@pytest.mark.parametrize("name", RECOVERY_SCENARIOS)
def test_promises_hold_under_metadata_losses(name, tmp_path):
    report = run_scenario(RECOVERY_SCENARIOS[name], tmp_path)
    assert report.is_valid, report.format_text()


@pytest.mark.parametrize("name", ["mix_faults", "fill_disks"])
def test_seed_that_stalled_under_overload_keeps_promises(name, tmp_path):
    options = SCENARIOS[name].workload_options | {"participates": True}
    report = run_scenario(dataclasses.replace(SCENARIOS[name], workload_options=options), tmp_path, seed=303)
    assert report.is_valid, report.format_text()
