# A record with the mean of an upload of sorted parts was refused

State: fixed. Harm: false refusal.

- **Found by:** `experiments/false_refusals.py`.
- **Symptom:** One night came within a factor of 10 of the limit. With a larger first part, a record at an end of another part was refused if its one amount was the upload's mean. Never released.
- **Cause:** The spread came from the upload's first 40 rows. In a sorted part, those are far from the mean, so a match seemed very unlikely.
- **Fix:** The spread is at least the distance between that sample's mean and the upload's.
- **Cost:** None seen.
- **Test:** `tests/client/test_csv_summaries.py::test_record_with_the_mean_of_an_upload_of_sorted_parts_is_read` failed before the fix, and passes. It was not rerun on a cluster.
