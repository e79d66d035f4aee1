# Listing many datasets with `_metadata` took quadratic time

State: partly fixed. Harm: hang or crash.

- **Found by:** an independent, model-run test of this release's client fixes.
- **Symptom:** One listing of the parts of 365 daily datasets took 104 s instead of 1 s. This was a regression within this release. A single partition is also refused if the directories of all others are empty.
- **Cause:** The check of each dataset walked the parents of all inputs.
- **Fix:** It gets only the inputs below its directory. The refusal stays: a pattern over a dataset with missing parts gives the same paths.
- **Cost:** Delete such empty directories, or the outdated `_metadata`.
- **Test:** `tests/client/test_parquet_summaries.py::test_each_of_many_datasets_is_compared_only_with_its_own_inputs` failed before the fix, and passes. `tests/known_issues/test_exports.py::test_only_partition_that_still_has_files_is_read` is expected to fail.
