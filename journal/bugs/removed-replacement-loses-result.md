# `participate` got no result after a replacement job was deleted or cancelled

State: fixed. Harm: false refusal.

- **Found by:** an independent, model-run test of the clients.
- **Symptom:** The operator created a replacement while the first job ran, removed it, and let the first job finish. A repeated `participate` exited with status 2 after a deletion, and waited for the next night after a cancellation.
- **Cause:** The wait polled only the earlier job, and then decided by statuses from before the wait. A cancelled job hid every earlier one.
- **Fix:** The wait ends when either job does, and the check starts again from current statuses. Behind a cancelled job, the command selects a job of the same night that has its rows and had not ended when the cancelled one was created.
- **Cost:** While the newest job is cancelled, the command lists the jobs, at intervals that grow to 30 s.
- **Test:** `tests/unattended/test_upload_identity.py::test_repetition_gets_the_result_after_the_replacement_is_removed`; seen to fail before the fix and to pass with it. The reproduction script passes.
