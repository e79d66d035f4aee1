# The previous night's `labels.parquet` stayed if it was damaged or saved again

State: fixed. Harm: wrong answer.

- **Found by:** an independent, model-run test of this release's fixes to the clients. It was never released.
- **Symptom:** It remained beside the new result. An unreadable one gave status 1.
- **Cause:** [Only its metadata](download-deletes-own-label-table.md) marked it as an output, and pandas drops that.
- **Fix:** Beside an earlier download that wrote one, the table is also deleted if it has the column `cluster_label`, or cannot be read.
- **Cost:** None.
- **Test:** `tests/client/test_output_directory.py::test_download_deletes_the_previous_label_table_without_its_metadata` failed before the fix, and passes.
