# One read error made `participate` skip the job that had its rows

State: fixed. Harm: false refusal.

- **Found by:** an independent, model-run test of the clients.
- **Symptom:** With an export that was unreadable for seconds, it waited for the next night.
- **Cause:** Every error of the comparison counted as other rows, and that verdict was kept.
- **Fix:** A failed comparison is reported and repeated. Elsewhere in the command, a storage error, or files that vanish after they were read, give status 1. Raising the error at once was rejected: the rows may be for the next job, with other features.
- **Cost:** rows that do not fit the closed job are read up to their first invalid value about every 30 s, until that job is outdated.
- **Test:** `tests/unattended/test_participate.py::test_job_is_not_skipped_while_the_export_is_unreadable` and `tests/unattended/test_participate.py::test_export_that_vanishes_after_the_upload_is_no_invalid_input`; seen to fail before the fix and to pass with it. The reproduction script and its control pass. The script waits for the words "other rows" in the warning, so its set-up failed with a first wording that lacked them.
