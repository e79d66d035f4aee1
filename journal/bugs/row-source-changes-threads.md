# A `RowSource` that is bound to a thread fails an upload

State: open. Harm: hang or crash.

- **Found by:** an independent, model-run test of the clients.
- **Symptom:** One that reads a `sqlite3` cursor raises `sqlite3.ProgrammingError`.
- **Cause:** Each chunk of one pass is read on any thread of a pool.
- **Fix:** None was tried. Each pass of an upload and of a verification would need its own thread.
- **Cost:** Such a source needs `check_same_thread=False`.
- **Test:** `tests/known_issues/test_row_sources.py` is expected to fail.
