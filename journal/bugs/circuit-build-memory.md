# Building the circuit for 1,000 clusters exceeds a small memory budget

State: fixed. Harm: hang or crash.

- **Found by:** an independent, model-run test of exactness.
- **Symptom:** A worker with a budget of 512 MiB reached 531 MiB for 100 rows.
- **Cause:** The builder and the scheduler kept dictionaries and tuples per gate, which no prediction includes.
- **Fix:** They use flat integer arrays, which fit the reserve. Building the tournament of 1,000 scores of 59 bits takes 101 MiB instead of 255 MiB, and gives the same gates.
- **Cost:** None measured: 7.2 s of CPU instead of 8.6 s, in one run each.
- **Test:** `tests/planning/test_task_memory.py::test_tournament_of_a_thousand_clusters_is_built_within_half_of_the_reserve` allows 192 MiB for a process that took 286 MiB and now takes 132 MiB. The reproduction script has a peak of 234 MiB, and its control passes.
