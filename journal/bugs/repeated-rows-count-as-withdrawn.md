# A replacement job refused rows that were uploaded again after their withdrawal

State: fixed. Harm: false refusal.

- **Found by:** a model-run test or review of this release's fixes.
- **Symptom:** `participate` exited with status 2. This was a regression within this release.
- **Cause:** The check read only the withdrawals.
- **Fix:** A withdrawal does not count if that job, or a later one of its name, has the rows.
- **Cost:** One more request per such job.
- **Test:** `tests/unattended/test_participate.py::test_rows_that_were_uploaded_again_after_their_withdrawal_enter_a_replacement_job`,
  on real processes, failed before the fix, and passes.
