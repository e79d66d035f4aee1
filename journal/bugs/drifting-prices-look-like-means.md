# Drifting prices were refused as the means of other rows

State: partly fixed. Harm: false refusal.

- **Found by:** generated files, while other CSV bugs were fixed.
- **Symptom:** 50 of about 360 files with four prices of one random walk and up to 3,000 rows were refused. 0.3.0 compares no means.
- **Cause:** A walk often crosses its running mean, in all correlated features at once, and the estimate assumed independent rows.
- **Fix:** A mean does not count if most features drift, and are within 6 median steps of the adjacent record. 3 of 1,500 such files are still refused, each for one of its last three rows, and two of them as another statistic. That is above 1 in 10,000; no further fix was tried.
- **Cost:** A line of means with the texts of a record is read if it continues the series, as in a sorted file of correlated features.
- **Test:** `tests/client/test_csv_summaries.py::test_drifting_prices_that_cross_their_means_are_read` failed before the fix, and passes. It was not rerun on a cluster. `tests/known_issues/test_csv.py::test_drifting_prices_that_end_in_the_statistics_of_their_last_rows_are_read` is expected to fail.
