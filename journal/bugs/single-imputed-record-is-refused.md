# A single record that is imputed in every feature is refused as a summary line

State: partly fixed. Harm: false refusal.

- **Found by:** an independent, model-run test of this release's CSV changes.
- **Symptom:** Status 2 for 6 of 6 files of 30,000 rows, in which `fillna` had filled one empty row with the means. 0.3.0 reads them. Also for 12 of 12 with one row of -999 among 0.1% of such values.
- **Cause:** The means of thousands of preceding rows round to those of the file, and a row of -999 has their minima. Only a value that repeats counts as imputed.
- **Fix:** A row with an id or a date, or in a file without texts, is read if it has the rounded means of all other rows of its file, and is not among the first or last 8. With any texts, an independent, model-run test found a line named `All regions` read in 3 of 6 files; `test_line_with_the_means_of_a_long_file_without_ids_is_refused` covers that. The row of -999 has the bytes of a line of minima, so it is given up.
- **Cost:** A line of means of an inner section is read if it has those bytes. A file with such a row of -999 needs `--allow-totals`. So does one with a row of means and only other texts, which may be labels.
- **Test:** `tests/client/test_csv_summaries.py::test_single_record_with_the_imputed_means_of_a_long_file_is_read` failed before the fix, and passes. `tests/known_issues/test_csv.py::test_single_record_with_a_sentinel_in_every_feature_is_read` is expected to fail.
