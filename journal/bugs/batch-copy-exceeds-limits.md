# The copy of a batch could exceed the frame limit and the memory of a batch

State: fixed. Harm: hang or crash.

- **Found by:** a model-run review of the code.
- **Symptom:** With groups of 6, 2 clusters, 128 features and the default budget, a copy was predicted to need a frame of 258 MiB and 3,104 MiB of
  memory.
- **Cause:** A batch is sized for its assignment, which is sliced. Its transfer is not.
- **Fix:** A batch is copied only if its transfer fits half of the frame limit and the memory of one batch. Smaller batches for all jobs were
  rejected, because a copy is optional.
- **Cost:** Predicted: jobs with very few clusters and many features are not balanced between groups. With 64 clusters and 32 features, copies fit in
  groups of 6, 15 and 150 at 512 and 5,120 MiB.
- **Test:** `tests/balance/test_progress.py::test_copy_fits_the_frame_limit_and_the_memory_of_a_batch` failed without the fix, and passes.
