# `fit-centers` reveals outliers that come in pairs or small groups

State: fixed. Harm: leak.

- **Found by:** an independent, model-run test of the known issues.
- **Symptom:** Two nearly equal outliers were estimated within 1.8% from the output.
- **Cause:** Only one row, or exactly equal rows, could count as dominant.
- **Fix:** Up to three rows with over 75% of their set's squared error are omitted, and so is any remote group of fewer than the minimum. The share alone cannot find larger groups: m outliers among n rows have (n - m) / n of the error. If a remote group is the majority of its part, the group is dropped, not the ordinary rows beside it.
- **Cost:** For 30,000 rows, 32 features and 64 clusters, one run each: 6.8 s of CPU instead of 2.5 s on Cauchy rows, and 0.4 s instead of 0.2 s on normal ones. Of 546 fits on six distributions, 4 more were refused for too few rows, all with at most 200 rows and many equal ones.
- **Test:** `tests/client/test_initial_centers.py::test_fitted_centers_omit_groups_of_fewer_than_the_minimum_of_similar_outliers` fails in all 24 cases without the fix. The reproduction script and its control pass.
