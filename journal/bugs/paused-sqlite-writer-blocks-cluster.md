# A coordinator that was paused inside a SQLite write blocked the others

State: partly fixed. Harm: hang or crash.

- **Found by:** an independent, model-run test of the known bugs.
- **Symptom:** No coordinator answered until the paused one resumed or was killed. Nothing was lost.
- **Cause:** SQLite's write lock is a file lock, which no other process can break.
- **Fix:** After the busy timeout of 10 s, a blocked process creates a fence file, copies the database and renames the copy over it. Every operation checks for the
  fence after its commit, so a write that the copy lacks is never reported as successful. Any process completes an interrupted replacement.
  Reads without the lock would have restored only the status, and a separate writer process could be paused too.
- **Cost:** The others are unavailable for about 12 s. Each operation has four more `stat` calls. A process that is paused while it opens, copies or closes the file still
  blocks others from doing so, which a model-run test showed on processes.
- **Test:** `tests/metadata/test_sqlite.py::test_process_that_is_paused_inside_a_write_blocks_no_other` failed before the fix, and passes. So do the reproduction script and its control.
  `tests/known_issues/test_sqlite.py` shows the remainder.
