# The estimates of nulls needed memory in the square of the features

State: fixed. Harm: hang or crash.

- **Found by:** an independent, model-run test of this release's fixes to the clients. It was never released.
- **Symptom:** 100 rows of 4,096 features with 1% nulls took 10.4 s and 1,179 MiB, instead of 2.6 s and 443 MiB.
- **Cause:** [Each feature was compared](nulls-hide-dependent-features.md) with every other.
- **Fix:** They are compared in ranges of 256.
- **Cost:** A null is not estimated from a feature in another range.
- **Test:** `tests/client/test_csv_summaries.py::test_memory_for_the_estimates_of_nulls_is_linear_in_the_features` failed before the fix, and passes.
