# A pivot table's last row of weighted means was read as a record

State: fixed. Harm: wrong answer.

- **Found by:** an independent, model-run test of this release's CSV changes.
- **Symptom:** The row `Total`, `Total 2026` or a localized grand total got a label.
- **Cause:** A weighted mean matches no values. `Total` was no margin's label, a year made a label an id, and a word in the only text column was no evidence.
- **Fix:** A label counts if it ends a column of distinct values in most files. Several words are no id. A word in the only text column counts if its class of letters
  is new and its values are near the means or medians; without those conditions, hexadecimal ids and a last customer `guest` would be refused.
- **Cost:** A table of at least 10 distinct merchants without ids that ends in one named `Total` is refused. A last row of other statistics with an unlisted label in the only text column is still read.
- **Test:** `tests/client/test_csv_summaries.py::test_margin_of_weighted_means_is_refused` failed before the fix, and passes now. The reproduction script and its control pass.
