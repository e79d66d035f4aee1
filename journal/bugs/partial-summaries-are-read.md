# CSV summary lines that are no sums or means in most features are read

State: fixed. Harm: wrong answer.

- **Found by:** a model-run test of this release's fixes.
- **Symptom:** Unlabelled subtotals with sums in half of the features and maxima in the others were read as records, and so were rows of medians, extremes or standard deviations. 0.3.0 reads them too.
- **Cause:** A section's match needed a majority of the features, and only sums and means were computed.
- **Fix:** Two independent close sums count as a majority, and a section's maximum is no mismatch. The [other statistics](../csv-summary-lines.md#other-statistics) are searched for a first section of any length, for consecutive short ones, and for the last section, above or below it.
  Given up are a subtotal with an id and one sum, which is also a [repayment](card-repayment-is-refused.md), and statistics with too few digits: they have [the bytes of records](../csv-summary-lines.md#same-bytes-two-meanings). So have some lines among [correlated](correlated-records-look-like-statistics.md) or [drifting](drifting-prices-look-like-means.md) features.
  A line whose section neither starts nor ends the file, and a first line above a section of any length, are [found among a few candidates](../csv-summary-lines.md#sections-without-a-known-end). That needs about 8 independent features to be reliable.
  [Inner sections of under 10 or over 2,048 rows](../csv-summary-lines.md#short-and-long-inner-sections) need three independent features, because settlements match in two. The extremes of two rows stay unrecognized: a record that repeats their values has the same bytes. So do [means and medians of under 10 rows](short-section-search-misjudges-rows.md) with the texts of a record.
  Sums of inner sections among 70% zeros or 40% nulls have [their own estimate](sparse-subtotals-are-read.md), which needs three independent sums.
  A [manifest](../export-manifests.md) decides it. Without one, it is a documented limit, with an expected failure in `tests/known_issues/test_csv.py`.
- **Cost:** The first pass over a CSV file takes [1.2 to 1.8 times the CPU time](../csv-summary-lines.md#other-statistics). The candidates add about a third to that, and more for counts. Short and long sections multiply it by 1.2 to 2.3 again. An interrupt waits for the two further passes that a long one needs. It keeps a bounded number of rows.
- **Test:** `tests/client/test_csv_summaries.py::test_subtotals_that_sum_half_of_the_features_are_refused` failed before the fix, and passes now. So do `test_last_row_of_another_statistic_is_refused`, `test_unlabelled_row_of_medians_is_refused`, `test_statistics_of_a_section_of_many_blocks_are_refused`, `test_statistics_of_a_section_without_a_known_end_are_refused`, `test_statistics_of_a_short_or_long_inner_section_are_refused`, the three `test_other_statistics_*`, and uploads to a cluster. `tests/client/test_manifests.py::test_summary_line_with_the_texts_of_a_record_is_refused` covers the rest with a manifest.
