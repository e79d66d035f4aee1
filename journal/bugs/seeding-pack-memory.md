# The packing of the k-means++ sample takes 6 to 7 times a worker's memory budget

State: fixed. Harm: hang or crash.

- **Found by:** an independent, model-run test of exactness.
- **Symptom:** A worker with a budget of 512 MiB reached 2,913 MiB.
- **Cause:** That of [seeding-frame-limit.md](seeding-frame-limit.md).
- **Fix:** The same. Other start tasks [can still exceed a small budget](start-task-memory.md).
- **Cost:** The same.
- **Test:** `tests/planning/test_task_memory.py::test_packing_and_perturbation_of_a_full_sample_with_dropped_bits`. The reproduction script had a peak of 249 MiB, and its control 230 MiB. With the later recomputation in groups without surplus answers it was 494 MiB, and is 375 MiB now that a task reshares only its own columns. Its own k-means++ is version 1, so a copy took the initial centers from the reference, and kept the rest of the verdict.
