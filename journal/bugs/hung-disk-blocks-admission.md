# One hung disk kept the memory of a finished mask preparation reserved

State: fixed. Harm: hang or crash.

- **Found by:** an independent, model-run test of liveness.
- **Symptom:** No batch was admitted, for the 400 s observed.
- **Cause:** A preparation waits for each member that makes progress, and [a hung disk reported progress](hung-disk-attempt-never-ends.md)
  without end.
- **Fix:** That progress is no longer reported. A preparation does not wait for a worker with a write error, and such a worker does not
  count against a mask's usability. When tasks are waiting, a slow member gets the same 60 s as a silent one; these two rules have no test
  of their own.
- **Cost:** Predicted: a member that is more than 60 s behind at the seal lacks those masks.
- **Test:** `tests/storage/test_disk_faults.py::test_hung_disk_occupies_no_kernel_thread_and_is_reported_until_it_responds`. Seen to fail
  without the fix, and to pass with it. The reproduction script passes.
