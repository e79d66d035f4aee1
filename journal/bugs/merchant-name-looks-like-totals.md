# One merchant named `TOTAL` got an export refused

State: fixed. Harm: false refusal.

- **Found by:** an independent, model-run test of the input files.
- **Symptom:** Status 2 for a row with an id, a date and ordinary values.
- **Cause:** A label was sufficient evidence.
- **Fix:** A label counts only with matching values or missing fields; see [csv-summary-lines.md](../csv-summary-lines.md).
- **Cost:** A labelled line whose values match nothing and whose other texts are those of a record is now read.
- **Test:** `tests/client/test_csv_summaries.py::test_record_with_a_merchant_name_or_nulls_is_read` failed with release 0.3.0, and passes now. The reproduction script and its control pass.
