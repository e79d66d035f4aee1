# `participate` accepted the stale export of a holder that the previous seal had excluded

State: fixed. Harm: wrong answer.

- **Found by:** independent, model-run tests of the clients and of the operator's tools.
- **Symptom:** The seal of night 2 removed the upload, the next export failed, and night 2's rows joined night 3's job with status 0.
- **Cause:** The exclusion deletes the manifest, and the list of uploads omitted its digest.
- **Fix:** The list has `excluded_digests`, and the client compares with them unless that job was replaced.
- **Cost:** One optional field in `UploadList`.
- **Test:** `tests/unattended/test_participate.py::test_rows_that_the_previous_seal_excluded_are_refused_unless_that_job_failed` failed before the fix, and passes. So do the reproduction script and its control.
