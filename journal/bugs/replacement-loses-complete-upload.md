# Replacements lose the complete upload of a cancelled job

State: open. Harm: lost data.

- **Found by:** an independent, model-run test of the operator's tools.
- **Symptom:** After 4 replacements in a group of 6, `job retry` sealed the job with 500 of 400,500 rows, in 4 of 4 runs.
- **Cause:** The staged shares of a cancelled job are not repaired, and `replace-worker` ignores them.
- **Fix:** None was tried.
- **Cost:** None.
- **Test:** `tests/known_issues/test_cancelled_uploads.py` is expected to fail.
