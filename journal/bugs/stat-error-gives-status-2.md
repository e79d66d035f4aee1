# One failed `stat` ended `participate` with status 2

State: fixed. Harm: false refusal.

- **Found by:** an independent, model-run test of the clients.
- **Symptom:** `day=1: unsupported file type` after EIO.
- **Cause:** `os.path.isdir`, `isfile` and `exists` discard every error.
- **Fix:** Only a missing path counts as missing. Other errors are reported with their cause, which gives status 1.
- **Cost:** None.
- **Test:** `tests/client/test_incomplete_inputs.py::test_error_of_stat_is_reported_with_its_cause` failed before the fix, and passes now. The reproduction script and its control pass.
