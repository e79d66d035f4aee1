# A few dense rows among sparse ones make the perturbation lose small clusters

State: open. Harm: wrong answer.

- **Found by:** the measurements for [widened-cells.md](../widened-cells.md).
- **Symptom:** 8,000 rows of 64 flags, 1% of them set, and 40% in one row of a hundred: with 32 clusters the inertia is 24% above that of seeding version 1. In one run, 14 clusters had at most 25 rows instead of none. The result is still exact for its initial centers.
- **Cause:** Not confirmed. A few remote rows probably dominate a cell's squared error, so its offset exceeds the distance to the adjacent clusters.
- **Fix:** None. Halving all offsets and widening all cells gave +2.1%, but revealed seed points on other data. Halving only the offsets of widened cells gained one percentage point.
- **Cost:** None.
- **Test:** `tests/known_issues/test_seeding.py::test_inertia_with_a_few_dense_rows_is_within_three_percent_of_seeding_version_1` is an expected failure.
  A further model-run test found that widened cells also merge continuous clusters of about 1 in 1,000 rows: +1.7% over 20 seeds and +27% at worst,
  and +7.6% on average for another shape, against -0.7% without widening.
