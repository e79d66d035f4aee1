# Deleting a replaced job made `participate` exit with status 2

State: fixed. Harm: false refusal.

- **Found by:** an independent, model-run test of the readers and the holder's client.
- **Symptom:** The operator created a replacement, and deleted the running job whose end the command was waiting for. The command refused its rows as stale.
- **Cause:** The `NotFoundError` of that wait was discarded after the cause of the refusal had been set.
- **Fix:** A deletion ends the wait as a cancellation does, and the check starts again.
- **Cost:** None seen.
- **Test:** `tests/unattended/test_participate.py::test_replacement_may_be_created_before_the_running_job_is_deleted` failed before the fix, and passes. The case passes on processes.
