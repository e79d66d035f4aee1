# A file of list prices in several currencies was refused as having subtotals

State: fixed. Harm: false refusal.

- **Found by:** a measurement of false refusals.
- **Symptom:** 78 of 6,000 generated nights of one file were refused. Never released.
- **Cause:** In an upload's first file, the grid of the values was estimated from the few rows of one section.
- **Fix:** The probability of a match is at least the frequency of that value in the upload.
- **Cost:** A total that equals a common value is weaker evidence: 5 of 2,927 generated uploads with summary lines are no longer refused.
- **Test:** `tests/client/test_csv_summaries.py::test_single_file_of_list_prices_is_read` failed before the fix, and passes now.
