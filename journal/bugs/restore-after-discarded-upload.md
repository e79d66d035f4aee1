# A restore ended every coordinator if an unsealed job had a discarded upload

State: fixed. Harm: hang or crash.

- **Found by:** an independent, model-run test of the core.
- **Symptom:** Each start of a coordinator exited. This was a regression within this release.
- **Cause:** The merge counted the shares of discarded stagings, which have encoding ids and no segments.
- **Fix:** It skips them.
- **Cost:** None.
- **Test:** `tests/simulation/test_recovery.py::test_restore_keeps_an_upload_discarded_that_was_withdrawn_in_validation` failed before
  the fix, and passes. The reproduction script and its control pass.
