# Labelled subtotals of one feature among many were read as records

State: fixed. Harm: wrong answer.

- **Found by:** an independent, model-run test of the clients' fixes.
- **Symptom:** A file with 32 features and a line `Summe` after each 8 rows gave 450 labels for 400 records. 0.3.0 refuses it.
- **Cause:** Each match was multiplied by the number of labels and by the square of the number of features, so more subtotals were less evidence.
- **Fix:** Labelled sums in the same feature are also judged together. They pay for the choice of the feature once, and for about 3 trials each if all labelled rows have that sum.
- **Cost:** None found.
- **Test:** `tests/client/test_csv_summaries.py::test_labelled_subtotals_of_one_feature_among_many_are_refused` failed before the fix, and passes now. The reproduction script and its control pass.
