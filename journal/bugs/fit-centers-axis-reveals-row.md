# `fit-centers` splits along the direction of one outlier

State: fixed. Harm: leak.

- **Found by:** an independent, model-run test of this release's fixes. Release 0.3.0 does the same.
- **Symptom:** Among 100,000 normal rows of 32 features, one row had 10% of the squared error. In 10 of 12 fits, the centers gave its direction within 5 degrees.
- **Cause:** That row determined the principal axis, along which the means of the two halves differ. Every rule examined only one set's mean.
- **Fix:** The axis is computed from centered rows whose norms are clipped to the `minimum_row_count`-th highest. With one outlier among 200 to 30,000 rows, the highest cosine of 8 fits fell from at least 0.93 to at most 0.48. Many copies of a record [can still determine it](fit-centers-reveals-repeated-row.md).
- **Cost:** On 135 small data sets, as many are refused, and the mean inertia after 10 iterations is the same. Single ones changed by factors of 0.44 to 2.3.
- **Test:** `tests/client/test_initial_centers.py::test_split_does_not_follow_the_direction_of_an_outlier` fails without the fix. The finder's script now finds 0 of 12.
