# Parts that are written between an upload's two passes are omitted

State: fixed. Harm: wrong answer.

- **Found by:** an independent, model-run test of the clients.
- **Symptom:** Status 0 without the rows of two parts that a late export wrote during the upload.
- **Cause:** The directory was listed once, and empty files were dropped.
- **Fix:** The second pass ends by listing the paths again, and comparing the sizes of the empty files. A part that is written after that cannot be
  noticed.
- **Cost:** One more listing.
- **Test:** `tests/unattended/test_input_checks.py::test_part_that_is_written_during_the_upload_is_noticed` failed before the fix and passes with it.
  The reproduction script and its control pass.
