# With many holders, the pass before the final update exceeds the memory budget

State: fixed. Harm: hang or crash.

- **Found by:** an independent, model-run test of exactness.
- **Symptom:** With 200 holders, a worker with a budget of 512 MiB reached 911 MiB.
- **Cause:** Each holder of a batch adds a weight row as wide as the batch, and batches were sized without them.
- **Fix:** The seal halves a batch until these rows and their totals fit the memory of one further batch. Reusing rows between slices would not help when many small holders precede a large one. Jobs that are sealed already keep their batches.
- **Cost:** More, smaller batches in every pass of such a job. By the same formula, no batch of the consortium's job is split.
- **Test:** `tests/planning/test_task_memory.py::test_batches_of_many_holders` fails without the split. The reproduction script has a peak of 234 MiB, and its control passes.
