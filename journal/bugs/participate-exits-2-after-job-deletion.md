# A deleted job ended `participate` with status 2

State: fixed. Harm: false refusal.

- **Found by:** an independent, model-run test of the clients.
- **Symptom:** The unit never repeats that status, so no holder joined the recreated job.
- **Cause:** `NotFoundError` is an `InvalidInputError`.
- **Fix:** Once a job is selected, its absence gives status 1, like its cancellation.
- **Cost:** none predicted.
- **Test:** `tests/unattended/test_participate.py::test_deletion_of_the_job_is_no_invalid_input`; seen to fail before the fix and to pass with it. The reproduction script and its control pass.
