# A complete partition is refused because of other partitions of its dataset

State: partly fixed. Harm: false refusal.

- **Found by:** an independent, model-run test of the [check of `_metadata`](parquet-summary-is-ignored.md). No release had this bug.
- **Symptom:** After another partition was added or removed, `upload` refused `lake/day=3`, and `participate` saved no result. One partition of 730
  took 40 s and 2,170 MiB instead of 2 s and 153 MiB.
- **Cause:** The whole dataset was compared with `_metadata`, even if only a part of it was an input.
- **Fix:** It is compared only if the inputs are the whole dataset. That is decided from names, before any file is opened.
- **Cost:** A stale or missing part of a selected partition is not noticed.
- **Test:** `tests/client/test_parquet_summaries.py::test_partition_is_read_whatever_happens_to_the_others` failed before the fix and passes with it.
  The reproduction scripts pass: one partition of 365 takes 1.7 s and 154 MiB.
  A list of partitions is still refused once all others are deleted, also in the verification. `tests/known_issues/test_exports.py` has an expected failure.
