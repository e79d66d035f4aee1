# An export with imputed means was refused as having totals

State: fixed. Harm: false refusal.

- **Found by:** an independent, model-run test of this release's CSV changes.
- **Symptom:** Status 2 after `frame.fillna(frame.mean())`, if a row near the start or end had an imputed value.
- **Cause:** That value is the mean of the other rows, and one matching feature of 32 was decisive.
- **Fix:** A mean must match in most features. It is no evidence if the first 2,048 rows repeat it more often than chance allows.
- **Cost:** An unlabelled line with means in at most half of its features is read. A row with means in most features that do not repeat has the bytes of a summary, and is refused.
  Refusals of sums, means and subtotals in 480 generated files had the same counts before and after.
- **Test:** `tests/client/test_csv_summaries.py::test_imputed_means_are_read` failed before the fix, and passes now. The reproduction script and its control pass.
