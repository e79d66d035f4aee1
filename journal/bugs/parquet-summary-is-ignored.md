# Stale parts of a Parquet dataset are read, and missing ones are not noticed

State: partly fixed. Harm: wrong answer.

- **Found by:** an independent, model-run test of the holder's client.
- **Symptom:** After fastparquet had overwritten 3,000 rows by 2,000, the upload saved 3,000. With a listed part absent, it saved 2,000 of 3,000.
- **Cause:** `_metadata` was skipped without being read.
- **Fix:** The row groups in `_metadata` must have as many rows as the visible Parquet files below its directory. Paths are not compared: writers may
  omit them, and pyarrow aborts on damaged column metadata. So a stale and a missing part of equal row counts cancel out. A `_metadata` without row
  groups is ignored, and so is a dataset that the holder may read only in part.
- **Cost:** Each listing of such a dataset reads all its footers, and needs about 17 times the size of `_metadata` in memory.
  A dataset that was appended to without an update of `_metadata` is refused until
  that file is deleted.
- **Test:** `tests/client/test_parquet_summaries.py::test_missing_or_stale_part_is_refused` failed before the fix and passes with it. The reproduction
  script and its control pass.
  `tests/known_issues/test_exports.py::test_stale_part_in_place_of_a_missing_one_is_refused` is expected to fail.
  So is `test_stale_part_of_a_selected_partition_is_refused`: [checking subsets](partition-is-refused-for-other-partitions.md) refused valid ones.
  A comparison of paths was not attempted.
