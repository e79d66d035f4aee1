# `report --previous` compared centers with reordered columns

State: fixed. Harm: wrong answer.

- **Found by:** an independent, model-run test of the holders' commands.
- **Symptom:** Two jobs without `feature_names` had the same records in another column order. The report listed moved, new and removed clusters.
- **Cause:** It compared `feature_names`, but not the digests of the tables' columns.
- **Fix:** It refuses different digests, as `score` does.
- **Cost:** none.
- **Test:** `tests/outcomes/test_changes.py::test_previous_job_with_another_column_order_is_refused`; seen to fail before the fix and to pass with it. The reproduction script passes.
