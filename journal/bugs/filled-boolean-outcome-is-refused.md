# A boolean outcome after `fillna(0)` was refused as text

State: fixed. Harm: false refusal.

- **Found by:** an independent, model-run test of the reports and scores.
- **Symptom:** A column of `True` and `0` was said to have the type `large_string`. Categorical, `bool8` and 128-bit Parquet columns of 0 and 1 were refused too.
- **Cause:** pyarrow infers no type for the mixture, and the check of types omitted the others.
- **Fix:** An object column of only 0, 1 and nulls becomes an integer column. The other types are numeric.
- **Cost:** none.
- **Test:** `tests/outcomes/test_client.py::test_outcomes_may_have_any_type_of_0_and_1`; seen to fail before the fix and to pass with it. The reproduction script passes.
