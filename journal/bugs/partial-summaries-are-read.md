# CSV summary lines that are no sums or means in most features are read

State: open. Harm: wrong answer.

- **Found by:** a model-run test of this release's fixes.
- **Symptom:** Unlabelled subtotals with sums in half of the features and maxima in the others are read as records, and so is a last row of standard
  deviations. 0.3.0 reads them too.
- **Cause:** A section's match needs a majority of the features.
- **Fix:** None yet. Accepting one matching feature refused ordinary repayments and imputed means. Counting several independent exact sums, or several
  matching sections, is untried.
- **Cost:** None.
- **Test:** `test_subtotals_that_sum_half_of_the_features_are_refused` and `test_last_row_of_standard_deviations_is_refused` in `tests/known_issues/`
  are expected to fail.
