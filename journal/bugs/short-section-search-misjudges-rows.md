# The search in short CSV sections read some subtotals, and refused imputed records

State: fixed. Harm: wrong answer.

- **Found by:** an independent, model-run test of this release's CSV changes. It was never released.
- **Symptom:** Subtotals of under 10 nonzero rows were saved if half of the features were proportional, or one row was far larger. Records that `fillna` had filled with the mean of a group or a rolling window were refused.
- **Cause:** [The exemption of multiples](interpolated-row-looks-like-sum.md) needed only half of the features, within 2%. An imputed record has the values of a line of means.
- **Fix:** A sum is exempt only if it is a multiple of each row in every feature, up to rounding, including that of float32. Means and medians of under 10 inner rows count only in a line that lacks the records' id or date.
- **Cost:** With the texts of a record, such a line [is read](partial-summaries-are-read.md), as in 0.3.0.
- **Test:** `test_subtotal_of_partly_proportional_rows_is_refused`, `test_quantities_of_one_product_in_single_precision_are_read` and `test_record_that_is_imputed_from_a_rolling_window_is_read` in `tests/client/test_csv_summaries.py` failed before the fix, and pass.
