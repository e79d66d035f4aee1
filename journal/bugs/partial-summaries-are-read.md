# CSV summary lines that are no sums or means in most features are read

State: partly fixed. Harm: wrong answer.

- **Found by:** a model-run test of this release's fixes.
- **Symptom:** Unlabelled subtotals with sums in half of the features and maxima in the others were read as records, and so was a last row of standard deviations. 0.3.0 reads them too.
- **Cause:** A section's match needed a majority of the features, and only sums and means were computed.
- **Fix:** Two independent close sums count as a majority, and a section's maximum is no mismatch. A file's last four rows are compared with the extremes, variances and standard deviations. `csv_footers.py` also compares them with the medians of a bounded sample, and with the statistics of a last section of 10 to about 2,000 rows. Shorter sections match by chance too often. Longer ones, and files that end in records, are not searched; that was not tried. Given up is a subtotal with an id and one sum, which is also a [repayment](card-repayment-is-refused.md).
- **Cost:** The first pass over 300,000 rows of 32 amounts took 1.23, 1.15 and 1.42 s of CPU, alternating with 0.98, 1.14 and 1.16 s before, on a loaded machine. The time of `csv_footers.py` was not measured. It keeps up to 5 MiB of rows.
- **Test:** `tests/client/test_csv_summaries.py::test_subtotals_that_sum_half_of_the_features_are_refused` failed before the fix, and passes now. So does `test_last_row_of_another_statistic_is_refused`. So do `test_unlabelled_row_of_medians_is_refused` and `test_other_statistics_of_sections_are_refused`. `tests/known_issues/test_csv.py::test_subtotal_with_an_id_and_one_sum_is_refused` is expected to fail.
