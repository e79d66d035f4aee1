# A worker stored shares below the mount point of an absent volume

State: fixed. Harm: lost data.

- **Found by:** a model-run review of the code.
- **Symptom:** After an unmount, a write recreated the data directory and succeeded. The next mount would hide that share.
- **Cause:** A missing directory was always taken for a wiped disk.
- **Fix:** The worker remembers its directory's mount point, in memory and beside its configuration, and neither writes nor starts while
  nothing is mounted there. A missing directory on a mounted volume is still created, because a wiped worker must need only `cluster up`. A
  volume that the worker has never seen mounted cannot be known.
  The first version saved the mount point only at start, so an independent test lost shares after a late mount and a restart. It is now saved whenever
  the directory is opened: `test_volume_that_is_mounted_under_a_running_worker_is_required_at_its_next_start`, which fails without that.
- **Cost:** A host that loses its volume for good needs that file deleted. The error message says so.
- **Test:** `tests/storage/test_disk_faults.py::test_nothing_is_written_below_the_mount_point_of_an_absent_volume`. Seen to fail without the
  fix, and to pass with it. It needs root, for a tmpfs.
