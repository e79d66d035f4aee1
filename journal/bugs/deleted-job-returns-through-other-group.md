# A job that was shown as deleted was shown again through another group

State: fixed. Harm: wrong answer.

- **Found by:** an independent, model-run test of the recovery.
- **Symptom:** While one of two groups was down, responses showed an unconfirmed deletion. After a rollback, a coordinator that reached only the other group showed the job again.
- **Cause:** The copies of one group sufficed to show a deletion, and the reports of any one group sufficed for a read.
- **Fix:** A deletion is shown once 2 S + 1 workers of each group have held it. The store has the revision up to which that was seen, so a coordinator that is cut off from a group still resolves names.
- **Cost:** After a deletion during the outage of a group, names and the job list are unavailable until that group returns. Each deletion needs one more transaction, in the background.
- **Test:** `tests/simulation/test_recovery_evidence.py::test_deletion_that_only_one_group_holds_is_not_shown` failed before the fix. The history passes on real processes.
