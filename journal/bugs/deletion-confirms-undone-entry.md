# A deletion turned an undone audit entry into a confirmed one

State: fixed. Harm: wrong answer.

- **Found by:** an independent, model-run test of the recovery.
- **Symptom:** A dropped withdrawal was listed as `undone`. After its job was deleted within 5 s, it was listed as a confirmed `withdraw` for good.
- **Cause:** Every pending entry of a deleted job was attached to the tombstone, and its copies were then taken as proof of the change.
- **Fix:** A coordinator remembers whether the change was in effect when it last saw the job. Only then is the entry attached, and one that was not stays `undone`.
- **Cost:** If no coordinator saw the entry beside its job, and at most S workers of each group hold it, it stays `unconfirmed`.
- **Test:** `tests/simulation/test_recovery_evidence.py::test_deletion_keeps_the_entry_of_a_dropped_change_undone` failed before the fix. The history passes on real processes.
