# A data frame of initial centers ignored `feature_names`

State: fixed. Harm: wrong answer.

- **Found by:** an independent, model-run test of the clients.
- **Symptom:** With columns in another order, 1,256 of 2,000 labels differed from `reference`.
- **Cause:** `JobSpec.create` converted the frame with `np.asarray`.
- **Fix:** It is read like a table of rows. A labelled series of bounds had the same defect, and is matched by name too.
- **Cost:** none predicted.
- **Test:** `tests/client/test_job_file.py::test_labelled_centers_and_bounds_are_matched_by_name`; seen to fail before the fix and to pass with it. The reproduction script and its control pass.
