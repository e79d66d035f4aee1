# A row that was appended while the last segments were sent was omitted

State: fixed. Harm: wrong answer.

- **Found by:** an independent, model-run test of this release's fixes to the clients.
- **Symptom:** A small upload waited for workers, its file grew, and it ended with status 0.
- **Cause:** The files were last checked at the end of the second pass.
- **Fix:** They are checked again directly before the upload is submitted.
- **Cost:** One more listing.
- **Test:** `tests/unattended/test_participate.py::test_row_that_is_appended_during_the_transfer_is_not_omitted` failed before the fix, and passes.
