# `reference` left an earlier run's labels beside new centers

State: fixed. Harm: wrong answer.

- **Found by:** an independent, model-run test of the clients.
- **Symptom:** 946 of 1,000 labels in the remaining file did not match the centers.
- **Cause:** Nothing deleted files that the new result lacks.
- **Fix:** `result.json` lists `label_files`, and the next result deletes them. A download and a local run also remove each other's labels. The user's own files stay.
- **Cost:** one more key in `result.json`.
- **Test:** `tests/client/test_output_directory.py::test_result_replaces_all_labels_of_an_earlier_one_and_no_other_file`; seen to fail before the fix and to pass with it. The reproduction script and its control pass.
