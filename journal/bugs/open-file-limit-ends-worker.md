# A worker exited at its open-file limit

State: fixed. Harm: hang or crash.

- **Found by:** an independent, model-run test of liveness.
- **Symptom:** All workers exited when clients used their last descriptors.
- **Cause:** The heap manager opened `/proc/self/statm` at every poll.
- **Fix:** It keeps that descriptor open. The storage does not take `EMFILE` for a missing object.
- **Cost:** One descriptor.
- **Test:** `tests/worker/test_heap.py::test_heap_is_managed_without_a_free_file_descriptor`. Seen to fail without the fix, and to pass with
  it. The reproduction script passes.
