# A name that stdout cannot encode failed a command after its change

State: fixed. Harm: hang or crash.

- **Found by:** an independent, model-run test of the clients.
- **Symptom:** With an ASCII stdout, an upload with a non-ASCII name was saved, and exited with 1.
- **Cause:** Printing the receipt raised an encoding error.
- **Fix:** Such characters are escaped.
- **Cost:** None.
- **Test:** `tests/cli/test_output_encoding.py` failed before the fix, and passes. It was not rerun on a cluster.
