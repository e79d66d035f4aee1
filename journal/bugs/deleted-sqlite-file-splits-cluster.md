# A deleted SQLite file split two coordinators

State: fixed. Harm: lost data.

- **Found by:** an independent, model-run test of the documented limits.
- **Symptom:** One confirmed a seal and the other a withdrawal. The withdrawn rows entered the result.
- **Cause:** A running coordinator kept using the deleted file.
- **Fix:** The inodes of the database and its log are checked before and after each operation, and the path is opened again if
  they differ. Lease ids are random, so that an old one renews nothing in the new file.
- **Cost:** Four `stat` calls per operation, and 2 s of unavailability after a deletion.
- **Test:** `tests/metadata/test_sqlite.py::test_processes_share_one_store_after_its_files_are_deleted`. It failed before the fix,
  and passes. The reproduction script and its control pass.
