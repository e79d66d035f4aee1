# Nested ids that mix dates and times lose the time

State: fixed. Harm: wrong answer.

- **Found by:** an independent, model-run test of the holder's client.
- **Symptom:** Three distinct dict ids of a data frame became equal in `labels.parquet`.
- **Cause:** pyarrow truncates a `datetime` beside a `date`. The check for that covered only scalars and flat lists.
- **Fix:** The check is recursive. Such a column is saved as text.
- **Cost:** One more pass over an object column with nested dates or times.
- **Test:** `tests/client/test_exports.py::test_nested_ids_of_dates_and_times_keep_the_time` failed before the fix and passes with it. The
  reproduction script and its control pass.
