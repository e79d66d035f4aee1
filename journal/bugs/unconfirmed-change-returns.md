# An unconfirmed change on an absent worker undid later confirmed ones

State: fixed. Harm: lost data.

- **Found by:** an independent, model-run test of the core.
- **Symptom:** A withdrawal, a cancellation or a deletion timed out and was lost in a rollback. The holder then got a receipt. When the
  only worker with the record returned, the change applied again.
- **Cause:** Q workers do not reveal a rollback of unconfirmed writes, so the absent worker stayed trusted. Even an unverified worker
  kept a tombstone, and spares, which stay trusted, received records of jobs.
- **Fix:** A [fence](../record-confirmation.md#absent-workers) marks the absent workers as unverified before a change is confirmed.
  Their tombstones of existing jobs are deleted, and spares get no record of a job.
- **Cost:** After each start, stall or store error of a coordinator with a member absent: one transaction, one permanent record on each
  worker, and up to 0.5 s for the first change.
- **Test:** The nine cases of
  `tests/simulation/test_absent_workers.py::test_unconfirmed_change_on_an_absent_worker_undoes_no_later_receipt` failed before the fix,
  and pass. The three variants of the reproduction script and its control pass.
