# With 0/1 features, thresholds on the centers yield the rows that k-means++ chose

State: partly fixed. Harm: leak.

- **Found by:** an independent, model-run test of this release's fixes.
- **Symptom:** With 10,000 rows of 64 flags, a threshold on the centers of iteration 1 gave 16 of 32 seed points exactly.
- **Cause:** The mean of the nearest rows is shifted towards the seed point in every feature. Iterations remove the offset and keep the shift, whose sign determines a flag.
- **Fix:** A seed point with few similar rows gets a cell that overlaps the adjacent ones, whose mean hardly depends on it. [widened-cells.md](../widened-cells.md) has the options. A widened cell needs 32 sampled rows, so with 99.9% zero rows iteration 1 still revealed 18 of 31 rare seed points. Such a seed point is now [shrunk](../shrunk-seed-points.md). **Still open:** on two such data sets, the best of all thresholds yields 1 of 1,019 seed rows after iteration 1, instead of 563, and up to 4 of 244 in a prototype. Removing that remainder cost up to 50% in inertia. [Rounding to a grid](../grid-rounding.md) did not remove it either, so it is given up.
- **Cost:** About 80 hops per job. The first iterations have a higher inertia, by up to a third after one. After 20 it is within 3% of version 1's, with [two exceptions](perturbation-loses-sparse-clusters.md).
- **Test:** `tests/privacy/test_seed_leaks.py::test_thresholds_recover_seed_rows_of_flags_only_without_widened_cells` recovers rows with the widening turned off, and none with it. So does `test_flags_of_a_sample_whose_distinct_rows_are_nearly_all_seed_points` for the shrinking. `tests/known_issues/test_seeding.py::test_no_threshold_yields_a_shrunk_seed_row` is an expected failure. The reproduction script recovers 0 of 32, and its control passes.
