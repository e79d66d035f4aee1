# A single record that is imputed in every feature is refused as a summary line

State: open. Harm: false refusal.

- **Found by:** an independent, model-run test of this release's CSV changes.
- **Symptom:** Status 2 for 6 of 6 files of 30,000 rows, in which `fillna` had filled one empty row with the means. 0.3.0 reads them. Also for 12 of 12 with one row of -999 among 0.1% of such values.
- **Cause:** The means of thousands of preceding rows round to those of the file, and a row of -999 has their minima. Only a value that repeats counts as imputed.
- **Fix:** None was tried. Means could be exempted if they are nearer to those of the whole file. The row of -999 has the bytes of a line of minima.
- **Cost:** Such a file needs `--allow-totals`.
- **Test:** `tests/known_issues/test_csv.py::test_single_record_with_the_imputed_means_of_a_long_file_is_read` is expected to fail.
