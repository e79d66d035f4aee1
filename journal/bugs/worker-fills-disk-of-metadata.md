# One worker filled the file system of the metadata store

State: fixed. Harm: hang or crash.

- **Found by:** an independent, model-run test of the operator's tools.
- **Symptom:** Plain uploads filled the small disk of a host with a worker and SQLite, in 2 of 2 runs. Every request then failed, also `job delete` and after a restart.
  So it did with six local workers on one file system, and with two of three etcd members beside full workers.
- **Cause:** Admission ignores up to S full workers, and each worker reports the whole free space as its own. Workers wrote until no byte was free. Their reserve is allocated, so no other process can use it.
- **Fix:** A share or mask is refused as on a full disk if it would leave less than 32 MiB, or a quarter of a smaller file system. The check is repeated after the write, because writes are concurrent.
  Records may use that space. A data directory that is the root of its file system has no such margin. The first version exempted every mount point, which left the bug with a bind mount.
- **Cost:** Up to 32 MiB per file system, and two `statvfs` calls per stored share. The store itself and the logs can still use up the margin.
- **Test:** `tests/storage/test_reserve.py::test_shares_leave_space_for_the_metadata_on_a_shared_file_system` failed before the fix. The finder's script passes on real processes.
