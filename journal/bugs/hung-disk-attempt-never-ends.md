# One hung disk kept a stalled attempt from timing out

State: fixed. Harm: hang or crash.

- **Found by:** an independent, model-run test of liveness.
- **Symptom:** With one hung disk and one restart of another worker, the job stayed `running` without a commit.
- **Cause:** Disk operations and kernels shared 8 threads. After 8 hung writes, every kernel waited in their queue, and a waiting kernel
  counted as progress.
- **Fix:** Disk operations have their own threads. After 20 s the worker reports the disk as hung, and refuses operations that would only
  queue their data. See [faulty-disks.md](../faulty-disks.md).
- **Cost:** Up to 8 more threads per worker.
- **Test:** `tests/storage/test_disk_faults.py::test_hung_disk_occupies_no_kernel_thread_and_is_reported_until_it_responds`. Seen to fail
  without the fix, and to pass with it. The reproduction script passes.
