# An unreadable directory was taken for a loss that permits replacements

State: fixed. Harm: lost data.

- **Found by:** an independent, model-run test of the fixes to replacements and uploads.
- **Symptom:** With the job directories of 4 of 6 workers unreadable, all four were replaced, and a committed result was lost, in 2 of 2 runs.
- **Cause:** `os.walk` ignores errors, so the directory looked empty. [The first fix](replacement-with-absent-volumes.md) covered only files and volumes.
- **Fix:** A listing that fails in the data directory or in a job's directory counts as unreadable objects.
- **Cost:** None.
- **Test:** `test_unlistable_directory_counts_as_unreadable_objects` in `tests/storage/test_disk_faults.py` fails without the fix. The case passes on processes.
