# A withheld center vanished from a CSV file of centers, and was refused in Parquet

State: fixed. Harm: wrong answer.

- **Found by:** an independent, model-run test of the input files.
- **Symptom:** Two clusters instead of three, after pandas had written the row of NaN as empty fields.
- **Cause:** Centers were read without nullable features, and a record of empty fields was skipped.
- **Fix:** In a table of centers every feature is nullable, and a record of empty fields is a row.
- **Cost:** A CSV file of only feature columns that ends in empty records [needs `cluster_count`](centers-footer-adds-clusters.md).
- **Test:** `tests/client/test_csv_records.py::test_row_of_nulls_is_a_withheld_center` failed with release 0.3.0, and passes now. The reproduction script and its control pass.
