# Records of dependent features with nulls were refused as summary lines

State: fixed. Harm: false refusal.

- **Found by:** generated files, while another CSV bug was fixed.
- **Symptom:** 79 of 100 files with 32 prices of one random walk were refused if 5% of their values were null, and none without nulls.
- **Cause:** Where dependence is measured, a null counted as the mean or had the highest rank. Features that differed only in their nulls looked independent, so their probabilities multiplied.
- **Fix:** For that measurement, a null is estimated from a strongly correlated feature. None of those files is refused now. Of 400 others with noise and 2 to 32 features, 1 is refused instead of 48. Some files of [drifting](drifting-prices-look-like-means.md) or [capped](correlated-records-look-like-statistics.md) features remain refused, one of the latter only with its nulls.
- **Cost:** 354 of 400 files with nulls and a summary line are refused, as before. But an independent, model-run test found 26 of 2,724 files with a line of means or medians among dependent features that are [now read](partial-summaries-are-read.md), 24 of them with nulls.
- **Test:** `tests/client/test_csv_summaries.py::test_dependent_features_with_nulls_are_read` has three of the files that were refused before the fix, and passes. Three such files are saved on processes.
