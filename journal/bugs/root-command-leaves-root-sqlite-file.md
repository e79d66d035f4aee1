# A metadata command as root left SQLite files that belonged to root

State: fixed. Harm: hang or crash.

- **Found by:** a model-run review of this release's fixes.
- **Symptom:** The database belonged to root, so a coordinator of another user could not write it.
- **Cause:** The command created a missing database, or the copy that replaces a locked one.
- **Fix:** Each file or directory that root creates for the store gets the owner of its parent directory.
- **Cost:** None.
- **Test:** `tests/metadata/test_sqlite.py::test_files_that_root_creates_belong_to_the_owner_of_the_directory` failed before the fix, and
  passes. It runs only as root. Not repeated with the commands.
