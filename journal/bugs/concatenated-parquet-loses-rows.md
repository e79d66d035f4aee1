# Only the first of several concatenated Parquet files was uploaded

State: fixed. Harm: lost data.

- **Found by:** an independent, model-run test of the clients.
- **Symptom:** Status 0 for 10,000 of 40,000 rows.
- **Cause:** If the parts have the same layout, the last footer's offsets address the first part's pages.
- **Fix:** After a pass, the bytes between the last page that was read and the footer must have no file boundary. Taking the offsets of all columns when the file is opened failed: on one flipped bit in the metadata, pyarrow aborted the process.
- **Cost:** Each pass also reads the unused columns at the end of a file's last row group.
- **Test:** `tests/client/test_incomplete_inputs.py::test_concatenated_parquet_files_are_refused` failed before the fix, and passes now. The reproduction script and its control pass.
