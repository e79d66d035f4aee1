# An interrupt during the renames left no result

State: fixed. Harm: hang or crash.

- **Found by:** an independent, model-run test of the clients.
- **Symptom:** After SIGTERM, the output directory of `download` had no `result.json`.
- **Cause:** `KeyboardInterrupt` ended the renames after the earlier marker was removed.
- **Fix:** Signal handlers wait for the renames.
- **Cost:** An interrupt waits for a hung disk in that step.
- **Test:** `tests/client/test_output_directory.py::test_interrupt_during_the_renames_leaves_a_whole_result` failed before the fix, and passes. So do the reproduction script and its control.
