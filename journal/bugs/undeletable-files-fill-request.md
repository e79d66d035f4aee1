# 10,000 undeletable files blocked the deletion of others

State: fixed. Harm: hang or crash.

- **Found by:** a model-run test or review of this release's fixes.
- **Symptom:** The rows of a deleted job stayed on that worker.
- **Cause:** Every request named the first 10,000 objects.
- **Fix:** Each request continues after the previous one.
- **Cost:** None.
- **Test:** `tests/simulation/test_deletions.py` failed before the fix, and passes. It was not repeated on real processes.
