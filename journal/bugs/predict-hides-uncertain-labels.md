# `predict` gave the rows of a withheld cluster another label

State: partly fixed. Harm: wrong answer.

- **Found by:** the project's own experiment with estimates of withheld centers, and a model-run review of its documents.
- **Symptom:** Without own rows in a withheld cluster, or without a verification, `predict` returned an ordinary cluster's label for its rows, with one warning for the whole call.
- **Cause:** It returned `label` without `is_label_uncertain`.
- **Fix:** It returns -1 for each uncertain row. A masked array was rejected, because indexing and `np.asarray` drop the mask.
- **Open:** A row of a withheld cluster that lies inside the range of an ordinary one is not marked. Two jobs can give a holder the same centers, labels and rows, and differ only in a withheld center that is the nearest to such a row in one of them. So only marking the row in both is safe, and that [marks almost every row](../center-estimates.md#the-mark) in 32 dimensions.
- **Cost:** While a center is withheld, 1% to 2% of the ordinary rows get -1, and all rows of an unverified result.
- **Test:** `tests/client/test_result.py::test_predict_gives_no_label_that_a_withheld_center_may_replace`; seen to fail before the fix and to pass with it. `tests/known_issues/test_scores.py` has the rest.
