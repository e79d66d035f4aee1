import pytest

from tests.faults.harness import run_scenario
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
