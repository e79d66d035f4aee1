# An unreadable object counted as held

State: fixed. Harm: lost data.

- **Found by:** an independent, model-run test of durability.
- **Symptom:** A file that failed with `ELOOP` stayed in the inventory, ended each scan, and paused the job when one other worker stopped.
- **Cause:** Only `ENOENT` and `EIO` counted as a missing object.
- **Fix:** Every read error does, except `EMFILE`, `ENFILE` and `ENOMEM`, which say nothing about the file. A repair replaces the file. The
  scan's steps fail independently.
- **Cost:** Each scan retries up to 64 unreadable files.
- **Test:** `tests/storage/test_disk_faults.py::test_unreadable_object_leaves_the_inventory_until_it_is_readable`,
  `tests/storage/test_disk_faults.py::test_write_replaces_an_unreadable_file`. Seen to fail without the fix, and to pass with it. The
  reproduction script passes.
