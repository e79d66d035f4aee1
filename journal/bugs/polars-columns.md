# Polars ids become memory addresses or crash, and an unused Int128 column is refused

State: fixed. Harm: wrong answer.

- **Found by:** an independent, model-run test of the input files.
- **Symptom:** UUID ids were saved as 8-byte addresses. Categorical ids raised after the job.
- **Cause:** The frame was exported as a whole, in which Polars writes objects as pointers. Parquet cannot store a dictionary of string views.
- **Fix:** `sources/frames.py` converts each column, and objects through their Python values. `sources/id_columns.py` removes dictionaries and views.
  A Parquet file whose stored Arrow schema pyarrow cannot parse is read without that schema.
  Its 128-bit ids were refused at first. `sources/wide_integers.py` now reads their signedness from that schema, and they are saved as text.
- **Cost:** Object and Int128 columns are converted in Python, even if they are unused. Not measured.
- **Test:** `tests/client/test_exports.py::test_ids_of_a_polars_frame_are_saved` and `test_128_bit_ids_of_a_parquet_file_are_saved_as_text`
  failed before the fix and passes with it. The reproduction script and its control pass.
