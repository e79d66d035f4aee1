# A coordinator that is paused inside a SQLite write blocks the others

State: open. Harm: hang or crash.

- **Found by:** an independent, model-run test of the known bugs.
- **Symptom:** No coordinator answers until the paused one resumes or is killed. Nothing is lost.
- **Cause:** SQLite's write lock is a file lock, which no other process can break.
- **Fix:** Not attempted. Reads without the lock would restore the status only, and a takeover needs writes. Refusing several coordinators on SQLite
  would stop existing clusters.
- **Cost:** None.
- **Test:** `tests/known_issues/test_sqlite.py` fails, and the reproduction script still shows the bug.
