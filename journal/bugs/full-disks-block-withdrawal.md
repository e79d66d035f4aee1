# With more than S full disks, a withdrawal freed no space

State: fixed. Harm: lost data.

- **Found by:** an independent, model-run test of durability.
- **Symptom:** `withdraw` timed out, and the rows stayed on every worker.
- **Cause:** Rows are released once Q workers hold the record of the withdrawal, and storing that record needed free space.
- **Fix:** Each worker allocates a file of 8 MiB, and shrinks it when a record meets `ENOSPC` or `EDQUOT`. Commits and manifests may use
  only half, so they cannot displace tombstones, job records and revocations. No share is written until the reserve is whole again. It
  reserves no inodes. See [faulty-disks.md](../faulty-disks.md).
- **Cost:** 8 MiB per worker, which is part of the 32 MiB that uploads already had to leave free.
- **Test:** `tests/storage/test_reserve.py`. Seen to fail without the fix, and to pass with it. It needs root, for a tmpfs. The reproduction
  script passes.
