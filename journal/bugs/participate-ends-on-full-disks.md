# `participate` does not retry while the workers' disks are full

State: fixed. Harm: false refusal.

- **Found by:** an independent, model-run test of the holder's client.
- **Symptom:** With the disks full for 15 s, `participate --timeout 70` exited with status 1 at once.
- **Cause:** The disk check raises `RefusedError`, and only `UnavailableError` was retried.
- **Fix:** That refusal is retried while the job is open.
- **Cost:** An upload that can never fit is reported and retried until the timeout or the seal.
- **Test:** `tests/unattended/test_participate.py::test_upload_is_repeated_after_a_refusal_for_full_disks` failed before the fix and passes with it.
  The reproduction script and its control pass.
