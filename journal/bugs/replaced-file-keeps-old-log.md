# A replaced SQLite file was corrupted by its predecessor's log

State: fixed. Harm: hang or crash.

- **Found by:** an independent, model-run test of the changes to the records.
- **Symptom:** Requests failed with "database disk image is malformed".
- **Cause:** The write-ahead log was removed only if the database was missing.
- **Fix:** A process that finds its database replaced removes the log if that is still its own. Only a running process can tell.
- **Cost:** None.
- **Test:** `tests/metadata/test_sqlite.py::test_replaced_file_is_opened_without_the_log_of_its_predecessor`. It failed before the
  fix, and passes. The reproduction script passes; its control was not run.
