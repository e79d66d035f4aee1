# An unconfirmed withdrawal hid an upload whose rows later entered the result

State: fixed. Harm: wrong answer.

- **Found by:** an independent, model-run test of the core.
- **Symptom:** While the coordinator reached no worker, the withdrawal of a `validating` upload timed out. Its repetition then found no such upload. After a loss of the store, the job succeeded with 100,100 rows instead of 100.
- **Cause:** A read of the last durable state took the unfinished uploads from the latest one. Their withdrawal changes neither of the two counts that it compared.
- **Fix:** It compares the number of withdrawals too. The job list shows the unfinished uploads of the earlier state.
- **Cost:** Such a job is unavailable until 2 S + 1 workers hold the withdrawal, as with a saved upload.
- **Test:** `tests/simulation/test_unconfirmed_reads.py::test_unconfirmed_withdrawal_hides_no_unfinished_upload` failed before the fix, and passes. So does the finder's script.
