# A full disk truncated `labels.npy` with status 0

State: fixed. Harm: wrong answer.

- **Found by:** an independent, model-run test of the clients.
- **Symptom:** The file lacked its last 80 bytes, and the earlier one was gone.
- **Cause:** `np.save` writes a real file through a C stream, and ignores the error of its last flush.
- **Fix:** numpy receives only the file's `write` method. The `tofile` call of `synthetic verify` was replaced too. A failed write now keeps the earlier result.
- **Cost:** numpy copies the array in chunks; not timed.
- **Test:** `tests/client/test_output_directory.py::test_failure_in_the_last_bytes_keeps_the_earlier_result`; seen to fail before the fix and to pass with it. The reproduction script and its control pass.
