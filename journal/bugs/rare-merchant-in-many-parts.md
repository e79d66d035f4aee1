# A rare merchant in one of hundreds of parts got the export refused

State: fixed. Harm: false refusal.

- **Found by:** `experiments/false_refusals.py`.
- **Symptom:** 22 of 18,900 generated nights of about 200 parts were refused.
- **Cause:** A label or a unique shape at an end of any file counted together with nulls, or with a match that 1 record in 1,000 has.
- **Fix:** In at most 1 of 50 files, a line whose texts may name a merchant needs a probability of 1e-5. That of nulls is their frequency in the upload. Then 1 of 18,200 was refused: see [the measurement](../csv-summary-lines.md#nights-of-200-parts).
- **Cost:** A single summary line with few digits among 50 or more files is read, unless it lacks the records' ids or other texts. So is such a footer of nulls if records of nulls are common.
- **Test:** `tests/client/test_csv_summaries.py::test_rare_merchant_with_nulls_or_a_mean_in_one_of_many_parts_is_read` failed before the fix, and passes now.
