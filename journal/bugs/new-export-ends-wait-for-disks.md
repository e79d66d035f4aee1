# A new export during a wait for free disks gave `participate` status 2

State: fixed. Harm: false refusal.

- **Found by:** an independent, model-run test of this release's client fixes.
- **Symptom:** The unit would not restart. This was a regression within this release.
- **Cause:** The retry used the scan of the earlier export.
- **Fix:** If the files have changed, the refusal for full disks ends the command with status 1. Release 0.4.0 compared them only after a refusal, so an export during the last retry interval
  still gave status 2. They are now also compared if the retry after a refusal fails.
- **Cost:** One listing per retry.
- **Test:** `tests/unattended/test_participate.py::test_export_that_is_rewritten_during_a_wait_for_disks_is_no_input_error` failed before the fix, and passes.
  So did `test_export_that_is_rewritten_just_before_the_disks_are_freed_is_no_input_error`.
