# A damaged `labels.parquet` blocked every result, and `reference` deleted one of no download

State: fixed. Harm: false refusal.

- **Found by:** an independent, model-run test of this release's fixes to the clients. It was never released.
- **Symptom:** Writing a result gave status 1 each time.
- **Cause:** [The check of that table](download-deletes-own-label-table.md) expected another exception for a damaged footer. It also applied to local commands.
- **Fix:** Without an earlier download, such a file counts as the user's own. Local commands delete a table only together with its download.
- **Cost:** None.
- **Test:** `test_label_table_with_a_damaged_footer_blocks_no_download` and the test after it in `tests/client/test_output_directory.py` failed before the fix, and pass.
