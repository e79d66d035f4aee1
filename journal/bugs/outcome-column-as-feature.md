# A job took a holder's outcome as a feature

State: fixed. Harm: leak.

- **Found by:** an independent, model-run test of privacy.
- **Symptom:** With `is_fraud` among `feature_names`, another holder computed the exact fraud counts from the centers, past the profile's `maximum_statistics_epsilon`.
- **Cause:** The profile limited only `outcome_names`.
- **Fix:** A name in `allowed_outcome_names` is refused as a feature, also as a table's column in a job that matches by position. The columns of an array have no names to check.
- **Cost:** A holder that wants both uses needs two profiles.
- **Test:** `tests/outcomes/test_client.py::test_outcome_column_is_no_feature`; seen to fail before the fix and to pass with it. The reproduction script passes.
