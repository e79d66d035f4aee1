# Temporary read errors on more than S workers discard finished batches

State: partly fixed. Harm: hang or crash.

- **Found by:** an independent, model-run test of the core.
- **Symptom:** With I/O errors on 3 of 4 disks, the finished batch of the current pass was discarded, although its files were intact. It costs only time.
- **Cause:** A result that a responsive quorum cannot repair is recomputed, even if that quorum cannot write.
- **Fix:** The result stays unless Q workers can write. That covers absent volumes and disks with a known write error, but **not the finder's script**, whose reads fail before any write.
  Waiting for workers with read errors was rejected: permanent errors in the same files would then stop the job.
- **Cost:** None.
- **Test:** `tests/simulation/test_absent_volumes.py::test_finished_batch_outlasts_disks_that_cannot_recompute_it` failed before the fix, and passes. `tests/known_issues/test_read_errors.py` is expected to fail.
