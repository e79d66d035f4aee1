# A record that occurs 10 times is released as a center

State: given up. Harm: leak.

- **Found by:** an independent, model-run test of privacy.
- **Symptom:** Ten equal, remote rows of one holder are a center in every holder's download.
- **Cause:** The release rule counts rows. The exact mean of rows that are equal, or nearly so, is that row.
- **Fix:** None. `experiments/repeated_rows.py` tries three further rules in plaintext, each on the rows of a cluster that one holder does not own. The gap is the distance to the next center.

  | Data | Withhold if all are equal | If their deviation is below 1% of the gap | Below 10% |
  |---|---|---|---|
  | 10 copies | hidden | hidden | hidden, with the other center |
  | 10 copies, one off by 0.01 | error 0.002 | hidden | hidden, with the other center |
  | 100 copies, and 10 rows around them with deviation 2 | error 0.12 | error 0.12 | hidden, with the other center |
  | 8 separated normal clusters | none withheld | none withheld | all 8 withheld |
  | Four 0/1 features, 16 clusters | all 16 withheld | all 16 withheld | all 16 withheld |

  The only rule that hid every variant withheld every center of a well-clustered job, and each withheld all centers of categorical data, whose equal rows are different customers.
  That breaks the promise of final centers, so none was built on shares. There it would also need sums and sums of squares per holder and cluster, and the latter can exceed the field.
  A holder can remove repeated records before its upload, or set its own `minimum_release_size` above their number.
- **Cost:** None.
- **Test:** `tests/known_issues/test_release.py::test_record_that_occurs_ten_times_is_not_released_as_a_center` is expected to fail. The reproduction script still shows the bug.
