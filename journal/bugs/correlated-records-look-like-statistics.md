# Records of correlated features were refused as medians or extremes

State: partly fixed. Harm: false refusal.

- **Found by:** an independent, model-run test of this release's fixes.
- **Symptom:** 11 of 40 files of transactions with 31 features of their account were refused, and 28 of 40 with strongly correlated features that were clipped to their quantiles. So were some without clipping, and one with a record of imputed medians. 0.3.0 reads them.
- **Cause:** The features' probabilities multiplied although they match together: an account's features repeat, one record reaches all caps, and any value between the two middle ones counted as a median.
- **Fix:** A feature matches at least as often as it repeats. A median must be a middle value or their mean, and inside a file must not be that of the whole file. Extremes inside a file do not count if a preceding record is extreme in most features. None of the first 40 files is refused now, and 1 of the second. Of the 15 that the finder's 808 mixed exports had refused, one with saturated scores remains. A record with every cap or median has the bytes of a line of maxima or medians, so that is given up.
- **Cost:** These are read: a line of extremes of strongly correlated features that has the texts of a record, first or inside a file, and a line inside a file with medians that are also those of the whole file.
- **Test:** `tests/client/test_csv_summaries.py::test_last_account_whose_last_amount_is_its_median_is_read`, `test_record_at_the_cap_of_every_correlated_feature_is_read`, `test_record_between_the_middle_values_of_correlated_features_is_read` and `test_single_record_of_imputed_medians_with_few_digits_is_read` failed before the fix, and pass. `tests/known_issues/test_csv.py::test_last_record_at_the_cap_of_every_feature_is_read` is expected to fail.
