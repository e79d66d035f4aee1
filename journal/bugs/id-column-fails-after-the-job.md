# Ids are checked only at the start of the first file

State: fixed. Harm: false refusal.

- **Found by:** an independent, model-run test of the input files.
- **Symptom:** `participate` exited with status 2 after the job, without a result.
- **Cause:** It read one block of ids before the upload, and the verification required equal Arrow types.
- **Fix:** It reads all ids before the upload. Types that differ only in width or encoding are unified.
- **Cost:** One more pass over the files for `participate --id-column`.
- **Test:** `tests/unattended/test_input_checks.py::test_invalid_ids_of_a_later_file_are_refused_before_the_upload` and
  `tests/client/test_exports.py::test_parts_may_store_their_ids_in_different_widths` failed before the fix and passes with it. The reproduction script
  and its control pass.
