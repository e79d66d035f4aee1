# Exports with many small parts were refused at random as having totals

State: fixed. Harm: false refusal.

- **Found by:** an independent, model-run test of the input files.
- **Symptom:** 9 of 20 nights with 200 parts were refused.
- **Cause:** One count that equaled a sum was sufficient, whatever the other features and the number of files.
- **Fix:** A match must be improbable for the whole upload; see [csv-summary-lines.md](../csv-summary-lines.md).
- **Cost:** An unlabelled total with few digits in one small part among hundreds is now read.
- **Test:** `tests/client/test_csv_summaries.py::test_small_parts_with_chance_sums_are_read` failed with release 0.3.0, and passes now. The reproduction script and its control pass.
