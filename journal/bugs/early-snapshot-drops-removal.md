# A snapshot of release 0.3.0 or earlier loses a withdrawal or a deletion that had no copy

State: open. Harm: a confirmed change is undone.

- **Found by:** a model-run review, as the cost of [another fix](snapshot-revives-unconfirmed-change.md).
- **Symptom:** Such a release confirmed a withdrawal while no worker could store it. After a loss of the store and a restore of that snapshot, the rows are in the job again.
- **Cause:** Two histories leave the same snapshot and the same disks. In one, the withdrawal was confirmed. In the other, it timed out, the store was lost, and the holder got its receipt again, for which that release wrote nothing.
- **Attempts:** Applying the withdrawal deletes acknowledged rows in the second history, which `test_removal_that_only_an_earlier_release_snapshot_holds_undoes_no_repeated_receipt` shows. Failing the job until
  somebody decides stops a job there that must run. No rule is right in both, so the one that can be corrected by repeating the request stays.
- **Test:** `tests/known_issues/test_recovery.py::test_removal_that_release_0_3_confirmed_without_a_copy_survives_a_restore`, an expected failure.
