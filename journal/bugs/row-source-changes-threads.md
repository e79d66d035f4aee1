# A `RowSource` that is bound to a thread fails an upload

State: given up. Harm: hang or crash.

- **Found by:** an independent, model-run test of the clients.
- **Symptom:** One that reads a `sqlite3` cursor raises `sqlite3.ProgrammingError`.
- **Cause:** Each chunk of one pass is read on any thread of a pool.
- **Fix:** A daemon thread for each pass cured connections that `read_chunks` opens, but not those of the calling thread. It was undone: an independent test found that an interrupted upload
  then skipped the source's cleanup, which left its temporary file, and that `Result.predict` failed or hung on sources that had worked.
- **Cost:** Such a source needs `check_same_thread=False`.
- **Test:** `tests/known_issues/test_row_sources.py` is expected to fail.
