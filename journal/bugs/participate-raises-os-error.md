# `participate` raised a bare `OSError` if `stat` failed

State: fixed. Harm: hang or crash.

- **Found by:** an independent, model-run test of the readers and the holder's client.
- **Symptom:** A file name of 300 characters raised an exception that is no `CodedKMeansError`.
- **Cause:** The first check of the paths used `Path.exists`.
- **Fix:** It reports the failure as later reads do, with status 1.
- **Cost:** None seen.
- **Test:** `tests/unattended/test_participate.py::test_failed_stat_of_a_path_raises_a_documented_error` failed before the fix, and passes. The case passes on processes.
