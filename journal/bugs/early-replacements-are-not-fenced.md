# Workers that release 0.4.0 or earlier had replaced acknowledged uploads beside an earlier store

State: fixed. Harm: lost data.

- **Found by:** an independent, model-run test of the recovery, as the remainder of [another bug](replaced-workers-form-a-quorum.md).
- **Symptom:** Q earlier members that never saw their replacement, and a store that had lost it, acknowledged an upload to a cancelled job.
- **Cause:** They have the bytes of a cluster that never changed. Only a reconciliation waited for the spares, and only if the workers held a generation. A rollback of the store starts none.
- **Fix:** Such processes can tell that they are from an earlier release. Until a later release has written a generation, no change is confirmed while a group's absent members and the absent spares could be a quorum.
- **Not covered:** Earlier members without any record, beside an empty store, equal a new cluster. Reads do not wait. A new member whose disk was also rolled back counts as a present spare.
- **Cost:** An upgrade from 0.4.0 or earlier with Q or more absent members and spares changes no job until enough of them have started once.
- **Test:** `tests/simulation/test_absent_workers.py::test_workers_that_release_0_4_replaced_confirm_nothing_beside_an_earlier_store[False]` failed before the fix. It replaces a test that asserted the receipt.
