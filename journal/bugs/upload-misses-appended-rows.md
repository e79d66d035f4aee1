# Rows that were appended or copied during an upload's second pass were omitted

State: fixed. Harm: wrong answer.

- **Found by:** an independent, model-run test of the readers and the holder's client.
- **Symptom:** Status 0 without 1,000 rows that were appended to an earlier part, or that rsync was writing under a hidden name.
- **Cause:** [The last listing](upload-misses-parts-written-meanwhile.md) compared only visible names and the sizes of empty files.
- **Fix:** It compares the size of every file, and checks the hidden ones again.
- **Cost:** Two more `stat` calls per file.
- **Test:** `tests/client/test_incomplete_inputs.py::test_rows_that_are_appended_or_hidden_after_the_last_read_are_refused` failed before the fix, and passes. The case passes on processes.
