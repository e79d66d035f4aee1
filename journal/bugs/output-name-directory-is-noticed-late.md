# `participate` notices a directory named `labels.parquet` only after the job

State: fixed. Harm: hang or crash.

- **Found by:** an independent, model-run test of the holder's client.
- **Symptom:** It uploaded, waited for the job, and then exited with status 1.
- **Cause:** Only the publication of the result checked the output names.
- **Fix:** The check also runs before the upload.
- **Cost:** As with an unwritable output directory, nothing is uploaded until the holder corrects it.
- **Test:** `tests/unattended/test_input_checks.py::test_directory_in_place_of_an_output_file_is_refused_before_the_upload` failed before the fix and
  passes with it. The reproduction script and its control pass.
