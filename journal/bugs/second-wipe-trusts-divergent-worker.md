# After a second wipe of the store, a divergent worker's records were trusted

State: fixed. Harm: lost data.

- **Found by:** a review of the documented limits.
- **Symptom:** A cancellation that only one absent worker held applied after later confirmed changes.
- **Cause:** The list of workers that missed a reconciliation was only in the store.
- **Fix:** Each generation is a record on the workers, with that list.
- **Cost:** One small permanent record per reconciliation.
- **Test:** `tests/simulation/test_recovery.py::test_unconfirmed_record_of_an_absent_worker_is_ignored_after_a_second_wipe`. It
  failed before the fix, and passes. It was shown only in the simulation.
