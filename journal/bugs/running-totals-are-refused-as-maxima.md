# CSV rows whose features all increase were refused as a line of maxima

State: fixed. Harm: false refusal.

- **Found by:** an independent, model-run test of the clients' fixes.
- **Symptom:** 5 of 5 files with 100,000 running totals in 4 features got status 2. No release had this bug.
- **Cause:** A last row that exceeded the preceding maxima by less than 0.01% matched them. Decreasing features matched the minima.
- **Fix:** An extreme must match up to the rounding of its last decimal.
- **Cost:** A line of maxima that is rounded to tens or more is read as a record.
- **Test:** `tests/client/test_csv_summaries.py::test_running_totals_are_no_extremes` failed before the fix, and passes now. The reproduction script and its control pass.
