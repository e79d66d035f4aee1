# A table of initial centers could have other columns than the uploads

State: fixed. Harm: wrong answer.

- **Found by:** an independent, model-run test of the input files.
- **Symptom:** Without `feature_names`, centers under `y,x` were used for rows under `x,y`.
- **Cause:** Only a download directory gave the job a column digest.
- **Fix:** A file or data frame of centers gives it too, unless its names are the defaults `0, 1` or `column_0, column_1`. Arrays have no names to compare.
- **Cost:** Centers under other names than the tables' must be renamed or saved as `.npy`.
- **Test:** `tests/client/test_csv_records.py::test_tables_need_the_columns_of_a_table_of_centers` failed with release 0.3.0, and passes now.
