# A coordinator that was paused inside a SQLite write blocked the others

State: partly fixed. Harm: hang or crash.

- **Found by:** an independent, model-run test of the known bugs.
- **Symptom:** No coordinator answered until the paused one resumed or was killed. Nothing was lost.
- **Cause:** SQLite's write lock is a file lock, which no other process can break.
- **Fix:** After the busy timeout of 10 s, a blocked process creates a fence file, copies the database and renames the copy over it. Every operation checks for the
  fence after its commit, so a write that the copy lacks is never reported as successful. Any process completes an interrupted replacement.
  Reads without the lock would have restored only the status, and a separate writer process could be paused too.
- **Cost:** The others are unavailable for about 12 s. Each operation has four more `stat` calls. Opening and closing share their lock, so a pause there
  blocks only a replacement. A process that is paused while it replaces the file, or as the first to open or the last to close it, still blocks the others.
  An attempt to break that lock too lost a confirmed write: the resumed process deleted the successor's log, which has the same name. SQLite itself
  opens and deletes the log by name, so only a new file name for each copy would be safe. That changes the stored layout, and was not built.
- **Test:** `tests/metadata/test_sqlite.py::test_process_that_is_paused_inside_a_write_blocks_no_other` failed before the fix, and passes. So do the reproduction script and its control.
  `test_process_that_is_paused_while_it_opens_or_closes_the_file_blocks_no_other` failed with the exclusive lock.
  `tests/known_issues/test_sqlite.py` shows the remainder.
