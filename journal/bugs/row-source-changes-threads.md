# A `RowSource` that is bound to a thread fails an upload

State: partly fixed. Harm: hang or crash.

- **Found by:** an independent, model-run test of the clients.
- **Symptom:** One that read a `sqlite3` cursor raised `sqlite3.ProgrammingError`.
- **Cause:** Each chunk of one pass was read on any thread of a pool, and an abandoned pass was closed on any thread.
- **Fix:** Each pass of an upload or a verification over a caller's source has its own thread, which calls `read_chunks`, advances the iterator and closes it.
  The pool's thread blocks meanwhile, so cancellation, timeouts and `close` work as before. Files, arrays and data frames get no further thread.
  A connection that the calling thread has opened still fails, before anything is sent. Only that thread can read it, and a read that blocks there would defeat the timeout of `participate` and stop the event loop of an `AsyncClient`. That was not tried.
- **Cost:** One thread per pass. An abandoned pass waits up to 1 s for the source's cleanup.
- **Test:** `tests/client/test_reader_thread.py::test_row_source_is_iterated_and_closed_on_one_thread` failed before the fix, and passes. `tests/known_issues/test_row_sources.py` has the connection of the calling thread, and is expected to fail.
