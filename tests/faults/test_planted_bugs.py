"""Each bug is planted under a scenario that passes without it, and the checker must name the violated promise."""

import dataclasses

import pytest

from tests.faults.harness import RETENTION_SECONDS, is_successful, run_scenario
from tests.faults.scenarios import SCENARIOS

SHORT_TIMEOUTS = {"client_timeout_seconds": 10, "stall_timeout_seconds": 30, "cutoff_probability": 0}


def check_with_bugs(scenario_name, bugs, expected_messages, directory, **changes):
    """`expected_messages` has a promise and a part of its violation for each bug."""
    scenario = SCENARIOS[scenario_name]
    options = scenario.workload_options | SHORT_TIMEOUTS
    scenario = dataclasses.replace(scenario, patches=(*scenario.patches, *bugs), workload_options=options, **changes)
    report = run_scenario(scenario, directory)
    for promise, expected_message in expected_messages:
        assert any(expected_message in message for message in report.violations[promise]), report.format_text()


@pytest.mark.parametrize(
    ("bug", "scenario_name", "promise", "expected_message"),
    [
        ("ignore_tags", "replay_messages", 3, "differ from Lloyd"),
        ("acknowledge_before_quorum", "wipe_after_upload_without_quorum", 1, "acknowledged shares were lost"),
        ("commit_before_storage", "kill_all_processes_after_commit", 2, "no final read of committed iteration 1"),
        ("skip_checks", "corrupt_values_with_workers_down", 3, "differ from Lloyd"),
    ],
)
def test_checker_detects_planted_bug(bug, scenario_name, promise, expected_message, tmp_path, monkeypatch):
    # The planted acknowledgement ends this wait. On a loaded machine it can take longer than the scenario's 6 s.
    monkeypatch.setattr("tests.faults.scenarios.UNACKNOWLEDGED_SECONDS", 60)
    check_with_bugs(scenario_name, [bug], [(promise, expected_message)], tmp_path)


def test_checker_detects_planted_leaks(tmp_path):
    def revoke_worker(run):
        run.revoke_identity("worker", "0")
        revoked_at = run.recorder.get_time()
        run.require_operation("job", lambda each: is_successful(each, "create_job") and each.started_at > revoked_at)
        run.record_stored_jobs(0)

    bugs = ["release_small_clusters", "ignore_revocations_in_clients"]
    expected_messages = [(4, "reveals one of clusters"), (4, "revoked worker")]
    check_with_bugs("revoke_peers", bugs, expected_messages, tmp_path, inject_faults=revoke_worker)


def test_checker_detects_a_trusted_clock(tmp_path):
    """The scenario's own faults would wait in vain for progress, because the bug deletes jobs."""

    def skew_clocks(run):
        run.require_status("finished job", lambda status: status["state"] == "succeeded")
        for index in range(2):
            run.set_clock_offset("coordinators", index, 2 * RETENTION_SECONDS)
        run.require_operation("deleted job", lambda each: each.name == "get_status" and each.is_not_found)

    expected_messages = [(2, "the job vanished")]
    check_with_bugs(
        "skew_minority_of_clocks", ["trust_local_clock"], expected_messages, tmp_path, inject_faults=skew_clocks
    )


def test_checker_detects_an_ignored_verdict(tmp_path):
    def wait_for_invalid_upload(run):
        run.require_operation("invalid upload", lambda each: each.arguments.get("name") == "invalid")

    expected_messages = [(3, "has invalid shares and is included")]
    check_with_bugs(
        "mix_faults", ["ignore_verdicts"], expected_messages, tmp_path, inject_faults=wait_for_invalid_upload
    )
