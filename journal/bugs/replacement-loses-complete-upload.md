# Replacements lost the complete upload of a cancelled job

State: fixed. Harm: lost data.

- **Found by:** an independent, model-run test of the operator's tools.
- **Symptom:** After 4 replacements in a group of 6, `job retry` sealed the job with 500 of 400,500 rows, in 4 of 4 runs. In the simulation, four successive disk losses did the same.
- **Cause:** A cancellation stopped the validations. Staged shares are repaired only for a validation, and validated ones only while their task is known, so nothing restored the upload's shares. `replace-worker` ignored them, also in a job that was not cancelled.
- **Fix:** The validations of a closed job continue after its cancellation; only the acknowledgement waits for `job retry`. A responsive worker is not replaced while a complete upload would be unrepairable without it. An absent worker or a failing validation never delays a replacement, because a replacement must end the wait for those.
- **Cost:** A cancelled job finishes its validations, and each refresh reads their results until it is retried or deleted.
- **Test:** `tests/simulation/test_validating_uploads.py`: three tests that fail without the fix. On processes, the upload was lost before the fix, and all 400,500 rows gave the exact centers after it (one run each).
