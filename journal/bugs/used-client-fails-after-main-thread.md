# A client that had been used still failed after the main thread returned

State: fixed. Harm: false refusal.

- **Found by:** an independent, model-run test of this release's fixes.
- **Symptom:** `RuntimeError: cannot schedule new futures after shutdown`.
- **Cause:** [The first fix](client-fails-after-main-thread-returns.md) recognized only the error of a pool without threads.
- **Fix:** It recognizes both.
- **Cost:** None.
- **Test:** `tests/client/test_thread_pool.py` failed before the fix, and passes. So do the reproduction script and its control.
