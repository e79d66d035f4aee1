# A returning holder changes the indexes of a warm start's clusters

State: fixed. Harm: wrong answer.

- **Found by:** an independent, model-run test of the clients. It was a regression of [the perturbation](../perturbed-start.md), and was never released.
- **Symptom:** With 200 of 50,000 rows from a holder that the source lacks, 4 of 64 indexes changed on a cluster. With 32 overlapping clusters on 4 workers, 30 changed. So did 29 after a higher `minimum_release_size`, 26 after a source with one holder, and none in the control.
- **Cause:** One flag meant both that a center is withheld, and that it may be a row. So these jobs perturbed every center, and the widened cells of overlapping clusters all have about the same mean.
- **Fix:** All centers are still withheld until they are recomputed, but that flag is set after the perturbation. The source's holders could download its released centers, so a higher threshold moves none. A new holder could not. For it, a released center is perturbed only if the source's threshold was below 10, and its count is below 10 or the source's `minimum_cluster_size`. The counts are compared on shares. All four jobs now keep all 32 indexes. A rule on the thresholds alone would have left the case of a source with one holder.
- **Cost:** A new holder can estimate the source's released centers of at least 10 rows, as in release 0.3.0. That includes [a record with 10 copies](repeated-row-released-as-center.md). A source of release 0.1.0 or 0.2.0 has no counts, so a new holder still perturbs all its centers. The record of a warm start has one more field.
- **Test:** `tests/starts/test_warm_start.py::test_released_centers_stay_after_a_new_holder_or_a_higher_threshold` failed before the fix. `test_new_holder_perturbs_the_released_centers_that_may_be_rows` covers the leak, and `tests/privacy/test_reseeding.py` audits the comparison, with a negative control.
