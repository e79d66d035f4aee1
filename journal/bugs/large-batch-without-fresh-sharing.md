# Without surplus answers, an error might pass in a batch that is too large for a fresh sharing

State: refuted. Harm: wrong answer.

- **Found by:** a model-run review of this release's fixes.
- **Symptom:** None was seen.
- **Cause:** Above 64 MiB per message, both computations read the same shares. No test injected corruption there.
- **Fix:** None is needed for the injected errors: a wrong message in each stage, and a wrong stored share of the rows.
- **Cost:** None.
- **Test:** `tests/corruption/test_without_surplus.py::test_errors_are_detected_in_a_batch_that_is_too_large_for_a_fresh_sharing` lowers that limit to 0.
