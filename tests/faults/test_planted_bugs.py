"""Each bug is planted under a scenario that passes without it, and the checker must name the violated promise."""

import dataclasses

import pytest

from tests.faults.harness import run_scenario
from tests.faults.scenarios import SCENARIOS

SHORT_TIMEOUTS = {"client_timeout_seconds": 10, "stall_timeout_seconds": 30, "cutoff_probability": 0}


@pytest.mark.parametrize(
    ("bug", "scenario_name", "promise", "expected_message"),
    [
        ("ignore_tags", "replay_messages", 3, "differ from Lloyd"),
        ("acknowledge_before_quorum", "wipe_after_upload_without_quorum", 1, "never reached a result; state failed"),
        ("commit_before_storage", "kill_all_processes_after_commit", 2, "no final read of committed iteration 1"),
    ],
)
def test_checker_detects_planted_bug(bug, scenario_name, promise, expected_message, tmp_path):
    scenario = SCENARIOS[scenario_name]
    scenario = dataclasses.replace(scenario, patches=(*scenario.patches, bug), workload_options=SHORT_TIMEOUTS)
    report = run_scenario(scenario, tmp_path)
    assert any(expected_message in message for message in report.violations[promise]), report.format_text()
