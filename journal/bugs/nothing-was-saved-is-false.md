# An upload reported that nothing was saved, and was then saved

State: fixed. Harm: wrong answer.

- **Found by:** an independent, model-run test of the clients.
- **Symptom:** The export changed during an outage of the validation. `participate` exited with status 2, and the outdated rows entered the job.
- **Cause:** A repetition reads the rows again, and its error ignored that the upload was complete.
- **Fix:** Once every segment is stored, a read error or changed rows give status 1, and the message says that the upload may be saved. Skipping the second read was rejected: the holder would learn of the change only after the job.
- **Cost:** none predicted.
- **Test:** `tests/client/test_connections.py::test_changed_rows_are_invalid_input_only_if_nothing_can_be_saved`; seen to fail before the fix and to pass with it. The reproduction script and its control pass.
