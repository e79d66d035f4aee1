# A tuple id of a date and a time lost the time

State: fixed. Harm: wrong answer.

- **Found by:** an independent, model-run test of the clients.
- **Symptom:** The saved id had two dates.
- **Cause:** The check of pyarrow's conversion covered only scalars.
- **Fix:** It covers lists and tuples too, which are then saved as text.
- **Cost:** None.
- **Test:** `tests/client/test_exports.py::test_tuple_id_of_a_date_and_a_time_keeps_the_time` failed before the fix, and passes. It was not rerun on a cluster.
