# The output directory's lock fails a writer of another user

State: fixed. Harm: false refusal.

- **Found by:** a model-run test of this release's fixes.
- **Symptom:** `Permission denied` in a shared directory. Never released.
- **Cause:** The lock file was always opened for writing, and deleted.
- **Fix:** Another user's file is locked read-only, and may stay.
- **Cost:** None.
- **Test:** `tests/client/test_output_directory.py::test_lock_file_of_another_user_does_not_fail_a_writer` failed before the fix and passes with it.
  The reproduction script and its control pass.
