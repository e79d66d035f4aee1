# The space that shares leave is too small for etcd

State: fixed. Harm: hang or crash.

- **Found by:** an independent, model-run test of the environment's assumptions.
- **Symptom:** On volumes that shares had filled, a majority of the etcd members exited with "no space left on device".
- **Cause:** The margin was 32 MiB. etcd keeps five log segments of 64 MB, preallocates a sixth, and keeps at least 5 minutes of history in its database.
- **Fix:** The margin is 512 MiB, and still at most a quarter of the file system. `cluster check` requires it once per file system, and no longer for each process.
- **Cost:** 480 MiB less for shares on a shared file system. Two tests of `tests/cluster/test_shared_disk.py` got larger volumes, which leave their shares the same space as before.
- **Test:** `tests/cluster/test_shared_disk.py::test_shares_leave_space_for_the_log_segments_of_etcd` failed before the fix. The finder's script passes.
