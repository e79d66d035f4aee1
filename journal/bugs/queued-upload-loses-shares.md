# An upload became complete although its shares were lost while it waited

State: fixed. Harm: hang or crash.

- **Found by:** an independent, model-run test of concurrent uploads, once.
- **Symptom:** Among 120 uploads, two waited for 27 s while two workers were replaced. They were then validating with one copy, and delayed the seal.
- **Cause:** Their copies were counted before that wait.
- **Fix:** They are counted again directly before the transaction, and the client stores missing segments again.
- **Cost:** Such a loss delays the other uploads by 5 s.
- **Test:** `tests/simulation/test_upload_conflicts.py::test_upload_that_loses_its_shares_in_the_queue_is_stored_again_before_its_validation` failed before the fix, and passes. The rerun on processes did not reach that state.
