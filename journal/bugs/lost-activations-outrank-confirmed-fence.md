# Reconciliations that reached no quorum undid a later receipt

State: fixed. Harm: lost data.

- **Found by:** a model-run review of the fixes to fences.
- **Symptom:** The metadata was lost three times while only one worker could write. After a fourth loss, without that worker, a repeated upload was
  confirmed. The worker's return, or a snapshot of that period, then applied a timed-out withdrawal.
- **Cause:** Each activation increased the generation's number, whether or not its predecessor had reached a quorum. The lost numbers exceeded the confirmed one.
- **Fix:** An activation needs the previous number on Q workers of each group, as a fence does. If they lack that generation, they store an empty ballot
  record. The generation itself would have made unverified workers trusted. Reusing a number would have let a lost generation tie with a confirmed one.
- **Cost:** Such a reconciliation takes one more round trip, and waits for Q writable disks. Until then no job can be deleted.
- **Test:** `tests/simulation/test_fences.py::test_reconciliations_whose_generations_reach_no_quorum_undo_no_later_receipt` failed before the fix, and passes.
  So did a script on processes, with the returning worker.
