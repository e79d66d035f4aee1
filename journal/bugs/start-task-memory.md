# A round of k-means++, a reseeding or a sort can exceed a small memory budget

State: fixed. Harm: hang or crash.

- **Found by:** the programs' predictions, while the packing was fixed. A round then showed it on processes.
- **Symptom:** With 64 clusters and a full sample, a round is predicted at 535 MiB in a group of 15 with T = S = 4, and 1,032 MiB in one of 27 with T = S = 8. A reseeding, and the sort of 128 equally long uploads, are similar. Under a budget of 512 MiB, rounds had measured peaks of 509 MiB with 4 workers, and 442 and 572 MiB with 9 and T = S = 2.
- **Cause:** These tasks were never split, and their size did not depend on the budget. It is largest in groups with one slot.
- **Fix:** A round now runs as several tasks of some trials each, which pass on the best so far. The same groups then peaked at 247 and 190 MiB in three rounds. A reseeding now runs as tasks of some centers or rounds, and a sort first compares its pairs in several tasks. At T = S = 4, their predictions fell from 444 and 648 MiB to 72 and 100 MiB; a budget of 512 MiB leaves a task 128 MiB. No task splits the sample's rows. At T = S = 8, one round of a reseeding is predicted at up to 164 MiB, and the perturbation of one center at 175 MiB. Without surplus answers, the sort of a full sample was predicted at 149 MiB with 4 workers, and 221 MiB with 13. It now runs in quarters, of 87 and 120 MiB.
  Dividing the other tasks by rows would need stored partial results of each comparison, and was not built. Instead, `job create` predicts one task of each kind for a full sample, and refuses the job with the budget that it needs.
  With 64 features, k-means++ on real processes peaked at 374 of 512 MiB with 4 workers. With 7 workers and T = S = 2, it was refused at 512 and 526 MiB, and peaked at 416 of 527 MiB. Both equalled the reference, in one run each without faults.
- **Cost:** A split round, reseeding or sort repeats its hops in each task. The consortium's rounds are not split. The refusal is conservative: the row count is unknown at the creation, so it also refuses small jobs, and the measured peak above would have fitted 512 MiB. The check takes 5 to 10 s for groups of 150 with less than 640 MiB. Among seven groups of 4 to 45 workers, the highest predicted need was about 620 MiB.
- **Test:** `tests/planning/test_task_memory.py::test_trials_of_one_task_fit_512_mib`, whose check an unsplit round failed. `test_reseeding_and_sort_fit_512_mib_in_a_group_with_one_slot` replaces the expected failures of the other two, and `tests/starts/test_processes.py::test_warm_start_whose_sort_and_reseeding_take_several_tasks` runs them on processes. `tests/starts/test_memory.py` replaces the expected failure of the perturbation, and `tests/simulation/test_rolling_restarts.py::test_large_sort_without_surplus_answers_runs_in_parts` covers the quarters.
