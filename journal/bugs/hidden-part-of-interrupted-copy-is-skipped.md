# Hidden parts of a running or interrupted copy were still skipped

State: fixed. Harm: wrong answer.

- **Found by:** an independent, model-run test of the clients.
- **Symptom:** 5,000 of 10,000 rows were saved with status 0 beside `.000001_0.Xa12bC`, half of `.part-1.csv.gz.Xa12bC`, or half of `.rsync-partial/part-1.parquet`.
- **Cause:** The check needed a known suffix before a temporary one, and knew the magic bytes only of Parquet and `.npy`.
- **Fix:** A hidden file is refused under any such name if it starts with the magic bytes of a supported format and cannot be decoded. One without a known suffix is examined by its content, except for logs and scripts.
- **Cost:** A damaged hidden file of such a format is refused even if it had no rows.
- **Test:** `tests/client/test_incomplete_inputs.py::test_hidden_part_of_an_interrupted_copy_is_refused` failed before the fix, and passes. So do the reproduction script and its control.
