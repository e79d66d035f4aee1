# A volume that was mounted late hid audit entries

State: fixed. Harm: lost data.

- **Found by:** an independent, model-run test of the operator's tools.
- **Symptom:** The entries of a confirmed upload, seal and download were missing, in 2 of 2 runs.
- **Cause:** A coordinator with SQLite started without its volume, and wrote a store below the mount point.
- **Fix:** It saves its mount point [as a worker does](shares-below-mount-point.md), and checks it whenever it opens the file. `metadata backup` and
  `metadata restore` check it too, but save nothing, because the coordinator could not read a file of root.
  A volume that was never mounted under this release cannot be known: an empty mount point looks like the directory of a new or deleted store.
  With the saved file deleted, the reproduction script still loses its entries.
- **Cost:** A host that loses its volume for good needs that file deleted. The error message says so.
- **Test:** `tests/cluster/test_coordinator_process.py::test_no_sqlite_store_is_created_below_the_mount_point_of_an_absent_volume` failed before the
  fix, and passes. It needs root. A new reproduction script on processes failed before the fix, and passes with its control.
