# Stale parts of a Parquet dataset are read, and missing ones are not noticed

State: fixed. Harm: wrong answer.

- **Found by:** an independent, model-run test of the holder's client.
- **Symptom:** After fastparquet had overwritten 3,000 rows by 2,000, the upload saved 3,000. With a listed part absent, it saved 2,000 of 3,000.
- **Cause:** `_metadata` was skipped without being read.
- **Fix:** The row groups in `_metadata` must have as many rows as the visible Parquet files below its directory. At first a `README` or one other directory beside the parts of a shell pattern
  disabled that, and a stale and a missing part of equal row counts cancelled out. Now only an unselected Parquet file makes the inputs a subset, and [the names are compared too](../export-manifests.md#parquets-_metadata).
  A `_metadata` without row groups is ignored, and so is a dataset that the holder may read only in part.
- **Cost:** The check of a whole dataset reads all its footers, and needs about 17 times the size of `_metadata` in memory. A dataset with appended or renamed parts is refused until that file is deleted or a manifest is added.
- **Test:** In `tests/client/test_parquet_summaries.py`, `test_missing_or_stale_part_is_refused`, `test_other_file_does_not_disable_the_row_count` and the two `test_stale_part_*` failed before their fixes, and pass.
