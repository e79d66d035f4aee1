# A running worker ignored a volume that returned

State: fixed. Harm: lost data.

- **Found by:** two independent, model-run tests, of durability and of liveness.
- **Symptom:** After a late mount, `job retry` failed with lost inputs, although every file was on its disk.
- **Cause:** The inventory was listed once, and the scan only removed names.
- **Fix:** The scan adds the files that it finds, except masks. When the directory's inode changes, the worker locks it again and checks its
  owner, so another worker's volume is neither reported nor changed. A file whose directory entry could not be synced is removed, so that no
  scan adds it.
- **Cost:** Predicted: a second listing in a scan that finds new files.
- **Test:** `tests/storage/test_disk_faults.py::test_objects_of_a_returned_volume_are_reported_but_not_its_masks`,
  `tests/storage/test_disk_faults.py::test_volume_of_another_worker_is_neither_reported_nor_changed`. Seen to fail without the fix, and to
  pass with it. Both reproduction scripts pass.
  Since a group of 6 repairs from 3 shares, the set-up of one script no longer fails its job. A copy that removes 4 volumes instead of 3, and is
  otherwise unchanged, fails without the fix and passes with it.
