# A late cancellation of the previous night's job let its rows into the next one

State: fixed. Harm: wrong answer.

- **Found by:** an independent, model-run test of the readers and the holder's client.
- **Symptom:** A job that was sealed 16 hours earlier was cancelled after the next one's creation. `participate` then saved the unchanged export.
- **Cause:** Every job that ended after that creation counted as replaced.
- **Fix:** Such a job counts as replaced only if its seal or cutoff is less than 12 hours before that creation.
- **Cost:** A replacement that is created later than that, and before the cancellation, needs `--allow-unchanged`.
- **Test:** `tests/unattended/test_participate.py::test_rows_of_the_previous_night_are_refused_if_its_job_is_cancelled_late` runs on processes. It failed before the fix, and passes.
