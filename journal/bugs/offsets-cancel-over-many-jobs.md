# The offsets of many jobs with one seed point cancel in their mean

State: partly fixed. Harm: leak.

- **Found by:** a search for other cases of [the known key](warm-start-known-offset-key.md). It was shown with the reference and the exact `C_0`, not from downloads.
- **Symptom:** Over 100 warm starts from one source, the mean of a center is within a tenth of the withheld row's distance from the mean. Over 100 chained ones it was within 1.2%. The same holds for an outlier that k-means++ chooses in every job.
- **Cause:** A remote row is hidden only by its offset, and each sample gives an independent one.
- **Options:** [Rounding the cell's mean to a grid](../grid-rounding.md) was built and rejected. It raised the relative error over 100 jobs from at most 0.05 to at least 0.13, but 0/1 features stayed determined, and heavy tails lost inertia. The others were not built. An offset that depends only on the seed point can be enumerated with it. One that depends only on the source has another amplitude in each job, so two jobs would determine it.
- **Fix:** A warm start restarts each withheld center from a [fallback center](../fallback-centers.md), and reseeds no row of a withheld cluster, so a chain, or many warm starts from one source, have one copy. **Still open:** a row that many jobs each sample and choose, by k-means++ or for an empty center of one source, or of a chain in which the row [recurs after absences](../fallback-centers.md#an-independent-check). A source of an earlier release has no fallback centers, and a file's are perturbed by each warm start from it that has a new holder.
- **Test:** `tests/privacy/test_fallback.py`, whose negative controls are seeding version 2. `tests/known_issues/test_offset_key.py::test_mean_of_a_hundred_runs_of_k_means_plus_plus_is_not_a_row_that_they_all_choose`, `test_chain_has_one_copy_of_a_row_that_occurs_on_every_third_night` and `test_mean_of_a_hundred_warm_starts_from_a_source_of_seeding_version_2_is_not_its_withheld_row` are expected failures.
