# An unconfirmed seal let `participate` save stale or withdrawn rows

State: fixed. Harm: wrong answer.

- **Found by:** an independent, model-run test of the readers and the holder's client.
- **Symptom:** `participate` started after a seal had timed out. A restore undid that seal, and the job got withdrawn rows, or those of the previous night, with status 0.
- **Cause:** The rows were checked only if the job was open at the first attempt.
- **Fix:** They are checked in every state. If they are stale and the job is not open, the command reports the closed job, as before, without an attempt to upload.
- **Cost:** A late command also compares its rows with earlier jobs.
- **Test:** `tests/unattended/test_participate.py::test_withdrawn_rows_are_refused_if_an_unconfirmed_seal_is_undone` failed before the fix, and passes. The case passes on processes.
