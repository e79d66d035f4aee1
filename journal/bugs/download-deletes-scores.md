# A download deletes an output of `score` that is named `labels.parquet`

State: fixed. Harm: lost data.

- **Found by:** an independent, model-run test of the holder's client.
- **Symptom:** The file vanished on a download into its directory, which had no earlier result.
- **Cause:** Any `labels.parquet` with `job_id` in its metadata counted as the label table of a download. Scores have that key too.
- **Fix:** A table with the columns of scores and without `cluster_label` is kept. A verified download still replaces it, because it writes a file of
  that name.
- **Cost:** None.
- **Test:** `tests/client/test_result.py::test_download_keeps_scores_that_are_named_like_a_label_table` failed before the fix and passes with it. The
  reproduction script and its control pass.
