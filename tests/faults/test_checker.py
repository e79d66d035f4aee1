"""The checker accepts a correct history that was computed by hand, and refuses each corruption of it."""

from contextlib import closing

import numpy as np
import pytest

from tests.faults.checker import check_history, update_centers
from tests.faults.history import Recorder, encode_array

JOB = {
    "initial_centers": [[0], [4], [15]],
    "lower_bounds": 0,
    "upper_bounds": 15,
    "precision_bits": 4,
    "iteration_count": 1,
    "minimum_release_size": None,
    "cutoff": None,
}
ROWS = [[1], [2], [6], [9]]
"""Row 2 is a tie, both means are rounded up, and the last cluster is empty."""
RECEIPT = {"holder": "a", "name": "first", "row_count": 4}
LATE_RECEIPT = {"holder": "a", "name": "late", "row_count": 4}
WITHDRAWN_RECEIPT = {"holder": "a", "name": "first", "row_count": 3}


def create_status(state="succeeded", iteration=1, uploads=(RECEIPT,), is_sealed=True):
    row_count = sum(upload["row_count"] for upload in uploads)
    status = {"state": state, "committed_iteration": iteration, "uploads": uploads, "row_count": row_count}
    return "get_status", {}, {**status, "reason": None, "sealed_at": 1 if is_sealed and state != "open" else None}


def create_download(centers=(2, 8, 15), labels=(0, 0, 1, 1), name="first", withheld_clusters=()):
    response = {"iteration": 1, "is_final": True, "quantized_centers": [[center] for center in centers]}
    response |= {"withheld_clusters": withheld_clusters, "nan_counts": [int(center == -1) for center in centers]}
    return "download", {"iteration": 1}, {**response, "labels": {name: encode_array(np.array(labels))}}


def create_upload(receipt, is_refused=False):
    return "upload", {"name": receipt["name"], "row_count": receipt["row_count"]}, None if is_refused else receipt


def create_withdrawal(receipt, is_refused=False):
    return "withdraw_upload", *create_upload(receipt, is_refused)[1:]


def create_revocation(role, name):
    return "revoke", {"role": role, "name": name, "revocation_id": "r"}, {"is_done": True}


def create_cluster_status(excluded_workers=(), revocation_ids=("r",)):
    return "get_cluster_status", {}, {"excluded_workers": excluded_workers, "revocation_ids": revocation_ids}


STEPS = {
    "revocation": create_revocation("holder", "b"),
    "cluster status": create_cluster_status(),
    "withdrawn upload": create_upload(WITHDRAWN_RECEIPT),
    "status before withdrawal": create_status("open", 0, (WITHDRAWN_RECEIPT,)),
    "withdrawal": create_withdrawal(WITHDRAWN_RECEIPT),
    "upload": create_upload(RECEIPT),
    "open status": create_status("open", 0),
    "seal": ("seal_job", {}, None),
    "late upload": create_upload(LATE_RECEIPT, is_refused=True),
    "late withdrawal": create_withdrawal(RECEIPT, is_refused=True),
    "closed status": create_status("running", 0, is_sealed=False),
    "download": create_download(),
    "status": create_status(),
    "second download": create_download(),
    "final status": create_status(),
    "final download": create_download(),
}


def check_steps(path, changed_steps, expected_behavior="progress", job=JOB, events=()):
    with closing(Recorder(path)) as recorder:
        started_at = recorder.record_event("workload", holders=["a"])
        for name in ("first", "late"):
            recorder.record_event("rows", job_id="j", holder="a", name=name, rows=encode_array(np.array(ROWS)))
        recorder.record_operation(
            "admin", "create_job", None, job, lambda: {"outcome": "ok", "response": {"job_id": "j"}}
        )
        for step_name, (name, arguments, response) in (STEPS | changed_steps).items():
            if step_name == "final status":
                recorder.record_event("final_reads")
            completion = {"outcome": "ok" if response or name == "seal_job" else "refused", "response": response}
            if isinstance(response, str):
                completion = {"outcome": "refused", "error": response}
            recorder.record_operation("a", name, "j", arguments, completion.copy)
        recorder.record_event("window", started_at=started_at, expected=expected_behavior)
        for event_type, fields in events:
            recorder.record_event(event_type, **fields)
    return check_history(path)


def test_correct_history_is_valid(tmp_path):
    report = check_steps(tmp_path / "history", {})
    assert report.is_valid, report.format_text()


@pytest.mark.parametrize(
    ("changed_steps", "promise", "expected_message"),
    [
        ({"late upload": create_upload(LATE_RECEIPT)}, 1, "is not included"),
        ({"open status": create_status("open", 0, ())}, 1, "stale"),
        ({"final status": create_status(uploads=(RECEIPT, RECEIPT))}, 1, "duplicate"),
        ({"final status": create_status(uploads=(RECEIPT, LATE_RECEIPT))}, 1, "began after the cutoff"),
        ({"upload": create_upload(RECEIPT, is_refused=True)}, 1, "was refused"),
        ({"late upload": create_upload(RECEIPT, is_refused=True)}, 1, "was refused"),
        ({"withdrawal": create_withdrawal(WITHDRAWN_RECEIPT, is_refused=True)}, 1, "its withdrawal was refused"),
        ({"withdrawal": create_withdrawal(WITHDRAWN_RECEIPT, is_refused=True)}, 1, "an open job refused"),
        ({"late withdrawal": create_withdrawal(RECEIPT)}, 1, "withdrawn upload ('a', 'first', 4) is included"),
        (
            {"late withdrawal": create_withdrawal(RECEIPT), "final status": create_status(uploads=())},
            1,
            "after the cutoff",
        ),
        ({"status before withdrawal": create_status("open", 0, ())}, 1, "missing before its withdrawal"),
        ({"open status": create_status("open", 0, (WITHDRAWN_RECEIPT, RECEIPT))}, 1, "is still listed"),
        ({"status": create_status(uploads=(WITHDRAWN_RECEIPT, RECEIPT))}, 1, "uploads are"),
        ({"seal": ("seal_job", {}, "RefusedError: some of its inputs are lost")}, 1, "acknowledged shares were lost"),
        ({"status": create_status("running", 0)}, 2, "committed_iteration is 0 after a read of 1"),
        ({"status": ("get_status", {}, None)}, 2, "vanished"),
        ({"second download": ("download", {"iteration": 1}, None)}, 2, "iteration 1 is committed"),
        ({"second download": create_download(labels=(0, 1, 1, 1))}, 2, "changed"),
        ({"download": create_download(name="other")}, 2, "received labels of"),
        ({"final download": create_status()}, 2, "no final read"),
        ({"download": create_download(centers=(1, 8, 15))}, 3, "centers of iteration 1 differ"),
        ({"download": create_download(labels=(0, 0, 0, 1))}, 3, "labels of"),
        ({"upload": ("upload", {"name": "first", "row_count": 4, "fault": "invalid_shares"}, RECEIPT)}, 3, "invalid"),
        ({"download": create_download(centers=(-1, 8, 15))}, 3, "centers of iteration 1 differ"),
        ({"download": create_download(withheld_clusters=(0,))}, 3, "withheld_clusters"),
        ({"open status": create_status("running", 0)}, 1, "closed before its cutoff"),
        ({"closed status": create_status("running", 0, (WITHDRAWN_RECEIPT, RECEIPT), False)}, 1, "uploads are"),
        ({"status": create_status("running", 1, is_sealed=False)}, 2, "an unsealed job has committed"),
        ({"late withdrawal": create_status("running", 0)}, 2, "state running is stale"),
        ({"revocation": create_revocation("holder", "a")}, 4, "download succeeded for revoked holder a"),
        ({"cluster status": create_cluster_status(revocation_ids=())}, 4, "revocation of holder b vanished"),
        ({"cluster status": create_cluster_status(excluded_workers=(3,))}, 5, "healthy workers [3] are excluded"),
        ({"final status": create_status("paused", 0)}, 5, "did not finish"),
        (
            dict.fromkeys(["status before withdrawal", "open status", "closed status"], create_upload(RECEIPT)),
            5,
            "has 0 commits",
        ),
    ],
)
def test_corrupted_history_violates_promise(changed_steps, promise, expected_message, tmp_path):
    report = check_steps(tmp_path / "history", changed_steps)
    assert any(expected_message in message for message in report.violations[promise]), report.format_text()


def test_outage_without_paused_state_violates_promise_5(tmp_path):
    assert list(check_steps(tmp_path / "history", {}, expected_behavior="paused").violations) == [5]


def test_centers_of_fewer_rows_than_the_release_size_must_be_withheld(tmp_path):
    job, withheld = JOB | {"minimum_release_size": 3}, create_download(centers=(-1, -1, 15), withheld_clusters=(0, 1))
    downloads = dict.fromkeys(["download", "second download", "final download"], withheld)
    assert check_steps(tmp_path / "history", downloads, job=job).is_valid
    assert "reveals one of clusters [0, 1]" in check_steps(tmp_path / "history", {}, job=job).violations[4][0]


@pytest.mark.parametrize(("second_attempt_id", "expected_promises"), [("first", []), ("second", [4])])
def test_mask_must_serve_one_attempt(second_attempt_id, expected_promises, tmp_path):
    events = [("mask_use", {"attempt_id": each, "names": ["m"]}) for each in ("first", second_attempt_id)]
    assert list(check_steps(tmp_path / "history", {}, events=events).violations) == expected_promises


@pytest.mark.parametrize(
    ("reason", "cutoff", "is_explained"),
    [
        ("no rows were uploaded before the cutoff", 1.0, True),
        ("no rows were uploaded before the cutoff", None, False),
        ("no rows were uploaded before the cutoff", 2.0**40, False),
        ("a check failed", 1.0, False),
    ],
)
@pytest.mark.parametrize("final_state", ["failed", "cancelled"])
def test_failed_job_needs_a_cause_in_the_history(reason, cutoff, is_explained, final_state, tmp_path):
    status = create_status("failed", 0, (), is_sealed=False)
    status[2]["reason"] = reason
    steps = dict.fromkeys(STEPS, status) | {"final download": (*status[:2], status[2] | {"state": final_state})}
    report = check_steps(tmp_path / "history", steps, job=JOB | {"cutoff": cutoff})
    assert any("without a cause" in message for message in report.violations[5]) != is_explained


def test_loss_is_a_violation_even_if_the_holder_uploads_the_rows_again(tmp_path):
    status = create_status("open", 0)
    status[2]["reason"] = "lost: upload 'first' of holder a; their holders must upload the same rows again"
    first_status_step = next(name for name, step in STEPS.items() if step[0] == "get_status")
    report = check_steps(tmp_path / "history", {first_status_step: status})
    assert any("acknowledged shares were lost" in message for message in report.violations[1])


def test_model_of_the_release_history_withholds_until_three_rows_have_changed():
    job, history = JOB | {"precision_bits": 8, "iteration_count": 1}, {}
    rows, centers, flags = np.arange(20)[:, None] ** 2 % 251, np.zeros((1, 1), int), []
    for count in (6, 7, 8, 9, 9):
        uploads = {("a", "rows"): rows[:6], ("b", "rows"): rows[6 : 6 + count]}
        flags += update_centers(job, 1, uploads, centers, np.zeros(1, bool), history)[1].tolist()
    assert flags == [False, True, True, False, False]
