# A cancelled verification went on and replaced a newer result

State: fixed. Harm: wrong answer.

- **Found by:** an independent, model-run test of the clients.
- **Symptom:** After Ctrl-C and a later `save`, the directory changed back to the earlier iteration.
- **Cause:** Verification and saving were one thread call, which cannot be cancelled, and `Client` returned before its task had ended.
- **Fix:** The thread checks a flag for each block, and under the directory's lock. `Client` waits until the cancelled task has set it.
- **Cost:** none predicted.
- **Test:** `tests/client/test_operations.py::test_interrupted_verification_never_replaces_a_later_result`; seen to fail before the fix and to pass with it. The reproduction script and its control pass.
