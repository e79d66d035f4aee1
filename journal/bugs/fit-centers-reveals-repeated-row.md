# `fit-centers` wrote a multiple of a record with 4 to 19 copies or near-copies

State: partly fixed. Harm: leak.

- **Found by:** a model-run test of this release's fixes.
- **Symptom:** Beside zero rows, one center determined the record.
- **Cause:** The rules compared shares of the squared error. But m copies enter the sum m times, so the other rows hide them m times less than one row, whatever their share.
- **Fix:** The rule for equal rows is replaced by the error of the estimate itself. For a group of m similar rows, its square is the group's variance plus
  the squared error within both parts of the set, divided by m². The group is omitted if that error is below a quarter of its distance from the other rows, unless
  `minimum_row_count` rows of the whole sample are that close to it. That exception also replaces two special cases of remote groups. The rules for up to three rows and
  for remote groups of dissimilar rows remain. If splits along the axes yield too few sets, splits with added noise mix the rows until none dominate.

  | | 0.3.0 | Before | Now |
  |---|---|---|---|
  | Of 225 fits with 5 to 19 copies and 0 to 10% noise, a center's cosine with the record exceeds 0.97 | 106 | 104 | 0 |
  | Of 600 sparse, zero-heavy, categorical and heavy-tailed data sets, refused | 263 | 279 | 186 |
  | Of those, accepted by 0.3.0 | | 17 | 5 |

  Those 5 have 2 to 9 nonzero rows per cluster. A record with at least `minimum_row_count` copies counts as common, as a set of that size does.
  An independent, model-run test still found a cosine above 0.97 in 19 of 162 fits. With 3 or 10 records of 10 or 19 copies each beside zero rows, 6 of 16 fits had one,
  and the largest was 0.9885. So several rows are now also omitted if their set's mean lies in their direction from the most common row, unless the sample has `minimum_row_count` such rows.
  That test's script then found 1 of 160 fits instead of 18 of 159. That one has no zero rows. On 36 sparse data sets, the same ones are refused, in 10.3 s of CPU instead of 8.6 s.
  On 144 new sparse data sets with 3 or 10 repeated records, no fit has such a cosine, instead of 17, and none is refused. On 144 small ones with 2 to 8 features, the inertia rose by 0.7% on average and 74% at worst.
  **Still open:** without a common row, 3 of 144 fits have a cosine of 0.970 to 0.977, at 0.3 to 0.5 of the record's length. The same rule from the sample's mean left 1, but raised the inertia of small data sets by 4% on average and threefold at worst, so it was rejected.
  [A robust axis](fit-centers-axis-reveals-row.md) then left 1 of those 144, at 0.978. With 19 copies among 200 rows, the difference of two centers reaches 0.981.
  A further model-run test found 3 to 8 degrees in 7 of 9 fits with 8 to 19 copies and 25 other outliers, which raise the clipping norm.
  Two rules now cover outliers, which are beyond twice the median distance. An axis that points at a few of them is computed again without them, up to 16 times.
  And the rule for a set's direction applies to them without a common row too, from the sample's median.

  | Of 216 fits with a repeated outlier among others, the difference of two centers has a cosine above 0.97 | Fits | Highest |
  |---|--:|--:|
  | Before | 37 | 0.999 |
  | Norms clipped at their 95th percentile | 18 | 0.998 |
  | The same, and the axis computed again. Rejected: three groups of 10 outliers formed a set. | 4 | 0.998 |
  | Only the axis computed again | 7 | 0.999 |
  | Both rules | 0 | 0.958 |

  On 120 other data sets the inertia rose by 0.3% on average and 14% at worst, and of 60 sparse or heavy-tailed ones the same 15 are refused. 512 sparse features took 3.5 s of CPU instead of 1.0 s.
  An independent, model-run test added one outlier within 37 degrees of the axis to 19 copies. The axis then stays, and was 5 to 7 degrees from the record in 3 of 6 fits.
  So cones of 37, 26 and 14 degrees on each side of the axis now count alone. Of 180 fits with 19 copies and an outlier at 25, 160 or 180 degrees, none has a cosine above 0.97, instead of 33. With the sides alone, 13 had.
  The inertia of 600 Gaussian mixtures rose threefold at worst, so a cone must also have half the rows of the fullest one. It then rose by 0.05% on average, and by over 20% once, by 97%.
  Outliers at 10 degrees count as copies: 25 of 30 fits have a cosine of 0.97 to 0.998, before and after.
  Records of ordinary size are unaffected: 12 of 48 new fits with 3 or 10 such records have a cosine of 0.973 to 0.991, before and after.
- **Cost:** After 10 iterations, the inertia is that of 0.3.0 at the median and 11% higher at the 90th percentile (7% before). For 30,000 rows, 32 features and 64 clusters, one run each took 0.7 s of CPU in place of 0.5 s on normal rows, and 15 s in place of 11 s on Cauchy rows. The 600 data sets took 224 s in place of 16 s.
- **Test:** `tests/client/test_initial_centers.py::test_no_center_is_a_multiple_of_a_repeated_record` failed in 6 of 12 cases before the fix, and passes now. So does `test_no_center_approximates_one_of_several_repeated_records`, which was an expected failure, as were `test_split_does_not_follow_a_repeated_record_among_outliers` and `test_split_does_not_follow_a_repeated_outlier_beside_a_dissimilar_one`. `tests/known_issues/test_fitted_centers.py::test_no_center_has_the_direction_of_a_repeated_record_among_dense_rows` is one.
