# A Parquet part without an extension that is truncated to 0 bytes counts as empty

State: partly fixed. Harm: wrong answer.

- **Found by:** an independent, model-run test of the holder's client.
- **Symptom:** 2,000 of 3,000 rows were saved, with status 0. With the suffix `.parquet`, the part is refused.
- **Cause:** A file without an extension and without Parquet's magic bytes is CSV, which may be empty.
- **Fix:** None is possible from the files: such a directory is also a valid Hive table with an empty bucket, and [Trino reads it
  so](https://github.com/trinodb/trino/pull/9929). A `_metadata` file does reveal the loss.
  A [manifest](../export-manifests.md) decides it. Without one, it is a documented limit.
- **Cost:** None.
- **Test:** `tests/client/test_manifests.py::test_truncated_parquet_part_is_refused_before_any_row_is_read`.
