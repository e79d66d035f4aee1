# Empty records or a footer after labelled centers added clusters

State: partly fixed. Harm: wrong answer.

- **Found by:** an independent, model-run test of this release's CSV changes.
- **Symptom:** A job had 5 or 3 clusters in place of 2.
- **Cause:** Every row of nulls was a withheld center, even without the index that the other centers have.
- **Fix:** Centers get the uploads' check for footers of nulls. Final empty records are skipped after an index column, and refused with other text columns.
  With only feature columns, they have [the bytes of withheld centers](../csv-summary-lines.md#same-bytes-two-meanings).
- **Cost:** A first or last withheld center whose label is unlike all others is refused.
- **Test:** `tests/client/test_csv_records.py::test_footer_of_indexed_centers_is_no_withheld_center` failed before the fix, and passes now. The reproduction script and its control pass.
  `tests/known_issues/test_csv.py::test_empty_row_after_centers_without_an_index_is_skipped` is expected to fail.
