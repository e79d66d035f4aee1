# `synthetic verify` reports correct labels as different

State: fixed. Harm: false refusal.

- **Found by:** an independent, model-run test of the test suite..
- **Symptom:** Every label of a small holder counted as a mismatch. Never released.
- **Cause:** The replacement of `tofile` by a buffered write left the labels unflushed when they were read back.
- **Fix:** A flush.
- **Cost:** None.
- **Test:** `tests/cli/test_deployment.py::test_synthetic_job_on_bundles_survives_a_crash_of_every_process` failed before the fix and passes with it.
