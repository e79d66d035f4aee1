# One full disk caused endless repair traffic

State: fixed. Harm: hang or crash.

- **Found by:** an independent, model-run test of liveness.
- **Symptom:** An idle group sent 2,300 MB per minute for a worker that lacked 16 MB.
- **Cause:** A failed target was tried again every 5 s, whatever it reported.
- **Fix:** A worker with a write error is no target until its own test write succeeds. Background repairs to a target that still fails back
  off up to 300 s; that delay has no test of its own.
- **Cost:** A freed disk waits up to 5 s for its test write.
- **Test:** `tests/simulation/test_disk_faults.py::test_full_disk_gets_no_repairs_until_it_has_space`. Seen to fail without the fix, and to
  pass with it. The reproduction script passes.
