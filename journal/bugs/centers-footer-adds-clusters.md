# Empty records or a footer after centers added clusters

State: fixed. Harm: wrong answer.

- **Found by:** an independent, model-run test of this release's CSV changes.
- **Symptom:** A job had 5 or 3 clusters in place of 2.
- **Cause:** Every row of nulls was a withheld center, even without the index that the other centers have.
- **Fix:** Centers get the uploads' check for footers of nulls. Final empty records are skipped after an index column, and refused with other text columns. With only feature columns they have [the same bytes](../csv-summary-lines.md#same-bytes-two-meanings) as withheld centers, so `cluster_count` decides.
- **Cost:** Without `cluster_count`, such a file is refused with that advice. A first or last withheld center whose label is unlike all others is refused.
- **Test:** `tests/client/test_csv_records.py::test_footer_of_indexed_centers_is_no_withheld_center` failed before the fix, and passes now. So does `test_cluster_count_decides_whether_final_empty_records_are_centers`.
