# `score` read an array's outcome column as a feature

State: fixed. Harm: wrong answer.

- **Found by:** an independent, model-run test of the reports and scores.
- **Symptom:** An array with its flag first instead of last was scored with status 0, and 200 of 300 labels were wrong.
- **Cause:** The last columns were dropped as outcomes because of the shape alone.
- **Fix:** They must be 0, 1 or NaN, as in an upload. Refusing every array with outcomes was rejected, because the uploaded array must remain valid input. If the last feature is itself 0 or 1, the documented order decides.
- **Cost:** An array with a placeholder such as -1 for unknown outcomes is refused.
- **Test:** `tests/outcomes/test_client.py::test_surplus_column_that_is_no_outcome_is_refused`; seen to fail before the fix and to pass with it. The reproduction script passes.
