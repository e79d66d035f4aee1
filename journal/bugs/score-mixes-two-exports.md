# `score` mixes the parts of two exports

State: fixed. Harm: wrong answer.

- **Found by:** an independent, model-run test of the holder's client.
- **Symptom:** An export was republished by renaming a symbolic link while `score` ran. 499,987 of 2 million accounts had no score, with status 0.
- **Cause:** Scoring opens each part by its path in a single pass, and never checked the files afterwards. `reference` and `simulate` compared their
  passes, but ignored an added file.
- **Fix:** After the last row, and after a failed open or read of `score`, the listing and [the contents](../export-manifests.md#changing-files) must be unchanged. Otherwise the status is 1 and the output stays as it was.
- **Cost:** One more listing, and one more read of each file.
- **Test:** `tests/client/test_result.py::test_export_that_is_republished_during_scoring_is_not_mixed` failed before the fix and passes with it. The
  reproduction script and its control pass. `tests/client/test_file_versions.py` covers a republication while the parts are being opened.
