# A worker wrote a line that was not JSON to its log

State: fixed. Harm: hang or crash.

- **Found by:** an independent, model-run check of recorded histories.
- **Symptom:** A `RuntimeWarning` about a coroutine that was never awaited, probably one created during the worker's shutdown.
- **Cause:** Python writes warnings directly to stderr.
- **Fix:** Workers and coordinators log them.
- **Cost:** None.
- **Test:** `tests/worker/test_log_format.py` failed before the fix, and passes. The history that showed it was not repeated.
