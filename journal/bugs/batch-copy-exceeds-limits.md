# The copy of a batch could exceed the frame limit and the memory of a batch

State: fixed. Harm: hang or crash.

- **Found by:** a model-run review of the code.
- **Symptom:** With groups of 6, 2 clusters, 128 features and the default budget, a copy was predicted to need a frame of 258 MiB and 3,104 MiB of
  memory.
- **Cause:** A batch is sized for its assignment, which is sliced. Its transfer is not.
- **Fix:** A copy [travels in several transfers](admission-omits-memory.md). A first fix did not copy such batches, which left jobs with few clusters and many features unbalanced.
- **Cost:** More hops per copy.
- **Test:** `tests/balance/test_progress.py::test_transfers_of_a_copy_fit_the_frame_limit_and_the_reserved_memory` fails with one transfer per batch, and passes.
