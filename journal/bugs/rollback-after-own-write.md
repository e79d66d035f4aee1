# A change that was rolled back at once was confirmed

State: fixed. Harm: lost data.

- **Found by:** seed 11 of `tests/simulation/test_recovery_histories.py`, after other fixes had changed its timing.
- **Symptom:** A withdrawal was confirmed, and the upload stayed in the job.
- **Cause:** The store returned to its previous revision before the view's next read, so the unchanged job's records were counted.
- **Fix:** The view checks that the store has the revision and the audit entry of each of the coordinator's own writes. The revision
  alone did not fix that seed, because another write followed the rollback.
- **Cost:** One more read per audit entry.
- **Test:** `tests/simulation/test_recovery.py::test_withdrawal_that_is_rolled_back_before_the_next_read_is_not_confirmed` and that seed
  failed before the fix, and pass. It was not repeated on real processes.
