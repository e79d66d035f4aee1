# Uploads, withdrawals, seals, cancellations, deletions and commits were confirmed without a copy

State: fixed. Harm: lost data.

- **Found by:** an independent, model-run test of the documented limits.
- **Symptom:** They vanished with the store. One client saw a job succeed, and then run again.
- **Cause:** The wait for copies ended when no responsive worker lacked one, and most responses ignored its timeout.
- **Fix:** A change needs Q copies in each group. A read or a refusal shows only a state that has enough copies to survive.
- **Cost:** See [record-confirmation.md](../record-confirmation.md).
- **Test:** `tests/simulation/test_recovery.py::test_change_is_not_confirmed_without_a_quorum_of_copies`. It,
  `test_upload_is_not_acknowledged_without_copies_of_its_manifest` and `test_status_omits_a_commit_that_no_worker_holds` failed
  before the fix, and pass. The three reproduction scripts and their controls pass.
