# Repayments that equal the preceding purchases were refused as subtotals

State: given up. Harm: false refusal.

- **Found by:** an independent, model-run test of this release's CSV changes.
- **Symptom:** Status 2 for card transactions in which every row has an id.
- **Cause:** Matches in one feature multiplied over the sections, whatever the other features and the texts were.
- **Fix:** If every row has an id or a date, or there is no text column, a subtotal must match in most features. A repayment that does, or that sums a whole file,
  has [the bytes of a total](../csv-summary-lines.md#same-bytes-two-meanings), so that remainder is given up.
- **Cost:** In such files, unlabelled subtotals with other values in at least half of the features are read, as in release 0.3.0.
- **Test:** `tests/client/test_csv_summaries.py::test_sums_in_one_feature_are_subtotals_only_without_ids` failed before the fix, and passes now. The reproduction script and its control pass.
  `tests/known_issues/test_csv.py::test_repayment_with_a_single_feature_is_read` is expected to fail.
