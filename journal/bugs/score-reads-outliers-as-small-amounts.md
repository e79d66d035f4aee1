# `score` read `"25,000"` as 25.0

State: fixed. Harm: wrong answer.

- **Found by:** an independent, model-run test of the clients.
- **Symptom:** With `clip` and bounds up to 10,000, a list of large amounts got small distances, with status 0.
- **Cause:** The reading with thousands separators was excluded because most values would exceed the bounds. Scoring clips any number of values.
- **Fix:** The bounds decide only where that reading would be refused. That also excludes uploads whose `maximum_clipped_fraction` exceeds 0.5.
- **Cost:** Such files need `--decimal-separator`, even if their upload did not.
- **Test:** `tests/client/test_result.py::test_bounds_do_not_decide_the_decimal_separator_of_rows_that_may_all_be_clipped` failed before the fix, and passes. So do the reproduction script and its control.
