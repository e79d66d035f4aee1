# A round of k-means++, a reseeding or a sort can exceed a small memory budget

State: open. Harm: hang or crash.

- **Found by:** the programs' predictions, while the packing was fixed. It was not shown on processes.
- **Symptom:** With 64 clusters and a full sample, a round is predicted at 535 MiB in a group of 15 with T = S = 4, and 1,032 MiB in one of 27 with T = S = 8. A reseeding, and the sort of 128 equally long uploads, are similar. Under a budget of 512 MiB, rounds had measured peaks of 222 MiB with 4 workers, and 442 MiB with 9 and T = S = 2.
- **Cause:** These tasks are never split, and their size does not depend on the budget. It is largest in groups with one slot.
- **Fix:** None yet. A round could store its trials from several tasks. A refusal at creation would also hit small jobs, whose row count is not known then. The default budget of 5,120 MiB covers these predictions.
- **Cost:** None.
- **Test:** `tests/known_issues/test_seeding.py::test_smallest_start_task_fits_512_mib_in_a_group_with_one_slot` is expected to fail.
