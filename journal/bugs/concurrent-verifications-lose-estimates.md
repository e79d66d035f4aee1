# Concurrent verifications lost one upload's estimates

State: fixed. Harm: wrong answer.

- **Found by:** an independent, model-run test of the clients.
- **Symptom:** Two uploads were verified into one directory at once. `private_center_estimates.json` had only one, and `score` mislabelled the other's rows.
- **Cause:** The saved estimates were read before the lock under which the files are published.
- **Fix:** They are read, merged and written under that lock.
- **Cost:** The lock covers one more small synced file.
- **Test:** `tests/client/test_center_estimates.py::test_concurrent_verifications_keep_both_estimates`; seen to fail before the fix and to pass with it. The reproduction script passes.
