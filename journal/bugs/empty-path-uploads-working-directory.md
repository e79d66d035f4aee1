# An empty path uploaded the working directory

State: fixed. Harm: wrong answer.

- **Found by:** an independent, model-run test of the clients.
- **Symptom:** With an unset shell variable as its path, `upload` saved the exports of three days, with status 0.
- **Cause:** `Path("")` is `.`.
- **Fix:** Every command that reads rows refuses an empty path with status 2, and the Python client raises `InvalidInputError`.
- **Cost:** None.
- **Test:** `tests/cli/test_empty_paths.py` failed before the fix, and passes. So does the reproduction script, on real processes.
