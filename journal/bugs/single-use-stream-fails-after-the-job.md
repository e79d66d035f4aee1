# A single-use stream fails after the job

State: fixed. Harm: false refusal.

- **Found by:** an independent, model-run test of the input files.
- **Symptom:** The verification found an empty table.
- **Cause:** Each step converted the stream again.
- **Fix:** `participate` converts a frame once.
- **Cost:** The converted table stays in memory until the night ends.
- **Test:** `tests/unattended/test_input_checks.py::test_single_use_stream_is_verified` failed before the fix and passes with it. The reproduction
  script and its control pass.
