# A partition directory whose name starts with `_` is skipped

State: fixed. Harm: wrong answer.

- **Found by:** an independent, model-run test of the input files.
- **Symptom:** 2,000 of 2,700 rows were labelled with status 0, because `_NULL_/` was skipped.
- **Cause:** Hidden names were refused only if they had `=` or no data file.
- **Fix:** `sources/hidden_files.py` refuses a data file below a `_` directory, and any skipped file that has the feature columns. Known copies of
  tools are exempt. Rejected: reading such files, because `_old/` and `_NULL_/` look alike. Two existing tests expected `_old/a.csv` and
  `.hidden/a.csv` to be skipped, which is this bug, and no longer have those files.
- **Cost:** A backup of the rows inside the export directory must be moved.
- **Test:** `tests/client/test_exports.py::test_rows_under_a_hidden_name_are_refused` failed before the fix and passes with it. The reproduction
  script and its control pass.
