# A zero-filled range of a CSV file removed rows

State: fixed. Harm: lost data.

- **Found by:** an independent, model-run test of the clients.
- **Symptom:** 5 of 12 damaged files were saved with 20,000 to 33,000 of 50,000 rows.
- **Cause:** NUL bytes passed as the text of one field.
- **Fix:** 512 consecutive NUL bytes, which is one sector, and a NUL as the last byte are refused. Refusing every NUL would refuse padded texts.
- **Cost:** A text that is padded with 512 NUL bytes is refused.
- **Test:** `tests/client/test_csv_records.py::test_file_that_may_be_misread_is_refused` failed with release 0.3.0, and passes now. The reproduction script and its control pass.
