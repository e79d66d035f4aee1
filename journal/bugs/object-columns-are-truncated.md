# Object columns of data frames were truncated

State: fixed. Harm: wrong answer.

- **Found by:** an independent, model-run test of the clients, as a lead.
- **Symptom:** The feature values `3, np.float16(1.5)` were read as 3 and 1, and so was a `longdouble`. After a date, a datetime id lost its time, and the id 7 became 1970-01-08. Polars' Object type had the same bug.
- **Cause:** `pyarrow.array` infers one type for Python objects, and converts some others to it without a check.
- **Fix:** If it infers integers, numpy floats are first converted to Python's. If it infers a temporal type that changes any value, the column becomes text. Of all pairs of 26 sample objects, only text beside bytes still changes, to its UTF-8 bytes.
- **Cost:** Object columns of integers or times take a pass in Python. That time was not measured.
- **Test:** `tests/client/test_exports.py::test_float_objects_beside_integers_keep_their_fractions` failed before the fix, and passes now. So does `test_id_objects_beside_dates_become_text`.
