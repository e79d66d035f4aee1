# A download deleted files that no download had written

State: fixed. Harm: lost data.

- **Found by:** an independent, model-run test of the clients.
- **Symptom:** The second download deleted the user's unreadable `labels.parquet`. The first deleted the user's `centers_in_input_units.npy`, for a job without transforms.
- **Cause:** [Any unreadable table beside a download](rewritten-label-table-stays.md) counted as its output, and that array always did.
- **Fix:** `result.json` records `has_label_table`. The array is deleted only with a result that has transforms, or that lacks a valid `result.json`.
- **Cost:** One more key. A download of an earlier release lacks it, so an unreadable table beside that still counts as its output.
- **Test:** `tests/client/test_output_directory.py::test_repeated_downloads_keep_a_file_that_none_of_them_wrote` failed before the fix, and passes. So does the reproduction script, on real processes.
