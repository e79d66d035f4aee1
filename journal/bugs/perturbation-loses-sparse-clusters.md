# A few dense rows among sparse ones make the perturbation lose small clusters

State: partly fixed. Harm: wrong answer.

- **Found by:** the measurements for [widened-cells.md](../widened-cells.md).
- **Symptom:** 8,000 rows of 64 flags, 1% of them set, and 40% in one row of a hundred: with 32 clusters the inertia is 24% above that of seeding version 1. In one run, 14 clusters had at most 25 rows instead of none. The result is still exact for its initial centers.
  A further model-run test found that widened cells also merge continuous clusters of about 1 in 1,000 rows: +7.6% on average for one shape.
- **Cause:** A dense row is equally far from many seed points, so it joined all their cells and dominated their means and offsets. And the number of neighbors that prevents widening grew with the sample, to 36, which a cluster of 1 in 1,000 rows does not reach.
- **Fix:** A cell that is not widened ends at three times the gap, and the number of neighbors grows with the widened cell. Over 20 seeds, +24.1% became 0.0%, and +6.5% became -0.7%. **Still above 3%:** about 7 rows per cluster (+5.0%), and very remote rows that the sample mostly misses. Over 200 seeds, the former is +3.9%, and 8 outliers of which a third are sampled give +4.4%. [shrunk-seed-points.md](../shrunk-seed-points.md) and [grid-rounding.md](../grid-rounding.md) have the attempts. That is the price of hiding the seed rows, which [the job file's page](../../docs/job-file.md#from-k-means) states.
- **Cost:** Four comparisons per sampled row and center instead of three.
- **Test:** `tests/privacy/test_seed_leaks.py::test_inertia_with_a_few_dense_rows_is_within_three_percent_of_seeding_version_1` and the test after it.
