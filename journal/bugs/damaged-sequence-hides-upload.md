# After a reconciliation, a flipped bit in a manifest hides an upload from the status

State: open. Harm: wrong answer.

- **Found by:** a model-run test of this release's fixes.
- **Symptom:** A succeeded job of 400 rows lists one upload of 200. The labels stay exact. 0.3.0 does the same.
- **Cause:** The merge sets `original_sequence` in every manifest, after which no digest covers `sequence`, by which the status keys its receipts.
- **Fix:** None yet.
- **Cost:** None.
- **Test:** `tests/known_issues/test_damaged_store.py` is expected to fail.
