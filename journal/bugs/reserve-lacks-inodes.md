# A disk without free inodes stored no record

State: fixed. Harm: hang or crash.

- **Found by:** a model-run test or review of this release's fixes.
- **Symptom:** A tombstone failed with `ENOSPC` although the reserve was full.
- **Cause:** The reserve held only space.
- **Fix:** It also holds one empty file per 128 KiB, and releases both together.
- **Cost:** 64 empty files per worker. Without free inodes, it covers about 64 records.
- **Test:** `tests/storage/test_reserve.py::test_disk_without_free_inodes_stores_records_and_keeps_some_for_a_tombstone`, on a real
  tmpfs, failed before the fix, and passes. It was not repeated on real processes.
