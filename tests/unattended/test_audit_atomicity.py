"""Under simulated faults, each transaction contains exactly the audit entries that its other writes imply."""

from collections import Counter

import pytest

from coded_kmeans.api.audit import AuditEntry
from coded_kmeans.api.records import JobRecord, decode_record
from coded_kmeans.coordinator.state.catalog import JOB_PREFIX, PENDING_AUDIT_PREFIX, REVOCATION_PREFIX
from tests.simulation.runner import run_scenario
from tests.simulation.scenario import FIRST_WITHDRAWAL_SEED, draw_scenario

STATE_ACTIONS = {"succeeded": "succeed", "failed": "fail", "cancelled": "cancel"}
OTHER_ACTIONS = {"request_download", "reconcile", "replace_worker", "readmit_worker", "reject_upload"}


def list_job_actions(previous, job):
    if previous is None or job is None:
        return ["create" if job else "delete"]
    actions = ["upload"] * (job.upload_count - previous.upload_count)
    if any(not each.is_superseded for each in job.withdrawals[len(previous.withdrawals) :]):
        actions.append("withdraw")
    if job.state != previous.state and job.state in STATE_ACTIONS:
        actions.append(STATE_ACTIONS[job.state])
    elif previous.accepts_uploads and not job.accepts_uploads:
        actions.append("seal")
    elif previous.state in STATE_ACTIONS and job.state == "running":
        actions.append("retry")
    return actions


@pytest.mark.parametrize("seed", [*range(6), *range(FIRST_WITHDRAWAL_SEED, FIRST_WITHDRAWAL_SEED + 6)])
def test_entries_match_their_transactions(seed):
    totals, mismatches = Counter(), []

    def prepare_cluster(cluster, _):
        observe_transaction = cluster.on_transaction

        def compare_entries(writes):
            observe_transaction(writes)
            expected, actual = Counter(), Counter()
            for key, value in writes.items():
                if key.startswith(JOB_PREFIX):
                    job = value and decode_record(value, JobRecord)
                    expected.update(list_job_actions(cluster.read_record(key, JobRecord), job))
                elif key.startswith(REVOCATION_PREFIX):
                    expected["revoke"] += 1
                elif key.startswith(PENDING_AUDIT_PREFIX) and value:
                    actual.update({decode_record(value, AuditEntry).action} - OTHER_ACTIONS)
            totals.update(actual)
            if actual != expected:
                mismatches.append((list(writes), expected, actual))

        cluster.on_transaction = compare_entries

    assert not run_scenario(draw_scenario(seed), seed, prepare_cluster=prepare_cluster).violations
    assert not mismatches
    assert totals["create"] and totals["upload"] and totals["seal"]
