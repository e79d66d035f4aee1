# `fit-centers` stalled on rows that are nearly all zero

State: fixed. Harm: hang or crash.

- **Found by:** an independent, model-run test of the clients' fixes.
- **Symptom:** With 100,000 rows of 32 features, 0.5% of them nonzero, and 64 clusters, it had not ended after 35 s. 0.3.0 refuses these rows in 0.2 s.
- **Cause:** Each random split made up to 64 attempts on all zero rows.
- **Fix:** A random split keeps only as many copies of the most common row as all sets need. The refusal then took 5.8 s, in one run under a profiler.
- **Cost:** Such sets have fewer zero rows, so their means differ. `minimum_row_count = 4096` on 50,000 distinct rows is unchanged, and took 29.5 s on a loaded machine.
- **Test:** `tests/client/test_initial_centers.py::test_random_splits_omit_surplus_copies_of_the_most_common_row` failed before the fix, and passes now.
