# Uncommitted Databricks files are read, and missing ones are not noticed

State: fixed. Harm: wrong answer.

- **Found by:** an independent, model-run test of the input files.
- **Symptom:** 105 or 40 rows for 80 committed ones.
- **Cause:** Only a marker's `removed` list was decoded.
- **Fix:** Every added file must exist unless a marker removes it, and a file with a committed write's id must be listed. A file without a marker is
  accepted, since old markers are deleted. No real Databricks output was available.
- **Cost:** None.
- **Test:** `tests/client/test_exports.py::test_files_must_agree_with_their_commit_marker` failed before the fix and passes with it. The reproduction
  script and its control pass.
